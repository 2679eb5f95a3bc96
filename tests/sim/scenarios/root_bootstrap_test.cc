// The creation of a cluster, and how nodes join it.
#include <gmock/gmock.h>

#include <set>

#include "sim/scenarios/root_new_nodes.h"
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

using testing::HasSubstr;

TEST(RootBootstrap, ChoosesFiveVotersAcrossFailureDomains) {
  NewNodes fleet(12, 1, 3);
  ASSERT_OK(fleet.init_cluster());
  std::multiset<std::string> voter_domains;
  for (const control::NodeSummary& node : fleet.list_nodes()) {
    EXPECT_EQ(node.state(), control::NODE_UP);
    if (node.root_voter()) {
      voter_domains.insert(node.failure_domain());
    }
  }
  EXPECT_THAT(voter_domains,
              testing::ElementsAre("rack-0", "rack-0", "rack-1", "rack-1", "rack-2"));
}

TEST(RootBootstrap, RefusesTooFewNodesAndSilentSeeds) {
  NewNodes pair(2);
  EXPECT_ERROR(pair.init_cluster(), ErrorCode::kInvalidArgument);

  NewNodes fleet(4);
  fleet.nodes[3].kill_anchor();
  EXPECT_ERROR(fleet.init_cluster(), ErrorCode::kNoQuorum);
  const auto status = fleet.add_client(0, 3).call_root(&RootClient::get_status).wait_for_result();
  EXPECT_THAT(status.error().message, HasSubstr("ramvol cluster init"));
  fleet.nodes[3].replace_anchor();
  EXPECT_OK(fleet.init_cluster());
}

TEST(RootBootstrap, DoesNotCountAPauseOfItsClient) {
  for (Duration delay = 0s; delay < 5ms; delay += 500us) {
    NewNodes fleet(5);
    SimulatedClient& client = fleet.add_client(0, 5);
    const auto result = client.call_root(&RootClient::init_cluster);
    fleet.cluster.advance_time(delay);

    client.pause_host();
    fleet.cluster.advance_time(30s);
    client.resume_host();

    EXPECT_OK(result.wait_for_result());
  }
}

TEST(RootBootstrap, NeverCreatesASecondCluster) {
  NewNodes fleet(5);
  ASSERT_OK(fleet.init_cluster());
  EXPECT_ERROR(fleet.init_cluster(), ErrorCode::kAlreadyExists);
  for (std::size_t index = 0; index < 4; ++index) {
    fleet.nodes[index].replace_anchor();
  }
  EXPECT_ERROR(fleet.init_cluster(), ErrorCode::kAlreadyExists);
}

TEST(RootBootstrap, ConcurrentCommandsWithOverlappingSeedsCreateOneCluster) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    NewNodes fleet(7, seed);
    const std::vector results = {fleet.add_client(0, 4).call_root(&RootClient::init_cluster),
                                 fleet.add_client(0, 4).call_root(&RootClient::init_cluster),
                                 fleet.add_client(3, 7).call_root(&RootClient::init_cluster)};
    std::set<ClusterId> cluster_ids;
    for (const PendingResult<ClusterId>& pending : results) {
      if (const Result<ClusterId> result = pending.wait_for_result()) {
        cluster_ids.insert(*result);
      } else {
        EXPECT_ERROR(result, ErrorCode::kAlreadyExists) << "seed=" << seed;
      }
    }
    EXPECT_EQ(cluster_ids.size(), 1) << "seed=" << seed;
  }
}

TEST(RootBootstrap, ARepeatedCommandCompletesAnInterruptedOne) {
  for (Duration delay = 0us; delay < 4ms; delay += 200us) {
    NewNodes fleet(6);
    SimulatedClient& client = fleet.add_client(0, 6);
    client.call_root(&RootClient::init_cluster);
    fleet.cluster.advance_time(delay);
    client.restart_client();
    fleet.nodes[0].crash_daemon();
    if (const Result<ClusterId> result = fleet.init_cluster(); !result) {
      EXPECT_ERROR(result, ErrorCode::kAlreadyExists);
    }
    fleet.cluster.advance_time(2s);
    EXPECT_EQ(fleet.list_nodes().size(), 6) << "delay=" << delay.count();
  }
}

