// The traces that a fault leaves must not extend the bounds of 10 s.
#include "client/call_clock.h"
#include "sim/scenarios/group_scenario.h"
#include "wire/flow_messages.h"
#include "wire/reader_session.h"
#include "wire/volume_state.h"

namespace ramvol::sim {
namespace {

using LateTimeout = GroupTest;

TEST_F(LateTimeout, IsNotCausedByAMomentOfSaturation) {
  const Attachment reader = cluster.attach_reader(volume_id).value();
  bool is_saturated = false;
  bool has_reported = false;
  network.set_packet_editor([&](const Host& source, const Host& destination, Packet& packet) {
    if (is_saturated && &destination == &reader.get_client() &&
        packet.frame_type == FrameType::kFlowStatus) {
      auto status = load_record<FlowStatus>(to_bytes(packet.content));
      status.flags |= FlowStatus::kIsSaturated;
      has_reported |= &source == &node_a;
      packet.content = to_string_view(get_record_bytes(status));
    }
  });
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_client_request(frame).value_or(ClientRequest{}).type == RequestType::kRead;
  });

  const SimulatedTime start_time = cluster.get_time();
  const auto read = reader.start_read(0, 1);
  cluster.advance_time(2s);
  is_saturated = true;
  ASSERT_TRUE(cluster.wait_until([&] { return has_reported; }, 4s));
  cluster.advance_time(3s);
  network.isolate_host(reader.get_client());

  EXPECT_ERROR(read.wait_for_result(start_time + 10s - cluster.get_time()), ErrorCode::kNoQuorum);
  network.set_packet_editor({});
}

// A client with few peers takes their outage for the saturation of its own link.
TEST(LateTimeoutOfSaturatedClient, IsNotCausedByTheSilenceOfTheLeader) {
  CallClock clock(8s);
  clock.record_first_call(0s);
  Call call{.request = {.type = RequestType::kRead}, .time = clock.get_time(0s)};
  clock.record_new_target();
  clock.record_leader_answer(7s, /*is_queue_moving=*/true);
  clock.record_leader_answer(7100ms, /*is_queue_moving=*/true);

  EXPECT_TRUE(clock.check_timeout(call, 9500ms));
}

TEST(LateTimeoutOfSaturatedClient, IsNotCausedByASingleTransfer) {
  CallClock clock(8s);
  clock.record_first_call(0s);
  Call call{.request = {.type = RequestType::kWrite}, .time = clock.get_time(0s)};
  clock.record_leader_answer(6s, /*is_queue_moving=*/true);
  for (const Duration time : {7s, 8s, 9s}) {
    clock.record_leader_answer(time, /*is_queue_moving=*/true, /*has_recent_transfer=*/false);
  }

  EXPECT_TRUE(clock.check_timeout(call, 9500ms));
}

TEST(LateTimeoutOfSaturatedClient, IsNotCausedByAQueueAfterManyReconnections) {
  for (const int target_count : {0, 1, 2, 5, 6}) {
    CallClock clock(8s);
    clock.record_new_target();  // It precedes the call, so it does not count.
    clock.record_first_call(0s);
    Call call{.request = {.type = RequestType::kRead}, .time = clock.get_time(0s)};
    for (int count = 0; count < target_count; ++count) {
      clock.record_new_target();
    }
    clock.record_leader_answer(7s, /*is_queue_moving=*/true);
    clock.record_leader_answer(9400ms, /*is_queue_moving=*/true);

    EXPECT_EQ(clock.check_timeout(call, 9500ms), target_count >= 2);
  }
}

TEST(LateTimeoutOfSaturatedClient, IsNotCausedByAQueueThatHasStopped) {
  for (const int last_progress_seconds : {7, 9}) {
    CallClock clock(8s);
    clock.record_first_call(0s);
    Call call{.request = {.type = RequestType::kRead}, .time = clock.get_time(0s)};
    for (int seconds = 4; seconds <= 9; ++seconds) {
      clock.record_leader_answer(seconds * 1s, seconds <= last_progress_seconds);
    }

    EXPECT_EQ(clock.check_timeout(call, 9500ms), last_progress_seconds == 7);
  }
}

