#include "controller/attempt_fence.h"

#include <algorithm>

#include "control/attempt_number.h"
#include "control/fair_request_queue.h"

namespace ramvol {
namespace {

// An operation is kept until the deadlines of all its earlier attempts have passed. They precede
// the deadline of its latest attempt, except for the delays of the client's clock readings.
constexpr Duration kOperationRetentionMargin = 10s;

}  // namespace

control::LeaderClock AttemptFence::read_clock() const {
  control::LeaderClock clock;
  clock.set_leadership_nonce(leadership_nonce_);
  clock.set_time_ns(runtime_.get_time().time_since_epoch().count());
  return clock;
}

std::optional<AttemptFence::Admission> AttemptFence::admit_request(control::Request& request) {
  if (!request.has_attempt()) {
    return Admission{};
  }
  const control::Attempt& attempt = request.attempt();
  const Time now = runtime_.get_time();
  const Time deadline{Duration(attempt.deadline().time_ns())};
  if (attempt.deadline().leadership_nonce() != leadership_nonce_ || deadline <= now) {
    return std::nullopt;
  }
  erase_expired_operations(now);
  const Duration time_left = std::min<Duration>(deadline - now, 1h);
  const OperationKey key{TenantId{request.tenant_id()}, attempt.operation_id()};
  std::shared_ptr<Operation>& operation = operations_[key];
  if (!operation) {
    operation = std::make_shared<Operation>();
    // The deadline is at most timeout_ns after the attempt's departure.
    const Time call_time = std::min(deadline, now + 1h) -
                           std::clamp<Duration>(Duration(request.timeout_ns()), 0s, 1h) -
                           get_call_age(request);
    operation->may_have_started = call_time < start_time_;
    check_times_.emplace_back(now + 2 * kOperationRetentionMargin, key);
  }
  if (attempt.number() <= operation->latest_number) {
    return std::nullopt;
  }
  operation->latest_number = attempt.number();
  operation->may_have_started &= !is_first_of_series(attempt.number());
  operation->expiry_time = now + time_left + kOperationRetentionMargin;
  request.set_timeout_ns(std::min(request.timeout_ns(), time_left.count()));
  return Admission{attempt.number(), operation, deadline};
}

// An operation also stays while one of its attempts is queued.
void AttemptFence::erase_expired_operations(Time now) {
  for (; !check_times_.empty() && check_times_.front().first <= now; check_times_.pop_front()) {
    const auto entry = operations_.find(check_times_.front().second);
    if (entry->second.use_count() == 1 && entry->second->expiry_time <= now) {
      operations_.erase(entry);
    } else {
      check_times_.emplace_back(now + 2 * kOperationRetentionMargin, entry->first);
    }
  }
}

}  // namespace ramvol
