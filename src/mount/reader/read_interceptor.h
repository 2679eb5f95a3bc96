// Holds back the reads that a kernel can answer without a FUSE request: sendfile, splice and
// copy_file_range from cached pages, and an asynchronous read at the end of a file.
//
// The only hook before them is fanotify's FAN_ACCESS_PERM. It is raised for read(2) too, which
// always sends a request, so a helper thread lets that pass at once. All methods are for the thread
// of the loop. See journal/design/reader-kernel-state.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/fanotify.h>

#include <mutex>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "fs/file_types.h"
#include "fuse/mount_access.h"

namespace ramvol {

// The latest read of one thread, through any interface.
struct InterceptedCall {
  std::uint64_t id = 0;          // Unique, and not 0.
  std::uint64_t open_value = 0;  // From set_event_value() for read(2) and its relatives, or else 0.
  std::size_t max_buffer_count = 1;
  bool is_first_request = true;
};

class ReadInterceptor {
 public:
  // The read of `inode_id` continues, or fails, after a call of `respond`.
  using Handler =
      std::function<void(InodeId inode_id, std::function<void(bool is_allowed)> respond)>;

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
  // Must be called before the reply to each such open.
  void set_event_value(std::uint64_t value) { event_value_ = value; }
  // Returns the call to which a direct FUSE_READ of the thread belongs.
  std::optional<InterceptedCall> record_request(pid_t thread_id);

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
  void send_response(int descriptor, bool is_allowed) const;

  EventLoop& loop_;
  Handler handler_;
  int group_descriptor_ = -1;         // In the table of the helper thread.
  FileDescriptor wake_event_;         // Of the helper thread.
  std::size_t held_event_count_ = 0;  // Of the helper thread.
  std::uint64_t last_call_id_ = 0;    // Of the helper thread.
  std::atomic<bool> is_ready_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::uint64_t> event_value_ = 0;
  std::mutex mutex_;  // For the next three members.
  absl::flat_hash_map<pid_t, InterceptedCall> calls_by_thread_;
  std::vector<Event> new_events_;
  std::vector<std::pair<int, bool>> responses_;  // The arguments of send_response().
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
