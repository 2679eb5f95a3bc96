// Daemon crashes. The segment survives, so nothing may be lost and no term may change.
#include "base/feature_level.h"
#include "link/link_table.h"
#include "segment/layout.h"
#include "sim/check/payload_pool.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

using WarmRestart = GroupTest;

TEST_F(WarmRestart, KeepsAnAcknowledgedWriteWhenAllDaemonsCrash) {
  ASSERT_OK(writer.write_bytes(0, "acknowledged"));

  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash_daemon();
  }

  EXPECT_EQ(read_text(12), "acknowledged");
  EXPECT_OK(writer.write_bytes(0, "next"));
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

struct ProcessWithBacklog final : Process, LinkListener {
  using Process::Process;

  Time get_backlog_deadline() override { return backlog_deadline; }
  ConnectionId connect(const Address& address, ConnectionHandler& handler) override {
    addresses.push_back(address);
    return Process::connect(address, handler);
  }
  void handle_link_frame(Incarnation /*node*/, const Frame& /*frame*/) override {}
  void handle_link_event(Incarnation /*node*/, LinkEvent /*event*/) override {}

  Time backlog_deadline;
  std::vector<Address> addresses;
};

TEST_F(WarmRestart, ConnectsOnlyToThePeersThatWereNotInTheBacklog) {
  Host host(cluster.get_network(), "restarted");
  ProcessWithBacklog process(host, {});
  const FlowTuning tuning;
  FlowController flow(process, tuning);
  LinkTable links(process, flow, process, {.role = Hello::Role::kPeer}, std::nullopt);
  const auto acquire_connection = [&](const SimulatedNode& node) {
    links.acquire_connection(
        {.incarnation = node.get_incarnation(), .address = node.get_address()});
  };
  acquire_connection(cluster.get_node(0));
  acquire_connection(cluster.get_node(1));
  process.backlog_deadline = process.get_time() + 50ms;

  EXPECT_EQ(links.poll(process.get_time()), process.backlog_deadline);
  links.adopt_connection(ConnectionId{1000}, cluster.get_node(0).get_incarnation());
  links.poll(process.backlog_deadline);

  EXPECT_EQ(process.addresses, std::vector{cluster.get_node(1).get_address()});
}

// Crashes one node at store 1, 1 + stride and so on of an unaligned write, and again at one of the
// first stores of each recovery, until the write has no more stores. Returns the number of crashes.
std::uint64_t crash_during_writes(std::size_t node_index, std::size_t length,
                                  std::uint64_t stride) {
  GroupScenario scenario({}, {.size_bytes = 2 * kMiB});
  SimulatedCluster& cluster = scenario.cluster;
  SimulatedNode& node = cluster.get_node(node_index);
  const Attachment reader = cluster.attach_reader(scenario.volume_id).value();
  Random random(length);
  for (std::uint64_t store_count = 1;; store_count += stride) {
    const std::uint64_t crash_count = node.get_crash_count();
    const std::string_view data = to_string_view(draw_payload(random, length));
    node.crash_daemon_at_store(store_count,
                               [&] { node.crash_daemon_at_store(random.draw_integer(1, 20)); });
    const auto write = scenario.writer.start_write(100, data);
    const auto concurrent_read = reader.start_read(100, length);
    EXPECT_OK(write.wait_for_result());
    EXPECT_OK(concurrent_read.wait_for_result());
    EXPECT_TRUE(reader.read_bytes(100, length) == data) << "store_count=" << store_count;
    EXPECT_TRUE(cluster.poll_until([&] { return cluster.is_converged(scenario.volume_id); }, 1s));
    node.crash_daemon_at_store(0);
    cluster.check_replicas();
    if (node.get_crash_count() == crash_count) {
      EXPECT_EQ(cluster.get_raft_term(scenario.volume_id), RaftTerm{1});
      return crash_count;
    }
  }
}

TEST(WarmRestartAtStores, AppliesAWriteAtomicallyWithACrashAtEveryStore) {
  EXPECT_GT(crash_during_writes(/*node_index=*/0, 20 * kKiB, /*stride=*/1), 100);
  EXPECT_GT(crash_during_writes(/*node_index=*/1, 20 * kKiB, /*stride=*/1), 100);
}

