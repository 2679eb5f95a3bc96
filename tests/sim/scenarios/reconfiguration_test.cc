// Moves of a replica: learner, copy passes, joint consensus and removal, under faults and load.
#include "sim/check/payload_pool.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

std::optional<Configuration> parse_configuration_entry(const Frame& frame) {
  if (parse_entry_header(frame).value_or(EntryHeader{}).kind != EntryKind::kConfiguration) {
    return std::nullopt;
  }
  return load_record<Configuration>(frame.body.last(sizeof(Configuration)));
}

// Repeats the request, as the root does, until `successor` has replaced `replica_id`.
bool complete_replacement(GroupScenario& scenario, std::uint64_t intent_id, ReplicaId replica_id,
                          const Member& successor, const std::function<void()>& add_load = {}) {
  SimulatedCluster& cluster = scenario.cluster;
  return cluster.poll_until(
      [&] {
        scenario.request_replacement(cluster.get_leader(scenario.volume_id), intent_id, replica_id,
                                     successor);
        if (add_load) {
          add_load();
        }
        const Configuration& configuration = cluster.get_configuration(scenario.volume_id);
        return configuration.find_member(replica_id) == nullptr &&
               configuration.find_member(successor.replica_id) != nullptr;
      },
      20s, 1ms);
}

using Reconfiguration = GroupTest;

TEST_F(Reconfiguration, WaitsForTheNoOpOfANewLeader) {
  const Member first_learner = *cluster.create_joining_replica(volume_id, cluster.get_node(3));
  const Member second_learner = *cluster.create_joining_replica(volume_id, cluster.get_node(4));
  partition_from_peers(node_a);
  request_replacement(node_a, 1, ReplicaId{3}, first_learner);  // Stays uncommitted.
  std::size_t configuration_entry_count = 0;
  filter_frames(FrameAction::kDrop, [&](const Host& source, const Host&, const Frame& frame) {
    configuration_entry_count += &source != &node_a && parse_configuration_entry(frame) ? 1 : 0;
    return parse_entry_header(frame).has_value();
  });
  ASSERT_TRUE(cluster.wait_until([&] {
    const ReplicaId leader_id = node_b.get_status(volume_id)->leader_id;
    return leader_id != kNoReplica && leader_id != ReplicaId{1};
  }));

  request_replacement(node_b, 2, ReplicaId{1}, second_learner);
  request_replacement(node_c, 2, ReplicaId{1}, second_learner);
  cluster.advance_time(500ms);

  EXPECT_EQ(configuration_entry_count, 0);
  clear_frame_filter();
  network.heal_partitions();
  EXPECT_TRUE(complete_replacement(*this, 2, ReplicaId{1}, second_learner));
  EXPECT_EQ(cluster.get_configuration(volume_id).find_member(first_learner.replica_id), nullptr);
}

// The leader and the new voter are a majority of the new voters, and B and C of the old ones.
TEST_F(Reconfiguration, CommitsNothingWithoutAMajorityOfTheOldVoters) {
  SimulatedNode& node_d = cluster.get_node(3);
  bool is_change_sent = false;
  filter_frames(
      FrameAction::kDrop, [&](const Host& source, const Host& destination, const Frame& frame) {
        is_change_sent |= parse_configuration_entry(frame).value_or(Configuration{}).version == 3;
        return is_change_sent && &source == &node_a &&
               (&destination == &node_b || &destination == &node_c);
      });
  request_replacement(node_a, 1, ReplicaId{3}, *cluster.create_joining_replica(volume_id, node_d));
  ASSERT_TRUE(cluster.wait_until([&] { return is_change_sent; }));

  const auto write = writer.start_write(0, "only on A and D");
  cluster.advance_time(500ms);

  EXPECT_FALSE(write.is_ready());
}

