// The bytes that one attachment has transferred, and the time for which the cluster has kept it
// waiting. It allocates only at a stall. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace ramvol {

struct MeterTime {
  Time boot_time;
  Duration running_time{};  // Omits the pauses of this process. It can lag by one poll.
};

enum class TrafficKind : std::uint8_t { kWrite, kRead, kLayerRead };

// A stall is an interval of more than client_tuning::kStallTime in which a request was open and no
// request of its kind ended. So a queue that moves is no stall, however long it is.
class TrafficMeter {
 public:
  // Records the end of a request. `transferred_bytes` is 0 if it has failed.
  void record_request(TrafficKind kind, MeterTime start_time, MeterTime now,
                      std::uint64_t transferred_bytes);

  [[nodiscard]] std::uint64_t get_read_bytes() const { return read_bytes_; }
  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_; }
  // Overlapping stalls count once.
  [[nodiscard]] Duration get_stall_time() const { return stall_time_; }

 private:
  struct Interval {
    Time start_time;
    Time end_time;
  };

  void add_stall(Interval stall);

  std::array<Time, 3> last_end_times_{};  // By TrafficKind.
  std::vector<Interval> recent_stalls_;   // Disjoint, and in ascending order.
  Duration stall_time_{};
  std::uint64_t read_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace ramvol
