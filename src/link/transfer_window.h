// Bounds by time the payload that many senders have in flight on one path (journal/overload.md).
//
// The limit is the bytes that the path acknowledges in its shortest latency plus 80 ms. Senders
// beyond it wait, and are admitted in the order in which they began to wait. No promise about
// safety depends on it.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/runtime.h"

namespace ramvol {

class TransferWindow {
 public:
  // With a longer queue, a saturated link overflows its buffer, and TCP backs off for seconds.
  static constexpr Duration kMaxQueueTime = 80ms;
  static constexpr std::size_t kInitialBytes = 2 * kMiB;

  // The state of one sender, which may use several windows. It must outlive its transfers.
  struct Sender {
    std::size_t in_flight_bytes = 0;
    std::size_t overdue_count = 0;
    Duration wait_start_time = Duration::max();
    std::uint64_t admission_step = 0;  // The latest poll in which it was admitted.

    [[nodiscard]] bool is_waiting() const { return wait_start_time != Duration::max(); }
  };

  // Occupies the window until it is destroyed or assigned. The window must outlive it.
  class Transfer {
   public:
    Transfer() = default;
    Transfer(Transfer&& other) noexcept { std::swap(state_, other.state_); }
    Transfer& operator=(Transfer other) noexcept {
      std::swap(state_, other.state_);
      return *this;
    }
    ~Transfer() {
      if (state_.sender != nullptr) {
        release_bytes();
      }
    }

    // Adapts the window's limit to the latency of this transfer.
    void record_acknowledgement() const;

   private:
    friend class TransferWindow;

    struct State {
      Sender* sender = nullptr;
      std::size_t bytes = 0;
      TransferWindow* window = nullptr;  // Null for a transfer that passed the window.
      std::uint64_t id = 0;
      std::size_t queued_bytes = 0;  // In the window at its start, with its own.
      Duration start_time{};
    };

    explicit Transfer(const State& state) : state_(state) {
      state.sender->in_flight_bytes += state.bytes;
    }
    void release_bytes() const;

    State state_;
  };

  struct Options {
    std::size_t max_bytes = 0;
    // Beyond its initial size, the window grows only while its queue stays this short.
    Duration bulk_queue_time = kMaxQueueTime;
  };

  // `clock` must advance once in each poll.
  TransferWindow(Runtime& runtime, const RunningClock& clock, const Options& options)
      : runtime_(runtime), clock_(clock), options_(options) {}
  TransferWindow(const TransferWindow&) = delete;
  TransferWindow& operator=(const TransferWindow&) = delete;

  // Returns nothing if `sender` must wait. It keeps its turn only while it asks in every poll.
  std::optional<Transfer> start_transfer(Sender& sender, std::size_t bytes);

  // Returns whether, in the last seconds, senders have waited and transfers have completed.
  [[nodiscard]] bool is_congested() const { return clock_.get_elapsed() < congestion_end_time_; }

  // Returns the latency of the latest transfer, which a new one must expect.
  [[nodiscard]] Duration get_latency() const { return latency_; }

 private:
  struct Entry {
    Sender* sender;  // Null once the transfer has ended.
    std::size_t bytes;
    Duration start_time;
  };

  void adapt_limit(std::size_t queued_bytes, Duration latency);
  [[nodiscard]] bool has_waiting_sender() const;
  bool admit_sender(Sender& sender);
  void remove_ended_and_overdue_entries();

  Runtime& runtime_;
  const RunningClock& clock_;
  Options options_;
  std::size_t limit_bytes_ = kInitialBytes;
  std::size_t in_flight_bytes_ = 0;
  std::deque<Entry> entries_;
  std::uint64_t first_entry_id_ = 0;
  Duration congestion_end_time_{};
  Duration latency_{};
  Duration base_latency_ = 200ms;    // The shortest so far, and at most this.
  bool has_refused_sender_ = false;  // Since the latest acknowledgement.

  // The earliest wait_start_time of the senders that were refused in the previous and this poll.
  std::uint64_t step_ = 0;
  Duration previous_wait_start_time_ = Duration::max();
  Duration wait_start_time_ = Duration::max();
};

}  // namespace ramvol
