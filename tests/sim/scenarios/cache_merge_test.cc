// The root's part of a merge: the queue of a key, and the compare-and-swap.
#include "control/limits.h"
#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

class CacheMerge : public testing::Test, protected CloneScenario {
 protected:
  VolumeId create_sealed_clone(const std::string& key = "key") {
    const CloneCacheOptions options{.keys = {key}, .default_size_bytes = kMiB, .ttl = 1h};
    const VolumeRoute route = call_root(&RootClient::clone_cache, options).value().route;
    register_volume(cluster.get_volumes(), route);
    EXPECT_OK(write_and_release(route.volume_id, "job data"));
    return route.volume_id;
  }

  Result<void> acquire_lock(VolumeId clone_id) {
    return call_root(&RootClient::acquire_merge_lock, "key", clone_id);
  }

  Result<void> publish_merge(VolumeId volume_id, VolumeId clone_id) {
    control::PublishCacheRequest publication;
    publication.set_key("key");
    publication.set_volume_id(get_value(volume_id));
    publication.set_ttl_ns(Duration(1h).count());
    publication.set_merged_clone_id(get_value(clone_id));
    return call_root(&RootClient::publish_version, publication);
  }

  Duration measure_acquisition(VolumeId clone_id) {
    const SimulatedTime start_time = cluster.get_time();
    EXPECT_OK(acquire_lock(clone_id));
    return cluster.get_time() - start_time;
  }
};

TEST_F(CacheMerge, ReplacesOnlyTheVersionThatItHasCloned) {
  const VolumeId job_id = create_sealed_clone();
  publish_version("key", "first");
  EXPECT_ERROR(publish_merge(job_id, job_id), ErrorCode::kBusy);
  const VolumeId outdated_id = create_sealed_clone();
  publish_version("key", "second");
  const VolumeId merged_id = create_sealed_clone();
  cluster.get_leader(get_root_id()).replace_anchor();

  EXPECT_ERROR(publish_merge(outdated_id, job_id), ErrorCode::kBusy);
  EXPECT_OK(publish_merge(merged_id, job_id));
  const VolumeId later_id = publish_version("key", "third");
  EXPECT_OK(publish_merge(merged_id, job_id));  // A retry.
  EXPECT_EQ(clone_cache({"key"}).route.layers.back().volume_id, later_id);
}

TEST_F(CacheMerge, PublishesNothingAfterADeletionThatPrecedesOnlyTheMergedClone) {
  const VolumeId job_id = create_sealed_clone();
  publish_version("key", "first");
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  publish_version("key", "second");

  EXPECT_ERROR(publish_merge(create_sealed_clone(), job_id), ErrorCode::kNotFound);
}

TEST_F(CacheMerge, NeedsAnUnpublishedCloneOfItsKey) {
  const VolumeId other_id = create_sealed_clone("other");

  EXPECT_ERROR(acquire_lock(other_id), ErrorCode::kNotFound);
  EXPECT_ERROR(acquire_lock(publish_version("key", "first")), ErrorCode::kNotFound);
  EXPECT_ERROR(publish_merge(create_sealed_clone(), other_id), ErrorCode::kNotFound);
}

TEST_F(CacheMerge, PassesTheLockOnWhenItsHolderEndsOrIsSilent) {
  const std::vector clone_ids = {create_sealed_clone(), create_sealed_clone(),
                                 create_sealed_clone(), create_sealed_clone()};
  ASSERT_OK(acquire_lock(clone_ids[0]));
  ASSERT_OK(publish_merge(clone_ids[0], clone_ids[0]));
  EXPECT_LT(measure_acquisition(clone_ids[1]), 100ms);
  ASSERT_OK(call_root(&RootClient::delete_volume_by_id, clone_ids[1]));
  EXPECT_LT(measure_acquisition(clone_ids[2]), 100ms);

  const Duration wait_time = measure_acquisition(clone_ids[3]);
  EXPECT_GT(wait_time, kMergeLockLease - 100ms);
  EXPECT_LT(wait_time, kMergeLockLease + 1s);
}

}  // namespace
}  // namespace ramvol::sim
