#include "net/deadline_timer.h"

#include <gtest/gtest.h>

namespace ramvol::net {
namespace {

// Waits 100 times, then for a deadline in 1 h, and then for one in 100 h. Returns the time after
// which the kernel's timer expires.
std::chrono::hours get_expiry_after_waits(Duration wait_interval) {
  DeadlineTimer timer;
  Time now = read_boot_clock();
  for (int wait_index = 0; wait_index < 100; ++wait_index) {
    timer.request_expiry(kNever, now += wait_interval);
  }
  timer.request_expiry(now + 1h, now);
  timer.request_expiry(now + 100h, now);
  itimerspec setting{};
  EXPECT_EQ(timerfd_gettime(timer.get_descriptor(), &setting), 0);
  return std::chrono::round<std::chrono::hours>(
      read_boot_clock() + std::chrono::seconds(setting.it_value.tv_sec) - now);
}

TEST(DeadlineTimer, KeepsAnEarlyExpiryThatManyWaitsShare) {
  EXPECT_EQ(get_expiry_after_waits(1min), 1h);
}

TEST(DeadlineTimer, PostponesAnExpiryThatWouldWakeASleepingLoop) {
  EXPECT_EQ(get_expiry_after_waits(1h), 100h);
}

}  // namespace
}  // namespace ramvol::net
