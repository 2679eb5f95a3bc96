// A child process that drops a reader's cached pages and raises the sizes of its open files if its
// mount is killed, or paused beyond the expiry of its lease. See SharedFileTable for the sizes.
//
// During a pause, a notification that drops pages could wait for the mount, and a process that
// waits while it holds /dev/fuse survives SIGKILL. So the child holds a descriptor of each file
// that has pages: a private mmap() of a file with direct_io drops them without a request. A child
// whose descriptor table is full passes further files to a child of its own.
//
// The first child has a DeviceClone, so the connection outlives a killed mount. It fails all
// requests until notifications have dropped the pages and raised the sizes, and then ends.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "mount/kernel_workarounds/probe_pool.h"
#include "mount/reader/shared_file_table.h"

namespace ramvol {

class PageWatchdog {
 public:
  struct SharedState;
  using Completion = std::function<void(bool may_cache)>;

  // Forks, so call it before the tree is loaded.
  static Result<std::unique_ptr<PageWatchdog>> start();
  // Waits for the child, so /dev/fuse must have been closed.
  ~PageWatchdog();

  // The threads of the probes need a copy of it.
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  // Calls `callback` once the child has the file, or cannot get it. That can be inside this call.
  // The file's pages must not be cached if the child has not accepted its descriptor.
  void add_file(ProbePool& probes, InodeId inode_id, Completion callback);
  void remove_file(InodeId inode_id);
  // `time` is when the mount itself starts to drop the pages, or kNever if none needs that.
  void set_expiry_time(Time time);
  // The same, but it stays until the mount has also raised the sizes.
  void set_size_expiry_time(Time time);
  Result<void> share_connection(int fuse_descriptor);
  void kill_child() const;
  [[nodiscard]] SharedFileTable& get_file_table() const { return *file_table_; }
  // Returns when to call again.
  Time poll();

 private:
  struct File {
    std::vector<Completion> callbacks;  // Not empty while a probe opens the file.
    bool is_sent = false;
    bool is_removed = false;
  };

  PageWatchdog() = default;

  SharedState* shared_state_ = nullptr;
  std::unique_ptr<SharedFileTable> file_table_;
  FileDescriptor socket_;
  // No HelperThread has a copy, so it is closed even while those wait for a reply.
  FileDescriptor lifetime_socket_;
  pid_t child_id_ = -1;
  absl::flat_hash_map<InodeId, File> files_;
  std::deque<InodeId> unsent_removals_;
};

}  // namespace ramvol