// The client's link counts as saturated throughout, although no payload moves.
TEST_F(LateTimeout, IsNotCausedBySaturationWithoutProgress) {
  const Attachment reader = cluster.attach_reader(volume_id).value();
  network.set_packet_editor([&](const Host&, const Host& destination, Packet& packet) {
    if (&destination == &reader.get_client() && packet.frame_type == FrameType::kFlowStatus) {
      auto status = load_record<FlowStatus>(to_bytes(packet.content));
      status.flags |= FlowStatus::kIsSaturated;
      packet.content = to_string_view(get_record_bytes(status));
    }
  });
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_client_request(frame).value_or(ClientRequest{}).type == RequestType::kRead;
  });

  EXPECT_ERROR(reader.start_read(0, 1).wait_for_result(10s), ErrorCode::kNoQuorum);
  network.set_packet_editor({});
}

// Round trips vary by more than the target delay, as on a full link. The followers are silent in
// turn, so the client's pings to them look lost.
void read_beside_cuts(Duration cut_duration, Duration timeout) {
  GroupScenario scenario({.network = {.min_latency = 1ms, .max_latency = 40ms}});
  SimulatedCluster& cluster = scenario.cluster;
  const SimulatedClient& client = scenario.writer.get_client();
  std::function<void(SimulatedNode*, SimulatedNode*)> cut_in_turn = [&](SimulatedNode* silent_node,
                                                                        SimulatedNode* other_node) {
    scenario.network.block_link(*silent_node, client);
    scenario.network.unblock_link(*other_node, client);
    cluster.get_scheduler().schedule_after(cut_duration, [&cut_in_turn, silent_node, other_node] {
      cut_in_turn(other_node, silent_node);
    });
  };
  cut_in_turn(&scenario.node_b, &scenario.node_c);

  for (const SimulatedTime end_time = cluster.get_time() + 30s; cluster.get_time() < end_time;) {
    ASSERT_OK(scenario.writer.start_read(0, kMiB).wait_for_result(timeout));
  }
}

TEST(FailingPeers, DoNotStarveTheReadsOfAClient) { read_beside_cuts(1600ms, /*timeout=*/3s); }

// Each pong after such a cut looks like a retransmission on a full link.
TEST(FailingPeers, DoNotStarveTheReadsOfAClientByShortCuts) {
  for (const Duration cut_duration : {250ms, 400ms, 700ms}) {
    read_beside_cuts(cut_duration, /*timeout=*/3s);
  }
}

// The reply to the largest read arrives in small chunks, which takes over 20 s.
class LateTimeoutOfSlowRead : public testing::Test, protected GroupScenario {
 protected:
  LateTimeoutOfSlowRead()
      : GroupScenario({.tuning = {.flow = {.connection_window = {kChunkBytes, kChunkBytes,
                                                                 kChunkBytes, 100ms}}}}) {
    for (const SimulatedNode& node : cluster.get_nodes()) {
      network.set_link_rate(node, reader.get_client(), 100e3);
    }
  }

  static constexpr std::uint64_t kChunkBytes = 16 * kKiB;
  const Attachment reader = cluster.attach_reader(volume_id).value();
};

TEST_F(LateTimeoutOfSlowRead, IsNotCausedByRepeatedRestarts) {
  const auto read = reader.start_read(0, kMaxBatchBytes);
  for (int count = 0; count < 8; ++count) {
    cluster.advance_time(1250ms);
    std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::crash_daemon);
  }

  EXPECT_ERROR(read.wait_for_result(1ms), ErrorCode::kNoQuorum);
}

TEST_F(LateTimeoutOfSlowRead, IsNotCausedByALongOutage) {
  const auto read = reader.start_read(0, kMaxBatchBytes);
  cluster.advance_time(6s);
  network.isolate_host(reader.get_client());

  EXPECT_ERROR(read.wait_for_result(4s), ErrorCode::kNoQuorum);
}

// The first pause gives the connection a round trip of 20 s.
TEST(SilentPeer, HoldsNoBudgetAfterALongRoundTrip) {
  constexpr std::uint64_t kBudgetBytes = 48 * kKiB;
  GroupScenario scenario({.tuning = {.flow = {.initial_budget_bytes = kBudgetBytes,
                                              .max_budget_bytes = kBudgetBytes,
                                              .max_floor_bytes = kBudgetBytes,
                                              .connection_window = {kMiB, kMiB, kMiB, 100ms}}}});
  SimulatedCluster& cluster = scenario.cluster;
  const Attachment other_writer = cluster.attach_writer(cluster.create_volume().value()).value();
  SimulatedClient& client = scenario.writer.get_client();
  int pong_count = 0;
  scenario.filter_frames(
      FrameAction::kDeliver, [&](const Host& source, const Host& destination, const Frame& frame) {
        if (&source == &client && &destination == &scenario.node_a &&
            frame.type == FrameType::kFlowStatus &&
            (load_record<FlowStatus>(frame.body).flags & FlowStatus::kIsPong) != 0) {
          ++pong_count;
        }
        return false;
      });
  scenario.writer.start_read(0, kMaxBatchBytes);
  ASSERT_TRUE(cluster.wait_until([&] { return pong_count == 3; }));
  client.pause_host(ClockMode::kFrozen);
  cluster.advance_time(20s);
  client.resume_host();
  ASSERT_TRUE(cluster.wait_until([&] { return pong_count == 4; }));
  client.pause_host(ClockMode::kFrozen);
  cluster.advance_time(10ms);

  EXPECT_OK(other_writer.start_write(0, std::string(64 * kKiB, 'x')).wait_for_result(3s));
  client.resume_host();
}

