#include "daemon/heartbeat_timer.h"

namespace ramvol {
namespace {

constexpr int kReferenceTimeoutIntervals = 8;

}  // namespace

// A node that leads its reference by less than half an interval cannot expire early enough to meet
// it. Its own period is a tenth longer, so it drifts until it can.
bool HeartbeatTimer::check_expiry(Time now, std::optional<Incarnation> sender) {
  const bool is_from_reference = sender && *sender <= reference_node_;
  if (is_from_reference) {
    reference_node_ = *sender;
    reference_time_ = now;
  }
  if (now < (is_from_reference ? expiry_time_ + interval_ / 2 : deadline_)) {
    return false;
  }
  if (now - reference_time_ > kReferenceTimeoutIntervals * interval_) {
    reference_node_ = own_node_;
  }
  expiry_time_ = now;
  deadline_ = now + interval_ + (reference_node_ == own_node_ ? Duration::zero() : interval_ / 10);
  return true;
}

void HeartbeatTimer::drop_reference(std::uint64_t random_value) {
  reference_node_ = own_node_;
  deadline_ = expiry_time_ + interval_ / 2 + Duration(random_value % (interval_ * 6 / 10).count());
}

}  // namespace ramvol
