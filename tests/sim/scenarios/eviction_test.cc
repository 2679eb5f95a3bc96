// Quotas, and the eviction of caches at a quota, in a full fleet and for a rebuild.
#include <random>

#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Quota : public testing::Test, protected TenantScenario {
 protected:
  Caller red = create_tenant("red", 5 * kMiB);
};

TEST_F(Quota, CountsEachVolumeOnceAndNamesTheUseAndTheLimit) {
  const VolumeId volume_id = create_as(red, {"first", {3 * kMiB}}).value().volume_id;
  ASSERT_OK(create_as(red, {"second", {2 * kMiB}}));
  cluster.get_leader(get_root_id()).crash_daemon();

  const auto creation = create_as(red, {"third", {kMiB}});
  const auto growth =
      red.call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.size_bytes = 4 * kMiB});

  ASSERT_TRUE(is_error(creation, ErrorCode::kNoSpace));
  EXPECT_THAT(creation.error().message, HasSubstr("reserved_bytes=5242880 quota_bytes=5242880"));
  EXPECT_ERROR(growth, ErrorCode::kNoSpace);
  EXPECT_OK(create_volume("third"));
  ASSERT_OK(red.call_root(&RootClient::delete_volume, "second"));
  EXPECT_OK(
      red.call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.size_bytes = 5 * kMiB}));
}

TEST_F(Quota, HoldsForConcurrentCreations) {
  std::vector<PendingResult<VolumeRoute>> creations;
  creations.reserve(40);
  for (int index = 0; index < 40; ++index) {
    creations.push_back(add_token_holder("red").client->call_root(
        &RootClient::create_volume, CreateVolumeOptions{fmt::format("volume{}", index), {kMiB}}));
  }

  EXPECT_EQ(std::ranges::count_if(
                creations, [](auto& creation) { return creation.wait_for_result().has_value(); }),
            5);
}

TEST_F(Quota, EvictsTheLeastRecentlyUsedKeyOfThatTenant) {
  const Caller blue = create_tenant("blue");
  publish_as(blue, {"oldest"});
  for (const char* key : {"a", "b", "c"}) {
    publish_as(red, {key});
  }
  ASSERT_EQ(read_as(red, "a"), "contents");
  cluster.get_leader(get_root_id()).crash_daemon();

  ASSERT_OK(create_as(red, {"named", {3 * kMiB}}));

  EXPECT_THAT(red.list_keys(), ElementsAre("a", "c"));
  EXPECT_THAT(blue.list_keys(), ElementsAre("oldest"));
  EXPECT_EQ(get_tenant("red").eviction_count(), 1);
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(Quota, EvictsForTheGrowthOfAVolume) {
  const VolumeId volume_id = create_as(red, {"named", {kMiB}}).value().volume_id;
  publish_as(red, {"a"});
  publish_as(red, {"b"});

  EXPECT_OK(
      red.call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.size_bytes = 4 * kMiB}));
  EXPECT_THAT(red.list_keys(), ElementsAre("b"));
}

TEST_F(Quota, EvictsNothingForARequestThatCannotFit) {
  publish_as(red, {"used"});
  const VolumeRoute clone = restore_as(red, {"used"}).value().route;
  const Attachment job = cluster.attach_writer(clone.volume_id).value();
  publish_as(red, {"unused"});

  EXPECT_ERROR(create_as(red, {"named", {6 * kMiB}}), ErrorCode::kNoSpace);
  EXPECT_ERROR(create_as(red, {"named", {3 * kMiB}}), ErrorCode::kNoSpace);
  EXPECT_THAT(red.list_keys(), ElementsAre("unused", "used"));

  // The older key is the layer of a running job, so its eviction would free nothing.
  EXPECT_OK(create_as(red, {"named", {2 * kMiB}}));
  EXPECT_THAT(red.list_keys(), ElementsAre("used"));
  EXPECT_EQ(read_layer(job, 0), "contents");
}

TEST_F(Quota, EvictsEveryOtherKeyBeforeTheVersionThatIsBeingCloned) {
  publish_as(red, {"key"});
  publish_as(red, {"later"});
  ASSERT_OK(create_as(red, {"named", {3 * kMiB / 2}}));

  EXPECT_EQ(read_as(red, "key"), "contents");
  EXPECT_THAT(red.list_keys(), ElementsAre("key"));
}

