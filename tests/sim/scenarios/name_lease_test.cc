// A root serves names only under a lease from its nodes, which a recovery ends first.
#include <gmock/gmock.h>

#include <ranges>

#include "control/grantors.h"
#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

using Nodes = std::vector<SimulatedNode*>;
using testing::HasSubstr;

// Node 0 to 4 are the root voters, and node 0 leads.
struct LeaseScenario : CloneScenario {
  explicit LeaseScenario(const ClusterOptions& options = {.node_count = 11})
      : CloneScenario(options) {
    cluster.advance_time(2s);
    // A change starts with a probe, from whose answer the operator learns of the nodes that have
    // joined since `cluster init`.
    EXPECT_OK(call_root(&RootClient::drain_node, "node-0", false));
  }

  Nodes list_nodes(std::size_t first_index, std::size_t end_index) {
    Nodes nodes;
    for (std::size_t index = first_index; index < end_index; ++index) {
      nodes.push_back(&cluster.get_node(index));
    }
    return nodes;
  }

  // Separates `nodes` and old_client from all other nodes and the operator.
  void separate_nodes(const Nodes& nodes) {
    for (const SimulatedNode& node : cluster.get_nodes()) {
      if (std::ranges::count(nodes, &node) != 0) {
        network.partition_hosts(node, cluster.get_operator_client());
        continue;
      }
      network.partition_hosts(node, old_client);
      for (const SimulatedNode* separated_node : nodes) {
        network.partition_hosts(node, *separated_node);
      }
    }
  }

  Result<VolumeRoute> find_at_old_root(const std::string& name) {
    return old_client.call_root(&RootClient::find_volume, name).wait_for_result();
  }

  SimulatedClient& old_client = cluster.add_client();
};

class RootLease : public testing::Test, protected LeaseScenario {};

TEST_F(RootLease, EndsTheNamesAndKeysOfAnOldRootWhoseLeaderRestarts) {
  ASSERT_OK(create_files_volume({"known", {kMiB}}));
  publish_version("key", "version1");
  separate_nodes(list_nodes(0, 3));
  ASSERT_OK(call_root(&RootClient::recover_root));

  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_ERROR(find_at_old_root("known"), ErrorCode::kNoQuorum);
    EXPECT_ERROR(old_client.call_root(&RootClient::list_caches).wait_for_result(),
                 ErrorCode::kNoQuorum);
    EXPECT_ERROR(
        old_client.call_root(&RootClient::create_volume, CreateVolumeOptions{"new", {kMiB}})
            .wait_for_result(),
        ErrorCode::kNoQuorum);
    cluster.get_leader(get_root_volume_id(1)).crash_daemon();
  }
}

// Only the operator is cut off from the old voters, so their root holds its lease until the fence.
TEST_F(RootLease, IsOutwaitedByARecoveryBeforeItServesNames) {
  ASSERT_OK(create_files_volume({"known", {kMiB}}));
  for (const SimulatedNode* voter : list_nodes(0, 5)) {
    network.partition_hosts(*voter, cluster.get_operator_client());
  }
  bool is_fenced = false;
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope& envelope) {
    if (envelope.request().has_claim() && !std::exchange(is_fenced, true)) {
      separate_nodes(list_nodes(0, 5));
    }
    // Otherwise the operator would reach the old leader through another node.
    const bool is_operator_call = &source == &cluster.get_operator_client() && !is_fenced &&
                                  envelope.request().has_get_status();
    return is_operator_call ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  const auto recovery = cluster.get_operator_client().call_root(&RootClient::recover_root);
  ASSERT_TRUE(cluster.wait_until([&] { return is_fenced; }, 20s));
  const SimulatedTime fence_time = cluster.get_time();
  // The new root would otherwise wait for the silent voters, which takes longer than the lease.
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader(get_root_volume_id(2)); }));
  cluster.advance_time(500ms);
  const auto nodes = call_root(&RootClient::list_nodes);
  for (const control::NodeSummary& node : nodes.value()) {
    if (node.state() != control::NODE_UP) {
      ASSERT_OK(call_root(&RootClient::remove_node, node.name()));
    }
  }

  ASSERT_TRUE(cluster.poll_until([&] { return !get_status().is_awaiting_inventories(); }, 10s));

  // A leader of release 0.4.0 has no rounds, and would serve for that long.
  EXPECT_GT(cluster.get_time() - fence_time, ControlTuning::kNameLeaseDuration);
  EXPECT_ERROR(find_at_old_root("known"), ErrorCode::kNoQuorum);
}

