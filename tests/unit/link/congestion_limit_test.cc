#include "link/congestion_limit.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

constexpr std::size_t kPeerCount = 32;

class CongestionLimitTest : public testing::Test {
 protected:
  void answer_pings(Duration round_trip_time, Duration duration) {
    for (const Time end_time = now + duration; now < end_time; now += 10ms) {
      limit.record_round_trip(round_trip_time, now);
    }
  }

  const FlowTuning tuning;
  CongestionLimit limit{tuning};
  Time now{1h};
};

TEST_F(CongestionLimitTest, KeepsItsFloorIfAllPeersAreLateWithoutLosses) {
  answer_pings(1ms, 100ms);
  answer_pings(90ms, 10s);
  EXPECT_EQ(limit.get_bytes(), tuning.max_floor_bytes);
  EXPECT_FALSE(limit.is_congested(now));
}

TEST_F(CongestionLimitTest, FallsWithLossesAndRecoversAfterThem) {
  answer_pings(1ms, 100ms);
  for (int count = 0; count < 5; ++count) {
    answer_pings(50ms, 200ms);
    limit.record_lost_ping(kPeerCount, now);
    limit.record_round_trip(250ms, now);  // TCP has repeated the ping.
  }
  answer_pings(50ms, 100ms);
  EXPECT_LT(limit.get_bytes(), 2 * tuning.min_budget_bytes);
  EXPECT_TRUE(limit.is_saturated(now));

  answer_pings(50ms, tuning.loss_memory);
  limit.record_arrival(tuning.max_floor_bytes);
  answer_pings(50ms, 10ms);
  EXPECT_EQ(limit.get_bytes(), tuning.max_floor_bytes);
}

TEST_F(CongestionLimitTest, StaysUsableIfPeersFailBesideJitter) {
  answer_pings(1ms, 100ms);
  for (int count = 0; count < 5; ++count) {
    answer_pings(50ms, 200ms);
    limit.record_lost_ping(kPeerCount, now);
  }
  answer_pings(50ms, 100ms);
  EXPECT_GE(limit.get_bytes(), tuning.initial_budget_bytes);
}

TEST_F(CongestionLimitTest, StaysUsableAfterOneShortCutBesideJitter) {
  answer_pings(1ms, 100ms);
  for (int count = 0; count < 5; ++count) {
    answer_pings(50ms, 200ms);
    for (int pong_count = 0; count == 2 && pong_count < 3; ++pong_count) {
      limit.record_round_trip(300ms, now);
    }
    limit.record_lost_ping(kPeerCount, now);
  }
  answer_pings(50ms, 100ms);
  EXPECT_GE(limit.get_bytes(), tuning.initial_budget_bytes);
}

TEST_F(CongestionLimitTest, TakesNoStallOfTheMachineForALoss) {
  answer_pings(1ms, 100ms);
  answer_pings(50ms, 1s);
  now += 300ms;
  limit.record_lost_ping(kPeerCount, now);
  answer_pings(50ms, 1s);
  EXPECT_EQ(limit.get_bytes(), tuning.max_floor_bytes);
}

TEST_F(CongestionLimitTest, GrowsAfterARestartOnlyByWhatArrives) {
  limit.skip_fast_start();
  for (int count = 0; count < 20; ++count) {
    limit.record_arrival(4 * kKiB);
    answer_pings(600us, 10ms);
  }
  EXPECT_LT(limit.get_bytes(), 3 * tuning.initial_budget_bytes);
}

}  // namespace
}  // namespace ramvol
