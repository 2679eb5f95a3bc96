// The keys of caches: publication, fallback, expiry, and the collection of old versions.
#include <gmock/gmock.h>

#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

class Caches : public testing::Test, protected CloneScenario {
 protected:
  // Returns the text of the key's version, or "empty".
  std::string read_version(const std::string& key) {
    const VolumeRoute route = clone_cache({key}).route;
    const Attachment job = cluster.attach_writer(route.volume_id).value();
    const std::string text =
        route.layers.empty() ? "empty" : read_layer(job, route.layers.size() - 1);
    EXPECT_OK(job.start_release(ReleaseAction::kRetire).wait_for_result());
    return text;
  }
};

TEST_F(Caches, RestoreTheFirstKeyThatHasAUsableVersion) {
  publish_version("main", "fallback");
  ASSERT_TRUE(wait_until_settled());
  const VolumeId branch_id = publish_version("branch/a", "specific");
  EXPECT_EQ(clone_cache({}).restored_key, std::nullopt);
  EXPECT_EQ(clone_cache({"absent", "branch/a", "main"}).restored_key, "branch/a");

  lose_volume(branch_id);
  cluster.advance_time(5s);
  const CacheClone clone = clone_cache({"branch/a"});

  EXPECT_EQ(clone.restored_key, std::nullopt);
  EXPECT_THAT(clone.warnings, testing::ElementsAre(testing::HasSubstr("key=branch/a is skipped")));
}

TEST(SkippedVersion, CausesAWarningAlsoIfItReturnsBeforeTheAnswer) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    CloneScenario scenario({.seed = seed, .node_count = 7});
    SimulatedCluster& cluster = scenario.cluster;
    const VolumeId version_id = scenario.publish_version("key", "version1");
    const std::vector<SimulatedNode*> followers = cluster.get_followers(version_id);
    std::ranges::for_each(followers, &SimulatedNode::stop_daemon);
    const std::string name =
        scenario.call_root(&RootClient::locate_volume, version_id).value().name;
    ASSERT_TRUE(scenario.wait_for_state(name, control::VOLUME_UNAVAILABLE));
    cluster.advance_time(ControlTuning::kElectionGracePeriod + 2s);
    bool has_plan = false;
    scenario.filter_control_messages([&](const Host&, const Host&, const auto& envelope) {
      const control::CreateReplica& command = envelope.command().create_replica();
      const bool is_clone = command.initial_leader() != 0;
      has_plan |= is_clone;
      return is_clone ? FrameAction::kHold : FrameAction::kDeliver;
    });
    const CloneCacheOptions options{.keys = {"key"}, .default_size_bytes = kMiB};
    const auto clone = cluster.add_client().call_root(&RootClient::clone_cache, options);
    ASSERT_TRUE(cluster.wait_until([&] { return has_plan; }));

    std::ranges::for_each(followers, &SimulatedNode::start_daemon);
    ASSERT_TRUE(scenario.wait_for_state(name, control::VOLUME_HEALTHY));
    scenario.network.set_frame_filter({});
    scenario.network.release_held_frames();

    EXPECT_THAT(clone.wait_for_result().value().warnings,
                testing::ElementsAre("cache key=key is skipped: its version was unavailable"));
  }
}

TEST(FullVersion, IsNotMarkedBeforeTheFinalization) {
  CloneScenario scenario({.node_count = 3, .feature_level = kFullVersionFeatureLevel - 1});
  control::MarkFullVersionRequest mark;
  mark.set_first_key("branch");
  mark.set_restored_key("main");
  mark.set_version_id(get_value(scenario.publish_version("main", "version1")));

  EXPECT_ERROR(scenario.call_root(&RootClient::mark_full_version, mark),
               ErrorCode::kInvalidArgument);
}

