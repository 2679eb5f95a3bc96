#include "volume/queue_limit.h"

#include <gtest/gtest.h>

#include <deque>

namespace ramvol {
namespace {

constexpr std::uint64_t kWriteBytes = 256 * kKiB;
constexpr Duration kWriteTime = 250us;  // At the bottleneck.

struct PathResult {
  double utilization;
  Duration mean_commit_time;
};

// A writer without a limit of its own uses a path with one bottleneck for 20 s.
PathResult simulate_path(Duration round_trip_time) {
  struct Write {
    std::uint64_t preceding_bytes;
    Time start_time;
    Time commit_time;
  };
  QueueLimit limit;
  std::deque<Write> writes;
  Time now{};
  Time bottleneck_time{};
  std::int64_t commit_count = 0;
  Duration total_time{};
  for (; now < Time{20s}; writes.pop_front(), ++commit_count) {
    while (writes.size() * kWriteBytes < limit.get_limit_bytes()) {
      bottleneck_time = std::max(bottleneck_time, now) + kWriteTime;
      writes.push_back({writes.size() * kWriteBytes, now, bottleneck_time + round_trip_time});
    }
    const Write& write = writes.front();
    now = write.commit_time;
    total_time += now - write.start_time;
    limit.record_commit(write.preceding_bytes, kWriteBytes, now - write.start_time, now);
  }
  return {to_seconds(commit_count * kWriteTime) / 20, total_time / commit_count};
}

TEST(QueueLimit, FillsAPathWithoutALongQueue) {
  for (const Duration round_trip_time : std::initializer_list<Duration>{100us, 1500us, 50ms}) {
    const PathResult result = simulate_path(round_trip_time);

    EXPECT_GT(result.utilization, 0.85) << to_seconds(round_trip_time);
    EXPECT_LT(result.mean_commit_time, 2 * round_trip_time + 2ms) << to_seconds(round_trip_time);
  }
}

}  // namespace
}  // namespace ramvol
