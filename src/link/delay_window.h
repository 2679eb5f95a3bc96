// A limit on bytes in flight that follows their latency.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/tuning.h"

namespace ramvol {

// Returns the limit after `in_flight_bytes` were acknowledged within `latency`.
inline std::uint64_t adapt_window(const WindowTuning& tuning, std::uint64_t limit_bytes,
                                  std::uint64_t in_flight_bytes, Duration latency) {
  // A short burst passes faster than the path's rate, so one sample is trusted only this far.
  constexpr double kMaxGrowth = 4;
  const double factor =
      std::min(to_seconds(tuning.target_latency) / to_seconds(latency), kMaxGrowth);
  const auto estimate = static_cast<std::uint64_t>(static_cast<double>(in_flight_bytes) * factor);
  return std::clamp(factor >= 1 ? std::max(limit_bytes, estimate) : estimate, tuning.min_bytes,
                    tuning.max_bytes);
}

}  // namespace ramvol