TEST_F(Reconfiguration, ElectsALeaderWhenOnlyALearnerHasTheLatestLog) {
  SimulatedNode& learner_node = cluster.get_node(3);
  const Member learner = *cluster.create_joining_replica(volume_id, learner_node);
  // Only A stores the joint configuration. C then wins, and its no-op reaches only the learner.
  filter_frames(
      FrameAction::kDrop, [&](const Host& source, const Host& destination, const Frame& frame) {
        const bool is_a_cut_off = node_a.get_status(volume_id)->joint_version != 0 &&
                                  (&source == &node_a || &destination == &node_a);
        return parse_raft_message(frame) &&
               (is_a_cut_off ||
                (&source == &node_b && is_raft_message(frame, RaftMessageType::kPreVoteRequest)) ||
                (&source == &node_c && &destination == &node_b && parse_entry_header(frame)));
      });
  request_replacement(node_a, 1, ReplicaId{2}, learner);
  ASSERT_TRUE(cluster.wait_until(
      [&] { return learner_node.get_status(volume_id)->leader_id == ReplicaId{3}; }));
  cluster.advance_time(10ms);

  // A needs the learner's vote and B needs A's, and each has a shorter log than the one it needs.
  node_c.kill_anchor(AnchorLoss::kPowerLoss);
  clear_frame_filter();

  EXPECT_TRUE(write_within_failover("data"));
}

// Moves `replica_id` to node 3, and fails one node as configuration `version` is first sent.
void fail_node_during_move(ReplicaId replica_id, std::uint64_t version, std::size_t node_index,
                           bool is_anchor_lost) {
  SCOPED_TRACE(fmt::format("replica_id={} version={} node_index={} is_anchor_lost={}", replica_id,
                           version, node_index, is_anchor_lost));
  GroupScenario scenario;
  SimulatedCluster& cluster = scenario.cluster;
  ASSERT_OK(scenario.writer.write_bytes(0, "before"));
  const Member learner = *cluster.create_joining_replica(scenario.volume_id, cluster.get_node(3));
  bool is_version_sent = false;
  scenario.filter_frames(FrameAction::kDeliver, [&](const Host&, const Host&, const Frame& frame) {
    return is_version_sent |=
           parse_configuration_entry(frame).value_or(Configuration{}).version == version;
  });
  scenario.request_replacement(scenario.node_a, 1, replica_id, learner);
  ASSERT_TRUE(cluster.wait_until([&] { return is_version_sent; }));

  if (is_anchor_lost) {
    cluster.get_node(node_index).kill_anchor();
  } else {
    cluster.get_node(node_index).crash_daemon();
  }

  EXPECT_TRUE(scenario.write_within_failover("BE"));
  // Until the joint configuration, a move waits for the replacement of a lost voter that should
  // stay.
  if (is_anchor_lost && version == 2 && node_index != 3 &&
      node_index + 1 != get_value(replica_id)) {
    const ReplicaId lost_id{static_cast<std::uint32_t>(node_index + 1)};
    const Member spare = *cluster.create_joining_replica(scenario.volume_id, cluster.get_node(4));
    const auto members =
        cluster.get_volumes().at(scenario.volume_id).initial_route.configuration.get_members();
    std::vector target(members.begin(), members.end());
    *std::ranges::find(target, replica_id, &Member::replica_id) = learner;
    *std::ranges::find(target, lost_id, &Member::replica_id) = spare;
    const auto is_replaced = [&] {
      cluster.get_leader(scenario.volume_id).call_data_plane([&](DataPlane& data_plane) {
        data_plane.reconfigure(scenario.volume_id, 2, target);
      });
      const Configuration& configuration = cluster.get_configuration(scenario.volume_id);
      return configuration.intent_id == 2 && configuration.member_count == target.size();
    };
    EXPECT_TRUE(cluster.poll_until(is_replaced, 20s, 1ms));
  } else if (!is_anchor_lost || node_index != 3) {
    EXPECT_TRUE(complete_replacement(scenario, 1, replica_id, learner));
  }
  EXPECT_EQ(scenario.read_text(6), "BEfore");
}

TEST(ReplicaMove, SurvivesTheFailureOfEachParticipantAtEachStep) {
  for (const ReplicaId replica_id : {ReplicaId{1}, ReplicaId{3}}) {  // The leader, and a follower.
    for (const std::uint64_t version : {2, 3, 4}) {                  // Learner, joint, final.
      for (const std::size_t node_index : {0, 1, 2, 3}) {
        fail_node_during_move(replica_id, version, node_index, /*is_anchor_lost=*/false);
        fail_node_during_move(replica_id, version, node_index, /*is_anchor_lost=*/true);
      }
    }
  }
}

