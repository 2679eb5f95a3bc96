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
// A thread's burst score rises by 1 with each request within a burst, and falls with each pause. So
// a thread whose system calls each send several requests keeps its worker across those calls.
constexpr int kMinBurstScore = 4;  // Starting a worker costs what it saves on this many requests.
constexpr int kMaxBurstScore = 8;
constexpr int kPausePenalty = 2;
// Moving to another CPU takes longer than a short burst. So while more workers may be started, one
// stays with its caller for this long after it has stopped polling.
constexpr Duration kRetentionTime = 20ms;
// The longest delay of a reply whose worker is preempted just after it has taken the reply.
constexpr Duration kRepeatInterval = 1ms;

// The event loop needs one CPU for itself.
std::size_t count_spare_cpus() {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  return std::max(CPU_COUNT(&cpus) - 1, 0);
}

}  // namespace

ReplyRouter::ReplyRouter(int descriptor, std::size_t max_worker_count)
    : descriptor_(descriptor), max_worker_count_(std::min(max_worker_count, count_spare_cpus())) {}

int ReplyRouter::update_burst_score(pid_t thread_id, Time now) {
  RecentCaller& caller = recent_callers_[thread_id % recent_callers_.size()];
  const int previous_score = caller.thread_id == thread_id ? caller.burst_score : 0;
  const int score_change = now < caller.request_time + kPollDuration ? 1 : -kPausePenalty;
  caller = {thread_id, std::clamp(previous_score + score_change, 1, kMaxBurstScore), now};
  return caller.burst_score;
}

ReplyRouter::Assignment* ReplyRouter::find_assignment(pid_t thread_id, Time now) {
  auto assignment = std::ranges::find(assignments_, thread_id, &Assignment::thread_id);
  if (assignment == assignments_.end()) {
    assignment = std::ranges::min_element(assignments_, {}, &Assignment::deadline);
  }
  const bool can_add_worker = assignments_.size() < max_worker_count_;
  if (assignment != assignments_.end() &&
      (assignment->thread_id == thread_id ||
       assignment->deadline + (can_add_worker ? kRetentionTime : Duration::zero()) <= now)) {
    return &*assignment;
  }
  if (!can_add_worker) {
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
  if (thread_id == 0 || is_stopping_ || update_burst_score(thread_id, now) < kMinBurstScore) {
    return;
  }
  if (Assignment* assignment = find_assignment(thread_id, now)) {
    assignment->thread_id = thread_id;
    assignment->request_id = request_id;
    assignment->deadline = now + kPollDuration;
    assignment->worker->extend_polling(thread_id, assignment->deadline);
  }
}

// A worker on another CPU wakes the caller no sooner than the event loop would. But it pays for the
// interrupt, which would keep the loop from the requests of other callers for about 18 us.
const ReplyRouter::Assignment* ReplyRouter::select_assignment(std::uint64_t request_id,
                                                              Time now) const {
  auto assignment = std::ranges::find(assignments_, request_id, &Assignment::request_id);
  if (assignment == assignments_.end() || !assignment->worker->is_polling()) {
    assignment = std::ranges::find_if(
        assignments_, [&](const Assignment& other) { return other.worker->is_running(now); });
  }
  return assignment != assignments_.end() ? &*assignment : nullptr;
}

bool ReplyRouter::route_reply(std::uint64_t request_id, std::span<const iovec> parts, Time now) {
  const Assignment* assignment = select_assignment(request_id, now);
  if (assignment == nullptr || is_stopping_ ||
      std::transform_reduce(parts.begin(), parts.end(), std::size_t{0}, std::plus(),
                            std::mem_fn(&iovec::iov_len)) > ReplyWorker::kMaxReplyBytes ||
      !assignment->worker->submit_reply(parts,
                                        /*is_for_caller=*/assignment->request_id == request_id)) {
    return false;
  }
  repeat_time_ = std::min(repeat_time_, now + kRepeatInterval);
  return true;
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
  is_stopping_ = true;
  repeat_replies();
  bool has_stopped = true;
  for (const Assignment& assignment : assignments_) {
    assignment.worker->request_stop();
    has_stopped &= assignment.worker->has_stopped();
  }
  return has_stopped;
}

}  // namespace ramvol
