#include "client/traffic_meter.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

MeterTime make_time(Duration time) { return {Time(1h + time), time}; }

TEST(TrafficMeter, CountsNoStallWhileAQueueMoves) {
  TrafficMeter meter;
  for (Duration time = 100ms; time <= 5s; time += 100ms) {
    meter.record_request(TrafficKind::kWrite, make_time(0s), make_time(time), 10);
  }
  EXPECT_EQ(meter.get_stall_time(), 0s);
  EXPECT_EQ(meter.get_written_bytes(), 500);
  EXPECT_EQ(meter.get_read_bytes(), 0);
}

TEST(TrafficMeter, CountsNoStallBetweenRequests) {
  TrafficMeter meter;
  meter.record_request(TrafficKind::kRead, make_time(0s), make_time(1ms), 10);
  meter.record_request(TrafficKind::kRead, make_time(9s), make_time(9001ms), 10);
  EXPECT_EQ(meter.get_stall_time(), 0s);
}

TEST(TrafficMeter, CountsOverlappingStallsOnce) {
  TrafficMeter meter;
  meter.record_request(TrafficKind::kRead, make_time(1s), make_time(2s), 1);
  meter.record_request(TrafficKind::kLayerRead, make_time(3s), make_time(4s), 2);
  EXPECT_EQ(meter.get_stall_time(), 2s);
  meter.record_request(TrafficKind::kWrite, make_time(1500ms), make_time(5s), 0);
  EXPECT_EQ(meter.get_stall_time(), 4s);
  EXPECT_EQ(meter.get_read_bytes(), 3);
}

TEST(TrafficMeter, DoesNotBlameTheClusterForAPauseOfThisProcess) {
  TrafficMeter meter;
  meter.record_request(TrafficKind::kWrite, make_time(0s), {make_time(5s).boot_time, 100ms}, 1);
  EXPECT_EQ(meter.get_stall_time(), 0s);
}

}  // namespace
}  // namespace ramvol
