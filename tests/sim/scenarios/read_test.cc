// No replica serves a stale read, although none of them relies on a clock.
#include <map>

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

// Counts the requests that each node gets, and the payload bytes of the responses.
class ReadRouting : public testing::Test, protected GroupScenario {
 protected:
  ReadRouting() : GroupScenario({}, {.kind = VolumeKind::kBlock}) {
    EXPECT_OK(writer.write_bytes(0, "old"));
    cluster.advance_time(1s);  // Every follower applies it.
    filter_frames(FrameAction::kDrop, [&](const Host&, const Host& node, const Frame& frame) {
      if (const auto request = parse_client_request(frame)) {
        read_counts[&node] += request->type == RequestType::kRead ? 1 : 0;
        probe_counts[&node] += request->type == RequestType::kProbe ? 1 : 0;
      }
      payload_bytes += parse_client_response(frame) ? frame.payload.size() : 0;
      return false;
    });
  }

  // Returns a reader whose links to all voters are open and measured.
  Attachment attach_reader(SimulatedClient& client) {
    Attachment reader =
        client.start_attach(volume_id, /*is_writer=*/false).wait_for_result().value();
    cluster.advance_time(1s);
    for (int read_count = 0; read_count < 70; ++read_count) {
      EXPECT_EQ(reader.read_bytes(0, 3), "old");
    }
    reset_counts();
    return reader;
  }

  void reset_counts() {
    read_counts.clear();
    probe_counts.clear();
    payload_bytes = 0;
  }

  static void read_concurrently(const std::vector<Attachment>& readers, std::size_t read_count) {
    std::vector<PendingResult<std::string>> reads;
    reads.reserve(read_count);
    for (std::size_t index = 0; index < read_count; ++index) {
      reads.push_back(readers[index % readers.size()].start_read(0, 3));
    }
    for (const auto& read : reads) {
      EXPECT_EQ(read.wait_for_result(), "old");
    }
  }

  std::map<const Host*, std::size_t> read_counts;
  std::map<const Host*, std::size_t> probe_counts;
  std::size_t payload_bytes = 0;
};

TEST_F(ReadRouting, SpreadsTheReadersOfOneClientOverAllVotersWithSharedWitnesses) {
  SimulatedClient& client = cluster.add_client({});
  read_concurrently({attach_reader(client), attach_reader(client), attach_reader(client)}, 96);

  for (const Host* node : {&node_a, &node_b, &node_c}) {
    EXPECT_EQ(read_counts[node], 32);
  }
  EXPECT_LE(probe_counts[&node_a] + probe_counts[&node_b] + probe_counts[&node_c], 6);
}

