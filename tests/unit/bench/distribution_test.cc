#include <gtest/gtest.h>

#include <cmath>

#include "bench/latency_histogram.h"
#include "bench/workload.h"

namespace ramvol::bench {
namespace {

TEST(LatencyHistogram, BoundsEachQuantileFromAboveWithinOnePercent) {
  LatencyHistogram even;
  LatencyHistogram odd;
  for (int value = 1; value <= 100'000; ++value) {
    (value % 2 == 0 ? even : odd).record_latency(value * 1us);
  }
  even.merge_histogram(odd);
  EXPECT_EQ(even.get_count(), 100'000);
  EXPECT_EQ(even.get_quantile(1), 100ms);
  for (const double fraction : {0.001, 0.5, 0.99, 0.999}) {
    const double ratio = to_seconds(even.get_quantile(fraction)) / (fraction * 0.1);
    EXPECT_GE(ratio, 0.99999);
    EXPECT_LT(ratio, 1.01);
  }
  EXPECT_EQ(LatencyHistogram().get_quantile(0.5), 0s);
}

TEST(SizeDistribution, MixIsLogUniform) {
  const SizeDistribution sizes = SizeDistribution::parse_sizes("mix").value();
  RandomGenerator generator(1);
  constexpr int kDrawCount = 100'000;
  double total_bytes = 0;
  double small_count = 0;
  for (int index = 0; index < kDrawCount; ++index) {
    const std::size_t size = sizes.draw_size(generator);
    ASSERT_TRUE(size >= 4 * kKiB && size <= kMiB && size % (4 * kKiB) == 0) << size;
    total_bytes += static_cast<double>(size);
    small_count += size <= 64 * kKiB ? 1 : 0;
  }
  EXPECT_NEAR(total_bytes / kDrawCount / kKiB, 1020 / std::log(256), 3);
  EXPECT_NEAR(small_count / kDrawCount, 0.5, 0.015);
}

TEST(SizeDistribution, RefusesSizesThatCannotBeChecked) {
  for (const char* text : {"", "0", "32", "1000", "4097", "4MiB", "mixed"}) {
    EXPECT_FALSE(SizeDistribution::parse_sizes(text)) << text;
  }
  EXPECT_EQ(SizeDistribution::parse_sizes("512")->get_block_size(), 512);
  EXPECT_EQ(SizeDistribution::parse_sizes("12KiB")->get_block_size(), 4096);
}

TEST(Workload, RefusesValuesOutsideTheirRanges) {
  EXPECT_TRUE(validate_workload({}));
  EXPECT_FALSE(validate_workload({.read_ratio = 1.5}));
  EXPECT_FALSE(validate_workload({.rate = std::nan("")}));
  EXPECT_FALSE(validate_workload({.depth = 0}));
  EXPECT_FALSE(validate_workload({.duration = 0s}));
  EXPECT_FALSE(validate_workload({.duration = 1h, .series_interval = 1ms}));
}

}  // namespace
}  // namespace ramvol::bench