TEST(WarmRestartAtStores, AppliesALargeWriteAtomically) {
  EXPECT_GT(crash_during_writes(/*node_index=*/0, 1 * kMiB, /*stride=*/97), 20);
  EXPECT_GT(crash_during_writes(/*node_index=*/1, 1 * kMiB, /*stride=*/97), 20);
}

// As on hosts whose cores are all busy. A heartbeat needs one such delay, and a reconnection many.
TEST(WarmRestartWithDelays, KeepsTheTermWhenEachMessageTakes250Milliseconds) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    GroupScenario scenario({.seed = seed});
    scenario.cluster.advance_time(1s);
    scenario.network.set_latency(250ms);
    scenario.cluster.advance_time(1s + seed * 30ms);

    scenario.node_a.crash_daemon();

    EXPECT_OK(scenario.writer.write_bytes(0, "data"));
    scenario.cluster.advance_time(3s);
    EXPECT_EQ(scenario.cluster.get_raft_term(scenario.volume_id), RaftTerm{1}) << "seed=" << seed;
  }
}

TEST_F(WarmRestart, KeepsTheTermWhenARestartExceedsTheElectionTimeout) {
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    ASSERT_OK(writer.write_bytes(0, "data"));
    node_a.stop_daemon();
    cluster.advance_time(1500ms);
    node_a.start_daemon();
    cluster.advance_time(1s);
  }
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(WarmRestart, KeepsTheTermWhenTheFollowersReturnLongBeforeTheLeader) {
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    ASSERT_OK(writer.write_bytes(0, "data"));
    node_a.stop_daemon();
    node_b.crash_daemon();
    node_c.crash_daemon();
    cluster.advance_time(1400ms);
    node_a.start_daemon();
    cluster.advance_time(1s);
  }
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(WarmRestart, ReplacesALeaderWhoseDaemonDoesNotReturn) {
  ASSERT_OK(writer.write_bytes(0, "before"));
  const SimulatedTime stop_time = cluster.get_time();
  node_a.stop_daemon();

  ASSERT_OK(writer.write_bytes(0, "after"));

  EXPECT_LT(cluster.get_time() - stop_time, 3s);
  node_a.start_daemon();
}

TEST_F(WarmRestart, DoesNotMoveTheExpiryOfAnAttachment) {
  const SimulatedTime grant_time = cluster.get_time();
  writer.drop_attachment();
  cluster.advance_time(6s);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash_daemon();
  }

  ASSERT_OK(cluster.attach_writer(volume_id, /*busy_timeout=*/20s));

  EXPECT_GT(cluster.get_time() - grant_time, 9400ms);
  EXPECT_LT(cluster.get_time() - grant_time, 10s);
}

TEST_F(WarmRestart, LeavesASegmentWithAnUnknownLayoutUnchanged) {
  ASSERT_OK(writer.write_bytes(0, "before"));
  node_a.stop_daemon();
  auto& header = *reinterpret_cast<SegmentHeader*>(node_a.get_segment().data());
  header.layout_version += kMaxFeatureLevel;
  const std::uint32_t checksum = compute_crc32c(node_a.get_segment());

  node_a.start_daemon();
  EXPECT_THROW(cluster.advance_time(1ms), Violation);  // The daemon cannot open its segment.

  EXPECT_EQ(compute_crc32c(node_a.get_segment()), checksum);
  node_a.stop_daemon();
  header.layout_version -= kMaxFeatureLevel;
  node_a.start_daemon();
  EXPECT_EQ(read_text(6), "before");
  EXPECT_EQ(&cluster.get_leader(volume_id), &node_a);
}

