// What the root reports about volumes, and the bound on the replicas in their records.
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

TEST(VolumeReport, IsDegradedWhileOneFailureDomainHasMoreReplicasThanItMust) {
  RootScenario scenario({.node_count = 4, .failure_domain_count = 2});
  ASSERT_OK(scenario.create_volume("volume", 8 * kMiB));
  ASSERT_TRUE(scenario.wait_for_state("volume", control::VOLUME_HEALTHY));
  // Every replica moves into one domain while the other one is draining.
  ASSERT_OK(scenario.call_root(&RootClient::drain_node, "node-1", true));
  scenario.cluster.add_node();
  ASSERT_OK(scenario.call_root(&RootClient::drain_node, "node-3", true));
  ASSERT_TRUE(scenario.wait_until_settled());
  scenario.filter_control_messages([](const Host&, const Host&, const auto& envelope) {
    return envelope.command().has_reconfigure() ? FrameAction::kDrop : FrameAction::kDeliver;
  });

  ASSERT_OK(scenario.call_root(&RootClient::drain_node, "node-1", false));

  EXPECT_TRUE(scenario.wait_for_state("volume", control::VOLUME_DEGRADED));
  EXPECT_THAT(scenario.get_volume("volume").reason(), testing::HasSubstr("failure domains"));
  EXPECT_EQ(scenario.get_status().degraded_volume_count(), 1);
  scenario.network.set_frame_filter({});
  EXPECT_TRUE(scenario.wait_until_settled());
}

TEST(VolumeReport, IsNotUnavailableWhileANewRootLeaderAwaitsTheInventories) {
  RootScenario scenario({.node_count = 3});
  scenario.start_load(1);
  scenario.filter_control_messages([](const Host&, const Host&, const auto& envelope) {
    return envelope.command().has_list_replicas() ? FrameAction::kHold : FrameAction::kDeliver;
  });

  scenario.cluster.get_leader(scenario.get_root_id()).crash_daemon();
  scenario.cluster.advance_time(2s);

  const control::ClusterStatus status = scenario.get_status();
  ASSERT_LT(status.up_node_count(), 2);
  EXPECT_EQ(status.unavailable_volume_count(), 0);
  scenario.network.set_frame_filter({});
  scenario.network.release_held_frames();
  EXPECT_TRUE(scenario.check_load());
}

TEST(VolumeReport, WaitsOnItsNodeWhileTheSessionIsRetransmitting) {
  RootScenario scenario({.node_count = 3});
  const VolumeId volume_id = scenario.create_volume("volume", kMiB, "node-1").value().volume_id;
  ASSERT_TRUE(scenario.wait_until_settled());
  SimulatedNode& node = scenario.cluster.get_leader(volume_id);
  const SimulatedNode& root_leader = scenario.cluster.get_leader(scenario.get_root_id());
  ASSERT_NE(&node, &root_leader);
  std::vector<std::uint64_t> reported_terms;
  scenario.filter_control_messages([&](const Host& source, const Host&, const auto& envelope) {
    for (const control::ReplicaReport& replica : envelope.report().replicas()) {
      if (&source == &node && VolumeId{replica.volume_id()} == volume_id) {
        reported_terms.push_back(replica.raft_term());
      }
    }
    return FrameAction::kDeliver;
  });
  scenario.network.block_link(node, root_leader);
  scenario.cluster.advance_time(1300ms);
  reported_terms.clear();

  node.call_data_plane(
      [&](DataPlane& data_plane) { data_plane.transfer_leadership(volume_id, kNoReplica); });
  scenario.cluster.advance_time(400ms);

  ASSERT_EQ(scenario.cluster.get_raft_term(volume_id), RaftTerm{2});
  EXPECT_THAT(reported_terms, testing::IsEmpty());
  scenario.network.heal_partitions();
  EXPECT_TRUE(scenario.cluster.poll_until([&] { return !reported_terms.empty(); }, 1s));
  EXPECT_THAT(reported_terms, testing::Each(2));
  scenario.network.set_frame_filter({});
}

TEST(VolumeReport, CountsNoLayerOfANamedCloneAsACache) {
  TenantScenario scenario({.node_count = 3});
  const auto get_cache_bytes = [&] { return scenario.get_tenant("default").cache_bytes(); };
  scenario.create_parent("parent", "contents");
  ASSERT_OK(scenario.clone_volume("parent", "clone"));
  ASSERT_OK(scenario.call_root(&RootClient::delete_volume, "parent"));
  const VolumeId version_id = scenario.publish_version("key", "contents");
  const std::string version_name =
      scenario.call_root(&RootClient::locate_volume, version_id).value().name;
  ASSERT_OK(scenario.clone_volume(version_name, "copy"));

  EXPECT_EQ(get_cache_bytes(), 0);
  scenario.cluster.get_leader(scenario.get_root_id()).crash_daemon();
  EXPECT_EQ(get_cache_bytes(), 0);

  ASSERT_OK(scenario.call_root(&RootClient::delete_volume, "copy"));
  scenario.clone_cache({"key"});
  EXPECT_GT(get_cache_bytes(), 0);
}

TEST(VolumeRecord, IsRebuiltAlsoAfterManyNodesHaveDiedWithoutTheirRemoval) {
  RootScenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.cluster;
  ASSERT_OK(scenario.create_volume("volume"));

  for (int round = 0; round < 50; ++round) {
    cluster.get_nodes().back().stop_daemon();
    cluster.add_node();
    cluster.advance_time(25s);
    ASSERT_TRUE(scenario.wait_for_state("volume", control::VOLUME_HEALTHY, 60s)) << round;
  }

  std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::start_daemon);
  EXPECT_TRUE(scenario.wait_until_settled());
}

}  // namespace
}  // namespace ramvol::sim
