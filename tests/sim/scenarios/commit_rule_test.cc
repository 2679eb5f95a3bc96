// The rules of commit and confirmation whose violation needs a sequence of faults that random seeds
// rarely produce. Each test stops the group in the state that the rule is about.
#include "sim/scenarios/group_scenario.h"
#include "wire/volume_state.h"

namespace ramvol::sim {
namespace {

bool is_no_op_entry(const Frame& frame) {
  const auto header = parse_entry_header(frame);
  return header && header->kind == EntryKind::kNoOp;
}

class CommitRules : public GroupTest {
 protected:
  ReplicaInspection inspect_replica(const SimulatedNode& node) {
    return node.get_data_plane()->inspect_replica(volume_id).value();
  }

  // Leaves A running, and unaware that a successor has acknowledged the write of "new".
  void depose_frozen_leader() {
    partition_from_peers(node_a);
    node_a.pause_host(ClockMode::kFrozen);
    EXPECT_TRUE(write_within_failover("new"));
    node_a.resume_host();
  }

  // Returns a reader that asks A, with B as its witness.
  Attachment attach_reader_beside_leader() {
    SimulatedClient& client = cluster.add_client({.colocated_node = &node_a});
    network.set_link_rate(node_c, client, 20'000);
    Attachment reader =
        client.start_attach(volume_id, /*is_writer=*/false).wait_for_result().value();
    cluster.advance_time(1s);
    for (int read_count = 0; read_count < 70; ++read_count) {  // Enough to measure all voters.
      EXPECT_OK(reader.read_bytes(0, 0));
    }
    return reader;
  }

  void drop_entries() {
    filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
      return parse_entry_header(frame).has_value();
    });
  }

  void drop_no_op_entries() {
    filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
      return is_no_op_entry(frame);
    });
  }
};

// A replica with a later last term could still win an election and replace that entry.
TEST_F(CommitRules, DoNotCommitAnEntryOfAnEarlierTermThatAMajorityHolds) {
  const LogIndex applied_index = inspect_replica(node_a).applied_index;
  node_c.stop_daemon();
  drop_entries();
  writer.start_write(0, "term 1");
  cluster.advance_time(10ms);
  writer.get_client().pause_host();
  node_b.stop_daemon();
  cluster.advance_time(2s);  // A steps down.

  drop_no_op_entries();
  node_b.start_daemon();
  cluster.advance_time(3s);

  ASSERT_GT(cluster.get_raft_term(volume_id), RaftTerm{1});
  ASSERT_EQ(inspect_replica(node_b).last_index, applied_index + 1);
  EXPECT_EQ(inspect_replica(node_a).applied_index, applied_index);
}

TEST_F(CommitRules, ServeNoReadBeforeTheNoOpOfTheSuccessorCommits) {
  const Attachment reader = cluster.attach_reader(volume_id).value();
  ASSERT_OK(writer.write_bytes(0, "acknowledged"));
  node_a.kill_anchor();  // The followers do not know that the write is committed.
  drop_no_op_entries();

  const auto read = reader.start_read(0, 12);
  cluster.advance_time(2s);
  clear_frame_filter();

  EXPECT_EQ(read.wait_for_result(), "acknowledged");
}

TEST_F(CommitRules, ReportAWriteWithoutAResponseAsUnknown) {
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host& destination, const Frame& frame) {
    return &destination == &writer.get_client() && parse_client_response(frame);
  });

  EXPECT_ERROR(writer.write_bytes(0, "applied"), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(read_text(7), "applied");
}

TEST_F(CommitRules, AdmitNoSuccessorEarlyAfterAJumpInGroupTime) {
  const SimulatedTime grant_time = cluster.get_time();
  writer.get_client().pause_host();
  node_b.get_clock().reset_time(node_b.get_clock().read_time() + 2 * kAttachmentDuration);
  cluster.advance_time(500ms);
  ASSERT_FALSE(node_a.get_status(volume_id)->is_attached);

  ASSERT_OK(cluster.attach_writer(volume_id, /*busy_timeout=*/20s));

  EXPECT_GT(cluster.get_time() - grant_time, kAttachmentDuration - 100ms);
}

TEST_F(CommitRules, DoNotMistakeAJumpInGroupTimeForADelayedRenewal) {
  cluster.advance_time(kRenewalInterval - 1s);
  filter_frames(FrameAction::kHold, [&](const Host&, const Host& destination, const Frame&) {
    return &destination == &writer.get_client();
  });
  node_b.get_clock().reset_time(node_b.get_clock().read_time() + 5s);
  cluster.advance_time(1s);  // The renewal carries an estimate from before the jump.
  const SimulatedTime renewal_time = cluster.get_time();
  writer.get_client().pause_host();

  ASSERT_OK(cluster.attach_writer(volume_id, /*busy_timeout=*/20s));

  EXPECT_GT(cluster.get_time() - renewal_time, kAttachmentDuration - 100ms);
}

TEST_F(CommitRules, KeepAnAttachmentThatADeposedLeaderDoesNotKnow) {
  ASSERT_OK(writer.release_attachment());
  partition_from_peers(node_a);
  node_a.pause_host(ClockMode::kFrozen);
  SimulatedNode& leader = cluster.get_leader(volume_id);
  cluster.get_volumes().at(volume_id).route.leader_hint = leader.get_status(volume_id)->replica_id;
  const Attachment successor = cluster.attach_writer(volume_id).value();

  // While a slow write stalls the client, only the deposed leader answers its probes.
  network.set_frame_filter([&](const Host& source, const Host&, const Frame& frame) {
    const auto response = parse_client_response(frame);
    if (&source != &leader || !response) {
      return FrameAction::kDeliver;
    }
    return response->tag.call_id == 0 ? FrameAction::kDrop : FrameAction::kHold;
  });
  node_a.resume_host();
  const auto write = successor.start_write(0, "current");
  cluster.advance_time(900ms);  // The client probes the other members after 700 ms.
  network.release_held_frames();
  ASSERT_OK(write.wait_for_result());
  const auto read = successor.start_read(0, 7);
  cluster.advance_time(10ms);
  clear_frame_filter();

  EXPECT_EQ(read.wait_for_result(), "current");
}

