// Decides whether the event loop polls for its next event or sleeps (journal/design/polling.md).
//
// Waking a sleeping core costs more than a whole small write, but polling spends the CPU time of
// the node's jobs. So the loop polls only when the lengths of its recent waits predict a short one.
// Like a branch predictor, it learns patterns: a leader that gets a write every few milliseconds
// polls for the follower's answer, and then sleeps.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace ramvol::net {

enum class PollingMode : std::uint8_t {
  kYielding,  // A poll lets other threads of its core run.
  // A poll keeps its core. So a blocked thread that is still in the core's run queue stays there,
  // and is later woken without an interrupt (journal/design/scheduling.md).
  kExclusive,
  kDisabled,
};

class SpinPolicy {
 public:
  explicit SpinPolicy(Duration max_spin) : max_spin_(max_spin) {}

  void set_mode(PollingMode mode) { mode_ = mode; }
  [[nodiscard]] PollingMode get_mode() const { return mode_; }

  // Returns how long to poll before sleeping.
  [[nodiscard]] Duration get_spin_duration(Time now) const {
    if (mode_ != PollingMode::kYielding) {
      return mode_ == PollingMode::kExclusive && exclusive_skip_count_ == 0 ? max_spin_
                                                                            : Duration::zero();
    }
    const int confidence = is_inside_frame_ ? frame_confidence_ : confidences_[history_];
    return now >= resume_time_ && confidence >= kSpinConfidence ? get_spin_limit()
                                                                : Duration::zero();
  }

  // Call it before every wait, with whether a connection has just received part of a frame. Its
  // sender is then still writing, and would pay for a wake-up with each packet. Such waits are
  // predicted by themselves, and bulk load does not shorten their polls.
  void set_inside_frame(bool is_inside_frame) { is_inside_frame_ = is_inside_frame; }

  // Call it after every wait, whether it polled or slept.
  void record_wait(Duration duration) {
    if (mode_ == PollingMode::kExclusive) {
      record_exclusive_wait(duration);
      return;
    }
    const bool is_short = duration < get_spin_limit();
    is_sparse_bulk_ &= duration < kMinIdleWait && waits_since_idle_ < kMaxSparseWaitCount;
    waits_since_idle_ =
        duration < kMinIdleWait ? std::min(waits_since_idle_ + 1, kMaxSparseWaitCount) : 0;
    int& confidence = is_inside_frame_ ? frame_confidence_ : confidences_[history_];
    confidence = std::clamp(confidence + (is_short ? 1 : -2), 0, kMaxConfidence);
    if (!is_inside_frame_) {
      history_ = (history_ << 1 | (is_short ? 1 : 0)) % confidences_.size();
    }
  }

  // Call it after a poll, with the longest time for which that yielded its core.
  //
  // A polling thread is not woken by its event. If it has yielded to a busy thread, it waits for
  // that thread's whole time slice. Sleeping for a while then bounds that loss. And a core that
  // always has another thread to run is never idle, so waking on it is cheaper than polling.
  void record_yield(Time end_time, Duration duration) {
    if (duration > kMaxLostTime) {
      resume_time_ = end_time + std::min(duration * kPenaltyFactor, kMaxPenalty);
    }
    shared_count_ =
        duration > kMaxIdleYield ? std::min(shared_count_ + 1, kMaxSharedCount) : shared_count_ / 2;
    if (shared_count_ >= kMinSharedCount) {
      resume_time_ = std::max(resume_time_,
                              end_time + kMaxLostTime * (1 << (shared_count_ - kMinSharedCount)));
    }
  }

  // Call it before every wait, with one bit for each connection that has moved bulk data since the
  // last. On more connections than one group has, requests overlap and hide each other's wake-ups.
  // The loop then polls for no longer than a wake-up costs.
  //
  // The same holds for bulk data soon after an idle period. No caller then waits in a closed loop,
  // and polling would add a third to the CPU time of a write, for a few percent of its latency.
  void record_bulk_connections(std::uint64_t connection_mask) {
    is_sparse_bulk_ |= connection_mask != 0 && waits_since_idle_ < kMaxSparseWaitCount;
    bulk_connection_mask_ |= connection_mask;
    if (++wait_count_ % kBulkWindowWaitCount == 0) {
      const int connection_count = std::popcount(std::exchange(bulk_connection_mask_, 0));
      spin_limit_ =
          connection_count > kGroupConnectionCount ? std::min(max_spin_, kWakeUpCost) : max_spin_;
    }
  }

 private:
  static constexpr int kSpinConfidence = 3;
  static constexpr int kMaxConfidence = 7;
  static constexpr Duration kMaxLostTime = 500us;
  static constexpr int kPenaltyFactor = 50;
  static constexpr Duration kMaxPenalty = 250ms;
  static constexpr Duration kMaxIdleYield = 4us;  // A longer one has run another thread.
  static constexpr int kMinSharedCount = 5;
  static constexpr int kMaxSharedCount = 12;
  static constexpr std::uint32_t kBulkWindowWaitCount = 32;
  static constexpr int kGroupConnectionCount = 3;  // Of a leader: the writer and two followers.
  static constexpr Duration kWakeUpCost = 25us;
  static constexpr Duration kMinIdleWait = 500us;
  static constexpr int kMaxSparseWaitCount = 32;
  static constexpr int kMaxExclusiveSkipCount = 255;

  // The sender of the event may need this core, so a short sleep does not predict a short poll.
  // After each poll that fails, a growing number of waits sleep.
  void record_exclusive_wait(Duration duration) {
    if (exclusive_skip_count_ > 0) {
      --exclusive_skip_count_;
    } else if (duration < max_spin_) {
      next_exclusive_skip_count_ = std::max(next_exclusive_skip_count_ - 1, 0);
    } else {
      exclusive_skip_count_ = next_exclusive_skip_count_;
      next_exclusive_skip_count_ = std::min(exclusive_skip_count_ * 2 + 1, kMaxExclusiveSkipCount);
    }
  }

  [[nodiscard]] Duration get_spin_limit() const {
    if (is_sparse_bulk_) {
      return std::min(max_spin_, kWakeUpCost);
    }
    return is_inside_frame_ ? max_spin_ : spin_limit_;
  }

  Duration max_spin_;
  PollingMode mode_ = PollingMode::kYielding;
  int exclusive_skip_count_ = 0;
  int next_exclusive_skip_count_ = 0;
  Duration spin_limit_ = max_spin_;
  std::size_t history_ = 0;  // One bit for each recent wait, set if it was short.
  std::array<int, 16> confidences_{};
  bool is_inside_frame_ = false;
  int frame_confidence_ = 0;
  int waits_since_idle_ = kMaxSparseWaitCount;
  bool is_sparse_bulk_ = false;
  Time resume_time_{};
  int shared_count_ = 0;  // Of recent polls that shared their core.
  std::uint32_t wait_count_ = 0;
  std::uint64_t bulk_connection_mask_ = 0;
};

}  // namespace ramvol::net
