// Combinations of faults that must neither stop a group nor cause an election.
#include "sim/scenarios/group_scenario.h"
#include "wire/flow_messages.h"

namespace ramvol::sim {
namespace {

// Each group has its leader on an empty node, and shares both followers with the other groups.
TEST(PartialLogs, OnAFullFollowerDoNotStopItsGroups) {
  constexpr std::size_t kGroupCount = 12;
  SimulatedCluster cluster(
      {.node_count = kGroupCount + 3, .segment_bytes = 128 * kMiB, .checks_every_step = false});
  const std::string data(1 * kMiB, 'x');
  std::vector<VolumeId> volume_ids;
  std::vector<Attachment> writers;
  const auto create_on_node = [&](std::size_t leader_index) {
    return cluster.create_volume(
        {.kind = VolumeKind::kBlock, .node_indexes = {leader_index, kGroupCount, kGroupCount + 1}});
  };
  for (std::size_t index = 0; index < kGroupCount; ++index) {
    volume_ids.push_back(create_on_node(index).value());
    writers.push_back(cluster.attach_writer(volume_ids.back()).value());
    for (int count = 0; count < 16; ++count) {  // Widens the window of admission.
      writers.back().start_write(0, data);
    }
    cluster.advance_time(500ms);
  }
  while (const auto filler_id = create_on_node(kGroupCount + 2)) {
    ASSERT_OK(cluster.attach_writer(*filler_id).value().write_bytes(0, data));
  }
  cluster.advance_time(1s);

  Network& network = cluster.get_network();
  network.set_frame_filter([](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame) ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  for (const Attachment& writer : writers) {
    for (int count = 0; count < 12; ++count) {
      writer.start_write(0, data);
    }
  }
  cluster.advance_time(500ms);
  cluster.get_node(kGroupCount).stop_daemon();
  cluster.get_node(kGroupCount + 1).stop_daemon();
  network.set_frame_filter({});
  cluster.advance_time(15s);  // The leaders step down with uncommitted entries.
  // The rate limit makes the transfers of the logs overlap.
  for (std::size_t index = 0; index < kGroupCount; ++index) {
    network.set_link_rate(cluster.get_node(index), cluster.get_node(kGroupCount), 5e6);
  }
  cluster.get_node(kGroupCount).start_daemon();
  cluster.advance_time(20s);

  for (const VolumeId volume_id : volume_ids) {
    ASSERT_OK(cluster.attach_writer(volume_id, 10s));
  }
}

// A return to the direct path would cost a slow reconnection, and the queued frames.
TEST_F(GroupTest, KeepsTheProxyOfALinkWhileItIsSaturated) {
  const SimulatedClient& client = writer.get_client();
  network.partition_hosts(client, node_a);
  ASSERT_TRUE(write_within_failover("proxied"));
  bool is_saturated = true;
  int direct_request_count = 0;
  network.set_packet_editor([&](const Host& source, const Host& destination, Packet& packet) {
    if (is_saturated && &destination == &client && packet.frame_type == FrameType::kFlowStatus) {
      auto status = load_record<FlowStatus>(to_bytes(packet.content));
      status.flags |= FlowStatus::kIsSaturated;
      packet.content = to_string_view(get_record_bytes(status));
    }
    if (&source == &client && &destination == &node_a &&
        packet.frame_type == FrameType::kClientRequest) {
      ++direct_request_count;
    }
  });
  cluster.advance_time(10s);
  direct_request_count = 0;

  network.heal_partitions();
  cluster.advance_time(10s);

  EXPECT_OK(writer.write_bytes(0, "proxied"));
  EXPECT_EQ(direct_request_count, 0);
  is_saturated = false;
  EXPECT_TRUE(cluster.wait_until([&] { return direct_request_count > 0; }, 10s));
  network.set_packet_editor({});
}

class RepairedPath : public testing::TestWithParam<std::uint64_t> {};

// A link that needs a proxy twice within 5 s keeps it, and the next cut is on the path to it.
TEST_P(RepairedPath, ThatFailedTwiceCausesNoElectionAtTheNextCut) {
  GroupScenario scenario({.seed = GetParam(), .node_count = 5});
  scenario.cluster.advance_time(1s + (GetParam() - 1) * 25ms);
  for (int count = 0; count < 2; ++count) {
    scenario.network.partition_hosts(scenario.node_a, scenario.node_c);
    scenario.cluster.advance_time(2500ms);
    scenario.network.heal_partitions();
    scenario.cluster.advance_time(1s);
  }
  ASSERT_EQ(scenario.cluster.get_raft_term(scenario.volume_id), RaftTerm{1});

  scenario.network.partition_hosts(scenario.node_a, scenario.node_b);
  scenario.cluster.advance_time(5s);

  EXPECT_EQ(scenario.cluster.get_raft_term(scenario.volume_id), RaftTerm{1});
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepairedPath, testing::Range<std::uint64_t>(1, 11));

// The same with cuts in one direction. The leader's clock rate is 1 + `clock_rate_error`, and that
// of its followers is 1 - `clock_rate_error`.
void check_one_way_cuts(bool cuts_leader_output, double clock_rate_error,
                        std::uint64_t seed_count) {
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    GroupScenario scenario({.seed = seed,
                            .node_count = 3,
                            .network = {.has_retransmission_backoff = true},
                            .checks_every_step = false});
    scenario.node_a.get_clock().set_rate(1 + clock_rate_error);
    scenario.node_b.get_clock().set_rate(1 - clock_rate_error);
    scenario.node_c.get_clock().set_rate(1 - clock_rate_error);
    scenario.cluster.advance_time(1s + seed * 25ms);
    for (const SimulatedNode* follower : {&scenario.node_c, &scenario.node_c, &scenario.node_b}) {
      cuts_leader_output ? scenario.network.block_link(scenario.node_a, *follower)
                         : scenario.network.block_link(*follower, scenario.node_a);
      scenario.cluster.advance_time(3s);
      scenario.network.heal_partitions();
      scenario.cluster.advance_time(1s);
    }

    EXPECT_EQ(scenario.cluster.get_raft_term(scenario.volume_id), RaftTerm{1}) << "seed=" << seed;
  }
}

// The follower's frames still pass the proxy, so the leader's link is not silent.
TEST(OneWayCuts, CauseNoElection) {
  check_one_way_cuts(/*cuts_leader_output=*/true, /*clock_rate_error=*/0, /*seed_count=*/60);
}

// The leader must leave the proxy before it steps down. Few seeds have the worst timing.
TEST(OneWayCuts, CauseNoElectionWithAFastClockOnTheLeader) {
  check_one_way_cuts(/*cuts_leader_output=*/false, /*clock_rate_error=*/0.2, /*seed_count=*/360);
}

}  // namespace
}  // namespace ramvol::sim
