// The bytes that one process may have in flight in each direction. The limit follows the queueing
// delay of the machine's link. Only that link delays all peers, so the limit shrinks only if
// several surveys of other peers find no round trip that is in time.
#pragma once

#include "base/tuning.h"

namespace ramvol {

class CongestionLimit {
 public:
  explicit CongestionLimit(const FlowTuning& tuning) : tuning_(tuning) {}

  [[nodiscard]] std::uint64_t get_bytes() const { return limit_bytes_; }
  [[nodiscard]] bool is_congested(Time now) const {
    return now - tuning_.congestion_memory < shrink_time_;
  }
  // Returns whether the link also drops packets, but not all of them.
  [[nodiscard]] bool is_lossy(Time now) const {
    return now - tuning_.floor_doubling_time < loss_time_ &&
           now - tuning_.congestion_memory / 2 < pong_time_;
  }

  // For a restarted daemon, whose own absence may have emptied the queue of a congested link.
  void skip_fast_start() { is_starting_ = false; }
  void record_arrival(std::uint64_t byte_count) { arrived_bytes_ += byte_count; }
  // `load` is the queueing delay as a part of its target.
  void record_round_trip(Duration round_trip_time, double load, Time now);
  // Returns whether a survey is due. The limit may have shrunk then.
  bool record_late_ping(Duration target, Time now);
  void record_lost_ping(Time now);

 private:
  [[nodiscard]] std::uint64_t get_floor_bytes(Time now) const;

  const FlowTuning& tuning_;
  std::uint64_t limit_bytes_ = tuning_.initial_budget_bytes;
  bool is_starting_ = true;
  Time shrink_time_ = Time::min();
  Time pong_time_ = Time::min();
  Time survey_time_{};  // Of the latest survey, or of a later round trip that was in time.
  int survey_count_ = 0;
  std::uint64_t arrived_bytes_ = 0;                       // Since survey_time_.
  std::uint64_t loss_floor_bytes_ = tuning_.floor_bytes;  // As of loss_time_.
  Time loss_time_ = Time::min();
};

}  // namespace ramvol
