#include "net/spin_policy.h"

#include <gtest/gtest.h>

namespace ramvol::net {
namespace {

constexpr Duration kMaxSpin = 200us;
constexpr Time kNow(1s);

TEST(SpinPolicy, LearnsToPollOnlyForTheShortWaitsOfAPattern) {
  SpinPolicy policy(kMaxSpin);
  for (int round = 0; round < 20; ++round) {
    for (const Duration wait : {Duration(3ms), Duration(60us), Duration(5us)}) {
      if (round >= 10) {
        EXPECT_EQ(policy.get_spin_duration(kNow), wait < kMaxSpin ? kMaxSpin : Duration::zero());
      }
      policy.record_wait(wait);
    }
  }
}

TEST(SpinPolicy, PollsExclusivelyOnlyRarelyWhileThoseWaitsAreLong) {
  SpinPolicy policy(kMaxSpin);
  policy.set_mode(PollingMode::kExclusive);
  const auto count_polls = [&](Duration polled_wait, Duration slept_wait) {
    int poll_count = 0;
    for (int round = 0; round < 1000; ++round) {
      const bool is_polled = policy.get_spin_duration(kNow) > Duration::zero();
      poll_count += is_polled ? 1 : 0;
      policy.record_wait(is_polled ? polled_wait : slept_wait);
    }
    return poll_count;
  };
  EXPECT_EQ(count_polls(30us, 30us), 1000);
  EXPECT_LT(count_polls(/*polled_wait=*/250us, /*slept_wait=*/30us), 15);
  EXPECT_GT(count_polls(30us, 30us), 700);
}

TEST(SpinPolicy, SleepsForAWhileAfterLosingItsCore) {
  SpinPolicy policy(kMaxSpin);
  for (int round = 0; round < 10; ++round) {
    policy.record_wait(10us);
  }
  ASSERT_EQ(policy.get_spin_duration(kNow), kMaxSpin);
  policy.record_yield(kNow, 3ms);
  EXPECT_EQ(policy.get_spin_duration(kNow + 100ms), Duration::zero());
  EXPECT_EQ(policy.get_spin_duration(kNow + 1s), kMaxSpin);
}

TEST(SpinPolicy, SleepsWhileEveryPollSharesItsCore) {
  SpinPolicy policy(kMaxSpin);
  for (int round = 0; round < 20; ++round) {
    policy.record_wait(10us);
    policy.record_yield(kNow, round % 2 == 0 ? 15us : 1us);
  }
  ASSERT_EQ(policy.get_spin_duration(kNow), kMaxSpin);
  for (int round = 0; round < 20; ++round) {
    policy.record_yield(kNow, 15us);
  }
  EXPECT_EQ(policy.get_spin_duration(kNow + 10ms), Duration::zero());
  EXPECT_EQ(policy.get_spin_duration(kNow + 100ms), kMaxSpin);
}

TEST(SpinPolicy, PollsBrieflyWhileMoreConnectionsThanOneGroupHasMoveBulkData) {
  SpinPolicy policy(kMaxSpin);
  for (const int connection_count : {3, 4, 0}) {
    for (int round = 0; round < 64; ++round) {
      policy.record_bulk_connections(connection_count > 0 ? 1U << round % connection_count : 0);
      policy.record_wait(10us);
    }
    EXPECT_EQ(policy.get_spin_duration(kNow), connection_count == 4 ? 25us : kMaxSpin);
  }
}

TEST(SpinPolicy, PollsBrieflyForBulkDataOnlySoonAfterAnIdlePeriod) {
  SpinPolicy policy(kMaxSpin);
  const auto record_short_waits = [&](int wait_count, std::uint64_t bulk_connection_mask) {
    for (int round = 0; round < wait_count; ++round) {
      policy.record_bulk_connections(bulk_connection_mask);
      policy.record_wait(10us);
    }
    return policy.get_spin_duration(kNow);
  };
  ASSERT_EQ(record_short_waits(64, 1), kMaxSpin);

  policy.record_wait(1ms);
  EXPECT_EQ(record_short_waits(8, 0), kMaxSpin);
  EXPECT_EQ(record_short_waits(8, 1), 25us);
  EXPECT_EQ(record_short_waits(32, 1), kMaxSpin);
}

TEST(SpinPolicy, PollsForTheRestOfAFrameUnderBulkLoadUnlessThatIsSlow) {
  SpinPolicy policy(kMaxSpin);
  for (const Duration packet_interval : {Duration(60us), Duration(1ms)}) {
    for (int round = 0; round < 64; ++round) {
      policy.record_bulk_connections(1U << round % 4);
      policy.set_inside_frame(round % 2 == 1);
      policy.record_wait(packet_interval);
    }
    EXPECT_EQ(policy.get_spin_duration(kNow), packet_interval < kMaxSpin ? kMaxSpin : 0us);
    policy.set_inside_frame(false);
    EXPECT_EQ(policy.get_spin_duration(kNow), Duration::zero());
  }
}

}  // namespace
}  // namespace ramvol::net