// A ping can precede a chunk, so that its answer leaves that chunk unacknowledged.
TEST(SilentPeer, HoldsNoBudgetAfterItHasAnsweredEveryPing) {
  constexpr std::uint64_t kBudgetBytes = 48 * kKiB;
  GroupScenario scenario({.tuning = {.flow = {.initial_budget_bytes = kBudgetBytes,
                                              .max_budget_bytes = kBudgetBytes,
                                              .max_floor_bytes = kBudgetBytes}}});
  SimulatedCluster& cluster = scenario.cluster;
  const Attachment other_writer = cluster.attach_writer(cluster.create_volume().value()).value();
  const SimulatedClient& client = scenario.writer.get_client();
  scenario.network.set_packet_editor([&](const Host& source, const Host&, Packet& packet) {
    if (&source == &client && packet.frame_type == FrameType::kFlowStatus) {
      auto status = load_record<FlowStatus>(to_bytes(packet.content));
      status.received_bytes = 0;
      packet.content = to_string_view(get_record_bytes(status));
    }
  });
  scenario.writer.start_read(0, kMaxBatchBytes);
  cluster.advance_time(20ms);
  scenario.network.isolate_host(client);
  scenario.network.set_packet_editor({});

  EXPECT_OK(other_writer.start_read(0, 256 * kKiB).wait_for_result(1s));
}

// One system call on a mount can wait for readers, and then send another request.
class TimeoutAfterReaderWait : public GroupTest {
 protected:
  // Repeats the query for kReaderLeaseDuration, as ReaderBarrier does for a paused reader.
  void wait_for_readers() {
    const SimulatedTime end_time = cluster.get_time() + kReaderLeaseDuration;
    while (cluster.get_time() < end_time) {
      const auto query = writer.get_client().start_operation<bool>([this](Callback<bool> callback) {
        writer.get_volume_io()->get_reader_session_io()->await_readers({}, std::move(callback));
      });
      std::ignore =
          cluster.wait_until([&] { return query.is_ready(); }, end_time - cluster.get_time());
    }
  }
};

// The writer notices the outage at its next renewal.
TEST_F(TimeoutAfterReaderWait, IncludesTheOutageDuringThatWait) {
  node_b.stop_daemon();
  node_c.stop_daemon();
  const SimulatedTime deadline = cluster.get_time() + kWriterRenewalInterval + 8100ms;
  wait_for_readers();

  const auto read = writer.start_read(0, 4);
  const auto write = writer.start_write(0, "data");

  EXPECT_ERROR(write.wait_for_result(deadline - cluster.get_time()), ErrorCode::kNoQuorum);
  EXPECT_TRUE(read.is_ready());
}

TEST_F(TimeoutAfterReaderWait, OutlastsAnOutageOfAlmostEightSeconds) {
  cluster.advance_time(kWriterRenewalInterval - 50ms);
  filter_frames(FrameAction::kHold, [](const Host&, const Host&, const Frame& frame) {
    return parse_client_request(frame).has_value();
  });
  wait_for_readers();

  const auto write = writer.start_write(0, "data");
  cluster.advance_time(7900ms - kReaderLeaseDuration);
  clear_frame_filter();
  network.release_held_frames();

  EXPECT_OK(write.wait_for_result());
}

TEST_F(LateTimeout, OfAWriteDoesNotKeepASuccessorWaiting) {
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_client_request(frame).value_or(ClientRequest{}).type == RequestType::kWrite;
  });
  ASSERT_TRUE(is_error(writer.write_bytes(0, "lost"), ErrorCode::kUnknownOutcome));

  EXPECT_ERROR(writer.release_attachment(), ErrorCode::kUnknownOutcome);

  EXPECT_OK(cluster.attach_writer(volume_id, /*busy_timeout=*/1s));
}

}  // namespace
}  // namespace ramvol::sim
