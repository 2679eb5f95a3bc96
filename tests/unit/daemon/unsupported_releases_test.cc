#include "daemon/unsupported_releases.h"

#include <gmock/gmock.h>

#include "base/feature_level.h"
#include "control/records.pb.h"
#include "unit/segment/test_segment.h"

namespace ramvol {
namespace {

std::string encode_local_record(std::uint32_t feature_level, const std::string& cluster_id) {
  control::LocalRecord record;
  record.mutable_view()->set_cluster_id(cluster_id);
  record.mutable_view()->set_feature_level(feature_level);
  return record.SerializeAsString();
}

TEST(StoredCluster, IsAbsentOnAnEmptyNode) {
  const TestSegment test;
  EXPECT_TRUE(check_stored_cluster(test.get_memory()));
  const MutableBytes regions = test.get_memory().first(sizeof(FixedRegions));
  std::ranges::fill(regions, std::byte{});
  EXPECT_TRUE(check_stored_cluster(regions));
}

TEST(StoredCluster, IsRefusedAfterAnInterruptedFinalization) {
  const TestSegment test;
  test.segment->store_node_record(encode_local_record(kMinFeatureLevel - 1, "cluster"));
  test.segment->store_feature_level(kMinFeatureLevel);

  EXPECT_THAT(check_stored_cluster(test.get_memory()).error().message,
              testing::HasSubstr("cluster upgrade --finalize"));
}

// The records differ in length, so a mixture of both is malformed.
TEST(StoredCluster, IsTheCommittedOneAfterACrashAtEachStore) {
  for (int store_count = 0;; ++store_count) {
    TestSegment test;
    test.segment->store_node_record(encode_local_record(kMinFeatureLevel - 1, "cluster"));
    test.stores_until_crash = store_count;
    try {
      test.segment->store_node_record(encode_local_record(kMinFeatureLevel, "longer-cluster"));
      EXPECT_TRUE(check_stored_cluster(test.get_memory()));
      EXPECT_GT(store_count, 1);
      break;
    } catch (const SimulatedCrash&) {
      const bool is_accepted = check_stored_cluster(test.get_memory()).has_value();
      test.recover_segment();
      EXPECT_EQ(is_accepted, check_stored_cluster(test.get_memory()).has_value())
          << "store_count=" << store_count;
    }
  }
}

}  // namespace
}  // namespace ramvol