TEST(RootBootstrap, GrowsTheRootGroupFromThreeVotersToFive) {
  RootScenario scenario({.node_count = 3});
  scenario.cluster.add_node();
  scenario.cluster.advance_time(5s);
  EXPECT_EQ(scenario.get_status().root().replicas_size(), 3);
  scenario.cluster.add_node();
  scenario.cluster.advance_time(1s);
  ASSERT_TRUE(scenario.wait_until_settled());
  EXPECT_EQ(scenario.get_status().root().replicas_size(), 5);
}

TEST(RootBootstrap, ANewAnchorWithoutSeedsIsFoundAtItsPredecessorsAddress) {
  NewNodes fleet(5);
  ASSERT_OK(fleet.init_cluster());
  fleet.nodes[4].kill_anchor(AnchorLoss::kPowerLoss);
  fleet.nodes[4].replace_anchor();
  fleet.cluster.advance_time(6s);
  const control::NodeSummary node = fleet.list_nodes().at(4);
  EXPECT_EQ(node.incarnation(), fmt::format("{}", fleet.nodes[4].get_incarnation()));
  EXPECT_EQ(node.state(), control::NODE_UP);
}

TEST(RootBootstrap, TheCellSizeSurvivesAFailoverAndARecoveryOfTheRoot) {
  NewNodes fleet(12);
  SimulatedClient& client = fleet.add_client(0, 12);
  const auto count_cells = [&](const std::string& volume_name) {
    EXPECT_OK(
        client.call_root(&RootClient::create_volume, CreateVolumeOptions{volume_name, {1 * kMiB}})
            .wait_for_result());
    return std::ranges::max(fleet.list_nodes(), {}, &control::NodeSummary::cell).cell();
  };
  const auto list_voters = [&] {
    std::vector<SimulatedNode*> voters;
    for (SimulatedNode& node : fleet.nodes) {
      if (node.get_status(get_root_volume_id(1))) {
        voters.push_back(&node);
      }
    }
    return voters;
  };
  ASSERT_OK(client.call_root(&RootClient::init_cluster_with_cell_size, 4).wait_for_result());
  EXPECT_EQ(count_cells("first"), 3);

  const std::vector<SimulatedNode*> voters = list_voters();
  for (SimulatedNode* voter : voters) {
    voter->pause_host();
    fleet.cluster.advance_time(3s);
    voter->resume_host();
  }
  fleet.cluster.advance_time(3s);
  EXPECT_EQ(count_cells("after-failover"), 3);

  std::ranges::for_each(voters, &SimulatedNode::replace_anchor);
  ASSERT_OK(client.call_root(&RootClient::recover_root).wait_for_result());
  fleet.cluster.advance_time(5s);
  EXPECT_EQ(count_cells("after-recovery"), 3);
}

TEST(RootBootstrap, ANameIsTakenOverOnlyFromASilentNode) {
  NewNodes fleet(6);
  ASSERT_OK(fleet.init_cluster());
  const SimulatedNode& duplicate = fleet.add_node("node-5", "rack", {fleet.nodes[0].get_address()});
  fleet.cluster.advance_time(10s);
  ASSERT_EQ(fleet.list_nodes().size(), 6);
  EXPECT_EQ(fleet.list_nodes()[5].address(), format_address(fleet.nodes[5].get_address()));

  fleet.nodes[5].pause_host();
  fleet.cluster.advance_time(6s);
  const std::vector<control::NodeSummary> nodes = fleet.list_nodes();
  ASSERT_EQ(nodes.size(), 7);
  EXPECT_EQ(nodes[5].address(), format_address(duplicate.get_address()));
  EXPECT_THAT(nodes[6].name(), testing::StartsWith("node-5."));
  EXPECT_EQ(nodes[6].state(), control::NODE_DEAD);

  fleet.nodes[5].resume_host();
  fleet.cluster.advance_time(3s);
  EXPECT_EQ(fleet.list_nodes()[6].state(), control::NODE_DRAINING);
}

}  // namespace
}  // namespace ramvol::sim