constexpr std::uint64_t kFullVolumeBytes = 8 * kMiB;
constexpr std::uint64_t kMaxRetainedPages = 512;

// A full volume on a slow network, and a learner on node 3.
class Rebuild : public testing::Test, protected GroupScenario {
 protected:
  Rebuild()
      : GroupScenario({.node_count = 5,
                       .tuning = {.max_follower_lag_pages = 256,
                                  .max_retained_pages = kMaxRetainedPages,
                                  .copy_chunk_pages = 16},
                       .network = {.bytes_per_second = 50e6}},
                      {.size_bytes = kFullVolumeBytes}) {
    for (std::uint64_t offset = 0; offset < kFullVolumeBytes; offset += kMiB) {
      EXPECT_OK(writer.write_bytes(offset, to_string_view(draw_payload(random, kMiB))));
    }
    cluster.advance_time(1s);
    filter_frames(FrameAction::kDeliver,
                  [this](const Host& source, const Host&, const Frame& frame) {
                    if (frame.type == FrameType::kCopyResponse) {
                      copied_bytes += frame.payload.size();
                      copy_source = &source;
                    }
                    return true;
                  });
  }

  void overwrite_bytes(std::size_t length) {
    const std::uint64_t offset = random.draw_index(kFullVolumeBytes - length);
    EXPECT_OK(writer.write_bytes(offset, to_string_view(draw_payload(random, length))));
  }

  void overwrite_until_copied(std::uint64_t byte_count) {
    const auto is_copied = [&] {
      overwrite_bytes(16 * kKiB);
      return copied_bytes >= byte_count;
    };
    ASSERT_TRUE(cluster.poll_until(is_copied, 10s, 1ms));
  }

  Random random{1};
  std::uint64_t copied_bytes = 0;
  const Host* copy_source = nullptr;
  const Member learner = *cluster.create_joining_replica(volume_id, cluster.get_node(3));
};

TEST_F(Rebuild, ResumesAfterRestartsOfTheSourceAndTheTarget) {
  request_replacement(node_a, 1, ReplicaId{3}, learner);
  overwrite_until_copied(kFullVolumeBytes / 2);
  (copy_source == &node_b ? node_b : node_c).crash_daemon();
  overwrite_until_copied(kFullVolumeBytes * 7 / 8);
  cluster.get_node(3).crash_daemon();

  EXPECT_TRUE(
      complete_replacement(*this, 1, ReplicaId{3}, learner, [&] { overwrite_bytes(16 * kKiB); }));

  // Starting again after each restart would copy 2.4 times the volume, before any overwrite.
  EXPECT_LT(copied_bytes, kFullVolumeBytes * 3 / 2);
  EXPECT_TRUE(cluster.poll_until([&] { return cluster.is_converged(volume_id); }, 1s));
}

TEST_F(Rebuild, KeepsTheLogBoundedWhileTheLearnerIsPaused) {
  request_replacement(node_a, 1, ReplicaId{3}, learner);
  overwrite_until_copied(kFullVolumeBytes / 2);
  cluster.get_node(3).pause_host();

  // The log holds the retained entries and the write in progress, and the pages that they
  // displaced.
  constexpr std::uint64_t kMaxLogBytes = kMaxRetainedPages * kPageSize + 2 * kMiB;
  for (int write_count = 0; write_count < 50; ++write_count) {
    overwrite_bytes(1 * kMiB);
    for (const SimulatedNode* node : {&node_a, &node_b}) {
      ASSERT_LT(node->get_data_plane()->get_segment_usage().used_bytes,
                kFullVolumeBytes + kMaxLogBytes);
    }
  }

  const Member other_learner = *cluster.create_joining_replica(volume_id, cluster.get_node(4));
  EXPECT_TRUE(complete_replacement(*this, 2, ReplicaId{3}, other_learner));
  EXPECT_EQ(cluster.get_configuration(volume_id).find_member(learner.replica_id), nullptr);
}

}  // namespace
}  // namespace ramvol::sim
