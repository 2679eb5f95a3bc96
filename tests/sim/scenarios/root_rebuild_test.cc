// Failure detection, rebuild, reconciliation and drains.
#include <gmock/gmock.h>

#include <array>

#include "segment/segment.h"
#include "sim/scenarios/root_scenario.h"
#include "wire/frame_type.h"
#include "wire/peer_messages.h"

namespace ramvol::sim {
namespace {

// The node's daemon must be stopped.
void mark_slots_corrupt(SimulatedNode& node, std::size_t slot_count) {
  const Incarnation incarnation = load_record<SegmentHeader>(node.get_segment()).incarnation;
  const auto segment = Segment::open(node.get_segment(), incarnation, {}).value();
  for (const ReplicaSlot& slot : std::span(segment->get_regions().slots).first(slot_count)) {
    segment->modify(slot.flags) |= ReplicaSlot::kIsCorrupt;
  }
  segment->commit();
}

using testing::HasSubstr;

bool is_member(SimulatedCluster& cluster, VolumeId volume_id, const SimulatedNode& node) {
  const auto members = cluster.get_configuration(volume_id).get_members();
  return std::ranges::count(members, node.get_incarnation(), &Member::incarnation) > 0;
}

// Runs until a node has a replica of the volume that is not yet complete, and returns that node.
SimulatedNode& wait_for_learner(SimulatedCluster& cluster, VolumeId volume_id) {
  const auto find_learner = [&] {
    return std::ranges::find_if(cluster.get_nodes(), [&](const SimulatedNode& node) {
      return !node.get_status(volume_id).value_or(ReplicaStatus{.is_complete = true}).is_complete;
    });
  };
  if (!cluster.wait_until([&] { return find_learner() != cluster.get_nodes().end(); }, 30s)) {
    cluster.get_scheduler().report_violation("volume_id={} has no learner", volume_id);
  }
  return *find_learner();
}

TEST_F(RootTest, SurvivesTheLossOfAllOriginalAnchorsOfAVolume) {
  start_load(4);
  for (SimulatedNode* node : get_voters(volumes[0].volume_id)) {
    node->kill_anchor(AnchorLoss::kPowerLoss);
    cluster.advance_time(18s);
    EXPECT_TRUE(is_member(cluster, volumes[0].volume_id, *node));
    ASSERT_TRUE(wait_until_settled(12s));
    EXPECT_EQ(get_node_summary(*node).state(), control::NODE_DEAD);
  }
  EXPECT_TRUE(check_load());
}

TEST_F(RootTest, RebuildsAtOnceWhenANewAnchorTakesTheAddress) {
  start_load(8);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.replace_anchor();
    ASSERT_TRUE(wait_until_settled(4s)) << node.get_name();
  }
  EXPECT_TRUE(check_load());
  EXPECT_EQ(get_status().up_node_count(), 7);
  EXPECT_EQ(get_status().dead_node_count(), 0);
}

TEST(RootRebuild, NodesAndClientsFindTheRootAfterAllItsFirstVotersAreGone) {
  RootScenario scenario({.node_count = 11});
  scenario.cluster.advance_time(1s);
  SimulatedNode& absent_node = scenario.cluster.get_node(10);
  absent_node.stop_daemon();
  // No volume is then placed on the absent node, and the client's first creation starts with a
  // probe, which tells it the nodes that joined after `cluster init`.
  scenario.cluster.advance_time(5s);
  scenario.start_load(4);
  for (SimulatedNode* node : scenario.get_voters(scenario.get_root_id())) {
    node->kill_anchor();
    scenario.cluster.advance_time(25s);
  }
  absent_node.start_daemon();
  ASSERT_TRUE(scenario.wait_until_settled());
  EXPECT_EQ(scenario.get_status().root().replicas_size(), 5);
  EXPECT_TRUE(
      scenario.cluster.poll_until([&] { return scenario.get_status().up_node_count() == 6; }, 5s));
  EXPECT_OK(scenario.create_volume("later"));
  for (const LoadedVolume& volume : scenario.volumes) {
    EXPECT_FALSE(volume.write_error);
  }
}

TEST_F(RootTest, APauseOfTwelveSecondsRebuildsNothing) {
  start_load(8);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.pause_host();
    cluster.advance_time(12s);
    node.resume_host();
    cluster.advance_time(3s);
  }
  for (const VolumeId volume_id : cluster.list_groups()) {
    EXPECT_EQ(cluster.get_configuration(volume_id).version, 1);
  }
  EXPECT_TRUE(check_load());
}

