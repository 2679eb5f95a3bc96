#include "client/traffic_meter.h"

#include <algorithm>
#include <utility>

#include "base/tuning.h"

namespace ramvol {

void TrafficMeter::record_request(TrafficKind kind, MeterTime start_time, MeterTime now,
                                  std::uint64_t transferred_bytes) {
  (kind == TrafficKind::kWrite ? written_bytes_ : read_bytes_) += transferred_bytes;
  const Time last_end_time =
      std::exchange(last_end_times_[static_cast<std::size_t>(kind)], now.boot_time);
  const Duration wait_time = std::min(now.boot_time - std::max(start_time.boot_time, last_end_time),
                                      now.running_time - start_time.running_time);
  if (wait_time > client_tuning::kStallTime) {
    add_stall({now.boot_time - wait_time, now.boot_time});
  }
}

// No earlier stall ends after `stall`, so it can overlap only the last ones.
void TrafficMeter::add_stall(Interval stall) {
  // A request times out before it spans this many stalls.
  constexpr std::size_t kMaxRecentStallCount = 64;
  while (!recent_stalls_.empty() && recent_stalls_.back().end_time >= stall.start_time) {
    const Interval overlapped = recent_stalls_.back();
    recent_stalls_.pop_back();
    stall_time_ -= overlapped.end_time - overlapped.start_time;
    stall.start_time = std::min(stall.start_time, overlapped.start_time);
  }
  if (recent_stalls_.size() == kMaxRecentStallCount) {
    recent_stalls_.erase(recent_stalls_.begin());
  }
  recent_stalls_.push_back(stall);
  stall_time_ += stall.end_time - stall.start_time;
}

}  // namespace ramvol