TEST_F(ReadRouting, AsksTheNearerWitness) {
  for (const auto& [near_node, far_node] : {std::pair(&node_a, &node_c), {&node_c, &node_a}}) {
    SimulatedClient& client = cluster.add_client({.colocated_node = &node_b});
    network.set_link_rate(*far_node, client, 20'000);
    read_concurrently({attach_reader(client)}, 1);

    EXPECT_EQ(read_counts[&node_b], 1);
    EXPECT_EQ(probe_counts[near_node], 1);
    EXPECT_EQ(probe_counts[far_node], 0);
  }
}

TEST_F(ReadRouting, AvoidsASilentVoterUntilItAnswersAgain) {
  const Attachment reader = attach_reader(cluster.add_client({.colocated_node = &node_b}));
  node_b.pause_host();
  const auto stalled_read = reader.start_read(0, 3);
  cluster.advance_time(300ms);
  ASSERT_TRUE(stalled_read.is_ready());
  read_concurrently({reader}, 10);
  EXPECT_EQ(read_counts[&node_b], 1);

  node_b.resume_host();
  for (int read_count = 0; read_count < 3; ++read_count) {
    cluster.advance_time(1100ms);
    reset_counts();
    read_concurrently({reader}, 1);
  }
  EXPECT_EQ(read_counts[&node_b], 1);
}

TEST_F(ReadRouting, AcceptsNoReadFromAFollowerThatLacksAnEntryOfItsWitness) {
  const Attachment reader = attach_reader(cluster.add_client({.colocated_node = &node_c}));
  partition_from_peers(node_c);
  ASSERT_OK(writer.write_bytes(0, "new"));

  EXPECT_EQ(reader.read_bytes(0, 3), "new");
  EXPECT_EQ(read_counts[&node_c], 1);
}

TEST_F(ReadRouting, AcceptsNoReadFromAFollowerThatHasNotAppliedItsLog) {
  SimulatedClient& client = cluster.add_client({.colocated_node = &node_b});
  network.partition_hosts(client, node_a);  // So the witness is C, which misses the write.
  const Attachment reader = attach_reader(client);
  partition_from_peers(node_c);
  ASSERT_OK(writer.write_bytes(0, "new"));

  EXPECT_EQ(reader.read_bytes(0, 3), "new");
}

TEST_F(ReadRouting, AcceptsAnUnconfirmedReadOnlyFromItsMinimumIndex) {
  const Attachment reader = attach_reader(cluster.add_client({.colocated_node = &node_c}));
  const LogIndex old_index = writer.write_bytes(0, "old").value().log_index;
  cluster.advance_time(500ms);
  partition_from_peers(node_c);
  const LogIndex new_index = writer.write_bytes(0, "new").value().log_index;

  EXPECT_EQ(reader.start_read(0, 3, old_index).wait_for_result(), "old");
  EXPECT_EQ(reader.start_read(0, 3, new_index).wait_for_result(), "new");
}

class CachedReads : public ReadRouting {
 protected:
  CachedReads() {
    EXPECT_OK(writer.write_bytes(kPageSize, pages));
    for (const Attachment* attachment : {&reader, &reader, &writer, &writer}) {
      EXPECT_EQ(attachment->read_bytes(kPageSize, pages.size()), pages);
    }
    reset_counts();
  }

  const Attachment reader = attach_reader(cluster.add_client({}));
  std::string pages = std::string(kPageSize, 'a') + std::string(kPageSize, 'b');
};

TEST_F(CachedReads, TransferNoDataWhileOtherPagesChange) {
  ASSERT_OK(writer.write_bytes(0, "new"));

  for (const Attachment* attachment : {&reader, &writer}) {
    EXPECT_EQ(attachment->read_bytes(kPageSize, pages.size()), pages);
    EXPECT_EQ(attachment->read_bytes(2 * kPageSize - 1, 2), "ab");
  }
  EXPECT_EQ(payload_bytes, 0);
}

TEST_F(CachedReads, SeeAWriteToOneOfTheirPages) {
  ASSERT_OK(writer.write_bytes(2 * kPageSize, "new"));

  EXPECT_EQ(reader.read_bytes(2 * kPageSize - 1, 5), "anewb");
  EXPECT_EQ(writer.read_bytes(2 * kPageSize - 1, 5), "anewb");
}

TEST_F(CachedReads, SeeAWriteThatIsOlderThanTheCopyOfAnotherPage) {
  ASSERT_OK(writer.write_bytes(2 * kPageSize, "new"));
  ASSERT_OK(writer.write_bytes(kPageSize, "x"));
  ASSERT_OK(reader.read_bytes(kPageSize, kPageSize));

  EXPECT_EQ(reader.read_bytes(2 * kPageSize - 1, 5), "anewb");
}

TEST_F(CachedReads, SeeADiscard) {
  WriteBatch batch;
  batch.add_discard(/*stream_id=*/0, kPageSize, kPageSize);
  ASSERT_OK(writer.start_write(std::move(batch)).wait_for_result());

  EXPECT_EQ(reader.read_bytes(kPageSize, 1), std::string(1, '\0'));
}

TEST_F(CachedReads, FailWithoutAQuorum) {
  node_b.kill_anchor(AnchorLoss::kPowerLoss);
  node_c.kill_anchor(AnchorLoss::kPowerLoss);

  EXPECT_ERROR(reader.read_bytes(kPageSize, pages.size()), ErrorCode::kNoQuorum);
}

}  // namespace
}  // namespace ramvol::sim
