#include "mount/confirmation_tracker.h"

#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <utility>

namespace ramvol {
namespace {

// Tracing starts once confirmations have cost a few times what it adds to the exit of the mount,
// and ends once fast ones have made up for that.
constexpr Duration kMaxExcessWait = 400ms;
// A confirmation within an idle machine takes less. Tracing then costs more than it saves.
constexpr Duration kBreakEvenWait = 150us;
constexpr Duration kTracingIdleTimeout = 5s;
// A slower call confirms again. No promise depends on this; it only limits the effect of a counter
// that has stopped unnoticed.
constexpr Duration kMaxConfirmationAge = 100ms;
constexpr std::size_t kMaxThreadCount = 256;

// Returns an invalid future if no thread can be started.
template <typename Function>
auto run_on_thread(Function function) -> std::future<decltype(function())> {
  try {
    return std::async(std::launch::async, std::move(function));
  } catch (const std::system_error&) {
    return {};
  }
}

template <typename T>
bool is_ready(const std::future<T>& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

}  // namespace

ConfirmationTracker::Request ConfirmationTracker::begin_request(pid_t thread_id) {
  const Time now = runtime_.get_time();
  Thread* thread = tracing_ && thread_id != 0 ? find_thread(thread_id, now) : nullptr;
  if (thread == nullptr) {
    return {thread_id, now};
  }
  idle_deadline_ = now + kTracingIdleTimeout;
  std::optional<std::uint64_t> count =
      thread->counter ? thread->counter->read_count() : std::nullopt;
  thread->has_confirmed = thread->has_confirmed && count && count == thread->count &&
                          now < thread->last_use_time + kMaxConfirmationAge && is_tracing_alive();
  if (!count) {
    thread->counter = SystemCallCounter::open(tracing_->tracepoint_id, thread_id);
    count = thread->counter ? std::optional<std::uint64_t>(0) : std::nullopt;
  }
  thread->count = count;
  thread->last_use_time = thread->has_confirmed ? thread->last_use_time : now;
  return {thread_id, now, thread->has_confirmed};
}

ConfirmationTracker::Thread* ConfirmationTracker::find_thread(pid_t thread_id, Time now) {
  if (threads_.size() >= kMaxThreadCount && !threads_.contains(thread_id)) {
    absl::erase_if(threads_, [now](const auto& pair) {
      return now >= pair.second.last_use_time + kMaxConfirmationAge;
    });
    if (threads_.size() >= kMaxThreadCount) {
      return nullptr;
    }
  }
  return &threads_[thread_id];
}

// This thread returns from two system calls between the two readings.
bool ConfirmationTracker::is_tracing_alive() {
  const std::optional<std::uint64_t> first_count = tracing_->own_counter.read_count();
  return first_count && first_count < tracing_->own_counter.read_count();
}

void ConfirmationTracker::record_success(const Request& request) {
  if (request.has_confirmed) {
    return;
  }
  const Time now = runtime_.get_time();
  if (const auto thread = threads_.find(request.thread_id); thread != threads_.end()) {
    thread->second.has_confirmed = true;
    thread->second.last_use_time = now;
  }
  excess_wait_ = std::clamp<Duration>(excess_wait_ + (now - request.start_time) - kBreakEvenWait,
                                      {}, kMaxExcessWait);
}

// The end of a transition matters only to the next request, which makes the loop poll.
Time ConfirmationTracker::poll() {
  if (is_ready(opening_)) {
    tracing_ = opening_.get();
    is_refused_ = !tracing_;
    idle_deadline_ = runtime_.get_time() + kTracingIdleTimeout;
  }
  if (is_ready(closing_)) {
    closing_.get();
  }
  if (tracing_ && (excess_wait_ == Duration::zero() || runtime_.get_time() >= idle_deadline_)) {
    threads_.clear();
    excess_wait_ = {};
    closing_ =
        run_on_thread([tracing = std::exchange(tracing_, {})]() mutable { tracing.reset(); });
  }
  if (!tracing_ && excess_wait_ == kMaxExcessWait && !is_refused_ && !opening_.valid() &&
      !closing_.valid()) {
    opening_ = run_on_thread([thread_id = gettid()] { return open_tracing(thread_id); });
  }
  return tracing_ ? idle_deadline_ : kNever;
}

std::optional<ConfirmationTracker::Tracing> ConfirmationTracker::open_tracing(
    pid_t loop_thread_id) {
  const std::optional<std::uint64_t> tracepoint_id = SystemCallCounter::read_tracepoint_id();
  std::optional<SystemCallCounter> counter =
      tracepoint_id ? SystemCallCounter::open(*tracepoint_id, loop_thread_id) : std::nullopt;
  return counter ? std::optional(Tracing{*tracepoint_id, std::move(*counter)}) : std::nullopt;
}

}  // namespace ramvol
