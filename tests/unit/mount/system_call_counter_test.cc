#include "mount/system_call_counter.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <thread>

namespace ramvol {
namespace {

// The thread spins between its calls, so that it makes no others. ThreadSanitizer takes a lock for
// an atomic access that is not relaxed.
TEST(SystemCallCounter, CountsOneThreadUntilItExits) {
  const std::optional<std::uint64_t> tracepoint_id = SystemCallCounter::read_tracepoint_id();
  if (!tracepoint_id || !SystemCallCounter::open(*tracepoint_id, gettid())) {
    GTEST_SKIP() << "this user or kernel cannot count system calls";
  }
  std::atomic<pid_t> thread_id = 0;
  std::atomic<int> step = 0;
  const auto await_step = [&](int expected_step) {
    while (step.load(std::memory_order_relaxed) < expected_step) {
    }
  };
  std::thread thread([&] {
    thread_id = gettid();
    step.store(1, std::memory_order_relaxed);
    await_step(2);
    getppid();
    step.store(3, std::memory_order_relaxed);
    await_step(4);
  });
  await_step(1);
  while (thread_id == 0) {
  }
  const std::optional<SystemCallCounter> counter =
      SystemCallCounter::open(*tracepoint_id, thread_id);
  EXPECT_EQ(counter.value().read_count(), 0);
  step = 2;
  await_step(3);
  EXPECT_EQ(counter.value().read_count(), 1);
  step = 4;
  thread.join();
  while (access(("/proc/self/task/" + std::to_string(thread_id)).c_str(), F_OK) == 0) {
    std::this_thread::yield();
  }
  EXPECT_EQ(counter.value().read_count(), std::nullopt);
}

}  // namespace
}  // namespace ramvol