// Otherwise every later job with that key would fail.
TEST_F(Quota, StartsAJobEmptyIfItsCloneFitsOnlyWithoutItsVersion) {
  publish_as(red, {"key"});
  ASSERT_OK(create_as(red, {"named", {5 * kMiB / 2}}));

  const Result<CacheClone> clone = restore_as(red, {"key"});

  ASSERT_OK(clone);
  EXPECT_EQ(clone->restored_key, std::nullopt);
  EXPECT_THAT(clone->route.layers, IsEmpty());
  EXPECT_THAT(red.list_keys(), IsEmpty());
  ASSERT_OK(fill_and_seal(clone->route.volume_id, "new text", 64 * kKiB));
  ASSERT_OK(red.call_root(&RootClient::publish_cache, "key", clone->route.volume_id, Duration(1h)));
  EXPECT_EQ(read_as(red, "key"), "new text");
}

TEST_F(Quota, CountsOnlyThePagesOfAParentWhoseReplicaHasNotReportedTheSeal) {
  const VolumeId parent_id = create_as(red, {"parent", {4 * kMiB}}).value().volume_id;
  SimulatedNode& follower = *cluster.get_followers(parent_id).back();
  follower.stop_daemon();
  ASSERT_OK(fill_and_seal(parent_id, "contents", 64 * kKiB));

  EXPECT_OK(create_as(red, {.name = "clone", .parent_name = "parent"}));

  EXPECT_ERROR(create_as(red, {.name = "second", .parent_name = "parent"}), ErrorCode::kNoSpace);
  follower.start_daemon();
}

TEST_F(Quota, KeepsAVersionWhoseEvictionWouldNotMakeRoomForItsClone) {
  publish_as(red, {"key"});
  ASSERT_OK(create_as(red, {"named", {7 * kMiB / 2}}));

  EXPECT_ERROR(restore_as(red, {"key"}), ErrorCode::kNoSpace);
  EXPECT_THAT(red.list_keys(), ElementsAre("key"));
}

TEST_F(Quota, KeepsAVersionThatARunningJobUsesInsteadOfStartingAnotherJobEmpty) {
  publish_as(red, {"key"});
  ASSERT_OK(create_as(red, {"named", {kMiB}}));
  const Attachment job =
      cluster.attach_writer(restore_as(red, {"key"}).value().route.volume_id).value();

  EXPECT_ERROR(restore_as(red, {"key"}), ErrorCode::kNoSpace);
  EXPECT_THAT(red.list_keys(), ElementsAre("key"));
  EXPECT_EQ(read_layer(job, 0), "contents");
}