TEST_F(RootTest, ReplacesOnlyTheDeadMemberWhileAnotherIsBrieflyUnreachable) {
  start_load(1);
  const VolumeId volume_id = volumes[0].volume_id;
  const std::vector<SimulatedNode*> voters = get_voters(volume_id);
  voters[1]->kill_anchor();
  cluster.advance_time(18s);
  network.isolate_host(*voters[2]);
  cluster.advance_time(4s);
  network.heal_partitions();
  ASSERT_TRUE(wait_until_settled());
  EXPECT_TRUE(is_member(cluster, volume_id, *voters[0]));
  EXPECT_TRUE(is_member(cluster, volume_id, *voters[2]));
  EXPECT_TRUE(check_load());
}

TEST(RootRebuild, ATransferSurvivesTheFailureOfEachParticipant) {
  for (int fault_index = 0; fault_index < 8; ++fault_index) {
    RootScenario scenario({.node_count = 9, .network = {.bytes_per_second = 4e6}});
    scenario.start_load(1, 4 * kMiB);
    const VolumeId volume_id = scenario.volumes[0].volume_id;
    const std::vector<SimulatedNode*> voters = scenario.get_voters(volume_id);
    // A drain keeps three voters, so that the group tolerates the loss of one.
    ASSERT_OK(scenario.call_root(&RootClient::drain_node, voters[2]->get_name(), true));
    SimulatedNode* learner = &wait_for_learner(scenario.cluster, volume_id);
    scenario.cluster.advance_time(300ms);
    SimulatedNode& node =
        *std::array{voters[0], voters[1], learner,
                    &scenario.cluster.get_leader(scenario.get_root_id())}[fault_index / 2];
    fault_index % 2 == 0 ? node.crash_daemon() : node.kill_anchor(AnchorLoss::kPowerLoss);
    scenario.cluster.advance_time(4s);
    ASSERT_TRUE(scenario.wait_until_settled()) << "fault_index=" << fault_index;
    EXPECT_TRUE(scenario.check_load()) << "fault_index=" << fault_index;
  }
}

TEST_F(RootTest, ReplacesALearnerThatItsLeaderCannotReach) {
  start_load(1);
  const VolumeId volume_id = volumes[0].volume_id;
  const std::vector<SimulatedNode*> voters = get_voters(volume_id);
  voters[2]->kill_anchor();
  SimulatedNode& learner = wait_for_learner(cluster, volume_id);
  network.set_frame_filter([&](const Host&, const Host& destination, const Frame& frame) {
    return &destination == &learner && frame.type != FrameType::kControl ? FrameAction::kDrop
                                                                         : FrameAction::kDeliver;
  });
  ASSERT_TRUE(cluster.poll_until([&] { return !learner.get_status(volume_id); }, 25s));
  network.set_frame_filter({});
  ASSERT_TRUE(wait_until_settled());
  EXPECT_TRUE(check_load());
}