TEST_F(RootLease, IsNeededAlsoWhenTheAnswerLeaves) {
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.command().has_create_replica() ? FrameAction::kHold : FrameAction::kDeliver;
  });
  std::ranges::for_each(list_nodes(3, 11), &SimulatedNode::stop_daemon);
  cluster.advance_time(1s);
  const auto creation =
      old_client.call_root(&RootClient::create_volume, CreateVolumeOptions{"new", {kMiB}});
  cluster.advance_time(ControlTuning::kNameLeaseDuration);
  ASSERT_FALSE(creation.is_ready());

  network.set_frame_filter({});
  network.release_held_frames();

  EXPECT_ERROR(creation.wait_for_result(), ErrorCode::kUnknownOutcome);
}

TEST(RootLeaseOfASmallCluster, OutlastsVotersThatDieOneAfterAnother) {
  RootScenario scenario({.node_count = 3});

  for (int round = 0; round < 4; ++round) {
    scenario.cluster.get_nodes().back().stop_daemon();
    scenario.cluster.add_node();
    scenario.cluster.advance_time(25s);
  }

  EXPECT_OK(scenario.create_volume("volume"));
}

// The old root replaces its grantors one by one, so the separated nodes are no majority of those.
TEST_F(RootLease, AllowsNoRecoveryAfterAPartitionThatHasGrownGradually) {
  for (std::size_t end_index = 10; end_index >= 5; --end_index) {
    separate_nodes(list_nodes(0, end_index));
    cluster.advance_time(25s);
  }
  network.heal_partitions();
  separate_nodes(list_nodes(0, 5));

  EXPECT_ERROR(call_root(&RootClient::recover_root), ErrorCode::kNoQuorum);

  EXPECT_OK(old_client.call_root(&RootClient::create_volume, CreateVolumeOptions{"new", {kMiB}})
                .wait_for_result());
}

TEST_F(RootLease, IsNotRegainedThroughNewNodes) {
  separate_nodes(list_nodes(0, 3));
  cluster.advance_time(30s);
  Nodes nodes = list_nodes(0, 3);
  std::generate_n(std::back_inserter(nodes), 12, [&] { return &cluster.add_node(); });
  network.heal_partitions();
  separate_nodes(nodes);
  cluster.advance_time(30s);

  const auto status = old_client.call_root(&RootClient::get_status).wait_for_result();
  EXPECT_EQ(status.value().up_node_count(), 15);
  EXPECT_ERROR(find_at_old_root("new"), ErrorCode::kNoQuorum);
}

// The claim of a recovery ends with its anchor.
TEST_F(RootLease, IsNotRegainedThroughTheReplacementOfAFencedGrantor) {
  Nodes old_nodes = list_nodes(0, 5);
  separate_nodes(old_nodes);
  ASSERT_OK(call_root(&RootClient::recover_root));

  old_nodes.push_back(&cluster.get_node(10));
  network.heal_partitions();
  separate_nodes(old_nodes);
  cluster.get_node(10).replace_anchor();
  cluster.advance_time(25s);

  EXPECT_ERROR(find_at_old_root("new"), ErrorCode::kNoQuorum);
}

// This is a known issue: no memory of the recovery is left on the old root's side.
TEST_F(RootLease, DISABLED_IsNotRegainedThroughTheReplacementOfAllFencedGrantors) {
  separate_nodes(list_nodes(0, 5));
  ASSERT_OK(call_root(&RootClient::recover_root));

  network.heal_partitions();
  separate_nodes(list_nodes(0, 11));
  std::ranges::for_each(list_nodes(5, 11), &SimulatedNode::replace_anchor);
  cluster.advance_time(25s);

  EXPECT_ERROR(find_at_old_root("new"), ErrorCode::kNoQuorum);
}

