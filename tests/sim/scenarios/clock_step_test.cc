// Neither a fault of one node's clock nor time without a quorum costs data.
#include <set>

#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

void step_clock(Host& host, Duration step) {
  host.get_clock().reset_time(host.get_clock().read_time() + step);
}

TEST(ClockStep, BackwardOnTheLeaderKeepsTheVolumeReadable) {
  GroupScenario scenario;
  for (int index = 0; index < 5; ++index) {
    ASSERT_OK(scenario.writer.write_bytes(0, "before"));
    scenario.cluster.advance_time(2ms);
    step_clock(scenario.node_a, -20ms);
    ASSERT_OK(scenario.writer.write_bytes(0, "after"));
  }

  EXPECT_EQ(scenario.read_text(5), "after");
}

TEST(TtlAfterOutage, WaitsForAReaderThatReconnectsLate) {
  for (const bool is_paused : {false, true}) {
    GroupScenario scenario({}, {.ttl = 5s});
    ASSERT_OK(scenario.writer.release_attachment());
    const Attachment reader = scenario.cluster.attach_reader(scenario.volume_id).value();
    scenario.network.isolate_host(reader.get_client());
    for (SimulatedNode& node : scenario.cluster.get_nodes()) {
      is_paused ? node.pause_host() : scenario.network.isolate_host(node);
    }
    scenario.cluster.advance_time(30s);
    for (SimulatedNode& node : scenario.cluster.get_nodes()) {
      is_paused ? node.resume_host() : scenario.network.reconnect_host(node);
    }
    scenario.cluster.advance_time(6s);
    scenario.network.heal_partitions();

    EXPECT_OK(reader.read_bytes(0, 1)) << "is_paused=" << is_paused;
  }
}

// A negative delay restarts the leader during the outage, and any other all daemons after it.
TEST(TtlAfterOutage, StartsAgainAlthoughDaemonsRestart) {
  for (const Duration delay : {-1ms, 20ms, 60ms, 100ms, 200ms}) {
    GroupScenario scenario({}, {.ttl = 15s});
    SimulatedCluster& cluster = scenario.cluster;
    ASSERT_OK(scenario.writer.release_attachment());
    cluster.advance_time(1s);
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.pause_host();
    }
    cluster.advance_time(20s);
    if (delay < 0s) {
      scenario.node_a.crash_daemon();
    }
    std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::resume_host);
    if (delay > 0s) {
      cluster.advance_time(delay);
      std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::crash_daemon);
    }
    cluster.advance_time(10s);

    EXPECT_OK(cluster.attach_reader(scenario.volume_id)) << "delay=" << to_seconds(delay);
  }
}

TEST(TtlAfterMinorityFaults, EndsOnTime) {
  for (std::size_t first_index = 0; first_index < 3; ++first_index) {
    for (const std::size_t second_index : {(first_index + 1) % 3, (first_index + 2) % 3}) {
      GroupScenario scenario({}, {.ttl = 20s});
      SimulatedCluster& cluster = scenario.cluster;
      ASSERT_OK(scenario.writer.release_attachment());
      for (const std::size_t index : {first_index, second_index}) {
        cluster.advance_time(3s);
        cluster.get_node(index).pause_host();
        cluster.advance_time(6s);
        cluster.get_node(index).resume_host();
      }

      cluster.advance_time(4s);

      EXPECT_TRUE(cluster.get_leader(scenario.volume_id).get_status(scenario.volume_id)->is_retired)
          << "first_index=" << first_index << " second_index=" << second_index;
    }
  }
}

// The parameter is the index of the faulty node. Node 0 leads.
class TtlUnderClockFault : public testing::TestWithParam<std::size_t>, protected GroupScenario {
 protected:
  TtlUnderClockFault() : GroupScenario({.node_count = 4}, {.ttl = 60s}) {
    EXPECT_OK(writer.release_attachment());
    cluster.advance_time(1s);
  }

  [[nodiscard]] bool wait_until_retired(Duration timeout) {
    const auto is_retired = [&](const SimulatedNode& node) {
      return node.get_status(volume_id).value_or(ReplicaStatus{}).is_retired;
    };
    return cluster.poll_until([&] { return std::ranges::any_of(cluster.get_nodes(), is_retired); },
                              timeout);
  }

  SimulatedNode& faulty_node = cluster.get_node(GetParam());
};

TEST_P(TtlUnderClockFault, IsNotShortenedByAJump) {
  step_clock(faulty_node, 2h);

  EXPECT_FALSE(wait_until_retired(5s));
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash_daemon();
  }
  EXPECT_FALSE(wait_until_retired(53s));
  EXPECT_TRUE(wait_until_retired(15s));
}

TEST_P(TtlUnderClockFault, IsNotShortenedByAFastClock) {
  faulty_node.get_clock().set_rate(3);

  EXPECT_FALSE(wait_until_retired(58s));
}

TEST_P(TtlUnderClockFault, IsNotShortenedByAJumpJustBeforeRestarts) {
  step_clock(faulty_node, 55s);
  std::set<const Host*> receivers;
  filter_frames(FrameAction::kDeliver, [&](const Host& source, const Host& destination,
                                           const Frame& frame) {
    return parse_raft_message(frame) && (&source == &faulty_node || receivers.contains(&source)) &&
           &destination != &faulty_node && receivers.insert(&destination).second;
  });
  ASSERT_TRUE(cluster.wait_until([&] { return receivers.size() == 2; }));
  clear_frame_filter();
  cluster.advance_time(1ms);
  std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::crash_daemon);

  EXPECT_FALSE(wait_until_retired(57s));
}

TEST_P(TtlUnderClockFault, IsNotShortenedByAFastClockAndARestart) {
  faulty_node.get_clock().set_rate(3);
  cluster.advance_time(15s);
  node_b.crash_daemon();

  EXPECT_FALSE(wait_until_retired(43s));
}

TEST_P(TtlUnderClockFault, IsNotShortenedByAFastClockAndARebuild) {
  faulty_node.get_clock().set_rate(3);
  cluster.advance_time(15s);
  request_replacement(node_a, 1, ReplicaId{2},
                      cluster.create_joining_replica(volume_id, cluster.get_node(3)).value());

  EXPECT_FALSE(wait_until_retired(43s));
  EXPECT_TRUE(cluster.get_node(3).get_status(volume_id)->is_complete);
}

TEST_P(TtlUnderClockFault, EndsOnTimeDespiteAModeratelyFastClock) {
  faulty_node.get_clock().set_rate(1.5);

  EXPECT_FALSE(wait_until_retired(58s));
  EXPECT_TRUE(wait_until_retired(3s));
}

TEST_P(TtlUnderClockFault, IsNotExtendedByASlowClock) {
  faulty_node.get_clock().set_rate(0.8);

  EXPECT_TRUE(wait_until_retired(61s));
}

INSTANTIATE_TEST_SUITE_P(Nodes, TtlUnderClockFault, testing::Values(0, 2));

}  // namespace
}  // namespace ramvol::sim