TEST(RootRebuild, StaysDegradedWithoutSpaceAndHealsWhenANodeIsAdded) {
  RootScenario scenario({.node_count = 3});
  scenario.start_load(3);
  scenario.cluster.get_node(2).kill_anchor();
  scenario.cluster.advance_time(25s);
  EXPECT_EQ(scenario.get_volume("loaded-0").state(), control::VOLUME_DEGRADED);
  EXPECT_THAT(scenario.get_volume("loaded-0").reason(), HasSubstr("no space"));
  EXPECT_EQ(scenario.get_status().rebuild().blocked_count(), 4);  // With the root group.
  scenario.cluster.add_node();
  EXPECT_TRUE(scenario.wait_until_settled(3s));
  EXPECT_TRUE(scenario.check_load());
}

TEST(RootRebuild, ReplacesACorruptReplicaEvenIfOnlyItsOwnNodeHasSpace) {
  for (const std::size_t node_count : {3, 6}) {
    RootScenario scenario({.node_count = node_count});
    scenario.start_load(1);
    const VolumeId volume_id = scenario.volumes[0].volume_id;
    SimulatedNode& node = *scenario.get_voters(volume_id)[1];
    const ReplicaId replica_id = node.get_status(volume_id)->replica_id;
    // Marks the root replica, if any, and the volume's, as a daemon does on finding bad metadata.
    const std::size_t replica_count = node.get_data_plane()->list_volumes().size();
    node.stop_daemon();
    mark_slots_corrupt(node, replica_count);
    node.start_daemon();
    scenario.cluster.advance_time(10ms);
    ASSERT_EQ(scenario.get_volume("loaded-0").state(), control::VOLUME_DEGRADED);
    ASSERT_TRUE(scenario.wait_until_settled(10s));
    EXPECT_EQ(scenario.cluster.get_configuration(volume_id).find_member(replica_id), nullptr);
    EXPECT_EQ(scenario.cluster.get_configuration(volume_id).member_count, 3);
    EXPECT_TRUE(scenario.check_load());
  }
}

TEST(RootRebuild, PromotesTheLearnerOfADrainIfAVoterIsLostWithoutASpareNode) {
  for (const auto& [drained_index, lost_index] : {std::pair(0, 1), {1, 0}, {1, 2}}) {
    RootScenario scenario({.node_count = 4});
    scenario.start_load(1);
    const VolumeId volume_id = scenario.volumes[0].volume_id;
    const std::vector<SimulatedNode*> voters = scenario.get_voters(volume_id);
    scenario.network.set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
      return frame.type == FrameType::kCopyRequest &&
                     load_record<CopyRequest>(frame.body).volume_id == volume_id
                 ? FrameAction::kDrop
                 : FrameAction::kDeliver;
    });
    SimulatedNode& drained_node = *voters[drained_index];
    ASSERT_OK(scenario.call_root(&RootClient::drain_node, drained_node.get_name(), true));
    wait_for_learner(scenario.cluster, volume_id);
    scenario.cluster.advance_time(2s);

    voters[lost_index]->kill_anchor();
    scenario.cluster.advance_time(4s);
    scenario.network.set_frame_filter({});

    ASSERT_TRUE(scenario.wait_for_state("loaded-0", control::VOLUME_HEALTHY, 25s));
    drained_node.kill_anchor();
    EXPECT_OK(scenario.volumes[0].writer.write_bytes(32 * kKiB, "later"));
  }
}

TEST(RootRebuild, ReplacesACorruptReplicaWhileADrainIsBlocked) {
  RootScenario scenario({.node_count = 3});
  scenario.start_load(1);
  const VolumeId volume_id = scenario.volumes[0].volume_id;
  const std::vector<SimulatedNode*> voters = scenario.get_voters(volume_id);
  ASSERT_OK(scenario.call_root(&RootClient::drain_node, voters[2]->get_name(), true));

  voters[1]->stop_daemon();
  mark_slots_corrupt(*voters[1], 2);
  voters[1]->start_daemon();
  scenario.cluster.advance_time(10s);

  EXPECT_EQ(scenario.get_volume("loaded-0").state(), control::VOLUME_HEALTHY);
  EXPECT_EQ(scenario.cluster.count_lost_root_members(), 0);
  EXPECT_EQ(scenario.get_voters(scenario.get_root_id()).size(), 3);
  EXPECT_TRUE(scenario.check_load());
}

