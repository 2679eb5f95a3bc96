// Holds back the reads that a kernel can answer without a FUSE request: sendfile, splice and
// copy_file_range from cached pages, and an asynchronous read at the end of a file.
//
// The only hook before them is fanotify's FAN_ACCESS_PERM. It is raised for read(2) too, which
// always sends a request, so a helper thread lets that pass at once. All methods are for the thread
// of the loop. See journal/reader-kernel-state.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/fanotify.h>

#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "mount/mount_access.h"

namespace ramvol {

class ReadInterceptor {
 public:
  // The read of `inode_id` continues after a call of `resume`.
  using Handler = std::function<void(InodeId inode_id, std::function<void()> resume)>;

  // Returns null if the kernel refuses, as it does without CAP_SYS_ADMIN in the initial user
  // namespace. `access` must outlive the result.
  static std::unique_ptr<ReadInterceptor> start(EventLoop& loop, const MountAccess& access,
                                                Handler handler);

  void poll();
  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool stop();

  // Returns false until the first file may be opened: the kernel decides then whether it has hooks.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // This thread opens the file of each event. That must not drop its pages.
  [[nodiscard]] pid_t get_thread_id() const { return thread_->get_thread_id(); }
  // The first must be called before the reply to each such open. The second returns the value from
  // the open for the read(2) in which `thread_id` is, once, or else 0.
  void set_event_value(std::uint64_t value) { event_value_ = value; }
  std::uint64_t take_event_value(pid_t thread_id);

 private:
  struct Event {
    int descriptor;
    InodeId inode_id;
  };

  ReadInterceptor(EventLoop& loop, Handler handler) : loop_(loop), handler_(std::move(handler)) {}

  // These are for the helper thread.
  [[nodiscard]] int mark_file_system(const MountAccess& access, int access_descriptor) const;
  int serve_events();
  void handle_event(const fanotify_event_metadata& event);
  void allow_read(int descriptor) const;

  EventLoop& loop_;
  Handler handler_;
  int group_descriptor_ = -1;         // In the table of the helper thread.
  FileDescriptor wake_event_;         // Of the helper thread.
  std::size_t held_event_count_ = 0;  // Of the helper thread.
  std::atomic<bool> is_ready_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::uint64_t> event_value_ = 0;
  std::mutex mutex_;  // For the next three members.
  absl::flat_hash_map<pid_t, std::uint64_t> values_by_thread_;
  std::vector<Event> new_events_;
  std::vector<int> resumed_descriptors_;
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
