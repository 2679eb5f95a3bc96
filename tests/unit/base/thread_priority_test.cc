#include "base/thread_priority.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>

namespace ramvol {
namespace {

int get_nice_value() { return getpriority(PRIO_PROCESS, 0); }

int get_nice_value_of_new_thread() { return std::async(std::launch::async, get_nice_value).get(); }

void check_inheritance() {
  raise_thread_priority();
  if (geteuid() != 0 || get_nice_value() != PRIO_MIN) {
    GTEST_SKIP() << "needs CAP_SYS_NICE, and no positive nice value";
  }
  {
    const InheritedPriority priority;
    EXPECT_EQ(get_nice_value_of_new_thread(), PRIO_MIN);
  }
  EXPECT_EQ(get_nice_value_of_new_thread(), 0);
}

TEST(ThreadPriority, IsInheritedOnlyWithinTheScope) {
  std::async(std::launch::async, check_inheritance).get();
}

}  // namespace
}  // namespace ramvol
