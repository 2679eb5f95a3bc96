// Faults that heartbeats pass and writes do not.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class PartialFault : public testing::Test, protected GroupScenario {
 protected:
  PartialFault()
      : GroupScenario({.node_count = 5, .network = {.has_retransmission_backoff = true}}) {
    cluster.advance_time(1s);  // The links have their control connections.
  }

  void restart_repeatedly(SimulatedNode& node, Duration interval) {
    node.crash_daemon();
    cluster.get_scheduler().schedule_after(
        interval, [this, &node, interval] { restart_repeatedly(node, interval); });
  }

  // Runs for longer than an attachment lasts without a renewal.
  void write_and_read(std::size_t byte_count, Duration timeout) {
    for (char letter = 'a'; letter <= 'l'; ++letter) {
      const std::string data(byte_count, letter);
      ASSERT_OK(writer.start_write(0, data).wait_for_result(timeout));
      const auto text = writer.start_read(0, data.size()).wait_for_result(timeout);
      ASSERT_OK(text);
      ASSERT_EQ(*text, data);
      cluster.advance_time(1s);
    }
  }
};

TEST_F(PartialFault, ALeaderThatCannotSendLargePacketsIsReplaced) {
  for (const Host* host :
       std::initializer_list<const Host*>{&node_b, &node_c, &writer.get_client()}) {
    network.block_large_packets(node_a, *host);
  }

  write_and_read(kPageSize, 5s);
}

TEST_F(PartialFault, ALeaderThatCannotSendLargePacketsIsReplacedForARead) {
  const std::string data(kPageSize, 'a');
  ASSERT_OK(writer.write_bytes(0, data));
  cluster.advance_time(1s);
  for (const SimulatedNode& node : cluster.get_nodes()) {
    network.block_large_packets(node_a, node);
  }
  network.block_large_packets(node_a, writer.get_client());

  EXPECT_EQ(writer.start_read(0, data.size()).wait_for_result(5s), data);
}

TEST_F(PartialFault, ALeaderThatCannotReceiveLargePacketsIsReplaced) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    network.block_large_packets(node, node_a);
  }
  network.block_large_packets(writer.get_client(), node_a);

  write_and_read(kPageSize, 5s);
}

// The entries of those groups block the data connections on which the followers answer.
TEST_F(PartialFault, ALeaderThatCannotReceiveLargePacketsIsReplacedBesideOtherGroups) {
  std::vector<Attachment> other_writers;
  for (const std::size_t leader_index : {1, 2}) {
    const auto other_id =
        cluster.create_volume({.node_indexes = {leader_index, 3 - leader_index, 0}});
    other_writers.push_back(cluster.attach_writer(other_id.value()).value());
  }
  for (const SimulatedNode& node : cluster.get_nodes()) {
    network.block_large_packets(node, node_a);
  }
  network.block_large_packets(writer.get_client(), node_a);
  for (const Attachment& other_writer : other_writers) {
    ASSERT_OK(other_writer.write_bytes(0, std::string(256 * kKiB, 'x')));
  }
  cluster.advance_time(1s);

  write_and_read(kPageSize, 5s);
}

// The heartbeats of many groups can form a large packet, and then never reach one follower.
TEST_F(PartialFault, ALeaderWhoseSmallPacketsReachOnlyOneFollowerIsReplaced) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    network.block_large_packets(node_a, node);
  }
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    const auto message = parse_raft_message(frame);
    return message && message->sender_id == ReplicaId{1} && message->receiver_id == ReplicaId{3};
  });

  write_and_read(kPageSize, 5s);
}

// Its only follower lacks the write, so it cannot win.
TEST_F(PartialFault, ALeaderWithoutASuccessorResignsOnlyOnce) {
  network.isolate_host(node_c);
  for (const SimulatedNode& node : cluster.get_nodes()) {
    network.block_large_packets(node_a, node);
  }

  writer.start_write(0, std::string(kPageSize, 'x'));
  cluster.advance_time(25s);

  EXPECT_LE(cluster.get_raft_term(volume_id), RaftTerm{3});
}

