// The time by which the root ends the ttls of keys and of lost volumes. The root group's own time
// follows its fastest voter's clock, so one jump would end them all. This time counts only what a
// leader has observed in short steps, and a bounded gap between leaders. Not thread-safe.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "control/records.pb.h"

namespace ramvol {

class TtlClock {
 public:
  // Continues from the previous leader's `record`, which may be null.
  void start_clock(const control::TtlClockRecord* record, GroupTime group_time, Time now) {
    start_time_ = group_time.time_since_epoch();
    if (record != nullptr) {
      const Duration gap = start_time_ - Duration(record->group_time_ns());
      start_time_ = Duration(record->time_ns()) + std::clamp<Duration>(gap, 0s, kMaxGap);
    }
    running_clock_.advance(now);
    start_time_ -= running_clock_.get_elapsed();
  }

  // Must be called at least every kMaxStep.
  void advance_clock(Time now) { running_clock_.advance(now); }

  [[nodiscard]] Duration get_time() const { return start_time_ + running_clock_.get_elapsed(); }

  // Returns the record to store, if one is due.
  std::optional<control::TtlClockRecord> take_record(GroupTime group_time) {
    if (get_time() < next_record_time_) {
      return std::nullopt;
    }
    next_record_time_ = get_time() + kRecordInterval;
    control::TtlClockRecord record;
    record.set_time_ns(get_time().count());
    record.set_group_time_ns(group_time.time_since_epoch().count());
    return record;
  }

 private:
  static constexpr Duration kMaxStep = 500ms;
  static constexpr Duration kRecordInterval = 5s;
  static constexpr Duration kMaxGap = kRecordInterval + 5s;

  RunningClock running_clock_{kMaxStep};
  Duration start_time_{};
  Duration next_record_time_ = Duration::min();
};

}  // namespace ramvol
