#include "link/transfer_window.h"

#include <algorithm>

#include "base/coverage.h"

namespace ramvol {
namespace {

constexpr std::size_t kMinLimitBytes = 16 * kKiB;
// A sender may always have one transfer of this size in flight, so a small write needs no turn.
constexpr std::size_t kMaxExemptBytes = 16 * kKiB;
// An older transfer no longer occupies the window, and its sender waits for it instead. A group
// that cannot commit therefore does not stop the others.
constexpr Duration kOverdueTime = 2s;

}  // namespace

void TransferWindow::Transfer::record_acknowledgement() const {
  if (state_.window == nullptr) {
    return;
  }
  TransferWindow& window = *state_.window;
  const Duration now = window.clock_.get_elapsed();
  if (std::exchange(window.has_refused_sender_, false)) {
    window.congestion_end_time_ = now + kOverdueTime;
  }
  window.adapt_limit(state_.queued_bytes, now - state_.start_time);
}

// All of `queued_bytes` were acknowledged within `latency`.
void TransferWindow::adapt_limit(std::size_t queued_bytes, Duration latency) {
  latency_ = std::min(latency, kOverdueTime);
  base_latency_ = std::min(base_latency_, latency);
  const auto compute_limit = [&](Duration queue_time) -> std::size_t {
    const Duration target_latency = base_latency_ + queue_time;
    return latency < target_latency / 2 ? std::max(limit_bytes_, 2 * queued_bytes)
                                        : queued_bytes * target_latency.count() / latency.count();
  };
  const std::size_t bulk_limit = std::max(compute_limit(options_.bulk_queue_time), kInitialBytes);
  limit_bytes_ = std::clamp(std::min(compute_limit(kMaxQueueTime), bulk_limit), kMinLimitBytes,
                            options_.max_bytes);
}

void TransferWindow::Transfer::release_bytes() const {
  state_.sender->in_flight_bytes -= state_.bytes;
  if (state_.window == nullptr) {
    return;
  }
  TransferWindow& window = *state_.window;
  if (state_.id < window.first_entry_id_) {
    --state_.sender->overdue_count;
  } else {
    window.entries_[state_.id - window.first_entry_id_].sender = nullptr;
    window.in_flight_bytes_ -= state_.bytes;
  }
  if (window.has_waiting_sender()) {
    window.runtime_.request_poll();
  }
}

bool TransferWindow::has_waiting_sender() const {
  return std::min(previous_wait_start_time_, wait_start_time_) != Duration::max();
}

void TransferWindow::remove_ended_and_overdue_entries() {
  for (; !entries_.empty(); entries_.pop_front(), ++first_entry_id_) {
    const Entry& entry = entries_.front();
    if (entry.sender == nullptr) {
      continue;
    }
    if (clock_.get_elapsed() - entry.start_time < kOverdueTime) {
      return;
    }
    mark_rare_branch("link.overdue_transfer");
    ++entry.sender->overdue_count;
    in_flight_bytes_ -= entry.bytes;
  }
}

// The sender that has waited longest takes all the space that there is in one poll.
bool TransferWindow::admit_sender(Sender& sender) {
  if (std::exchange(step_, clock_.get_step_count()) != clock_.get_step_count()) {
    previous_wait_start_time_ = std::exchange(wait_start_time_, Duration::max());
  }
  if (in_flight_bytes_ < limit_bytes_) {
    if (sender.wait_start_time <= previous_wait_start_time_ || sender.admission_step == step_) {
      sender.wait_start_time = Duration::max();
      sender.admission_step = step_;
      return true;
    }
    runtime_.request_poll();
  }
  mark_rare_branch("link.window_full");
  has_refused_sender_ = true;
  sender.wait_start_time = std::min(sender.wait_start_time, clock_.get_elapsed());
  wait_start_time_ = std::min(wait_start_time_, sender.wait_start_time);
  return false;
}

std::optional<TransferWindow::Transfer> TransferWindow::start_transfer(Sender& sender,
                                                                       std::size_t bytes) {
  if (bytes == 0 || (sender.in_flight_bytes == 0 && bytes <= kMaxExemptBytes)) {
    return Transfer({&sender, bytes});
  }
  remove_ended_and_overdue_entries();
  if (sender.overdue_count > 0 || !admit_sender(sender)) {
    return std::nullopt;
  }
  in_flight_bytes_ += bytes;
  const Duration now = clock_.get_elapsed();
  entries_.push_back({&sender, bytes, now});
  return Transfer(
      {&sender, bytes, this, first_entry_id_ + entries_.size() - 1, in_flight_bytes_, now});
}

}  // namespace ramvol
