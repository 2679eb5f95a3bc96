// The bytes of writes that one attachment may have in flight. A renewal commits behind them, and
// each has a timeout, so the window follows the rate at which the group acknowledges.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/bytes.h"
#include "base/time.h"

namespace ramvol {

class WriteWindow {
 public:
  [[nodiscard]] bool has_room() const { return in_flight_bytes_ < limit_bytes_; }

  // Returns the bytes in flight, with this write.
  std::size_t add_write(std::size_t payload_bytes) { return in_flight_bytes_ += payload_bytes; }

  // `queued_bytes` is what add_write() returned. All of them were acknowledged within `latency`.
  void remove_write(std::size_t payload_bytes, std::size_t queued_bytes, Duration latency) {
    in_flight_bytes_ -= payload_bytes;
    const std::size_t limit_bytes = latency < kTargetLatency / 2
                                        ? std::max(limit_bytes_, 2 * queued_bytes)
                                        : queued_bytes * kTargetLatency.count() / latency.count();
    limit_bytes_ = std::clamp(limit_bytes, kMinBytes, kMaxBytes);
  }

 private:
  static constexpr Duration kTargetLatency = 500ms;
  static constexpr std::size_t kMinBytes = 64 * kKiB;
  static constexpr std::size_t kMaxBytes = 8 * kMiB;

  std::size_t in_flight_bytes_ = 0;
  std::size_t limit_bytes_ = 1 * kMiB;
};

}  // namespace ramvol
