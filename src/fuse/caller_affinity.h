// Pins the thread of the event loop to the CPU of a caller that sends requests in succession. A
// request then costs two context switches, and no interrupt, wake-up of an idle CPU or polling
// (journal/design/scheduling.md). Only for the thread of the loop.
#pragma once

#include <absl/functional/function_ref.h>
#include <linux/fuse.h>

#include <vector>

#include "base/file_descriptor.h"
#include "fuse/affinity_policy.h"
#include "net/event_loop.h"

namespace ramvol {

class CallerAffinity {
 public:
  explicit CallerAffinity(EventLoop& loop);

  // Call it for each request, before the reply. The request's body must follow `header`.
  void record_request(const fuse_in_header& header);
  // Calls `write_reply` and returns its result. `request_id` is the field `unique` of the reply.
  // `is_deferred` is set if the loop has waited for other events since the request.
  ssize_t send_reply(std::uint64_t request_id, bool is_deferred,
                     absl::FunctionRef<ssize_t()> write_reply);
  // Call it after read_system_call(), which waits until the caller has left the run queue.
  void record_inspection() { was_caller_inspected_ = true; }
  // Call it after the request's handler. A reply from a CPU at which this thread has just arrived
  // would send the caller to another one.
  void update_affinity();
  // Returns whether this thread is not pinned, and a second one would leave CPUs for the callers.
  [[nodiscard]] bool has_spare_cpu() const;

  // A companion is a thread of this process that sends requests for a caller's sake. It is
  // pinned with the loop's thread, and does not count as a caller.
  void add_companion(pid_t thread_id);
  void remove_companion(pid_t thread_id) { std::erase(companion_ids_, thread_id); }

 private:
  std::optional<int> read_caller_cpu(pid_t thread_id);
  void apply_affinity(pid_t thread_id) const;
  void update_polling_mode();

  EventLoop& loop_;
  bool is_enabled_;
  AffinityPolicy policy_;
  std::optional<int> pinned_cpu_;
  std::uint64_t awaited_request_id_ = 0;  // The last one that blocks its sender, until its reply.
  bool has_caller_departed_ = false;      // The sender of that request has left the pinned CPU.
  bool has_idle_cpus_ =
      false;  // A caller has departed, and no reply with SCHED_IDLE was slow since.
  bool was_caller_inspected_ = false;  // Since the last reply to such a request.
  std::vector<pid_t> companion_ids_;
  pid_t stat_thread_id_ = 0;
  FileDescriptor stat_file_;  // Of stat_thread_id_.
};

}  // namespace ramvol