TEST(SkippedVersion, IsReplacedOnceMostOfItsNodesAreDead) {
  CloneScenario scenario({.seed = 1, .node_count = 7});
  const VolumeId version_id = scenario.publish_version("key", "version1");
  const std::vector<SimulatedNode*> followers = scenario.cluster.get_followers(version_id);
  std::ranges::for_each(followers, &SimulatedNode::stop_daemon);
  scenario.cluster.advance_time(ControlTuning().dead_timeout + 10s);

  const VolumeId cold_id = scenario.publish_version("key", "cold run");

  EXPECT_EQ(scenario.clone_cache({"key"}).route.layers.at(0).volume_id, cold_id);
  std::ranges::for_each(followers, &SimulatedNode::start_daemon);
  EXPECT_TRUE(scenario.wait_for_volumes({cold_id}));
}

TEST(SkippedVersion, IsReplacedOnlyIfItIsLost) {
  CloneScenario scenario({.seed = 1, .node_count = 7});
  SimulatedCluster& cluster = scenario.cluster;
  const VolumeId version_id = scenario.publish_version("key", "version1");
  const std::string name = scenario.call_root(&RootClient::locate_volume, version_id).value().name;
  const auto publish_cold_clone = [&](const std::function<void()>& run_job) {
    const CacheClone clone = scenario.clone_cache({"key"});
    EXPECT_EQ(clone.restored_key, std::nullopt);
    run_job();
    EXPECT_OK(scenario.write_and_release(clone.route.volume_id, "cold run"));
    return scenario.call_root(&RootClient::publish_cache, std::string("key"), clone.route.volume_id,
                              Duration(1h));
  };
  const std::vector<SimulatedNode*> followers = cluster.get_followers(version_id);
  std::ranges::for_each(followers, &SimulatedNode::stop_daemon);
  ASSERT_TRUE(scenario.wait_for_state(name, control::VOLUME_UNAVAILABLE));
  cluster.advance_time(ControlTuning::kElectionGracePeriod + 2s);

  EXPECT_ERROR(publish_cold_clone([] {}), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(publish_cold_clone([&] {
                 std::ranges::for_each(followers, &SimulatedNode::start_daemon);
                 EXPECT_TRUE(scenario.wait_for_state(name, control::VOLUME_HEALTHY));
               }),
               ErrorCode::kAlreadyExists);
  EXPECT_EQ(scenario.clone_cache({"key"}).route.layers.back().volume_id, version_id);

  ASSERT_TRUE(scenario.wait_until_settled());
  scenario.lose_volume(version_id);
  cluster.advance_time(5s);
  EXPECT_OK(publish_cold_clone([] {}));
}

TEST_F(Caches, RestoreAVersionRightAfterEveryDaemonHasRestarted) {
  publish_version("key", "version1");
  std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::crash_daemon);

  EXPECT_EQ(read_version("key"), "version1");
}

