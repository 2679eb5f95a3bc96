// No replica serves a stale read, although none of them relies on a clock.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class Reads : public GroupTest {
 protected:
  Reads() {
    network.partition_hosts(reader.get_client(), node_b);
    network.partition_hosts(reader.get_client(), node_c);
    EXPECT_OK(writer.write_bytes(0, "old"));
    for (int read_count = 0; read_count < 20; ++read_count) {
      EXPECT_EQ(reader.read_bytes(0, 3), "old");
    }
  }

  // Freezes A, so that it notices nothing, and writes through a successor.
  void depose_leader() {
    partition_from_peers(node_a);
    node_a.pause_host(ClockMode::kFrozen);
    EXPECT_TRUE(write_within_failover("new"));
  }

  // Resumes A with a read in its socket.
  PendingResult<std::string> start_read_on_deposed_leader() {
    auto read = reader.start_read(0, 3);
    cluster.advance_time(10ms);
    node_a.resume_host();
    cluster.advance_time(1ms);
    return read;
  }

  const Attachment reader = cluster.attach_reader(volume_id).value();  // Reaches only A.
};

TEST_F(Reads, FailOnALeaderWhoseClockWasFrozen) {
  depose_leader();
  cluster.advance_time(12s);

  EXPECT_ERROR(start_read_on_deposed_leader().wait_for_result(), ErrorCode::kNoQuorum);
}

TEST_F(Reads, AreNotConfirmedByDelayedReplies) {
  filter_frames(FrameAction::kHold, [&](const Host&, const Host& destination, const Frame& frame) {
    return &destination == &node_a && is_raft_message(frame, RaftMessageType::kAppendResponse);
  });
  const auto earlier_read = reader.start_read(0, 3);
  cluster.advance_time(500ms);
  depose_leader();
  const auto read = start_read_on_deposed_leader();

  network.release_held_frames();

  EXPECT_EQ(earlier_read.wait_for_result(), "old");  // It began before the write.
  EXPECT_ERROR(read.wait_for_result(), ErrorCode::kNoQuorum);
}

TEST_F(Reads, AreNotConfirmedByRepliesToThePreviousDaemon) {
  node_a.crash_daemon();  // The followers keep echoing the last round that they saw.
  cluster.advance_time(500ms);
  ASSERT_EQ(reader.read_bytes(0, 3), "old");
  depose_leader();

  EXPECT_ERROR(start_read_on_deposed_leader().wait_for_result(), ErrorCode::kNoQuorum);
}

TEST_F(Reads, FailOnALeaderThatARestartedFollowerHelpedToDepose) {
  network.partition_hosts(node_a, node_b);
  cluster.advance_time(2s);  // B keeps asking for pre-votes, which C refuses.
  node_c.crash_daemon();
  depose_leader();

  EXPECT_ERROR(start_read_on_deposed_leader().wait_for_result(), ErrorCode::kNoQuorum);
}

TEST_F(Reads, FailOnALeaderThatADelayedTransferHasDeposed) {
  filter_frames(FrameAction::kHold, [](const Host&, const Host&, const Frame& frame) {
    return is_raft_message(frame, RaftMessageType::kTimeoutNow);
  });
  transfer_leadership(ReplicaId{2});
  cluster.advance_time(500ms);
  ASSERT_EQ(reader.read_bytes(0, 3), "old");  // A has given up the transfer.
  partition_from_peers(node_a);
  node_a.crash_daemon();

  network.release_held_frames();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader(volume_id) == &node_b; }, 100ms));
  network.partition_hosts(writer.get_client(), node_a);
  ASSERT_TRUE(write_within_failover("new"));

  EXPECT_ERROR(reader.read_bytes(0, 3), ErrorCode::kNoQuorum);
}

using FirstRead = GroupTest;

TEST_F(FirstRead, OnASuccessorSeesAWriteWhoseCommitOnlyTheLeaderKnew) {
  ASSERT_OK(writer.write_bytes(0, "acknowledged"));
  node_a.kill_anchor(AnchorLoss::kPowerLoss);

  EXPECT_EQ(read_text(12), "acknowledged");
}

TEST_F(FirstRead, OnAResumedLeaderSeesAWriteWhoseCommitOnlyTheLeaderKnew) {
  ASSERT_OK(writer.write_bytes(0, "acknowledged"));
  node_a.crash_daemon();

  EXPECT_EQ(read_text(12), "acknowledged");
}

using FollowerReads = GroupTest;

TEST_F(FollowerReads, SeeEveryAcknowledgedWriteDuringTransfers) {
  std::vector<Attachment> readers;
  for (const SimulatedNode* node : {&node_a, &node_b, &node_c}) {
    SimulatedClient& client = cluster.add_client({.colocated_node = node});
    readers.push_back(
        client.start_attach(volume_id, /*is_writer=*/false).wait_for_result().value());
  }
  network.set_frame_faults({.delay_probability = 0.2, .max_delay = 20ms});

  for (int value = 1000; value < 1300; ++value) {
    if (value % 10 == 0) {
      transfer_leadership();
    }
    ASSERT_OK(writer.write_bytes(0, std::to_string(value)));
    for (const Attachment& reader : readers) {
      ASSERT_EQ(reader.read_bytes(0, 4), std::to_string(value));
    }
  }

  EXPECT_GT(cluster.get_raft_term(volume_id), RaftTerm{10});
}

}  // namespace
}  // namespace ramvol::sim
