// Decides when the event loop hands TLS output to I/O threads (journal/design/io-threads.md).
//
// A thread costs a wake-up, and adds its latency. So it gains only while the loop could not do all
// of the work by itself, and sends enough bytes for a thread to relieve it.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace ramvol::net {

struct OffloadOptions {
  // Zero keeps all output on the event loop. Only a daemon lends memory, so only it sets this.
  std::size_t max_thread_count = 0;
  // A flush of a connection with fewer lent bytes costs less than waking a thread.
  std::size_t min_job_bytes = 32 * kKiB;
  // The load is measured over windows in which such flushes have this many bytes in total.
  std::size_t window_bytes = 8 * kMiB;
  // Threads are used after a window of at most this duration, for at most as long.
  Duration max_window_duration = 50ms;
  // In that window, the loop and the threads together must have been busy for this share of it.
  double min_load = 0.85;
};

class OffloadPolicy {
 public:
  explicit OffloadPolicy(const OffloadOptions& options) : options_(options) {}

  // Records a flush of `byte_count`, and returns whether a thread should do it. `idle_time` is the
  // total for which the loop has waited, minus the total for which the threads have worked.
  bool record_flush(std::size_t byte_count, Time now, Duration idle_time) {
    window_byte_count_ += byte_count;
    if (window_byte_count_ >= options_.window_bytes) {
      window_byte_count_ = 0;
      const Duration duration = now - std::exchange(window_start_time_, now);
      const Duration busy_time = duration - (idle_time - std::exchange(idle_time_, idle_time));
      is_saturated_ = duration <= options_.max_window_duration &&
                      to_seconds(busy_time) >= options_.min_load * to_seconds(duration);
    }
    return is_saturated_ && now - window_start_time_ <= options_.max_window_duration;
  }

 private:
  const OffloadOptions& options_;
  std::size_t window_byte_count_ = 0;
  Time window_start_time_{};
  Duration idle_time_{};  // At window_start_time_.
  bool is_saturated_ = false;
};

}  // namespace ramvol::net