TEST(CacheAfterFailover, IsRestoredAheadOfTheInventoriesOfOtherNodes) {
  CloneScenario scenario({.node_count = 30, .control_tuning = {.max_active_inventory_pages = 1}});
  const std::vector<SimulatedNode*> voters =
      scenario.get_voters(scenario.publish_version("key", "version1"));
  // Only a node with replicas has an inventory to request.
  ASSERT_EQ(scenario.create_volumes("other", 60, 64 * kKiB), 60);
  scenario.cluster.advance_time(1s);
  scenario.filter_control_messages([&](const Host&, const Host& destination,
                                       const control::Envelope& envelope) {
    return envelope.command().has_list_replicas() && std::ranges::count(voters, &destination) == 0
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
  scenario.cluster.get_leader(scenario.get_root_id()).crash_daemon();
  const SimulatedTime start_time = scenario.cluster.get_time();

  EXPECT_EQ(scenario.clone_cache({"key"}).restored_key, "key");
  EXPECT_LT(scenario.cluster.get_time() - start_time, 250ms);
}

TEST(CacheOnAFullCluster, WaitsForTheReservationThatThePreviousJobGivesBack) {
  CloneScenario scenario({.node_count = 3});
  const CloneCacheOptions options{.keys = {"key"}, .default_size_bytes = 10 * kMiB, .ttl = 15s};

  for (int job_count = 0; job_count < 3; ++job_count) {
    const auto clone = scenario.call_root(&RootClient::clone_cache, options);
    ASSERT_OK(clone);
    register_volume(scenario.cluster.get_volumes(), clone->route);
    ASSERT_OK(scenario.write_and_release(clone->route.volume_id, "version1"));
    ASSERT_OK(scenario.call_root(&RootClient::publish_cache, "key", clone->route.volume_id,
                                 Duration(1h)));
  }
}

TEST_F(Caches, PublishOnlyASealedVolumeThatStillExists) {
  const VolumeId unsealed_id = clone_cache({"key"}).route.volume_id;
  EXPECT_ERROR(call_root(&RootClient::publish_cache, "key", unsealed_id, Duration(1h)),
               ErrorCode::kInvalidArgument);

  const VolumeId late_id = clone_cache({"key"}).route.volume_id;
  ASSERT_OK(write_and_release(late_id, "too late"));
  ASSERT_TRUE(wait_for_volumes({}));
  EXPECT_ERROR(call_root(&RootClient::publish_cache, "key", late_id, Duration(1h)),
               ErrorCode::kNotFound);
  EXPECT_EQ(read_version("key"), "empty");
}

// The root keeps the record of a deleted clone until its last replica is gone.
TEST_F(Caches, PublishNoDeletedVolumeThatStillHasAReplica) {
  const VolumeId clone_id = clone_cache({"key"}).route.volume_id;
  ASSERT_OK(write_and_release(clone_id, "too late"));
  cluster.advance_time(1s);
  SimulatedNode& silent_node = *cluster.get_followers(clone_id).back();
  silent_node.stop_daemon();
  ASSERT_OK(call_root(&RootClient::delete_volume_by_id, clone_id));

  EXPECT_ERROR(call_root(&RootClient::publish_cache, "key", clone_id, Duration(1h)),
               ErrorCode::kNotFound);

  silent_node.start_daemon();
  EXPECT_EQ(read_version("key"), "empty");
}

TEST_F(Caches, IgnoreARepeatedPublication) {
  const VolumeId first_id = publish_version("key", "version1");
  publish_version("key", "version2");
  cluster.get_leader(get_root_id()).crash_daemon();

  EXPECT_OK(call_root(&RootClient::publish_cache, "key", first_id, Duration(1h)));
  EXPECT_EQ(read_version("key"), "version2");
}

TEST_F(Caches, KeepOnlyTheCurrentVersionAndItsLayers) {
  const VolumeId base_id = publish_version("key", "version1");
  const VolumeId slow_job_id = clone_cache({"key"}).route.volume_id;
  publish_version("key", "replaced");
  ASSERT_OK(write_and_release(slow_job_id, "version2"));
  ASSERT_OK(call_root(&RootClient::publish_cache, "key", slow_job_id, Duration(1h)));
  cluster.attach_writer(clone_cache({"key"}).route.volume_id)->drop_attachment();
  ASSERT_TRUE(wait_for_volumes({base_id, slow_job_id}));
  EXPECT_EQ(read_version("key"), "version2");

  const VolumeId copy_id =
      publish_version("key", "complete", 1h, ReleaseAction::kSealWithoutLayers);
  EXPECT_EQ(clone_cache({"key"}).route.layers.size(), 1);
  ASSERT_TRUE(wait_for_volumes({copy_id}));

  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_F(Caches, KeepAVersionThatAnOperatorDeletes) {
  const VolumeId version_id = publish_version("key", "version1");
  ASSERT_OK(call_root(&RootClient::delete_volume_by_id, version_id));
  cluster.advance_time(1s);

  EXPECT_EQ(read_version("key"), "version1");
}

TEST_F(Caches, ExpireOneTtlAfterTheirLastUseAcrossAFailover) {
  publish_version("key", "version1", /*key_ttl=*/8s);
  cluster.advance_time(6s);
  ASSERT_EQ(read_version("key"), "version1");
  cluster.advance_time(4s);
  cluster.get_leader(get_root_id()).replace_anchor();
  cluster.advance_time(3s);
  EXPECT_EQ(call_root(&RootClient::list_caches).value().size(), 1);

  cluster.advance_time(2s);
  EXPECT_EQ(call_root(&RootClient::list_caches).value().size(), 0);
  EXPECT_TRUE(wait_for_volumes({}));
}

}  // namespace
}  // namespace ramvol::sim
