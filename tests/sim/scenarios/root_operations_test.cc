// Upgrades, removals and drains that coincide with other faults.
#include <gmock/gmock.h>

#include "sim/scenarios/clone_scenario.h"
#include "sim/scenarios/root_new_nodes.h"
#include "wire/temporary_marker.h"

namespace ramvol::sim {
namespace {

class RootOperations : public testing::Test, protected CloneScenario {
 protected:
  // Calls `observer` as each node is told to restart.
  void observe_restarts(std::function<void(SimulatedNode&)> observer) {
    filter_control_messages([this, observer = std::move(observer)](
                                const Host&, const Host& destination, const auto& envelope) {
      for (SimulatedNode& node : cluster.get_nodes()) {
        if (&node == &destination && envelope.command().has_upgrade_daemon()) {
          observer(node);
        }
      }
      return FrameAction::kDeliver;
    });
  }

  control::UpgradeStatus run_upgrade(const std::string& daemon_path, double nodes_per_second) {
    EXPECT_OK(call_root(&RootClient::start_upgrade, daemon_path, nodes_per_second));
    EXPECT_TRUE(cluster.poll_until(
        [&] { return get_status().upgrade().state() != control::UPGRADE_RUNNING; }, 60s));
    return get_status().upgrade();
  }
};

TEST_F(RootOperations, AnUpgradeKeepsItsRateAcrossTheRestartOfTheRootLeader) {
  std::vector<SimulatedTime> restart_times;
  observe_restarts([&](SimulatedNode&) { restart_times.push_back(cluster.get_time()); });

  EXPECT_EQ(run_upgrade("/opt/ramvold", 0.2).state(), control::UPGRADE_DONE);

  ASSERT_EQ(restart_times.size(), 7);
  for (std::size_t index = 1; index < restart_times.size(); ++index) {
    EXPECT_GE(to_seconds(restart_times[index] - restart_times[index - 1]), 4.9);
  }
}

TEST_F(RootOperations, AnUpgradeFailsForAMissingNodeAcrossTheRestartOfTheRootLeader) {
  SimulatedNode& missing_node = cluster.get_node(6);
  observe_restarts([&](SimulatedNode& node) {
    if (&node == &missing_node) {
      network.isolate_host(node);
    }
  });
  ASSERT_OK(call_root(&RootClient::start_upgrade, "/opt/ramvold", 5.0));
  cluster.advance_time(8s);
  cluster.get_leader(get_root_id()).crash_daemon();

  cluster.advance_time(30s);

  EXPECT_EQ(get_status().upgrade().state(), control::UPGRADE_FAILED);
  EXPECT_THAT(get_status().upgrade().reason(), testing::HasSubstr("node=node-6 did not return"));
}

TEST_F(RootOperations, ASecondUpgradeWaitsUntilTheFirstCannotBeRolledBack) {
  std::map<std::string, std::vector<SimulatedTime>> restart_times;
  observe_restarts(
      [&](SimulatedNode& node) { restart_times[node.get_name()].push_back(cluster.get_time()); });

  EXPECT_EQ(run_upgrade("/opt/1/ramvold", 20).state(), control::UPGRADE_DONE);
  EXPECT_EQ(run_upgrade("/opt/2/ramvold", 20).state(), control::UPGRADE_DONE);

  ASSERT_EQ(restart_times.size(), 7);
  for (const auto& [name, times] : restart_times) {
    EXPECT_GT(to_seconds(times.back() - times.front()), 10) << name;
  }
}

TEST_F(RootOperations, AJumpOfOneVotersClockEndsNoKey) {
  publish_version("key", "version1", /*key_ttl=*/1h);

  for (const std::size_t voter_index : {1, 0}) {
    HostClock& clock = get_voters(get_root_id())[voter_index]->get_clock();
    clock.reset_time(clock.read_time() + 2h);
    cluster.advance_time(2s);
    cluster.get_leader(get_root_id()).crash_daemon();
    cluster.advance_time(5s);
  }

  EXPECT_EQ(call_root(&RootClient::list_caches).value().size(), 1);
}

TEST_F(RootOperations, AJumpOfTheLeadersClockDeletesNoLostVolume) {
  lose_volume(create_files_volume({"volume", {kMiB, 1h}}).value().volume_id);
  ASSERT_TRUE(wait_for_state("volume", control::VOLUME_LOST));
  cluster.advance_time(2s);

  HostClock& clock = cluster.get_leader(get_root_id()).get_clock();
  clock.reset_time(clock.read_time() + 2h);
  cluster.advance_time(2s);

  EXPECT_OK(call_root(&RootClient::find_volume, "volume"));
}

TEST_F(RootOperations, ALossIsCountedOnceAndOutlastsItsVolume) {
  lose_volume(create_files_volume({"volume", {kMiB, kTemporaryVolumeTtl}}).value().volume_id);
  ASSERT_TRUE(wait_for_state("volume", control::VOLUME_LOST));
  cluster.advance_time(2s);
  cluster.get_leader(get_root_id()).crash_daemon();

  ASSERT_TRUE(wait_for_volumes({}));

  EXPECT_EQ(get_status().loss_count(), 1);
}

TEST_F(RootOperations, AnAnchorThatCannotRegisterStaysListed) {
  SimulatedNode& node = cluster.get_node(6);
  filter_control_messages([&](const Host& source, const Host&, const auto& envelope) {
    return &source == &node && envelope.has_report() ? FrameAction::kDrop : FrameAction::kDeliver;
  });

  node.replace_anchor();
  cluster.advance_time(5s);

  EXPECT_EQ(get_status().suspect_node_count(), 1);
  EXPECT_EQ(get_node_summary(node).name(), "node-6");
  network.set_frame_filter({});
  node.crash_daemon();
  cluster.advance_time(2s);
  EXPECT_EQ(get_status().up_node_count(), 7);
}

TEST_F(RootOperations, ANodeWithReplicasIsNotRemovedWhileItSendsItsInventory) {
  ASSERT_OK(create_volume("volume", kMiB, "node-6"));
  filter_control_messages([&](const Host&, const Host&, const auto& envelope) {
    return envelope.command().has_list_replicas() ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  cluster.get_node(6).crash_daemon();
  cluster.advance_time(2s);

  EXPECT_ERROR(call_root(&RootClient::remove_node, "node-6"), ErrorCode::kBusy);
}

// The client cannot tell this from the loss of two of three nodes (journal/bugs/false-lost.md).
TEST(FalseLoss, DISABLED_IsNotReportedAfterBothGroupsHaveLeftTheFirstNodes) {
  RootScenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.cluster;
  const VolumeId volume_id = scenario.create_volume("volume").value().volume_id;
  SimulatedClient& client = cluster.add_client({.uses_initial_routes = true});
  scenario.network.isolate_host(cluster.get_node(2));
  for (int count = 0; count < 3; ++count) {
    cluster.add_node();
  }
  for (const char* name : {"node-0", "node-1"}) {
    ASSERT_OK(scenario.call_root(&RootClient::drain_node, name, true));
  }
  cluster.advance_time(40s);
  for (std::size_t new_index = 3; new_index < 6; ++new_index) {
    for (std::size_t old_index = 0; old_index < 3; ++old_index) {
      scenario.network.partition_hosts(cluster.get_node(old_index), cluster.get_node(new_index));
    }
  }
  cluster.get_node(0).replace_anchor();
  cluster.get_node(1).replace_anchor();
  scenario.network.reconnect_host(cluster.get_node(2));
  ASSERT_EQ(cluster.count_lost_members(volume_id), 0);

  EXPECT_ERROR(client.start_attach(volume_id, /*is_writer=*/false).wait_for_result(),
               ErrorCode::kNoQuorum);
}

TEST(RemovedAnchor, HandsOverItsGroupsSoThatTheyAreRebuilt) {
  RootScenario scenario({.node_count = 3});
  const VolumeId volume_id = scenario.create_volume("volume", kMiB, "node-2").value().volume_id;
  SimulatedCluster& cluster = scenario.cluster;
  SimulatedNode& node = cluster.get_node(2);
  scenario.filter_control_messages([&](const Host& source, const Host&, const auto&) {
    return &source == &node ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  cluster.advance_time(4s);
  ASSERT_OK(scenario.call_root(&RootClient::remove_node, node.get_name()));
  ASSERT_EQ(&cluster.get_leader(volume_id), &node);
  scenario.network.set_frame_filter({});

  cluster.add_node();

  EXPECT_TRUE(scenario.wait_for_state("volume", control::VOLUME_HEALTHY));
}

TEST(RemovedAnchor, IsSucceededByANewOneWithoutUsableSeeds) {
  NewNodes fleet(6);
  ASSERT_OK(fleet.init_cluster());
  SimulatedNode& node = fleet.nodes[5];
  node.kill_anchor();
  fleet.cluster.advance_time(1s);
  ASSERT_OK(fleet.add_client(0, 3)
                .call_root(&RootClient::remove_node, node.get_name())
                .wait_for_result());
  fleet.cluster.advance_time(5s);

  node.replace_anchor();
  fleet.cluster.advance_time(5s);

  EXPECT_EQ(fleet.list_nodes().size(), 6);
}

TEST(Drain, IsBlockedAndNotActiveOnceItsOnlyTargetIsDead) {
  RootScenario scenario({.node_count = 4});
  const VolumeId volume_id = scenario.create_volume("volume").value().volume_id;
  SimulatedCluster& cluster = scenario.cluster;
  SimulatedNode& target = *std::ranges::find_if(
      cluster.get_nodes(), [&](const SimulatedNode& node) { return !node.get_status(volume_id); });
  const std::string drained_name = scenario.get_voters(volume_id)[1]->get_name();
  const auto drain = cluster.add_client().call_root(&RootClient::drain_node, drained_name, true);
  ASSERT_TRUE(cluster.wait_until([&] { return target.get_status(volume_id).has_value(); }));

  target.kill_anchor();
  cluster.advance_time(25s);

  const control::RebuildStatus rebuild = scenario.get_status().rebuild();
  EXPECT_GT(rebuild.blocked_count(), 0);
  EXPECT_EQ(rebuild.active_count(), 0);
}

}  // namespace
}  // namespace ramvol::sim
