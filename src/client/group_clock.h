// A client's estimate of one group's time, from the responses of its replicas.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace ramvol {

class GroupClock {
 public:
  // Returns a lower bound, if the clocks run at the same rate. Requires an earlier response.
  [[nodiscard]] GroupTime estimate_time(Time now) const {
    return GroupTime(now.time_since_epoch() + offset_.value());
  }

  void record_response(GroupTime group_time, Time arrival_time) {
    const Duration offset = group_time.time_since_epoch() - arrival_time.time_since_epoch();
    offset_ = std::max(offset_.value_or(offset), offset);
  }

  // The response is later than the submission. A larger offset comes from a fast local clock, and
  // would let a delayed renewal count from its arrival.
  void record_renewal(GroupTime group_time, Time submit_time) {
    offset_ = std::min(
        offset_, std::optional(group_time.time_since_epoch() - submit_time.time_since_epoch()));
  }

 private:
  std::optional<Duration> offset_;
};

}  // namespace ramvol