TEST(RootRebuild, ResumesADrainWhoseOnlySuccessorIsCorrupt) {
  RootScenario scenario({.node_count = 4});
  scenario.start_load(1);
  const VolumeId volume_id = scenario.volumes[0].volume_id;
  const SimulatedNode& drained_node = *scenario.get_voters(volume_id)[1];
  ASSERT_OK(scenario.call_root(&RootClient::drain_node, drained_node.get_name(), true));
  SimulatedNode& successor = wait_for_learner(scenario.cluster, volume_id);

  const std::size_t replica_count = successor.get_data_plane()->list_volumes().size();
  successor.stop_daemon();
  mark_slots_corrupt(successor, replica_count);
  successor.start_daemon();

  EXPECT_TRUE(scenario.cluster.wait_until([&] { return !drained_node.get_status(volume_id); }));
  EXPECT_TRUE(scenario.check_load());
}

TEST(RootRebuild, KeepsASilentVoterWhoseOnlySuccessorIsCorrupt) {
  RootScenario scenario({.node_count = 4});
  scenario.start_load(1);
  const VolumeId volume_id = scenario.volumes[0].volume_id;
  // Node 3 is no root voter. Unless it is one of the two faulty nodes, the root loses its majority.
  SimulatedNode& last_node = scenario.cluster.get_node(3);
  SimulatedNode& silent_node =
      last_node.get_status(volume_id) ? last_node : *scenario.get_voters(volume_id)[1];
  silent_node.stop_daemon();
  SimulatedNode& successor = wait_for_learner(scenario.cluster, volume_id);

  const std::size_t replica_count = successor.get_data_plane()->list_volumes().size();
  successor.stop_daemon();
  mark_slots_corrupt(successor, replica_count);
  successor.start_daemon();

  EXPECT_FALSE(scenario.cluster.wait_until([&] {
    return std::ranges::count_if(scenario.cluster.get_configuration(volume_id).get_members(),
                                 &Member::is_voter) < 3;
  }));
  EXPECT_FALSE(is_member(scenario.cluster, volume_id, silent_node));
  EXPECT_TRUE(scenario.check_load());
}

TEST(RootRebuild, RebuildsThatLostTheirQuorumDoNotBlockOthers) {
  RootScenario scenario({.node_count = 7,
                         .control_tuning = {.max_copies_per_node = 1},
                         .network = {.bytes_per_second = 4e6}});
  scenario.start_load(16, 1 * kMiB);
  // Every copy stalls, until all nodes are busy and a second node is lost.
  scenario.network.set_frame_filter([](const Host&, const Host&, const Frame& frame) {
    return frame.type == FrameType::kCopyRequest ? FrameAction::kHold : FrameAction::kDeliver;
  });
  scenario.cluster.get_node(6).replace_anchor();
  scenario.cluster.advance_time(2s);
  for (const std::size_t node_index : {4, 5}) {
    scenario.cluster.get_node(node_index).kill_anchor();
    ASSERT_OK(scenario.call_root(&RootClient::remove_node, fmt::format("node-{}", node_index)));
  }
  scenario.network.set_frame_filter({});
  scenario.network.release_held_frames();
  scenario.cluster.advance_time(20s);
  const control::ClusterStatus status = scenario.get_status();
  EXPECT_GT(status.lost_volume_count(), 0);
  EXPECT_EQ(status.lost_volume_count() + status.healthy_volume_count(), 16);
  EXPECT_EQ(status.rebuild().active_count() + status.rebuild().waiting_count(), 0);
}

