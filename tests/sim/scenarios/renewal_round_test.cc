// Renewals outside the log (docs/design/renewals.md): a confirmed one outlasts every change of the
// group, and none waits for an entry.
#include "sim/runtime/rare_branches.h"
#include "sim/scenarios/group_scenario.h"
#include "wire/volume_state.h"

namespace ramvol::sim {
namespace {

constexpr Duration kLongAttachmentTime = 3 * kAttachmentDuration;
constexpr Duration kTtl = 3s;

struct RenewalScenario : GroupScenario {
  using GroupScenario::GroupScenario;

  [[nodiscard]] Duration get_remaining_time() const {
    return writer.get_volume_io()->get_wrapped_volume_io().get_remaining_time();
  }

  [[nodiscard]] LogIndex get_last_index(const SimulatedNode& node) const {
    return node.get_data_plane()->inspect_replica(volume_id).value().last_index;
  }

  [[nodiscard]] bool is_retired() {
    return cluster.get_leader(volume_id).get_status(volume_id)->is_retired;
  }

  // Only A and B store renewals, and only C can be elected.
  void hide_renewals_from_next_leader(bool drops_copy_requests = false) {
    filter_frames(FrameAction::kDrop, [=, this](const Host& source, const Host& destination,
                                                const Frame& frame) {
      return (drops_copy_requests && frame.type == FrameType::kCopyRequest) ||
             (is_raft_message(frame, RaftMessageType::kRenewal) && &destination != &node_b) ||
             (is_raft_message(frame, RaftMessageType::kPreVoteRequest) && &source != &node_c);
    });
  }

  // Returns the time until which the writer may rely on its attachment.
  SimulatedTime pause_writer() {
    const SimulatedTime deadline = cluster.get_time() + get_remaining_time();
    writer.get_client().pause_host(ClockMode::kFrozen);
    return deadline;
  }

  void expect_successor_at(SimulatedTime deadline) {
    ASSERT_OK(cluster.attach_writer(volume_id, /*busy_timeout=*/20s));
    EXPECT_GE(to_seconds(cluster.get_time() - deadline), 0) << "the successor is early";
    EXPECT_LT(to_seconds(cluster.get_time() - deadline), 0.5) << "the successor is late";
  }

  void expect_retirement_at(SimulatedTime time) {
    cluster.advance_time(time - 10ms - cluster.get_time());
    EXPECT_FALSE(is_retired()) << "the retirement is early";
    cluster.advance_time(1s);
    EXPECT_TRUE(is_retired()) << "the retirement is late";
  }
};

class RenewalRound : public testing::Test, protected RenewalScenario {};

TEST_F(RenewalRound, AppendsNoEntry) {
  const LogIndex last_index = get_last_index(node_a);

  cluster.advance_time(kLongAttachmentTime);

  EXPECT_EQ(get_last_index(node_a), last_index);
  EXPECT_GT(get_remaining_time(), kAttachmentDuration - 2 * kWriterRenewalInterval);
  EXPECT_OK(writer.write_bytes(0, "attached"));
}

TEST_F(RenewalRound, IsConfirmedByARestartedLeaderBeforeItsNewNoOpCommits) {
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame).has_value();
  });
  node_a.crash_daemon();

  cluster.advance_time(2s);

  ASSERT_FALSE(node_a.get_status(volume_id)->is_serving);
  EXPECT_GT(get_remaining_time(), kAttachmentDuration - kWriterRenewalInterval);
}

TEST_F(RenewalRound, IsNotConfirmedWithoutAQuorum) {
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return is_raft_message(frame, RaftMessageType::kRenewal);
  });

  cluster.advance_time(5s);

  EXPECT_LT(get_remaining_time(), kAttachmentDuration - 5s) << "a renewal was confirmed";
}

// The log of the previous leader may hold a lapse, which could still commit.
TEST_F(RenewalRound, IsNotConfirmedBeforeTheNoOpOfANewLeaderCommits) {
  cluster.advance_time(1s);  // The followers have applied the grant.
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame).has_value();
  });
  node_a.kill_anchor();

  cluster.advance_time(2s);

  ASSERT_GT(cluster.get_raft_term(volume_id), RaftTerm{1});
  EXPECT_LT(get_remaining_time(), kAttachmentDuration - 2s) << "a renewal was confirmed";
}

TEST_F(RenewalRound, IsNotConfirmedAfterAnUncommittedLapseAndARestart) {
  const SimulatedTime deadline = pause_writer();
  cluster.advance_time(deadline - 100ms - cluster.get_time());
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame).has_value();
  });
  cluster.advance_time(500ms);
  node_a.crash_daemon();

  writer.get_client().resume_host();
  cluster.advance_time(kWriterRenewalInterval + 100ms);

  EXPECT_LT(get_remaining_time(), kAttachmentDuration - kWriterRenewalInterval)
      << "a renewal was confirmed";
  clear_frame_filter();
  EXPECT_ERROR(writer.write_bytes(0, "late"), ErrorCode::kExpired);
}

