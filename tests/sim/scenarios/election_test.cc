// A majority that can communicate elects a leader within 10 s, and nothing else causes an election.
#include <set>

#include "sim/runtime/rare_branches.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

using Elections = GroupTest;

TEST_F(Elections, SucceedWhenOneSurvivorHasTheHigherTermAndTheOtherTheLongerLog) {
  filter_frames(FrameAction::kDrop, [&](const Host& source, const Host&, const Frame& frame) {
    return &source == &node_b &&
           parse_raft_message(frame).value_or(RaftMessage{}).term > RaftTerm{1};
  });
  transfer_leadership(ReplicaId{2});
  ASSERT_TRUE(
      cluster.wait_until([&] { return node_b.get_status(volume_id)->raft_term > RaftTerm{1}; }));
  network.isolate_host(node_b);
  ASSERT_OK(writer.write_bytes(0, "on A and C"));
  ASSERT_EQ(node_c.get_status(volume_id)->raft_term, RaftTerm{1});

  node_a.kill_anchor(AnchorLoss::kPowerLoss);
  clear_frame_filter();
  network.heal_partitions();

  EXPECT_TRUE(write_within_failover("ON"));
  EXPECT_EQ(read_text(10), "ON A and C");
}

TEST_F(Elections, SucceedInAnIdleGroupWhereOnlyOneFollowerCanWin) {
  cluster.advance_time(60s);
  network.isolate_host(node_c);
  ASSERT_OK(writer.write_bytes(0, "on A and B"));

  network.isolate_host(node_a);
  network.reconnect_host(node_c);

  EXPECT_TRUE(write_within_failover("ON"));
  EXPECT_EQ(&cluster.get_leader(volume_id), &node_b);
}

TEST_F(Elections, AreRepeatedSoonAfterASplitVote) {
  std::set<const Host*> voters;
  filter_frames(FrameAction::kHold, [&](const Host& source, const Host&, const Frame& frame) {
    const auto message = parse_raft_message(frame);
    const bool is_grant = is_raft_message(frame, RaftMessageType::kPreVoteResponse) &&
                          !message->has_flag(RaftMessage::kIsRejected);
    if (is_grant) {
      voters.insert(&source);
    }
    return is_grant;
  });
  node_a.kill_anchor(AnchorLoss::kPowerLoss);
  ASSERT_TRUE(cluster.wait_until([&] { return voters.size() == 2; }));

  clear_frame_filter();
  network.release_held_frames();

  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader(volume_id) != nullptr; }, 400ms));
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{3});
}

// B finishes a copy pass whose pages are newer than its base, and crashes at one store of the
// replay that would make it complete. Then A is lost. Returns whether the replay had that many
// stores.
bool lose_leader_during_replay(std::uint64_t store_count) {
  SCOPED_TRACE(fmt::format("store_count={}", store_count));
  GroupScenario scenario({.tuning = {.max_retained_pages = 8, .copy_chunk_pages = 1}});
  SimulatedCluster& cluster = scenario.cluster;
  scenario.node_b.stop_daemon();
  EXPECT_OK(scenario.writer.write_bytes(0, std::string(16 * kPageSize, 'x')));
  cluster.advance_time(500ms);
  std::size_t request_count = 0;
  scenario.filter_frames(FrameAction::kHold, [&](const Host&, const Host&, const Frame& frame) {
    if (frame.type != FrameType::kCopyRequest) {
      return false;
    }
    ++request_count;
    // The two requests that follow the first chunk are sent together.
    return request_count == 2 || request_count == 3;
  });
  scenario.node_b.start_daemon();
  EXPECT_TRUE(cluster.wait_until([&] { return request_count == 3; }));
  EXPECT_OK(scenario.writer.write_bytes(0, "raises the floor"));
  cluster.advance_time(500ms);
  scenario.network.partition_hosts(scenario.node_a, scenario.node_c);
  const auto write = scenario.writer.start_write(0, "only for B");  // Gives B the longest log.
  cluster.advance_time(1ms);

  bool has_crashed = false;
  const RareBranchListener listener([&](std::string_view name) {
    if (name == "volume.finish_copy_pass" && !has_crashed) {
      scenario.node_b.pause_host();  // It then reads both entries in one step.
    }
  });
  scenario.network.release_held_frames();
  EXPECT_TRUE(cluster.wait_until([&] { return scenario.node_b.is_paused(); }));
  cluster.advance_time(1ms);
  scenario.node_b.crash_daemon_at_store(store_count, [&] { has_crashed = true; });
  scenario.node_b.resume_host();
  if (!cluster.wait_until([&] { return has_crashed; }, 50ms)) {
    scenario.node_b.crash_daemon_at_store(0);
    return false;
  }
  scenario.node_a.kill_anchor(AnchorLoss::kPowerLoss);
  EXPECT_OK(write.wait_for_result());
  return true;
}

