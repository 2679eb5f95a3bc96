#include "job/mount_statistics.h"

#include "base/tuning.h"
#include "client/session.h"

namespace ramvol {

void MountStatistics::add_wait(Duration wait_time) {
  if (wait_time > client_tuning::kStallTime) {
    stall_time += wait_time;
  }
}

void MountStatistics::add_traffic(const VolumeIo& attachment) {
  if (const auto* session = dynamic_cast<const Session*>(&attachment)) {
    const TrafficMeter& meter = session->get_traffic_meter();
    stall_time += meter.get_stall_time();
    read_bytes += meter.get_read_bytes();
    written_bytes += meter.get_written_bytes();
  }
}

// The failover from a silent leader takes longer than the minimum, and a daemon's restart less.
bool is_significant_stall(Duration stall_time, Duration job_time) {
  constexpr Duration kMinStallTime = 500ms;
  constexpr int kMinStallPercent = 1;
  return stall_time >= kMinStallTime && stall_time >= job_time / 100 * kMinStallPercent;
}

}  // namespace ramvol