TEST_F(CommitRules, ServeNoReadThatAWitnessWithALaterTermContradicts) {
  const Attachment reader = attach_reader_beside_leader();
  ASSERT_OK(writer.write_bytes(0, "old"));
  depose_frozen_leader();

  EXPECT_EQ(reader.read_bytes(0, 3), "new");
}

TEST_F(CommitRules, ServeNoReadThatARemovedVoterWitnesses) {
  const Attachment reader = attach_reader_beside_leader();
  ASSERT_OK(writer.write_bytes(0, "old"));
  // The response to a renewal would tell the reader the new configuration.
  reader.get_client().pause_host(ClockMode::kFrozen);
  request_replacement(node_a, 1, ReplicaId{2},
                      cluster.create_joining_replica(volume_id, cluster.get_node(3)).value());
  cluster.advance_time(1s);
  ASSERT_EQ(cluster.get_configuration(volume_id).find_member(ReplicaId{2}), nullptr);
  partition_from_peers(node_b);
  depose_frozen_leader();
  reader.get_client().resume_host();

  EXPECT_EQ(reader.read_bytes(0, 3), "new");
}

TEST_F(CommitRules, RefuseTheReadOfAWriterThatHasASuccessor) {
  writer.get_client().pause_host(ClockMode::kFrozen);
  ASSERT_OK(cluster.attach_writer(volume_id, /*busy_timeout=*/20s));
  writer.get_client().resume_host();

  EXPECT_ERROR(writer.read_bytes(0, 1), ErrorCode::kExpired);
}

TEST_F(CommitRules, RefuseTheReadOfAWriterWhoseLapseIsNotYetInTheLog) {
  ASSERT_OK(writer.read_bytes(0, 1));
  writer.get_client().pause_host(ClockMode::kFrozen);
  cluster.advance_time(kAttachmentDuration - 1s);
  filter_frames(FrameAction::kHold, [](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame).has_value();
  });
  cluster.advance_time(1500ms);
  writer.get_client().resume_host();

  const auto read = writer.start_read(0, 1);
  cluster.advance_time(100ms);
  clear_frame_filter();
  network.release_held_frames();

  EXPECT_ERROR(read.wait_for_result(), ErrorCode::kExpired);
}

TEST_F(CommitRules, TakeNoAnswerOfAWitnessForTheResponseToTheRead) {
  ASSERT_OK(writer.write_bytes(0, "old"));
  ASSERT_OK(writer.read_bytes(0, 0));  // Opens the link to the witness.
  cluster.advance_time(10ms);
  filter_frames(FrameAction::kDrop,
                [&](const Host& source, const Host&, const Frame&) { return &source == &node_a; });

  const auto read = writer.start_read(0, 0);
  cluster.advance_time(10ms);

  EXPECT_FALSE(read.is_ready());
}

// A second replica with the same id would have forgotten the votes of the first.
TEST_F(CommitRules, CreateNoReplicaFromARepeatedCommand) {
  const ReplicaSpec spec{.volume_id = volume_id, .replica_id = ReplicaId{4}};
  SimulatedNode& node = cluster.get_node(3);
  ASSERT_TRUE(node.call_data_plane([&](DataPlane& data_plane) {
    EXPECT_OK(data_plane.create_replica(spec, /*command_sequence=*/1));
    data_plane.delete_replica(volume_id, spec.replica_id);
  }));
  node.crash_daemon();
  cluster.advance_time(10ms);

  ASSERT_TRUE(node.call_data_plane([&](DataPlane& data_plane) {
    EXPECT_ERROR(data_plane.create_replica(spec, /*command_sequence=*/1),
                 ErrorCode::kAlreadyExists);
  }));
}

// With five voters, a leader and the follower that asks it are not a majority.
TEST(FiveVoters, ServeNoReadThroughAFollowerOfADeposedLeader) {
  GroupScenario scenario({.node_count = 5}, {.node_indexes = {0, 1, 2, 3, 4}});
  SimulatedCluster& cluster = scenario.cluster;
  ASSERT_OK(scenario.writer.write_bytes(0, "old"));
  SimulatedClient& client = cluster.add_client({.colocated_node = &scenario.node_b});
  const Attachment reader =
      client.start_attach(scenario.volume_id, /*is_writer=*/false).wait_for_result().value();
  for (const std::size_t node_index : {2, 3, 4}) {
    for (const Host* host :
         std::initializer_list<const Host*>{&scenario.node_a, &scenario.node_b, &client}) {
      scenario.network.partition_hosts(*host, cluster.get_node(node_index));
    }
  }
  scenario.node_a.pause_host(ClockMode::kFrozen);
  scenario.node_b.pause_host(ClockMode::kFrozen);
  ASSERT_TRUE(scenario.write_within_failover("new"));

  scenario.node_a.resume_host();
  scenario.node_b.resume_host();

  EXPECT_ERROR(reader.read_bytes(0, 3), ErrorCode::kNoQuorum);
}

}  // namespace
}  // namespace ramvol::sim