TEST(ElectionAfterCopy, SucceedsWhenTheLongestLogIsOnAReplicaThatIsNotYetComplete) {
  std::uint64_t store_count = 1;
  while (lose_leader_during_replay(store_count)) {
    ++store_count;
  }
  EXPECT_GT(store_count, 30);
}

TEST_F(Elections, ReplaceALeaderWhoseDaemonNeverStarts) {
  node_a.stop_daemon();  // Its anchor still takes connections.

  EXPECT_TRUE(write_within_failover("data"));
}

TEST_F(Elections, ReplaceALeaderThatCrashesSoonAfterEveryStart) {
  const std::function<void()> schedule_crash = [&] {
    node_a.crash_daemon_at_store(12, schedule_crash);
  };
  schedule_crash();

  EXPECT_TRUE(write_within_failover("data"));
  EXPECT_GT(node_a.get_crash_count(), 10);
  node_a.crash_daemon_at_store(0);
}

TEST_F(Elections, ReplaceALeaderThatSendsButDoesNotReceive) {
  network.block_link(node_b, node_a);
  network.block_link(node_c, node_a);

  EXPECT_TRUE(write_within_failover("data"));
}

TEST_F(Elections, ReplaceALeaderThatDoesNotReceiveAndKeepsRestarting) {
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host& destination, const Frame& frame) {
    return &destination == &node_a && parse_raft_message(frame).has_value();
  });
  const auto write = writer.start_write(0, "data");

  // Each daemon ends before its own check of the quorum could fail.
  for (int restart_count = 0; restart_count < 12 && !write.is_ready(); ++restart_count) {
    cluster.advance_time(800ms);
    node_a.crash_daemon();
  }

  EXPECT_OK(write.wait_for_result(0s));
}

TEST_F(Elections, InOneGroupChangeNoTermOfAnother) {
  std::map<VolumeId, RaftTerm> terms;
  for (std::uint64_t group_index = 0; group_index < 12; ++group_index) {
    const VolumeId other_id = cluster.create_volume({.size_bytes = kPageSize}).value();
    for (std::uint64_t change_count = 0; change_count < group_index; ++change_count) {
      cluster.advance_time(50ms);
      cluster.get_leader(other_id).call_data_plane(
          [&](DataPlane& data_plane) { data_plane.transfer_leadership(other_id, kNoReplica); });
    }
    terms[other_id] = RaftTerm{group_index + 1};
  }

  for (int change_count = 0; change_count < 20; ++change_count) {
    cluster.advance_time(300ms);
    transfer_leadership();
  }
  cluster.advance_time(3s);

  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{21});
  for (const auto& [other_id, term] : terms) {
    EXPECT_EQ(cluster.get_raft_term(other_id), term);
  }
}

TEST(ElectionTimers, DoNotSplitVotesAlthoughHeartbeatsAreInPhase) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    GroupScenario scenario({.seed = seed});
    scenario.cluster.advance_time(3s);
    scenario.node_a.pause_host();
    ASSERT_TRUE(scenario.write_within_failover("data"));
    EXPECT_EQ(scenario.cluster.get_raft_term(scenario.volume_id), RaftTerm{2}) << "seed=" << seed;
  }
}

TEST(ElectionStorm, DoesNotFollowAShortPauseOfATenthOfTheNodes) {
  constexpr std::size_t kNodeCount = 20;
  constexpr std::size_t kGroupCount = kNodeCount * 113 / 3;  // 113 replicas on each node.
  SimulatedCluster cluster({.node_count = kNodeCount});
  std::map<VolumeId, std::size_t> leader_indexes;
  for (std::size_t group_index = 0; group_index < kGroupCount; ++group_index) {
    const std::size_t first = group_index % kNodeCount;
    const std::size_t step = 1 + group_index / kNodeCount % 9;
    const std::vector node_indexes{first, (first + step) % kNodeCount,
                                   (first + 2 * step) % kNodeCount};
    leader_indexes[*cluster.create_volume(
        {.size_bytes = kPageSize, .node_indexes = node_indexes})] = first;
  }
  const auto count_frames = [&] {
    cluster.advance_time(1s);
    const std::uint64_t frame_count = cluster.get_network().get_frame_count();
    cluster.advance_time(3s);  // Twelve heartbeats, so that their phase changes less than 10%.
    return cluster.get_network().get_frame_count() - frame_count;
  };
  const std::uint64_t baseline_frame_count = count_frames();

  cluster.get_node(0).pause_host();
  cluster.get_node(10).pause_host();
  cluster.advance_time(1600ms);
  cluster.get_node(0).resume_host();
  cluster.get_node(10).resume_host();

  EXPECT_LE(count_frames(), baseline_frame_count * 11 / 10);
  for (const auto& [volume_id, leader_index] : leader_indexes) {
    EXPECT_NE(cluster.find_leader(volume_id), nullptr);
    if (leader_index % 10 != 0) {
      EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
    }
  }
}

}  // namespace
}  // namespace ramvol::sim