TEST(RootRebuild, ReplacesACorruptLearnerOnItsOwnNodeWhileAnotherLearnerWaits) {
  RootScenario scenario({.node_count = 3});
  SimulatedNode& node = scenario.cluster.add_node();
  scenario.cluster.add_node();
  scenario.network.set_frame_filter([&](const Host& source, const Host&, const Frame& frame) {
    const bool is_dropped = &source == &node && frame.type == FrameType::kCopyRequest;
    return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  const auto get_members = [&] {
    return scenario.cluster.get_configuration(scenario.get_root_id()).get_members();
  };
  ASSERT_TRUE(scenario.cluster.wait_until([&] { return get_members().size() == 5; }));

  node.stop_daemon();
  mark_slots_corrupt(node, 1);
  node.start_daemon();
  scenario.network.set_frame_filter({});

  EXPECT_TRUE(scenario.cluster.wait_until(
      [&] { return std::ranges::count_if(get_members(), &Member::is_voter) == 5; }));
}

TEST(RootRebuild, ReportsProgressAndTheTimeLeft) {
  RootScenario scenario(
      {.node_count = 6, .segment_bytes = 128 * kMiB, .network = {.bytes_per_second = 4e6}});
  scenario.start_load(8, 4 * kMiB);
  scenario.cluster.get_node(5).replace_anchor();
  control::RebuildStatus status;
  ASSERT_TRUE(scenario.cluster.poll_until(
      [&] { return (status = scenario.get_status().rebuild()).has_seconds_left(); }, 10s));
  EXPECT_GE(status.total_bytes(), 3 * 4 * kMiB);
  EXPECT_LT(status.copied_bytes(), status.total_bytes());
  EXPECT_GT(status.seconds_left(), 0);
  ASSERT_TRUE(scenario.wait_until_settled());
  EXPECT_EQ(scenario.get_status().rebuild().total_bytes(), 0);
}

TEST_F(RootTest, DeletesARemovedReplicaWhenItsNodeReturns) {
  start_load(6);
  SimulatedNode& node = *get_voters(volumes[0].volume_id)[0];
  network.isolate_host(node);
  cluster.advance_time(40s);
  EXPECT_FALSE(is_member(cluster, volumes[0].volume_id, node));
  const RaftTerm raft_term = cluster.get_raft_term(volumes[0].volume_id);
  node.crash_daemon();
  network.heal_partitions();
  ASSERT_TRUE(wait_until_settled(10s));
  EXPECT_THAT(node.get_data_plane()->list_volumes(), testing::IsEmpty());
  EXPECT_EQ(cluster.get_raft_term(volumes[0].volume_id), raft_term);
  EXPECT_TRUE(check_load());
}

TEST(RootRebuild, ConvergesWithDelayedControlMessagesAndRootFailovers) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    RootScenario scenario({.seed = seed, .node_count = 7});
    scenario.start_load(5);
    Random random(seed);
    // Each round holds back everything on some connections, breaks them, and delivers it later.
    for (int round = 0; round < 30; ++round) {
      SimulatedNode& node = random.draw_element(scenario.cluster.get_nodes());
      const std::string& drained_name =
          random.draw_element(scenario.cluster.get_nodes()).get_name();
      scenario.network.release_held_frames();
      scenario.filter_control_messages(
          [&](const Host& source, const Host& destination, const control::Envelope& envelope) {
            const bool is_held = round % 2 == 0 ? &source == &node && envelope.has_report()
                                                : &destination == &node && envelope.has_command();
            return is_held ? FrameAction::kHold : FrameAction::kDeliver;
          });
      ASSERT_OK(scenario.call_root(&RootClient::drain_node, drained_name, true));
      scenario.cluster.advance_time(random.draw_index(600) * 1ms);
      ASSERT_OK(scenario.call_root(&RootClient::drain_node, drained_name, false));
      scenario.network.set_frame_filter({});
      scenario.cluster.get_leader(scenario.get_root_id()).call_data_plane([&](DataPlane& plane) {
        plane.transfer_leadership(scenario.get_root_id(), kNoReplica);
      });
      node.crash_daemon();
      scenario.cluster.advance_time(random.draw_index(200) * 1ms);
    }
    scenario.network.release_held_frames();
    ASSERT_TRUE(scenario.wait_until_settled()) << "seed=" << seed;
    EXPECT_TRUE(scenario.check_load()) << "seed=" << seed;
  }
}