TEST_F(PartialFault, APathThatDropsLargePacketsToTheOnlyFollowerIsBypassed) {
  // The leader knows another node through this volume.
  ASSERT_OK(cluster.create_volume({.node_indexes = {0, 3, 4}}));
  // The entries of this volume keep arriving on the connection whose other direction is blocked.
  const VolumeId other_id = cluster.create_volume({.node_indexes = {1, 0, 3}}).value();
  const Attachment other_writer = cluster.attach_writer(other_id).value();
  node_c.stop_daemon();
  cluster.advance_time(2s);
  network.block_large_packets(node_a, node_b);

  write_and_read(kPageSize, 5s);
}

// Its pings are all late, as at the start of a cap, and its heartbeats still arrive.
TEST_F(PartialFault, ALeaderThatReceivesNothingIsReplacedWithinFourSeconds) {
  ASSERT_OK(writer.write_bytes(0, std::string(256 * kKiB, 'x')));
  writer.start_write(0, std::string(256 * kKiB, 'y'));
  cluster.advance_time(1ms);
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host& destination, const Frame&) {
    return &destination == &node_a;
  });

  EXPECT_TRUE(
      cluster.wait_until([&] { return cluster.get_raft_term(volume_id) > RaftTerm{1}; }, 4s));
}

TEST_F(PartialFault, ALeaderThatRestartsBeforeAWriteHasArrivedIsReplaced) {
  network.set_link_rate(writer.get_client(), node_a, 2e6);
  restart_repeatedly(node_a, 400ms);

  write_and_read(1 * kMiB, 5s);
}

TEST_F(PartialFault, ALeaderThatCommitsBetweenItsRestartsStays) {
  restart_repeatedly(node_a, 400ms);

  write_and_read(kPageSize, 1s);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(PartialFault, ALeaderThatHasCommittedALateWriteAfterItsRestartsStays) {
  for (int count = 0; count < 3; ++count) {
    node_a.crash_daemon();
    cluster.advance_time(100ms);
  }
  filter_frames(FrameAction::kHold, [](const Host&, const Host&, const Frame& frame) {
    return parse_client_request(frame).value_or(ClientRequest{}).type == RequestType::kWrite;
  });
  const auto write = writer.start_write(0, "late");
  cluster.advance_time(1200ms);
  clear_frame_filter();
  network.release_held_frames();
  ASSERT_OK(write.wait_for_result());

  cluster.advance_time(5s);

  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(PartialFault, ALeaderThatHasAnsweredADuplicateWriteAfterItsRestartsStays) {
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_client_response(frame).value_or(ClientResponse{}).tag.call_id != 0;
  });
  const auto write = writer.start_write(0, "late");
  for (int count = 0; count < 3; ++count) {
    cluster.advance_time(500ms);
    node_a.crash_daemon();
  }
  cluster.advance_time(500ms);
  clear_frame_filter();
  node_a.crash_daemon();
  ASSERT_OK(write.wait_for_result(300ms));

  cluster.advance_time(3s);

  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(PartialFault, ALeaderThatHasAnsweredALateReadAfterItsRestartsStays) {
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_client_request(frame).value_or(ClientRequest{}).type == RequestType::kRead;
  });
  const auto read = writer.start_read(0, 1);
  for (int count = 0; count < 3; ++count) {
    cluster.advance_time(500ms);
    node_a.crash_daemon();
  }
  cluster.advance_time(500ms);
  clear_frame_filter();
  node_a.crash_daemon();
  ASSERT_OK(read.wait_for_result(300ms));

  cluster.advance_time(3s);

  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(PartialFault, TwoFollowersThatKeepRestartingElectALeader) {
  node_a.pause_host();
  restart_repeatedly(node_b, 400ms);
  restart_repeatedly(node_c, 400ms);

  write_and_read(kPageSize, 5s);
}

TEST_F(PartialFault, APathThatDropsTheLargePacketsOfAClientIsBypassed) {
  network.block_large_packets(writer.get_client(), node_a);

  write_and_read(kPageSize, 3s);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(PartialFault, APathThatDropsLargePacketsToAClientIsBypassed) {
  network.block_large_packets(node_a, writer.get_client());

  write_and_read(kPageSize, 3s);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

}  // namespace
}  // namespace ramvol::sim
