// Lets the requests of one system call share a confirmation. A call needs only one that starts
// after it does, but it sends a request for each component of its path, and no request says which
// call it belongs to. A thread that has returned from no call since its last request is still in
// the same one. Where that cannot be counted, every request is confirmed. See
// journal/shared-confirmations.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <future>
#include <optional>

#include "base/runtime.h"
#include "mount/system_call_counter.h"

namespace ramvol {

class ConfirmationTracker {
 public:
  struct Request {
    pid_t thread_id = 0;
    Time start_time;
    bool has_confirmed = false;  // An earlier request of the same system call.
  };

  explicit ConfirmationTracker(Runtime& runtime) : runtime_(runtime) {}

  // The thread must be waiting for the reply to this request. It must not be a read or a write,
  // which io_uring can issue on a thread outside any system call.
  Request begin_request(pid_t thread_id);
  // Must be called before the reply, and only if the request has succeeded.
  void record_success(const Request& request);

  // Returns when to call again.
  Time poll();

 private:
  // The loop's own counter keeps the tracepoint enabled, and shows that its events arrive: a BPF
  // program that is attached to it can filter them for everyone.
  struct Tracing {
    std::uint64_t tracepoint_id;
    SystemCallCounter own_counter;
  };

  struct Thread {
    std::optional<SystemCallCounter> counter;
    std::optional<std::uint64_t> count;  // At its last request.
    bool has_confirmed = false;          // At that count.
    Time last_use_time;                  // Of its last confirmation, or else of its last request.
  };

  static std::optional<Tracing> open_tracing(pid_t loop_thread_id);
  Thread* find_thread(pid_t thread_id, Time now);
  bool is_tracing_alive();

  Runtime& runtime_;
  Duration excess_wait_{};  // Of the recent confirmations, beyond kBreakEvenWait each.
  bool is_refused_ = false;
  std::future<std::optional<Tracing>> opening_;
  std::future<void> closing_;
  std::optional<Tracing> tracing_;
  absl::flat_hash_map<pid_t, Thread> threads_;
  Time idle_deadline_ = kNever;
};

}  // namespace ramvol
