// Tells whether the root leader has a lasting backlog of handshakes or requests, while it still
// answers some. Not thread-safe.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace ramvol {

class OverloadDetector {
 public:
  // Call in every poll.
  void record_backlog(bool has_backlog, Time now) {
    if (!has_backlog) {
      idle_time_ = now;
      answer_count_ = 0;
    }
  }

  void record_answer() { ++answer_count_; }

  [[nodiscard]] bool has_lasting_backlog(Time now) const {
    return now - idle_time_ >= kMinBacklogDuration;
  }

  // The answers tell a backlog from one stalled handshake or request.
  [[nodiscard]] bool is_overloaded(Time now) const {
    return has_lasting_backlog(now) && answer_count_ >= kMinAnswerCount;
  }

 private:
  static constexpr Duration kMinBacklogDuration = 1s;
  static constexpr std::size_t kMinAnswerCount = 32;

  Time idle_time_{};
  std::size_t answer_count_ = 0;
};

}  // namespace ramvol