TEST_F(Quota, FreesTheLayersOfAnEvictedKey) {
  publish_as(red, {"main"});
  publish_as(red, {"branch", "main"});
  publish_as(red, {"branch"});

  ASSERT_OK(create_as(red, {"first", {3 * kMiB}}));

  // The version of `main` is a layer of `branch`, so it is freed only with that.
  EXPECT_THAT(red.list_keys(), IsEmpty());
  EXPECT_THAT(red.list_volume_names(), ElementsAre("first"));
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(Quota, WaitsForAPublishedVersionToShrinkInsteadOfEvicting) {
  publish_as(red, {"a"});
  publish_as(red, {"b"});
  const VolumeId clone_id = restore_as(red, {"c"}).value().route.volume_id;
  ASSERT_OK(fill_and_seal(clone_id, "contents", kMiB));
  ASSERT_OK(red.call_root(&RootClient::publish_cache, "c", clone_id, Duration(1h)));

  EXPECT_OK(restore_as(red, {"d"}));
  EXPECT_THAT(red.list_keys(), ElementsAre("a", "b", "c"));
}

TEST_F(Quota, RanksAVersionByItsPagesBeforeItHasShrunk) {
  publish_as(red, {"large"});
  const VolumeId clone_id = restore_as(red, {"small"}).value().route.volume_id;
  std::vector<SimulatedNode*> followers = cluster.get_followers(clone_id);
  std::erase(followers, &cluster.get_leader(get_root_id()));
  followers.front()->stop_daemon();  // The version cannot shrink without its report.
  ASSERT_OK(fill_and_seal(clone_id, "contents", 128 * kKiB));
  ASSERT_OK(red.call_root(&RootClient::publish_cache, "small", clone_id, Duration(1h)));

  const control::TenantStatus status = get_status().tenants();

  ASSERT_EQ(status.total().reserved_bytes(), kMiB + kCloneBytes);
  ASSERT_EQ(status.largest_keys_size(), 2);
  EXPECT_EQ(status.largest_keys(0).key(), "large");
  EXPECT_EQ(status.largest_keys(1).reserved_bytes(), 128 * kKiB);
  followers.front()->start_daemon();
}

TEST_F(Quota, AlsoWaitsForAVersionThatThePreviousRootLeaderHasPublished) {
  publish_as(red, {"a"});
  publish_as(red, {"b"});
  const VolumeId clone_id = restore_as(red, {"c"}).value().route.volume_id;
  SimulatedNode& leader = cluster.get_leader(get_root_id());
  std::vector<SimulatedNode*> followers = cluster.get_followers(clone_id);
  std::erase(followers, &leader);
  followers.front()->stop_daemon();  // The version cannot shrink without its report.
  ASSERT_OK(fill_and_seal(clone_id, "contents", kMiB));
  ASSERT_OK(red.call_root(&RootClient::publish_cache, "c", clone_id, Duration(1h)));
  leader.crash_daemon();
  ASSERT_OK(red.call_root(&RootClient::list_tenants));

  const auto clone =
      red.client->call_root(&RootClient::clone_cache,
                            CloneCacheOptions{.keys = {"d"}, .default_size_bytes = kCloneBytes});
  cluster.advance_time(200ms);
  followers.front()->start_daemon();

  EXPECT_OK(clone.wait_for_result());
  EXPECT_THAT(red.list_keys(), ElementsAre("a", "b", "c"));
}

TEST(QuotaAfterARecovery, EvictsAReplacedVersionThatTheCollectionKeeps) {
  TenantScenario scenario({.node_count = 14});
  const Caller red = scenario.create_tenant("red", 5 * kMiB);
  const std::vector<SimulatedNode*> version_nodes =
      scenario.get_voters(scenario.publish_as(red, {"key"}));
  std::vector<SimulatedNode*> voters = scenario.get_voters(scenario.get_root_id());
  std::ranges::stable_partition(
      voters, [&](SimulatedNode* node) { return std::ranges::count(version_nodes, node) == 0; });
  std::for_each_n(voters.begin(), 3, std::mem_fn(&SimulatedNode::replace_anchor));
  scenario.root_epoch = scenario.call_root(&RootClient::recover_root).value();
  ASSERT_TRUE(scenario.wait_until_settled());
  const VolumeId clone_id = scenario.restore_as(red, {"absent"}).value().route.volume_id;
  ASSERT_OK(scenario.fill_and_seal(clone_id, "replaced", kMiB));
  ASSERT_OK(red.call_root(&RootClient::publish_cache, "key", clone_id, Duration(1h)));
  scenario.cluster.advance_time(2s);
  ASSERT_EQ(scenario.get_tenant("red").reserved_bytes(), 2 * kMiB);

  EXPECT_OK(scenario.create_as(red, {"named", {4 * kMiB}}));
  EXPECT_THAT(red.list_keys(), ElementsAre("key"));
}

// Each node has room for about 14 MiB of new volumes.
class FullFleet : public testing::Test, protected TenantScenario {
 protected:
  FullFleet() : TenantScenario({.node_count = 5}) {}

  // Publishes keys until the first eviction.
  void fill_with_caches(const Caller& caller) {
    for (int index = 0; get_status().tenants().total().eviction_count() == 0; ++index) {
      publish_as(caller, {fmt::format("key{:03}", index)});
    }
  }

  Caller large = create_tenant("large");
  Caller small = create_tenant("small");
};

TEST_F(FullFleet, EvictsTheKeysOfTheTenantAboveItsShare) {
  publish_as(small, {"oldest"});
  fill_with_caches(large);
  const std::vector<std::string> previous_keys = large.list_keys();

  for (const char* key : {"a", "b", "c", "d"}) {
    publish_as(small, {key});
  }

  EXPECT_THAT(small.list_keys(), ElementsAre("a", "b", "c", "d", "oldest"));
  const std::vector<std::string> keys = large.list_keys();
  ASSERT_LT(keys.size(), previous_keys.size());
  EXPECT_TRUE(std::equal(keys.rbegin(), keys.rend(), previous_keys.rbegin()));
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(FullFleet, RefusesATenantAboveItsShareInsteadOfEvictingASmallerOne) {
  publish_as(small, {"a"});
  publish_as(small, {"b"});

  Result<VolumeRoute> creation;
  for (int index = 0; creation; ++index) {
    creation = create_as(large, {fmt::format("named{}", index), {kMiB}});
  }

  EXPECT_ERROR(creation, ErrorCode::kNoSpace);
  EXPECT_THAT(small.list_keys(), ElementsAre("a", "b"));
}

TEST_F(FullFleet, EvictsNothingForAVolumeThatNoNodeCanHold) {
  fill_with_caches(large);
  const std::vector<std::string> previous_keys = large.list_keys();

  EXPECT_ERROR(create_as(small, {"huge", {kGiB}}), ErrorCode::kNoSpace);
  EXPECT_EQ(large.list_keys(), previous_keys);
}

TEST_F(FullFleet, EvictsForTheGrowthOfAVolume) {
  const VolumeId volume_id = create_as(small, {"named", {kMiB}}).value().volume_id;
  fill_with_caches(large);
  const std::size_t previous_key_count = large.list_keys().size();

  // The other tenant keeps as much as this one asks for, so only some placements allow 8 MiB.
  EXPECT_OK(
      small.call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.size_bytes = 5 * kMiB}));
  EXPECT_LT(large.list_keys().size(), previous_key_count);
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(FullFleet, EvictsForABurstOfJobsAtOnce) {
  fill_with_caches(large);
  const SimulatedTime start_time = cluster.get_time();
  std::vector<PendingResult<VolumeRoute>> creations;
  creations.reserve(80);
  for (int index = 0; index < 80; ++index) {
    creations.push_back(small.client->call_root(
        &RootClient::create_volume,
        CreateVolumeOptions{fmt::format("job{}", index),
                            {.size_bytes = 64 * kKiB, .kind = VolumeKind::kBlock}}));
  }

  for (auto& creation : creations) {
    EXPECT_OK(creation.wait_for_result());
  }
  EXPECT_LT(cluster.get_time() - start_time, 100ms);
}

TEST_F(FullFleet, EvictsNoMoreForConcurrentRequestsThanTheirTenantsQuotaHolds) {
  ASSERT_OK(call_root(&RootClient::update_tenant, "small", std::optional(4 * kMiB)));
  fill_with_caches(large);
  const std::size_t previous_key_count = large.list_keys().size();
  std::vector<PendingResult<VolumeRoute>> creations;
  creations.reserve(20);
  for (int index = 0; index < 20; ++index) {
    creations.push_back(small.client->call_root(
        &RootClient::create_volume, CreateVolumeOptions{fmt::format("job{}", index), {4 * kMiB}}));
  }

  EXPECT_EQ(std::ranges::count_if(
                creations, [](auto& creation) { return creation.wait_for_result().has_value(); }),
            1);
  EXPECT_GE(large.list_keys().size(), previous_key_count - 5);
}

TEST_F(FullFleet, EvictsForTheRebuildOfALostNode) {
  start_load(/*volume_count=*/3);
  fill_with_caches(large);
  const std::size_t previous_key_count = large.list_keys().size();
  SimulatedNode& node = *get_voters(volumes.front().volume_id).back();

  node.kill_anchor();

  cluster.advance_time(25s);
  EXPECT_TRUE(wait_until_settled());
  EXPECT_TRUE(check_load());
  EXPECT_THAT(large.list_keys().size(),
              AllOf(testing::Lt(previous_key_count), testing::Gt(previous_key_count / 2)));
}

TEST(CachesOfThreeTimesTheFleet, FailNoJobUnderZipfUseAndFaults) {
  TenantScenario scenario({.node_count = 6});
  const std::array callers = {scenario.create_tenant("red"), scenario.create_tenant("blue")};
  scenario.start_load(/*volume_count=*/2);
  const std::uint64_t key_count = scenario.get_status().capacity_bytes() / kMiB;
  std::vector<double> weights;
  for (std::uint64_t rank = 1; rank <= key_count; ++rank) {
    weights.push_back(1.0 / static_cast<double>(rank));
  }
  std::discrete_distribution<std::size_t> distribution(weights.begin(), weights.end());
  std::mt19937_64 generator(1);
  scenario.publish_as(callers[0], {"pinned"}, "pinned!!");
  const VolumeId pinned_clone_id =
      scenario.restore_as(callers[0], {"pinned"}).value().route.volume_id;
  const Attachment long_job = scenario.cluster.attach_writer(pinned_clone_id).value();

  std::size_t hit_count = 0;
  for (int job_index = 0; job_index < 160; ++job_index) {
    if (job_index == 70) {
      scenario.cluster.get_leader(scenario.get_root_id()).crash_daemon();
    } else if (job_index == 100) {
      scenario.get_voters(pinned_clone_id).back()->kill_anchor();
    }
    const std::size_t rank = distribution(generator);
    const Caller& caller = callers[rank % 2];
    const std::string key = fmt::format("key{}", rank / 2);
    const std::string expected_text = fmt::format("{:08}", rank);
    if (const std::string text = scenario.read_as(caller, key); text == "empty") {
      scenario.publish_as(caller, {key}, expected_text);
    } else {
      EXPECT_EQ(text, expected_text);
      ++hit_count;
    }
  }

  scenario.cluster.advance_time(25s);
  EXPECT_TRUE(scenario.wait_until_settled());
  EXPECT_TRUE(scenario.check_load());
  EXPECT_EQ(scenario.read_layer(long_job, 0), "pinned!!");
  EXPECT_GT(scenario.get_status().tenants().total().eviction_count(), 30);
  EXPECT_GT(hit_count, 40);
}

}  // namespace
}  // namespace ramvol::sim
