// Where one mount has spent its job's time. docs/job-statistics.md defines the values.
#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"
#include "net/boot_clock.h"
#include "ramvol/volume_io.h"

namespace ramvol {

struct MountStatistics {
  // Adds the wait for one answer of the cluster outside the attachment, if that was a stall.
  void add_wait(Duration wait_time);
  // Adds the bytes and the stalls of `attachment`, which has none if it is a LocalVolume.
  void add_traffic(const VolumeIo& attachment);

  Duration mount_time{};
  Duration stall_time{};  // Can overlap the other two.
  Duration publish_time{};
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
};

// Returns whether `stall_time` deserves a warning in a job that has taken `job_time`.
[[nodiscard]] bool is_significant_stall(Duration stall_time, Duration job_time);

class Stopwatch {
 public:
  [[nodiscard]] Duration get_elapsed_time() const { return read_boot_clock() - start_time_; }
  // Returns the time since the construction or the previous call.
  Duration restart_timing() {
    const Time now = read_boot_clock();
    return now - std::exchange(start_time_, now);
  }

 private:
  Time start_time_ = read_boot_clock();
};

}  // namespace ramvol
