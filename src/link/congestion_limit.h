// The bytes that one process may have in flight in each direction.
//
// The limit follows the queueing delay of the machine's link. Only that link delays all peers, so
// the limit shrinks only while surveys of other peers find no round trip that is in time. A busy
// CPU or foreign traffic can delay them all too, so it stops at a floor, which only losses lower.
#pragma once

#include <algorithm>
#include <utility>

#include "base/tuning.h"

namespace ramvol {

class CongestionLimit {
 public:
  explicit CongestionLimit(const FlowTuning& tuning) : tuning_(tuning) {}

  [[nodiscard]] std::uint64_t get_bytes() const { return limit_bytes_; }
  // If even the nearest peer is distant, a round trip may take a quarter longer than the shortest.
  [[nodiscard]] Duration get_target() const {
    return std::max(tuning_.target_delay, base_delay_ * 5 / 4);
  }
  [[nodiscard]] bool shows_no_queue(Duration round_trip_time) const {
    return round_trip_time - base_delay_ < tuning_.target_delay * tuning_.free_link_load / 2;
  }
  // Returns whether the link has recently delayed all peers, and the floor is not at its maximum.
  [[nodiscard]] bool is_congested(Time now) const {
    return is_delayed(now) && floor_bytes_ < tuning_.max_floor_bytes;
  }
  // Returns whether two recent losses have confirmed the delay. A broken path can cause one.
  [[nodiscard]] bool is_saturated(Time now) const {
    return is_delayed(now) && now - 2 * tuning_.loss_memory < previous_loss_time_;
  }
  // Returns whether the link has recently dropped packets, but not all of them. A sudden delay
  // counts too: a loss shows only later, when the election timers have little time left.
  [[nodiscard]] bool is_lossy(Time now) const {
    return now - tuning_.congestion_memory < std::max(loss_time_, onset_time_) &&
           now - tuning_.congestion_memory / 2 < pong_time_;
  }

  // For a restarted daemon, whose own absence may have emptied the queue of a congested link.
  void skip_fast_start() { is_starting_ = false; }
  void record_arrival(std::uint64_t byte_count);
  void record_round_trip(Duration round_trip_time, Time now);
  // A ping has been unanswered for longer than get_target().
  void record_late_ping(Time now);
  void record_lost_ping(std::size_t peer_count, Time now);
  // The loss may be that of another machine's link.
  void record_unattributed_loss(Time now);
  // TCP is repeating a payload on a path that passes other packets.
  void record_dropped_payload(Time now);
  // Returns whether to ping some other peers.
  bool take_survey_request() { return std::exchange(is_survey_due_, false); }

 private:
  [[nodiscard]] bool is_delayed(Time now) const {
    return now - tuning_.congestion_memory < shrink_time_;
  }

  const FlowTuning& tuning_;
  std::uint64_t limit_bytes_ = tuning_.initial_budget_bytes;
  std::uint64_t floor_bytes_ = limit_bytes_;
  bool is_starting_ = true;
  bool is_survey_due_ = false;
  Duration base_delay_ = tuning_.max_base_delay;
  Time shrink_time_ = Time::min();
  Time onset_time_ = Time::min();  // Of the first shrink after onset_interval without one.
  Time loss_time_ = Time::min();
  Time previous_loss_time_ = Time::min();
  Time drop_time_ = Time::min();  // Of the latest record_dropped_payload().
  Time pong_time_ = Time::min();
  Time retransmission_time_ = Time::min();  // Of the latest pong that TCP seems to have repeated.
  Time previous_retransmission_time_ = Time::min();
  Time survey_time_{};  // Of the latest survey, or of a later round trip that was in time.
  int survey_count_ = 0;
  std::uint64_t arrived_bytes_ = 0;  // Since survey_time_.
};

}  // namespace ramvol