// The leader cannot see that its lease has ended.
TEST_F(RootLease, EndsDuringAPauseThatTheLeadersClockDoesNotCount) {
  const Nodes old_nodes = list_nodes(0, 5);
  separate_nodes(old_nodes);
  for (SimulatedNode* node : old_nodes) {
    node->pause_host(ClockMode::kFrozen);
  }
  ASSERT_OK(call_root(&RootClient::recover_root));

  std::ranges::for_each(old_nodes, &SimulatedNode::resume_host);

  EXPECT_ERROR(find_at_old_root("new"), ErrorCode::kNoQuorum);
}

TEST_F(RootLease, DelaysNoAnswerForOneSilentGrantor) {
  for (SimulatedNode* node : list_nodes(5, 11)) {
    node->pause_host();
    const SimulatedTime start_time = cluster.get_time();

    EXPECT_ERROR(call_root(&RootClient::find_volume, "new"), ErrorCode::kNotFound);

    EXPECT_LT(cluster.get_time() - start_time, 20ms);
    node->resume_host();
    cluster.advance_time(10ms);
  }
}

TEST_F(RootLease, AsksTheOtherGrantorsIfSeveralAreSilent) {
  for (const std::size_t first_index : {3, 6}) {
    const Nodes nodes = list_nodes(first_index, first_index + 5);
    std::ranges::for_each(nodes, [](SimulatedNode* node) { node->pause_host(); });
    const SimulatedTime start_time = cluster.get_time();

    EXPECT_ERROR(call_root(&RootClient::find_volume, "new"), ErrorCode::kNotFound);

    EXPECT_LT(cluster.get_time() - start_time, 200ms);
    std::ranges::for_each(nodes, &SimulatedNode::resume_host);
    cluster.advance_time(10ms);
  }
}

class RecoveryBehindPartition : public RootLease {
 protected:
  // Recovers the root on node 3, 4 and 7 to 10. Then `replaced_nodes` get new anchors on the other
  // side of the partition, where a second recovery must fail.
  void check_refusal_after_replacement(const Nodes& replaced_nodes) {
    Nodes old_nodes = list_nodes(0, 3);
    std::ranges::copy(list_nodes(5, 7), std::back_inserter(old_nodes));
    separate_nodes(old_nodes);
    // Node 0 to 2 keep their leader, which the second recovery must not find.
    filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
      return envelope.request().has_get_status() ? FrameAction::kDrop : FrameAction::kDeliver;
    });
    cluster.get_operator_client().call_root(&RootClient::recover_root);
    ASSERT_TRUE(
        cluster.wait_until([&] { return cluster.find_leader(get_root_volume_id(2)); }, 30s));

    std::ranges::copy(replaced_nodes, std::back_inserter(old_nodes));
    network.heal_partitions();
    separate_nodes(old_nodes);
    std::ranges::for_each(replaced_nodes, &SimulatedNode::replace_anchor);

    EXPECT_ERROR(old_client.call_root(&RootClient::recover_root).wait_for_result(),
                 ErrorCode::kNoQuorum);
  }
};

TEST_F(RecoveryBehindPartition, IsRefusedAfterTheReplacementOfFencedGrantors) {
  check_refusal_after_replacement(list_nodes(9, 11));
}

TEST_F(RecoveryBehindPartition, IsRefusedAfterTheReplacementOfFencedVoters) {
  check_refusal_after_replacement(list_nodes(3, 5));
}

// If two of the voters were replaced afterwards, the other side could recover too.
TEST_F(RecoveryBehindPartition, IsRefusedIfItsMajorityRestsOnRootVoters) {
  Nodes old_nodes = list_nodes(0, 2);
  std::ranges::copy(list_nodes(5, 8), std::back_inserter(old_nodes));
  separate_nodes(old_nodes);
  // Node 2 to 4 elect a leader, which the recovery must not find.
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.request().has_get_status() ? FrameAction::kDrop : FrameAction::kDeliver;
  });

  EXPECT_ERROR(call_root(&RootClient::recover_root), ErrorCode::kNoQuorum);
}

