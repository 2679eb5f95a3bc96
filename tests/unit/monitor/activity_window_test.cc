#include "monitor/activity_window.h"

#include <gtest/gtest.h>

#include <optional>

namespace ramvol {
namespace {

// A node with an empty value has not reported its counters.
ClusterSample make_sample(const std::vector<std::optional<std::uint64_t>>& write_counts) {
  ClusterSample sample;
  for (const std::optional<std::uint64_t>& write_count : write_counts) {
    control::NodeSummary& node = sample.nodes.emplace_back();
    node.set_name("node-" + std::to_string(sample.nodes.size()));
    if (write_count) {
      node.mutable_counters()->set_write_count(*write_count);
    }
  }
  return sample;
}

TEST(ActivityWindow, CountsOnlyTheLastMinute) {
  ActivityWindow window;
  window.add_sample(Time(0s), make_sample({1000}));
  EXPECT_TRUE(window.summarize_activity().is_null());
  for (int seconds = 10; seconds <= 100; seconds += 10) {
    window.add_sample(Time(seconds * 1s), make_sample({5000 + seconds}));
  }
  EXPECT_EQ(window.summarize_activity()["seconds"], 60);
  EXPECT_EQ(window.summarize_activity()["write_count"], 60);
}

TEST(ActivityWindow, ShowsNoBurstForARestartANewNodeOrAMissingReport) {
  ActivityWindow window;
  window.add_sample(Time(0s), make_sample({1000, 1000}));
  window.add_sample(Time(1s), make_sample({1, std::nullopt, 1000}));
  window.add_sample(Time(2s), make_sample({1, 1020, 1300}));
  EXPECT_EQ(window.summarize_activity()["write_count"], 321);
}

TEST(ActivityWindow, FindsTheBucketsOfThePercentiles) {
  ActivityWindow window;
  ClusterSample sample = make_sample({0});
  window.add_sample(Time(0s), sample);
  window.add_sample(Time(1s), sample);
  EXPECT_TRUE(window.summarize_activity()["median_write_latency"].is_null());
  for (const int count : {0, 98, 0, 0, 0, 0, 0, 0, 0, 2}) {
    sample.nodes[0].mutable_counters()->add_write_latency_counts(count);
  }
  window.add_sample(Time(2s), sample);
  const Json activity = window.summarize_activity();
  EXPECT_DOUBLE_EQ(activity["median_write_latency"]["max_seconds"].get<double>(), 100e-6);
  EXPECT_EQ(activity["p99_write_latency"], Json({{"min_seconds", 1}, {"max_seconds", nullptr}}));
}

}  // namespace
}  // namespace ramvol
