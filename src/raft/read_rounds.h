// Batched, clock-free confirmation of reads (ReadIndex).
//
// A read waits for a round that started after the read began. A round is confirmed once a majority
// has shown, after its start, that no later term exists; it is ready once the commit index of that
// moment is applied. Round numbers start with the daemon's generation, so a reply to a previous
// daemon confirms nothing. They are valid across terms and roles.
#pragma once

#include <cstdint>
#include <deque>

#include "base/ids.h"

namespace ramvol {

class ReadRounds {
 public:
  explicit ReadRounds(std::uint64_t generation_base)
      : started_round_(generation_base),
        confirmed_round_(generation_base),
        ready_round_(generation_base) {}

  // Returns the round that a read beginning now must wait for.
  std::uint64_t request_round() {
    is_requested_ = true;
    return started_round_ + 1;
  }

  // Returns whether it started a round. Messages sent from now on may carry its number.
  bool start_requested_round() {
    started_round_ += is_requested_ ? 1 : 0;
    return std::exchange(is_requested_, false);
  }

  [[nodiscard]] std::uint64_t get_started_round() const { return started_round_; }
  [[nodiscard]] bool has_unconfirmed_round() const { return confirmed_round_ < started_round_; }

  // Returns whether `round` was not confirmed before.
  bool confirm_round(std::uint64_t round, LogIndex read_index) {
    const bool is_new = round > confirmed_round_ && round <= started_round_;
    if (is_new) {
      confirmed_round_ = round;
      confirmations_.push_back({round, read_index});
    }
    return is_new;
  }

  std::uint64_t get_ready_round(LogIndex applied_index) {
    while (!confirmations_.empty() && confirmations_.front().read_index <= applied_index) {
      ready_round_ = confirmations_.front().round;
      confirmations_.pop_front();
    }
    return ready_round_;
  }

 private:
  struct Confirmation {
    std::uint64_t round;
    LogIndex read_index;
  };

  bool is_requested_ = false;
  std::uint64_t started_round_;
  std::uint64_t confirmed_round_;
  std::uint64_t ready_round_;
  std::deque<Confirmation> confirmations_;
};

}  // namespace ramvol