TEST_F(RenewalRound, ReachesANewLeaderThroughTheVoteOfARestartedFollower) {
  hide_renewals_from_next_leader();
  cluster.advance_time(kLongAttachmentTime);
  const SimulatedTime deadline = pause_writer();

  node_b.crash_daemon();
  node_a.kill_anchor();

  expect_successor_at(deadline);
  EXPECT_EQ(&cluster.get_leader(volume_id), &node_c);
}

// The copy of B ends after the last renewal, and its source may not know that renewal.
TEST(RenewalRoundDuringACopy, ReachesANewLeaderThroughTheVoteOfTheTarget) {
  RenewalScenario scenario({.tuning = {.max_retained_pages = 8}});
  SimulatedCluster& cluster = scenario.cluster;
  int finished_pass_count = 0;
  const RareBranchListener listener([&](std::string_view name) {
    finished_pass_count += name == "volume.finish_copy_pass" ? 1 : 0;
  });
  scenario.node_b.stop_daemon();
  ASSERT_OK(scenario.writer.write_bytes(0, std::string(256 * kKiB, 'x')));
  scenario.hide_renewals_from_next_leader(/*drops_copy_requests=*/true);
  scenario.node_b.start_daemon();
  cluster.advance_time(kLongAttachmentTime);
  const SimulatedTime deadline = scenario.pause_writer();
  ASSERT_EQ(finished_pass_count, 0);

  scenario.hide_renewals_from_next_leader();
  ASSERT_TRUE(cluster.wait_until([&] { return finished_pass_count > 0; }, 5s));
  scenario.node_a.kill_anchor();

  scenario.expect_successor_at(deadline);
}

TEST_F(RenewalRound, ReachesTheNewVotersBeforeTheOldOnesLeave) {
  hide_renewals_from_next_leader();
  cluster.advance_time(kLongAttachmentTime);
  const SimulatedTime deadline = pause_writer();
  const Member new_member = cluster.create_joining_replica(volume_id, cluster.get_node(3)).value();

  request_replacement(node_a, /*intent_id=*/1, ReplicaId{2}, new_member);
  cluster.advance_time(1s);
  node_a.kill_anchor();

  expect_successor_at(deadline);
  clear_frame_filter();
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.get_configuration(volume_id).find_member(ReplicaId{2}), nullptr);
}

TEST_F(RenewalRound, DelaysASuccessorAlthoughAJumpInGroupTimeEndsTheAttachment) {
  cluster.advance_time(kLongAttachmentTime);
  const SimulatedTime deadline = pause_writer();

  node_b.get_clock().reset_time(node_b.get_clock().read_time() + 2 * kAttachmentDuration);

  expect_successor_at(deadline);
}

// The vote of B says that the last renewal, which C lacks, is older than an attachment lasts.
TEST_F(RenewalRound, DelaysASuccessorAlthoughTheClockOfAVoterJumps) {
  cluster.advance_time(kLongAttachmentTime);
  hide_renewals_from_next_leader();
  cluster.advance_time(kWriterRenewalInterval + 100ms);
  const SimulatedTime deadline = pause_writer();

  node_a.kill_anchor();
  node_b.get_clock().reset_time(node_b.get_clock().read_time() + 2 * kAttachmentDuration);

  expect_successor_at(deadline);
  EXPECT_EQ(&cluster.get_leader(volume_id), &node_c);
}

// The learner has only the source's word for the age of the grant, and then becomes the leader.
TEST_F(RenewalRound, DelaysASuccessorAlthoughTheClockOfACopySourceJumps) {
  const SimulatedTime deadline = pause_writer();
  for (SimulatedNode* node : {&node_b, &node_c}) {
    node->get_clock().reset_time(node->get_clock().read_time() + 2 * kAttachmentDuration);
  }
  SimulatedNode& new_node = cluster.get_node(3);
  const Member new_member = cluster.create_joining_replica(volume_id, new_node).value();
  request_replacement(node_a, /*intent_id=*/1, ReplicaId{2}, new_member);
  cluster.advance_time(1s);
  transfer_leadership(new_member.replica_id);
  cluster.advance_time(500ms);
  ASSERT_EQ(&cluster.get_leader(volume_id), &new_node);

  expect_successor_at(deadline);
}