TEST_F(RootLease, LapsesWithoutMostNodesAndStatusSaysWhy) {
  std::ranges::for_each(list_nodes(5, 11), &SimulatedNode::stop_daemon);
  cluster.advance_time(25s);

  EXPECT_ERROR(create_files_volume({"new", {kMiB}}), ErrorCode::kNoQuorum);
  EXPECT_THAT(get_status().lease_lapse_reason(), HasSubstr("6 of the 11 nodes"));
  cluster.get_leader(get_root_id()).crash_daemon();
  EXPECT_ERROR(call_root(&RootClient::find_volume, "new"), ErrorCode::kNoQuorum);

  cluster.get_node(5).start_daemon();
  EXPECT_OK(create_files_volume({"new", {kMiB}}));
  EXPECT_EQ(get_status().lease_lapse_reason(), "");
}

TEST_F(RootLease, ReturnsWithARemoval) {
  std::ranges::for_each(list_nodes(5, 11), &SimulatedNode::stop_daemon);
  cluster.advance_time(25s);

  ASSERT_OK(call_root(&RootClient::remove_node, cluster.get_node(5).get_name()));

  EXPECT_OK(create_files_volume({"new", {kMiB}}));
}

TEST_F(RootLease, ReturnsWithNewAnchors) {
  std::ranges::for_each(list_nodes(5, 11), &SimulatedNode::replace_anchor);
  cluster.advance_time(25s);

  EXPECT_OK(create_files_volume({"new", {kMiB}}));
}

TEST_F(RootLease, DoesNotNeedNodesThatDiedOneAfterAnother) {
  for (SimulatedNode* node : list_nodes(5, 11)) {
    node->stop_daemon();
    cluster.advance_time(25s);
  }

  EXPECT_OK(create_files_volume({"new", {kMiB}}));
}

TEST_F(RootLease, DoesNotNeedDrainedNodes) {
  for (const SimulatedNode* node : list_nodes(5, 11)) {
    ASSERT_OK(call_root(&RootClient::drain_node, node->get_name(), true));
  }
  cluster.advance_time(100ms);

  std::ranges::for_each(list_nodes(5, 11), &SimulatedNode::stop_daemon);
  cluster.advance_time(30s);

  EXPECT_OK(create_files_volume({"new", {kMiB}}));
}

TEST_F(RootLease, OfARecoveredRootDoesNotCountTheNodesThatWereLostBeforeIt) {
  std::ranges::for_each(list_nodes(0, 3), &SimulatedNode::stop_daemon);
  root_epoch = call_root(&RootClient::recover_root).value();
  ASSERT_OK(create_files_volume({"known", {kMiB}}));
  const Nodes voters = get_voters(get_root_id());
  Nodes other_nodes = list_nodes(3, 11);
  std::erase_if(other_nodes, [&](auto* node) { return std::ranges::count(voters, node) != 0; });

  std::ranges::for_each(other_nodes, &SimulatedNode::stop_daemon);
  cluster.advance_time(10s);
  EXPECT_OK(call_root(&RootClient::find_volume, "known"));

  voters[3]->stop_daemon();
  voters[4]->stop_daemon();
  cluster.advance_time(10s);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "known"), ErrorCode::kNoQuorum);
}

TEST_F(RootLease, IsConfirmedForTheNextLeaderByOneRound) {
  ASSERT_OK(create_files_volume({"known", {kMiB}}));
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.command().has_lease_renewal() ? FrameAction::kDrop : FrameAction::kDeliver;
  });

  cluster.get_leader(get_root_id()).kill_anchor(AnchorLoss::kPowerLoss);

  EXPECT_OK(call_root(&RootClient::find_volume, "known"));
}

TEST_F(RootLease, CostsAnIdleRootNoLogEntry) {
  const auto get_applied_index = [&] {
    return cluster.get_leader(get_root_id())
        .get_data_plane()
        ->get_usage(get_root_id())
        ->applied_index;
  };
  const LogIndex applied_index = get_applied_index();

  cluster.advance_time(60s);

  EXPECT_EQ(get_applied_index(), applied_index);
}