TEST(RootRebuild, APartitionOfAFifthOfAFullFleetIsRateLimitedAndSettles) {
  RootScenario scenario({.node_count = 20, .segment_bytes = 512 * kMiB, .failure_domain_count = 5});
  scenario.start_load(10);
  ASSERT_EQ(scenario.create_volumes("full", 176, 16 * kMiB), 176);  // 85% of the segments.
  for (std::size_t index = 0; index < 20; index += 5) {
    scenario.network.isolate_host(scenario.cluster.get_node(index));
  }
  bool was_rate_limited = false;
  for (int second = 0; second < 60; ++second) {
    scenario.cluster.advance_time(1s);
    was_rate_limited |= scenario.get_status().rebuild().rate_limited();
    const auto nodes = scenario.call_root(&RootClient::list_nodes);
    for (const control::NodeSummary& node : nodes.value()) {
      ASSERT_LE(node.reserved_bytes(), (node.capacity_bytes() + node.segment_bytes() / 10 * 9) / 2);
    }
  }
  EXPECT_TRUE(was_rate_limited);
  EXPECT_EQ(scenario.get_status().lost_volume_count(), 0);
  scenario.network.heal_partitions();
  ASSERT_TRUE(scenario.wait_until_settled(20s));
  EXPECT_TRUE(scenario.check_load());
}

TEST(RootRebuild, SpreadsAVolumeAgainWhenAThirdFailureDomainReturns) {
  RootScenario scenario({.node_count = 5, .failure_domain_count = 3});
  SimulatedNode& only_node_of_rack = scenario.cluster.get_node(2);
  only_node_of_rack.kill_anchor();
  scenario.start_load(2);
  only_node_of_rack.replace_anchor();
  scenario.cluster.advance_time(3s);
  ASSERT_TRUE(scenario.wait_until_settled());
  for (const LoadedVolume& volume : scenario.volumes) {
    EXPECT_TRUE(is_member(scenario.cluster, volume.volume_id, only_node_of_rack));
  }
  EXPECT_TRUE(scenario.check_load());
}

TEST_F(RootTest, DrainsAndRemovesTheRootLeader) {
  start_load(8);
  SimulatedNode& node = cluster.get_leader(get_root_id());
  EXPECT_ERROR(call_root(&RootClient::remove_node, node.get_name()), ErrorCode::kBusy);
  ASSERT_OK(call_root(&RootClient::drain_node, node.get_name(), true));
  ASSERT_TRUE(wait_until_settled(5s));
  ASSERT_OK(create_volume("elsewhere", 1 * kMiB, node.get_name()));
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_DRAINING);
  EXPECT_EQ(get_node_summary(node).replica_count(), 0);

  ASSERT_OK(call_root(&RootClient::remove_node, node.get_name()));
  node.crash_daemon();
  cluster.advance_time(5s);
  EXPECT_EQ(call_root(&RootClient::list_nodes)->size(), 6);
  node.replace_anchor();
  EXPECT_TRUE(wait_until_settled(5s));
  EXPECT_TRUE(check_load());
}

TEST(RootRebuild, DrainsOneOfFiveRootVotersByShrinkingTheRootGroup) {
  RootScenario scenario({.node_count = 5});
  ASSERT_OK(scenario.call_root(&RootClient::drain_node, "node-1", true));
  ASSERT_TRUE(scenario.wait_until_settled(6s));
  EXPECT_EQ(scenario.get_status().root().replicas_size(), 3);
  EXPECT_EQ(scenario.get_node_summary(scenario.cluster.get_node(1)).replica_count(), 0);
}

}  // namespace
}  // namespace ramvol::sim
