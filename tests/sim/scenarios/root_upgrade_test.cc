// Rolling upgrades.
#include <gmock/gmock.h>

#include "sim/runtime/log_listener.h"
#include "sim/scenarios/root_scenario.h"
#include "wire/frame_type.h"
#include "wire/peer_messages.h"

namespace ramvol::sim {
namespace {

using testing::HasSubstr;

constexpr const char* kNewDaemonPath = "/opt/new/ramvold";

control::UpgradeStatus wait_for_upgrade(RootScenario& scenario, Duration timeout = 60s) {
  control::UpgradeStatus status;
  std::ignore = scenario.cluster.poll_until(
      [&] {
        return (status = scenario.get_status().upgrade()).state() != control::UPGRADE_RUNNING;
      },
      timeout);
  return status;
}

std::uint64_t count_restarts(SimulatedCluster& cluster) {
  std::uint64_t restart_count = 0;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    restart_count += node.get_crash_count();
  }
  return restart_count;
}

TEST(RootUpgrade, RestartsEachDaemonOnceAtTheGivenRateWithoutAnElection) {
  RootScenario scenario({.node_count = 20, .restart_delay = 30ms});
  scenario.start_load(20);
  const SimulatedTime start_time = scenario.cluster.get_time();
  ASSERT_OK(scenario.call_root(&RootClient::start_upgrade, kNewDaemonPath, 2.0));
  EXPECT_ERROR(scenario.call_root(&RootClient::start_upgrade, "/other", 2.0), ErrorCode::kBusy);
  while (scenario.get_status().upgrade().state() == control::UPGRADE_RUNNING) {
    ASSERT_OK(scenario.create_volume("job"));
    ASSERT_OK(scenario.call_root(&RootClient::delete_volume, "job"));
    scenario.cluster.advance_time(20ms);
  }
  EXPECT_NEAR(to_seconds(scenario.cluster.get_time() - start_time), 10, 1.5);
  EXPECT_EQ(scenario.get_status().upgrade().state(), control::UPGRADE_DONE);
  EXPECT_EQ(scenario.get_status().upgrade().upgraded_count(), 20);
  for (const SimulatedNode& node : scenario.cluster.get_nodes()) {
    EXPECT_EQ(node.get_info().daemon_path, kNewDaemonPath);
    EXPECT_EQ(node.get_info().generation, 2);
  }
  ASSERT_TRUE(scenario.wait_until_settled(2s));
  EXPECT_EQ(scenario.cluster.get_raft_term(scenario.get_root_id()), RaftTerm{1});
  for (const LoadedVolume& volume : scenario.volumes) {
    EXPECT_EQ(scenario.cluster.get_raft_term(volume.volume_id), RaftTerm{1});
    EXPECT_EQ(scenario.cluster.get_configuration(volume.volume_id).version, 1);
  }
  EXPECT_TRUE(scenario.check_load());
}

TEST(RootUpgrade, MakesNoNodeSuspectWhoseRestartIsSlow) {
  RootScenario scenario({.node_count = 8, .restart_delay = 500ms});
  std::string log;
  const LogListener listener([&](std::string_view line) { log += line; });

  ASSERT_OK(scenario.call_root(&RootClient::start_upgrade, kNewDaemonPath, 2.0));

  EXPECT_EQ(wait_for_upgrade(scenario).state(), control::UPGRADE_DONE);
  EXPECT_THAT(log, HasSubstr("upgrade is done"));
  EXPECT_THAT(log, testing::Not(HasSubstr("is suspect")));
}

TEST(RootUpgrade, NeverTakesAQuorumAwayAtAnUnlimitedRate) {
  RootScenario scenario({.node_count = 15, .restart_delay = 200ms});
  ASSERT_EQ(scenario.create_volumes("volume", 20, kPageSize), 20);
  ASSERT_OK(scenario.call_root(&RootClient::start_upgrade, kNewDaemonPath, 1e6));
  SimulatedCluster& cluster = scenario.cluster;
  EXPECT_TRUE(cluster.wait_until([&] {
    for (const VolumeId volume_id : cluster.list_groups()) {
      EXPECT_TRUE(cluster.get_configuration(volume_id).has_quorum([&](const Member& member) {
        return cluster.find_node(member)->get_data_plane() != nullptr;
      }));
    }
    return count_restarts(cluster) == 15 || testing::Test::HasFailure();
  }));
  EXPECT_EQ(wait_for_upgrade(scenario).state(), control::UPGRADE_DONE);
}

TEST(RootUpgrade, WaitsOnlyForAWhileForAVoterThatKeepsCopying) {
  RootScenario scenario({.node_count = 6, .tuning = {.max_retained_pages = 8}});
  SimulatedCluster& cluster = scenario.cluster;
  const VolumeId volume_id = scenario.create_volume("volume", kMiB).value().volume_id;
  const Attachment writer = cluster.attach_writer(volume_id).value();
  const std::vector<SimulatedNode*> voters = scenario.get_voters(volume_id);
  cluster.get_network().set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
    const bool is_dropped = frame.type == FrameType::kCopyRequest &&
                            load_record<CopyRequest>(frame.body).volume_id == volume_id;
    return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  voters[2]->stop_daemon();
  ASSERT_OK(writer.write_bytes(0, std::string(kMiB, 'x')));
  cluster.advance_time(4s);
  voters[2]->start_daemon();
  cluster.advance_time(2s);
  ASSERT_FALSE(voters[2]->get_status(volume_id)->is_complete);

  ASSERT_OK(scenario.call_root(&RootClient::start_upgrade, kNewDaemonPath, 10.0));

  EXPECT_EQ(wait_for_upgrade(scenario, 8s).state(), control::UPGRADE_RUNNING);
  EXPECT_EQ(voters[0]->get_crash_count() + voters[1]->get_crash_count(), 0);
  EXPECT_EQ(wait_for_upgrade(scenario, 10s).state(), control::UPGRADE_DONE);
  EXPECT_FALSE(voters[2]->get_status(volume_id)->is_complete);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
  cluster.get_network().set_frame_filter({});
  EXPECT_OK(writer.write_bytes(0, "next"));
}

TEST_F(RootTest, AnUpgradeWaitsForTheRebuildOfADegradedVolume) {
  start_load(1);
  const std::vector<SimulatedNode*> voters = get_voters(volumes[0].volume_id);
  voters[2]->kill_anchor();
  ASSERT_OK(call_root(&RootClient::start_upgrade, kNewDaemonPath, 10.0));
  EXPECT_EQ(wait_for_upgrade(*this, 15s).state(), control::UPGRADE_RUNNING);
  EXPECT_NE(get_status().upgrade().reason(), "");
  EXPECT_EQ(voters[0]->get_crash_count() + voters[1]->get_crash_count(), 0);

  const control::UpgradeStatus status = wait_for_upgrade(*this);
  EXPECT_EQ(status.state(), control::UPGRADE_DONE);
  EXPECT_EQ(status.upgraded_count(), 6);
  EXPECT_EQ(status.skipped_count(), 1);
  EXPECT_TRUE(check_load());
}

TEST_F(RootTest, ARollbackStopsTheUpgradeAtTheFirstNode) {
  start_load(3);
  ASSERT_OK(call_root(&RootClient::start_upgrade, std::string(kBrokenDaemonPath), 1000.0));
  const control::UpgradeStatus status = wait_for_upgrade(*this);
  EXPECT_EQ(status.state(), control::UPGRADE_FAILED);
  EXPECT_THAT(status.reason(), HasSubstr("rolled back: the daemon exited"));
  cluster.advance_time(5s);
  EXPECT_EQ(count_restarts(cluster), 1);

  ASSERT_OK(call_root(&RootClient::start_upgrade, kNewDaemonPath, 1000.0));
  EXPECT_EQ(wait_for_upgrade(*this).state(), control::UPGRADE_DONE);
  EXPECT_TRUE(check_load());
}

TEST_F(RootTest, ACancelledUpgradeRestartsNoFurtherDaemon) {
  ASSERT_OK(call_root(&RootClient::start_upgrade, kNewDaemonPath, 1.0));
  cluster.advance_time(2500ms);
  ASSERT_OK(call_root(&RootClient::cancel_upgrade));
  cluster.advance_time(100ms);
  const std::uint64_t restart_count = count_restarts(cluster);
  cluster.advance_time(10s);
  EXPECT_EQ(count_restarts(cluster), restart_count);
  EXPECT_LT(restart_count, 7);
  EXPECT_EQ(get_status().upgrade().state(), control::UPGRADE_CANCELLED);
}

}  // namespace
}  // namespace ramvol::sim
