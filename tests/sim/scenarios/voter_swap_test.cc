// The joint configuration of a move must not make a volume depend on its new replica for long.
#include "sim/scenarios/group_scenario.h"
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

// Replica 3 moves to node D.
class VoterSwap : public testing::Test, protected GroupScenario {
 protected:
  VoterSwap() : GroupScenario({.node_count = 5}, {.size_bytes = 8 * kMiB}) {}

  [[nodiscard]] bool has_started_swap() const {
    const ReplicaStatus status = *node_a.get_status(volume_id);
    return status.joint_version != 0 || status.configuration.find_member(ReplicaId{3}) == nullptr;
  }

  SimulatedNode& node_d = cluster.get_node(3);
  const Member learner = *cluster.create_joining_replica(volume_id, node_d);
};

TEST_F(VoterSwap, KeepsALiveVoterWhileAnotherIsDead) {
  ASSERT_OK(writer.write_bytes(0, "saved"));
  node_b.kill_anchor();
  cluster.advance_time(10ms);
  request_replacement(node_a, 1, ReplicaId{3}, learner);

  EXPECT_FALSE(cluster.wait_until([&] { return has_started_swap(); }, 5s));
  node_d.kill_anchor();

  EXPECT_EQ(read_text(5), "saved");
  EXPECT_TRUE(write_within_failover("later"));
}

TEST_F(VoterSwap, WaitsForALearnerThatIsSecondsBehind) {
  // The leader learns only after the writes that the learner has finished its copy.
  filter_frames(FrameAction::kDrop, [&](const Host& source, const Host&, const Frame& frame) {
    return &source == &node_d && is_raft_message(frame, RaftMessageType::kAppendResponse) &&
           parse_raft_message(frame)->has_flag(RaftMessage::kIsComplete) &&
           node_d.get_status(volume_id)->configuration.version > 0;
  });
  network.set_link_rate(node_a, node_d, 1e6);
  network.set_link_rate(node_b, node_d, 1e6);
  network.set_link_rate(node_c, node_d, 1e6);

  request_replacement(node_a, 1, ReplicaId{3}, learner);
  cluster.advance_time(1s);
  for (int index = 0; index < 24; ++index) {
    ASSERT_OK(writer.write_bytes(0, std::string(256 * kKiB, 'x')));
  }
  cluster.advance_time(1s);
  clear_frame_filter();

  ASSERT_TRUE(cluster.wait_until([&] { return has_started_swap(); }, 20s));
  node_b.kill_anchor();

  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.get_configuration(volume_id).find_member(ReplicaId{3}) == nullptr; },
      1500ms));
}

// This is a known issue: the lost replicas may have left the joint configuration without the
// others.
TEST_F(VoterSwap, DISABLED_SurvivesTheLossOfTheLeaderAndTheNewReplica) {
  ASSERT_OK(writer.write_bytes(0, "saved"));
  request_replacement(node_a, 1, ReplicaId{3}, learner);
  ASSERT_TRUE(cluster.wait_until([&] { return node_b.get_status(volume_id)->joint_version != 0; }));

  node_a.kill_anchor();
  node_d.kill_anchor();

  const bool has_leader = cluster.wait_until([&] { return cluster.find_leader(volume_id); });
  EXPECT_TRUE(has_leader);
}

// Nodes B and C get the same entries as in the previous test, so they cannot resume there either.
TEST_F(VoterSwap, ElectsNoSurvivorThatMayLackAnAcknowledgedWrite) {
  ASSERT_OK(writer.write_bytes(0, "saved"));
  request_replacement(node_a, 1, ReplicaId{3}, learner);
  ASSERT_TRUE(cluster.wait_until([&] { return node_b.get_status(volume_id)->joint_version != 0; }));
  filter_frames(FrameAction::kDrop, [&](const Host& source, const Host& target, const Frame&) {
    return &source != &writer.get_client() && (&target == &node_b || &target == &node_c);
  });
  ASSERT_TRUE(cluster.wait_until([&] {
    return node_a.get_status(volume_id)->configuration.find_member(ReplicaId{3}) == nullptr;
  }));
  ASSERT_OK(writer.write_bytes(0, "later"));

  node_a.kill_anchor();
  node_d.kill_anchor();
  clear_frame_filter();
  network.reset_connections(node_b);

  EXPECT_NE(node_b.get_status(volume_id)->joint_version, 0);
  EXPECT_FALSE(cluster.wait_until([&] { return cluster.find_leader(volume_id); }));
}

TEST(DrainedVoter, StaysIfItsOnlySuccessorFails) {
  RootScenario scenario({.node_count = 4});
  SimulatedCluster& cluster = scenario.cluster;
  const VolumeId volume_id = scenario.create_volume("volume").value().volume_id;
  SimulatedNode& target = *std::ranges::find_if(
      cluster.get_nodes(), [&](const SimulatedNode& node) { return !node.get_status(volume_id); });
  // The node now skips the creation, as it does without space.
  target.call_data_plane(
      [](DataPlane& data_plane) { data_plane.advance_command_watermark(UINT64_MAX / 2); });

  ASSERT_OK(scenario.call_root(&RootClient::drain_node,
                               scenario.get_voters(volume_id)[1]->get_name(), true));

  const auto lacks_voter = [&] {
    return std::ranges::count_if(cluster.get_configuration(volume_id).get_members(),
                                 &Member::is_voter) < 3;
  };
  EXPECT_FALSE(cluster.wait_until(lacks_voter, 5s));
}

}  // namespace
}  // namespace ramvol::sim
