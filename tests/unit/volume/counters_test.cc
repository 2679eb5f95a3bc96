#include "volume/counters.h"

#include <gmock/gmock.h>

namespace ramvol {
namespace {

TEST(LatencyBuckets, BoundsAreInclusiveAndTheLastBucketHasNoBound) {
  LatencyBuckets buckets;
  for (const Duration latency : std::array<Duration, 5>{0ns, 30us, 30us + 1ns, 1s, 1h}) {
    buckets.add_sample(latency);
  }
  EXPECT_THAT(buckets.counts, testing::ElementsAre(2, 1, 0, 0, 0, 0, 0, 0, 1, 1));
  EXPECT_NEAR(buckets.sum.count(), 3601.00006, 1e-6);
}

}  // namespace
}  // namespace ramvol
