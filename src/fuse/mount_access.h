// Gives helper threads the root directory of this process's own mount, whatever has happened to the
// mount point, and without making an unmount fail.
//
// Root mounts the FUSE connection again, detached, for as long as a thread needs it. Any other user
// may not, and holds a detached clone from a private user namespace. That keeps the connection
// alive, so it is closed once no other process uses the mount. Where user namespaces are forbidden,
// only the mount point is left.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/file_descriptor.h"
#include "fuse/block_mount.h"
#include "fuse/helper_thread.h"
#include "os/mount_status.h"

namespace ramvol {

// Returns the root directory of a new mount of the file system `type`. Needs root.
FileDescriptor create_detached_mount(const char* type);

// Returns the root directory of another, detached mount of a mounted connection. `descriptor` is
// its /dev/fuse, or its block device if it has one. Needs root.
FileResult<ThreadDescriptor> mount_connection(int descriptor);

class MountAccess {
 public:
  // `directory` is absolute, and has just been mounted with `fuse_descriptor`. `block_mount` may be
  // null.
  static Result<std::unique_ptr<MountAccess>> create(EventLoop& loop,
                                                     MountTableEvents& table_events,
                                                     int fuse_descriptor,
                                                     const BlockMount* block_mount,
                                                     const std::filesystem::path& directory);
  ~MountAccess();

  // Returns when to call again.
  Time poll();
  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle() const { return !search_thread_ || search_thread_->is_idle(); }

  // Returns what a helper thread needs a copy of, or -1 if the mount cannot be reached any more.
  [[nodiscard]] int get_descriptor() const;

  [[nodiscard]] bool has_detached_mount() const { return entry_name_.empty(); }

  // These two are for a helper thread. The first must be its first action: it replaces the thread's
  // copy of get_descriptor() with a handle for the second. Both fail with ENOTCONN if the mount
  // cannot be reached.
  [[nodiscard]] FileResult<ThreadDescriptor> create_handle(int descriptor) const;
  [[nodiscard]] FileResult<ThreadDescriptor> open_root(int handle) const;
  // For a helper thread. Until the second is called with its result, create_handle() copies its
  // `handle` instead of making a new mount, which would wait for the superblock's lock.
  [[nodiscard]] std::string share_handle(int handle) const;
  void unshare_handle(const std::string& path) const;

 private:
  MountAccess(EventLoop& loop, MountTableEvents& table_events, int fuse_descriptor)
      : loop_(loop), table_events_(table_events), fuse_descriptor_(fuse_descriptor) {}

  Result<void> locate_mount(const std::filesystem::path& directory);
  void search_for_users();

  EventLoop& loop_;
  MountTableEvents& table_events_;
  const BlockMount* block_mount_ = nullptr;
  mutable std::mutex shared_handle_mutex_;
  mutable std::set<std::string> shared_handle_paths_;  // Below /proc.
  int fuse_descriptor_;  // -1 unless the user is root. The other members are for other users.
  dev_t device_ = 0;
  FileDescriptor directory_;  // The clone, or else the parent of the mount point.
  std::string entry_name_;    // Of the mount point. Empty with a clone.
  MountedDevice mounted_device_;
  Time next_check_time_ = kNever;
  std::unique_ptr<HelperThread> search_thread_;
};

}  // namespace ramvol