// The grant waits in the paused follower's socket, and the writer never renews.
TEST_F(RenewalRound, AdmitsASuccessorOnTimeAtAFollowerThatWasPausedDuringTheGrant) {
  ASSERT_OK(writer.release_attachment());
  node_b.pause_host();
  const SimulatedTime deadline = cluster.get_time() + kAttachmentDuration;
  cluster.attach_writer(volume_id).value().get_client().pause_host();
  cluster.advance_time(6s);
  node_b.resume_host();
  cluster.advance_time(500ms);
  transfer_leadership(ReplicaId{2});
  cluster.advance_time(500ms);
  ASSERT_EQ(&cluster.get_leader(volume_id), &node_b);

  expect_successor_at(deadline);
}

// The restarted source cannot vouch for the age of the grant, but it can for the last renewal's.
TEST_F(RenewalRound, AdmitsASuccessorOnTimeAtANewReplicaAfterRestarts) {
  cluster.advance_time(8s);
  std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::crash_daemon);
  cluster.advance_time(2 * kWriterRenewalInterval);
  const SimulatedTime deadline = pause_writer();
  cluster.advance_time(5s);
  SimulatedNode& new_node = cluster.get_node(3);
  const Member new_member = cluster.create_joining_replica(volume_id, new_node).value();
  request_replacement(node_a, /*intent_id=*/1, ReplicaId{2}, new_member);
  cluster.advance_time(1s);
  transfer_leadership(new_member.replica_id);
  cluster.advance_time(500ms);
  ASSERT_EQ(&cluster.get_leader(volume_id), &new_node);

  expect_successor_at(deadline);
}

// On a late link each renewal is sent on two connections, and so is refused twice.
TEST_F(RenewalRound, IsRepeatedOnceForTwoRefusals) {
  cluster.advance_time(kWriterRenewalInterval + 100ms);  // The link has its control connection.
  int request_count = 0;
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host& destination, const Frame& frame) {
    if (parse_client_request(frame).value_or(ClientRequest{}).type == RequestType::kRenew) {
      return ++request_count > 1000;
    }
    return &destination == &writer.get_client() && frame.type == FrameType::kFlowStatus;
  });
  network.set_packet_editor([&](const Host&, const Host&, Packet& packet) {
    if (auto response = parse_client_response(packet.get_frame());
        response && response->tag.call_id != 0) {
      response->verdict = Verdict::kRetry;
      std::memcpy(packet.content.data(), &*response, sizeof(*response));
    }
  });

  cluster.advance_time(kWriterRenewalInterval + 500ms);

  EXPECT_GT(request_count, 35);
  EXPECT_LT(request_count, 100);  // The longest delay between two attempts is 25 ms.
  network.set_packet_editor({});
}

class TtlAfterRenewalRounds : public testing::Test, protected RenewalScenario {
 protected:
  TtlAfterRenewalRounds() : RenewalScenario({}, {.ttl = kTtl}) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      cluster.advance_time(kAttachmentDuration + kTtl);
      node.crash_daemon();
    }
    cluster.advance_time(1s);
  }
};

TEST_F(TtlAfterRenewalRounds, CountsFromTheRelease) {
  ASSERT_OK(writer.release_attachment());

  expect_retirement_at(cluster.get_time() + kTtl);
}

TEST_F(TtlAfterRenewalRounds, CountsFromTheExpiry) {
  const SimulatedTime deadline = pause_writer();
  transfer_leadership();

  expect_retirement_at(deadline + kTtl);
}

class SwitchToRenewalRounds : public testing::Test, protected RenewalScenario {
 protected:
  SwitchToRenewalRounds() : RenewalScenario({.feature_level = kRenewalRoundFeatureLevel - 1}) {
    const LogIndex last_index = get_last_index(node_a);
    cluster.advance_time(kLongAttachmentTime);
    EXPECT_GT(get_last_index(node_a), last_index + 20);  // Each renewal is an entry.
  }
};

TEST_F(SwitchToRenewalRounds, KeepsALiveAttachment) {
  cluster.raise_feature_level();
  cluster.advance_time(1s);
  const LogIndex last_index = get_last_index(node_a);

  cluster.advance_time(kLongAttachmentTime);

  EXPECT_EQ(get_last_index(node_a), last_index);
  EXPECT_OK(writer.write_bytes(0, "attached"));
}

TEST_F(SwitchToRenewalRounds, KeepsTheExpiryOfTheLastLoggedRenewal) {
  const SimulatedTime deadline = pause_writer();

  cluster.raise_feature_level();

  expect_successor_at(deadline);
}

TEST_F(SwitchToRenewalRounds, RevivesNoLapsedAttachment) {
  pause_writer();
  cluster.advance_time(kAttachmentDuration);

  cluster.raise_feature_level();
  cluster.advance_time(1s);
  writer.get_client().resume_host();

  EXPECT_ERROR(writer.write_bytes(0, "late"), ErrorCode::kExpired);
}

}  // namespace
}  // namespace ramvol::sim
