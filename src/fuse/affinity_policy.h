// Decides on which CPU the thread of a mount runs (journal/design/scheduling.md). It follows a
// caller that sends requests in succession, for as long as the scheduler leaves that caller on the
// shared CPU. After each failure it ignores a growing number of requests. Performs no I/O.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"

namespace ramvol {

class AffinityPolicy {
 public:
  struct Sample {
    std::optional<int> caller_cpu;  // Empty if this thread cannot run there.
    Duration cpu_time{};            // Of the mount's thread, since its start, without its polls.
  };

  // Returns whether to call record_sample() for this request, which needs `can_sample`.
  bool record_request(pid_t thread_id, bool can_sample) {
    ++request_count_;
    if (request_count_ > kMaxUnsampledCount && cpu_) {
      unpin();
    }
    if (!can_sample || --backoff_count_ >= 0) {
      return false;
    }
    backoff_count_ = 0;
    if (thread_id != thread_id_) {
      thread_id_ = thread_id;
      countdown_ = kMinRunLength;
      is_caller_sampled_ = false;
      lower_score(1);
    }
    return --countdown_ <= 0;
  }

  // Returns whether the caller has left the pinned CPU, and get_cpu() follows it again.
  bool record_sample(const Sample& sample) {
    bool has_departed = false;
    const Duration request_time = (sample.cpu_time - cpu_time_) / request_count_;
    cpu_time_ = sample.cpu_time;
    request_count_ = 0;
    countdown_ = kMinRunLength;
    if (!sample.caller_cpu || (cpu_ && request_time > kMaxRequestTime)) {
      unpin();
    } else if (sample.caller_cpu == cpu_) {
      score_ = std::min(score_ + 1, kMaxScore);
      next_backoff_count_ -= next_backoff_count_ / 4;
      countdown_ = kSampleInterval;
    } else if (!std::exchange(cpu_, sample.caller_cpu)) {
      score_ = kInitialScore;
    } else if (is_caller_sampled_) {
      lower_score(kMissPenalty);
      has_departed = cpu_.has_value();
    }
    is_caller_sampled_ = true;
    return has_departed;
  }

  // Returns nothing if the scheduler chooses.
  [[nodiscard]] std::optional<int> get_cpu() const { return cpu_; }

 private:
  // These count requests.
  static constexpr int kMinRunLength = 8;
  static constexpr int kSampleInterval = 32;
  static constexpr int kMaxUnsampledCount = 256;
  static constexpr int kMaxBackoffCount = 1024;

  static constexpr int kInitialScore = 3;
  static constexpr int kMaxScore = 8;
  static constexpr int kMissPenalty = 2;
  // Longer work gains more from running beside the caller than two wake-ups cost.
  static constexpr Duration kMaxRequestTime = 100us;

  void lower_score(int penalty) {
    score_ -= cpu_ ? penalty : 0;
    if (cpu_ && score_ <= 0) {
      unpin();
    }
  }

  void unpin() {
    cpu_.reset();
    next_backoff_count_ = std::min(next_backoff_count_ * 2 + kMinRunLength, kMaxBackoffCount);
    backoff_count_ = next_backoff_count_;
  }

  std::optional<int> cpu_;
  int score_ = 0;  // Positive while cpu_ is set.
  pid_t thread_id_ = 0;
  bool is_caller_sampled_ = false;
  int countdown_ = 0;               // Requests of thread_id_ until the next sample.
  std::int64_t request_count_ = 0;  // Since the last sample.
  Duration cpu_time_{};             // At the last sample.
  int backoff_count_ = 0;
  int next_backoff_count_ = 0;
};

}  // namespace ramvol