// The command is killed after its claims, and the old root's voters then return.
TEST_F(RootLease, StaysEndedByAnUnfinishedRecoveryUntilThatIsRepeated) {
  const Nodes voters = list_nodes(0, 3);
  std::ranges::for_each(voters, &SimulatedNode::stop_daemon);
  SimulatedClient& client = cluster.add_client();
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope& envelope) {
    if (&source == &client && envelope.request().probe().view().epoch() == 2) {
      network.isolate_host(client);
      return FrameAction::kDrop;
    }
    return FrameAction::kDeliver;
  });
  client.call_root(&RootClient::recover_root);
  cluster.advance_time(15s);
  cluster.get_node(10).crash_daemon();
  std::ranges::for_each(voters, &SimulatedNode::start_daemon);
  cluster.advance_time(10s);

  EXPECT_ERROR(create_files_volume({"new", {kMiB}}), ErrorCode::kNoQuorum);
  EXPECT_THAT(get_status().lease_lapse_reason(), HasSubstr("run it again"));

  root_epoch = call_root(&RootClient::recover_root).value();
  EXPECT_OK(create_files_volume({"new", {kMiB}}));
}

// A firewall can refuse the connections to voters that still run.
TEST(RecoveryWithoutMostGrantors, NeedsForceAlsoIfTheVotersRefuseConnections) {
  LeaseScenario scenario({.node_count = 6});
  for (SimulatedNode* voter : scenario.list_nodes(0, 3)) {
    voter->kill_anchor();
  }

  EXPECT_ERROR(scenario.call_root(&RootClient::recover_root), ErrorCode::kNoQuorum);

  EXPECT_OK(scenario.call_root(&RootClient::start_root_recovery, /*is_forced=*/true));
}

TEST(RootLeaseOfALargeCluster, SurvivesTheLossOfAnyOfThreeFailureDomains) {
  constexpr std::size_t kNodeCount = 2 * kMaxGrantorCount;
  for (std::size_t domain = 0; domain < 3; ++domain) {
    LeaseScenario scenario({.node_count = kNodeCount, .failure_domain_count = 3});
    for (std::size_t index = domain; index < kNodeCount; index += 3) {
      scenario.cluster.get_node(index).stop_daemon();
    }
    scenario.cluster.advance_time(10s);

    EXPECT_ERROR(scenario.call_root(&RootClient::find_volume, "new"), ErrorCode::kNotFound);
  }
}

TEST(RootLeaseOfALargeCluster, IsEndedByARecoveryThatFindsItsGrantors) {
  LeaseScenario scenario({.node_count = 2 * kMaxGrantorCount});
  scenario.separate_nodes(scenario.list_nodes(0, 10));

  ASSERT_OK(scenario.call_root(&RootClient::recover_root));

  EXPECT_ERROR(scenario.find_at_old_root("new"), ErrorCode::kNoQuorum);
}

TEST(RecoveryOfAnUpgradedCluster, KeepsAFinalizationThatHasJustSucceeded) {
  LeaseScenario scenario({.node_count = 11, .feature_level = kMinFeatureLevel});
  ASSERT_TRUE(scenario.cluster.poll_until(
      [&] {
        const auto finalization = scenario.call_root(&RootClient::finalize_upgrade);
        return finalization && finalization->feature_level() == kMaxFeatureLevel;
      },
      30s));

  std::ranges::for_each(scenario.list_nodes(0, 5), &SimulatedNode::replace_anchor);
  SimulatedClient& new_client = scenario.cluster.add_client();
  scenario.root_epoch = new_client.call_root(&RootClient::recover_root).wait_for_result().value();

  EXPECT_EQ(scenario.get_status().feature_level(), kMaxFeatureLevel);
}

TEST(RootLeaseOfAnUpgradedCluster, OutlastsTheFinalization) {
  LeaseScenario scenario({.node_count = 11, .feature_level = kMinFeatureLevel});
  ASSERT_TRUE(scenario.cluster.poll_until(
      [&] {
        const auto finalization = scenario.call_root(&RootClient::finalize_upgrade);
        return finalization && finalization->feature_level() == kMaxFeatureLevel;
      },
      30s));
  scenario.cluster.advance_time(2s);
  ASSERT_OK(scenario.create_files_volume({"known", {kMiB}}));

  std::ranges::for_each(scenario.list_nodes(5, 11), &SimulatedNode::stop_daemon);
  scenario.cluster.advance_time(10s);

  EXPECT_ERROR(scenario.call_root(&RootClient::find_volume, "known"), ErrorCode::kNoQuorum);
}

}  // namespace
}  // namespace ramvol::sim
