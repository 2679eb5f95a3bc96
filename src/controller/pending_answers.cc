#include "controller/pending_answers.h"

#include <algorithm>
#include <utility>

namespace ramvol {

Duration PendingAnswers::get_max_wait_time(Duration timeout) {
  constexpr Duration kMaxWaitTime = 5s;
  return std::min(timeout * 2 / 3, kMaxWaitTime);
}

void PendingAnswers::add_long_step(Duration max_wait_time, Step step) {
  Request request{context_.runtime.get_time() + max_wait_time, std::move(step)};
  if (!try_answer(request)) {
    requests_.push_back(std::move(request));
  }
}

void PendingAnswers::add_request(const RequestOrigin& origin, Duration timeout, Check check) {
  add_step(timeout, [this, origin, check = std::move(check)](bool is_overdue) {
    const auto answer = check(is_overdue);
    if (answer) {
      context_.respond_done(origin, *answer);
    }
    return answer.has_value();
  });
}

void PendingAnswers::add_volume_step(Duration max_wait_time, VolumeStep step) {
  const Time now = context_.runtime.get_time();
  run_volume_step({now + max_wait_time, std::move(step)}, now);
}

void PendingAnswers::run_volume_step(VolumeRequest request, Time now) {
  if (const std::optional<VolumeId> volume_id = request.step(now >= request.deadline)) {
    context_.state.watch_volume(*volume_id);
    volume_requests_.emplace(*volume_id, std::move(request));
  }
}

void PendingAnswers::answer_ready_requests() {
  const Time now = context_.runtime.get_time();
  std::vector<VolumeId> volume_ids = context_.state.take_changed_volume_ids();
  if (now >= next_scan_time_) {
    next_scan_time_ = now + kScanInterval;
    volume_ids.clear();
    for (const auto& [volume_id, request] : volume_requests_) {
      volume_ids.push_back(volume_id);
    }
  }
  // A step may add further steps.
  std::vector<VolumeRequest> due_requests;
  for (const VolumeId volume_id : volume_ids) {
    const auto [first, last] = volume_requests_.equal_range(volume_id);
    for (auto entry = first; entry != last; ++entry) {
      due_requests.push_back(std::move(entry->second));
    }
    volume_requests_.erase(first, last);
  }
  for (VolumeRequest& request : due_requests) {
    run_volume_step(std::move(request), now);
  }
  requests_.remove_if([this](const Request& request) { return try_answer(request); });
}

}  // namespace ramvol