TEST_F(WarmRestart, CommitsUncommittedEntriesInTheSameTermWithoutANewWrite) {
  node_c.stop_daemon();
  filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame).has_value();
  });
  const auto write = writer.start_write(0, "uncommitted");
  cluster.advance_time(10ms);
  ASSERT_FALSE(write.is_ready());
  writer.get_client().pause_host();

  node_a.crash_daemon();
  clear_frame_filter();

  EXPECT_EQ(read_text(11), "uncommitted");
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(WarmRestart, DoesNotVoteTwiceInOneTerm) {
  // B and C become candidates in term 2, and only A can give either a majority.
  network.partition_hosts(node_b, node_c);
  std::vector<const Host*> vote_receivers;
  std::size_t late_request_count = 0;
  // B and C become candidates together, so that neither times out during the rest.
  network.set_frame_filter([&](const Host& source, const Host&, const Frame& frame) {
    if (&source != &node_a && is_raft_message(frame, RaftMessageType::kPreVoteRequest)) {
      return FrameAction::kHold;
    }
    return parse_raft_message(frame) ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  cluster.advance_time(1600ms);
  network.release_held_frames();
  network.set_frame_filter([&](const Host& source, const Host& destination, const Frame& frame) {
    const auto message = parse_raft_message(frame);
    if (!message || message->type == RaftMessageType::kPreVoteResponse ||
        (message->type == RaftMessageType::kPreVoteRequest && &source != &node_a &&
         message->term == RaftTerm{2})) {
      return FrameAction::kDeliver;
    }
    if (message->type == RaftMessageType::kVoteResponse) {
      vote_receivers.push_back(&destination);
    }
    if (message->type == RaftMessageType::kVoteRequest && node_a.get_crash_count() > 0) {
      late_request_count += &source == &node_c && &destination == &node_a ? 1 : 0;
      // A repeated request from B would restore a forgotten vote.
      return &source == &node_c ? FrameAction::kDeliver : FrameAction::kDrop;
    }
    return message->type == RaftMessageType::kVoteRequest && &source == &node_b
               ? FrameAction::kHold
               : FrameAction::kDrop;
  });
  ASSERT_TRUE(cluster.wait_until([&] {
    return node_b.get_status(volume_id)->raft_term == RaftTerm{2} &&
           node_c.get_status(volume_id)->raft_term == RaftTerm{2};
  }));
  network.release_held_frames();
  ASSERT_TRUE(cluster.wait_until([&] { return !vote_receivers.empty(); }));

  node_a.crash_daemon();  // C repeats its request on the new connection.
  cluster.advance_time(300ms);

  EXPECT_GT(late_request_count, 0);
  EXPECT_EQ(std::ranges::count(vote_receivers, &node_c), 0);
}

TEST_F(WarmRestart, NeverRefusesTheRetryOfACommittedWrite) {
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host& destination, const Frame&) {
    return &destination == &writer.get_client();
  });
  const auto write = writer.start_write(0, "first");
  cluster.advance_time(10ms);
  writer.get_client().pause_host(ClockMode::kFrozen);  // So that it retries instead of timing out.
  clear_frame_filter();
  node_a.crash_daemon();
  const Attachment successor = cluster.attach_writer(volume_id, 20s).value();
  EXPECT_EQ(successor.read_bytes(0, 5), "first");
  ASSERT_OK(successor.write_bytes(0, "later"));

  writer.get_client().resume_host();

  EXPECT_OK(write.wait_for_result());
  EXPECT_EQ(read_text(5), "later");
}

TEST_F(WarmRestart, ResendsToALeaderThatSharesItsNodeWithAFormerMember) {
  // A route from the time when a corrupt replica was being replaced on its own node.
  Configuration& configuration = cluster.get_volumes().at(volume_id).route.configuration;
  configuration.add_member(configuration.members[0]);
  configuration.members[0].replica_id = ReplicaId{9};
  ASSERT_OK(writer.release_attachment());
  const Attachment successor = cluster.attach_writer(volume_id).value();
  node_a.pause_host();
  const auto write = successor.start_write(0, "data");
  cluster.advance_time(10ms);

  node_a.crash_daemon();
  node_a.resume_host();

  EXPECT_OK(write.wait_for_result());
}

TEST_F(WarmRestart, RepeatsARefusalThatALaterSuccessFollowed) {
  // Widens the window of the connection, so that both of the next writes are in flight.
  EXPECT_ERROR(writer.write_bytes(0, std::string(2 * kMiB, 'x')), ErrorCode::kNoSpace);
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host& destination, const Frame& frame) {
    return &destination == &writer.get_client() && frame.type == FrameType::kClientResponse;
  });
  const auto refused_write = writer.start_write(0, std::string(2 * kMiB, 'x'));
  const auto accepted_write = writer.start_write(0, "fits");
  cluster.advance_time(100ms);
  ASSERT_EQ(read_text(4), "fits");

  clear_frame_filter();
  node_a.crash_daemon();

  EXPECT_ERROR(refused_write.wait_for_result(), ErrorCode::kNoSpace);
  EXPECT_OK(accepted_write.wait_for_result());
}

}  // namespace
}  // namespace ramvol::sim
