// A lasting partition between the root leader and one other host fails no job.
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

constexpr Duration kMaxJobStartDelay = 3s;

// The parameter says which of the two directions are cut.
class RootBrokenPath : public testing::TestWithParam<std::pair<bool, bool>>, public RootScenario {
 protected:
  void cut_root_leader_from(const Host& host) {
    const Host& leader = cluster.get_leader(get_root_id());
    if (GetParam().first) {
      network.block_link(leader, host);
    }
    if (GetParam().second) {
      network.block_link(host, leader);
    }
  }

  void run_job(const std::string& name, const std::string& near_node = {}) {
    const SimulatedTime start_time = cluster.get_time();
    ASSERT_OK(create_volume(name, 1 * kMiB, near_node));
    EXPECT_LT(cluster.get_time() - start_time, kMaxJobStartDelay);
    if (!near_node.empty()) {
      // A creation may return before the leader's report says that it serves.
      EXPECT_EQ(cluster.get_leader(VolumeId{get_volume(name).volume_id()}).get_name(), near_node);
      EXPECT_TRUE(cluster.poll_until([&] { return get_volume(name).leader() == near_node; }, 1s));
    }
    ASSERT_OK(call_root(&RootClient::delete_volume, name));
  }
};

TEST_P(RootBrokenPath, ToAClientLetsItCreateAndDeleteVolumes) {
  run_job("before");
  cut_root_leader_from(cluster.get_operator_client());
  for (const Duration idle_time : {0s, 1s, 10s, 1s}) {
    cluster.advance_time(idle_time);
    run_job("during");
  }
  EXPECT_EQ(cluster.get_raft_term(get_root_id()), RaftTerm{1});
}

TEST_P(RootBrokenPath, ToANodeKeepsThatNodeUpAndInUse) {
  start_load(6);
  for (const std::size_t node_index : {1, 6}) {  // A root voter, and another node.
    SimulatedNode& node = cluster.get_node(node_index);
    cut_root_leader_from(node);
    for (int count = 0; count < 30; ++count) {
      cluster.advance_time(1s);
      ASSERT_NE(get_node_summary(node).state(), control::NODE_DEAD);
      ASSERT_EQ(get_status().rebuild().active_count(), 0);
    }
    EXPECT_EQ(get_node_summary(node).state(), control::NODE_UP);
    run_job("near", node.get_name());
    EXPECT_TRUE(check_load());
    network.heal_partitions();
  }
  EXPECT_EQ(cluster.get_raft_term(get_root_id()), RaftTerm{1});
}

// Each deletion sends the node a command.
TEST(RootOneWayPath, IsBypassedAlthoughCommandsArrive) {
  RootScenario scenario({.node_count = 3, .has_root = true});
  constexpr int kVolumeCount = 8;
  for (int index = 0; index < kVolumeCount; ++index) {
    ASSERT_OK(scenario.create_volume(fmt::format("old-{}", index), 1 * kMiB));
  }
  scenario.network.block_link(scenario.cluster.get_node(2),
                              scenario.cluster.get_leader(scenario.get_root_id()));

  for (int index = 0; index < kVolumeCount; ++index) {
    ASSERT_OK(scenario.call_root(&RootClient::delete_volume, fmt::format("old-{}", index)));
    scenario.cluster.advance_time(1s);
  }

  EXPECT_EQ(scenario.get_node_summary(scenario.cluster.get_node(2)).state(), control::NODE_UP);
}

// A known issue: the leader suspects both nodes before they have replaced their sessions.
TEST_P(RootBrokenPath, DISABLED_ToTwoNodesOfAVolumeFailsNoDeletion) {
  const SimulatedNode* leader = &cluster.get_leader(get_root_id());
  const VolumeId volume_id =
      create_volume("volume", 1 * kMiB, leader->get_name()).value().volume_id;
  cluster.advance_time(1s);
  for (const SimulatedNode* node : get_voters(volume_id)) {
    if (node != leader) {
      cut_root_leader_from(*node);
    }
  }

  EXPECT_OK(call_root(&RootClient::delete_volume, "volume"));
}

INSTANTIATE_TEST_SUITE_P(Directions, RootBrokenPath,
                         testing::Values(std::pair(true, false), std::pair(false, true),
                                         std::pair(true, true)));

}  // namespace
}  // namespace ramvol::sim
