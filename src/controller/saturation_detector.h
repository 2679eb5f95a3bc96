// Tells whether the root leader of a large cluster has more work than it can do at once, so that
// its nodes must not take its delay for a failure (docs/design/gateway.md). Not thread-safe.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace ramvol {

class SaturationDetector {
 public:
  struct Load {
    bool is_overloaded = false;  // See OverloadDetector.
    bool has_unread_input = false;
    std::size_t open_request_count = 0;
  };

  // Call in every poll. Unread input without requests, such as the inventories that a new leader
  // reads, does not count.
  void record_load(const Load& load, Time now) {
    if (!load.has_unread_input || load.open_request_count < kMinRequestCount) {
      drain_time_ = kNever;
    } else if (drain_time_ == kNever) {
      drain_time_ = now + kMaxInputDelay;
    }
    if (load.is_overloaded || now >= drain_time_) {
      end_time_ = now + kHoldTime;
    }
  }

  [[nodiscard]] bool is_saturated(Time now) const { return now < end_time_; }

 private:
  // With the delay of an acknowledgement, this is just below the timeout of a relay.
  static constexpr Duration kMaxInputDelay = 100ms;
  static constexpr std::size_t kMinRequestCount = 32;
  static constexpr Duration kHoldTime = 3s;

  Time drain_time_ = kNever;  // By which the present input should have been read.
  Time end_time_ = Time::min();
};

}  // namespace ramvol
