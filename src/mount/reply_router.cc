#include "mount/reply_router.h"

#include <sched.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <system_error>

namespace ramvol {
namespace {

// A worker polls for this long after a request. Requests at shorter intervals form a burst.
constexpr Duration kPollDuration = 300us;
// Starting a worker costs about as much as it saves on this many requests.
constexpr int kMinBurstLength = 4;
// The longest delay of a reply whose worker is preempted just after it has taken the reply.
constexpr Duration kRepeatInterval = 1ms;
// Without idle CPUs the workers only cost time. Each reply that one takes lowers the score by 1.
constexpr int kScorePerFailure = 4;
constexpr int kMaxFailureScore = 64;
constexpr Duration kSuspension = 20ms;

// The event loop needs one CPU for itself.
std::size_t count_spare_cpus() {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  return std::max(CPU_COUNT(&cpus) - 1, 0);
}

}  // namespace

ReplyRouter::ReplyRouter(int descriptor, std::size_t max_worker_count)
    : descriptor_(descriptor), max_worker_count_(std::min(max_worker_count, count_spare_cpus())) {}

int ReplyRouter::update_burst_length(pid_t thread_id, Time now) {
  RecentCaller& caller = recent_callers_[thread_id % recent_callers_.size()];
  const bool is_in_burst =
      caller.thread_id == thread_id && now < caller.request_time + kPollDuration;
  caller = {thread_id, is_in_burst ? std::min(caller.burst_length + 1, kMinBurstLength) : 1, now};
  return caller.burst_length;
}

ReplyRouter::Assignment* ReplyRouter::find_assignment(pid_t thread_id, Time now) {
  auto assignment = std::ranges::find(assignments_, thread_id, &Assignment::thread_id);
  if (assignment == assignments_.end()) {
    assignment = std::ranges::min_element(assignments_, {}, &Assignment::deadline);
  }
  if (assignment != assignments_.end() &&
      (assignment->thread_id == thread_id || assignment->deadline <= now)) {
    return &*assignment;
  }
  if (assignments_.size() >= max_worker_count_) {
    return nullptr;
  }
  try {
    return &assignments_.emplace_back(Assignment{std::make_unique<ReplyWorker>(descriptor_)});
  } catch (const std::system_error&) {  // The job has reached its limit of threads.
    max_worker_count_ = assignments_.size();
    return nullptr;
  }
}

void ReplyRouter::record_request(std::uint64_t request_id, pid_t thread_id, Time now) {
  // The id is 0 for a thread outside the pid namespace of this process.
  if (thread_id == 0 || now < resume_time_ ||
      update_burst_length(thread_id, now) < kMinBurstLength) {
    return;
  }
  if (Assignment* assignment = find_assignment(thread_id, now)) {
    if (assignment->worker->take_miss()) {
      record_failure(now);
    }
    assignment->thread_id = thread_id;
    assignment->request_id = request_id;
    assignment->deadline = now + kPollDuration;
    assignment->worker->extend_polling(thread_id, assignment->deadline);
  }
}

bool ReplyRouter::route_reply(std::uint64_t request_id, std::span<const iovec> parts, Time now) {
  const auto assignment = std::ranges::find(assignments_, request_id, &Assignment::request_id);
  if (assignment == assignments_.end() || now < resume_time_ || !assignment->worker->is_polling() ||
      std::transform_reduce(parts.begin(), parts.end(), std::size_t{0}, std::plus(),
                            std::mem_fn(&iovec::iov_len)) > ReplyWorker::kMaxReplyBytes) {
    return false;
  }
  if (assignment->worker->submit_reply(parts)) {
    failure_score_ = std::max(failure_score_ - 1, 0);
    repeat_time_ = std::min(repeat_time_, now + kRepeatInterval);
    return true;
  }
  record_failure(now);
  return false;
}

void ReplyRouter::record_failure(Time now) {
  failure_score_ += kScorePerFailure;
  if (failure_score_ >= kMaxFailureScore) {
    failure_score_ = 0;
    resume_time_ = now + kSuspension;
  }
}

void ReplyRouter::repeat_replies() {
  repeat_time_ = kNever;
  for (const Assignment& assignment : assignments_) {
    assignment.worker->repeat_replies();
  }
}

Time ReplyRouter::poll(Time now) {
  if (now >= repeat_time_) {
    repeat_replies();
  }
  return repeat_time_;
}

bool ReplyRouter::stop_workers() {
  resume_time_ = kNever;
  repeat_replies();
  bool has_stopped = true;
  for (const Assignment& assignment : assignments_) {
    assignment.worker->request_stop();
    has_stopped &= assignment.worker->has_stopped();
  }
  return has_stopped;
}

}  // namespace ramvol
