// One node is much slower than the others, or all are slow: who leads, and who gets new replicas.
#include "sim/cluster/handovers.h"
#include "sim/cluster/registered_reader.h"
#include "sim/runtime/rare_branches.h"
#include "sim/scenarios/group_scenario.h"
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

// Its heartbeats are in time, so no follower campaigns.
constexpr CpuCosts kStarvedCosts{.step = 120ms};

class SlowNode : public testing::Test, protected RootScenario {
 protected:
  explicit SlowNode(std::size_t node_count = 7) : RootScenario({.node_count = node_count}) {}
  ~SlowNode() override { set_all_costs({}); }

  void set_all_costs(const CpuCosts& costs) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.cpu_costs = costs;
    }
  }

  // Returns a node that does not lead the root group, once the root knows that it is slow.
  SimulatedNode& starve_root_follower() {
    SimulatedNode& node = *get_voters(get_root_id()).back();
    node.cpu_costs = kStarvedCosts;
    cluster.advance_time(5s);
    return node;
  }

  HandoverCounter handovers;
};

TEST_F(SlowNode, HandsOverTheRootGroupAndItsVolumes) {
  start_load(14);
  SimulatedNode& node = cluster.get_leader(get_root_id());
  const RaftTerm root_term = cluster.get_raft_term(get_root_id());

  node.cpu_costs = kStarvedCosts;
  cluster.advance_time(5s);

  EXPECT_NE(&cluster.get_leader(get_root_id()), &node);
  EXPECT_EQ(cluster.get_raft_term(get_root_id()), get_next(root_term));
  for (const LoadedVolume& volume : volumes) {
    EXPECT_NE(&cluster.get_leader(volume.volume_id), &node);
    EXPECT_EQ(cluster.get_raft_term(volume.volume_id),
              RaftTerm{1 + handovers.get_count(volume.volume_id)});
  }
  EXPECT_TRUE(check_load());
}

TEST_F(SlowNode, HandsOverTheRootGroupOnlyAfterABurstIfItsDelayIsModerate) {
  cluster.get_leader(get_root_id()).cpu_costs = {.step = 70ms};

  cluster.advance_time(10s);
  EXPECT_EQ(handovers.get_count(get_root_id()), 0);
  cluster.advance_time(10s);
  EXPECT_EQ(handovers.get_count(get_root_id()), 1);
}

TEST_F(SlowNode, KeepsTheRootGroupIfItsLoadHasAlsoSlowedThePreviousLeader) {
  for (int second_count = 0; second_count < 100; ++second_count) {
    set_all_costs({});
    if (SimulatedNode* leader = cluster.find_leader(get_root_id())) {
      leader->cpu_costs = kStarvedCosts;
    }
    cluster.advance_time(1s);
  }

  EXPECT_EQ(handovers.get_count(get_root_id()), 1);
}

TEST_F(SlowNode, KeepsItsLeadershipsThroughShortPauses) {
  SimulatedNode& node = cluster.get_leader(get_root_id());

  for (int pause_count = 0; pause_count < 10; ++pause_count) {
    node.pause_host();
    cluster.advance_time(600ms);
    node.resume_host();
    cluster.advance_time(600ms);
  }

  EXPECT_EQ(handovers.get_count(get_root_id()), 0);
}

TEST_F(SlowNode, IsNotFoundInAFleetWhoseNodesAreAllOverloaded) {
  start_load(14);
  std::size_t event_count = 0;
  const RareBranchListener listener([&](std::string_view name) {
    event_count += name == "raft.slow_leader_transfers" || name == "root.avoid_slow_node" ? 1 : 0;
  });

  for (int index = 0; SimulatedNode & node : cluster.get_nodes()) {
    node.cpu_costs = {.step = 100ms + 10ms * index++};
  }
  cluster.advance_time(15s);
  set_all_costs({});
  cluster.advance_time(5s);

  EXPECT_EQ(event_count, 0);
  EXPECT_TRUE(check_load());
}

TEST_F(SlowNode, GetsNoNewReplicaUntilItHasRecovered) {
  SimulatedNode& node = starve_root_follower();

  ASSERT_OK(create_volume("near", 1 * kMiB, node.get_name()));
  ASSERT_EQ(create_volumes("during", 14, 1 * kMiB), 14);
  EXPECT_EQ(node.get_data_plane()->list_volumes(), std::vector{get_root_id()});

  node.cpu_costs = {};
  cluster.advance_time(15s);
  EXPECT_TRUE(node.get_status(create_volume("after").value().volume_id));
}

// The request to campaign is so late that the other follower has a longer log by then.
TEST_F(GroupTest, TakesOverATransferThatItsSuccessorCannotWin) {
  filter_frames(FrameAction::kHold,
                [&](const Host& source, const Host& destination, const Frame& frame) {
                  return &source == &node_a && &destination == &node_b &&
                         is_raft_message(frame, RaftMessageType::kTimeoutNow);
                });
  transfer_leadership(ReplicaId{2});
  cluster.advance_time(400ms);
  filter_frames(FrameAction::kDrop, [&](const Host& source, const Host& destination, const Frame&) {
    return &source == &node_a && &destination == &node_b;
  });
  ASSERT_OK(writer.write_bytes(0, "data"));

  network.release_held_frames();
  cluster.advance_time(100ms);

  EXPECT_EQ(cluster.find_leader(volume_id), &node_c);
  clear_frame_filter();
  EXPECT_EQ(read_text(4), "data");
}

// The parameters are whether the writer is on the leader's machine, and whether there is a reader.
class DelayedLink : public testing::TestWithParam<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(Clients, DelayedLink, testing::Combine(testing::Bool(), testing::Bool()));

// Another process keeps 100 ms of packets in the buffer of the leader's link.
TEST_P(DelayedLink, CausesAHandoverUnlessItsOnlyClientIsBehindIt) {
  const auto [is_writer_local, has_reader] = GetParam();
  std::array<MachineLink, 4> links;
  SimulatedCluster cluster({});
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.get_node(index).machine_link = &links[index];
  }
  const VolumeId volume_id = cluster.create_volume().value();
  SimulatedClient& client = cluster.add_client({});
  client.machine_link = &links[is_writer_local ? 0 : 3];
  const Attachment writer = client.start_attach(volume_id, true).wait_for_result().value();
  cluster.get_node(0).crash_daemon();  // Its successor learns of the idle writer from a renewal.
  cluster.advance_time(1s);
  if (has_reader) {
    RegisteredReader(cluster.attach_reader(volume_id).value(), /*stream_id=*/1).renew_lease();
  }
  LinkQueue& uplink = links[0].uplink;
  uplink.buffer_time = 1s;

  for (int step_count = 0; step_count < 1000; ++step_count) {
    const Duration free_time = std::max<Duration>(100ms - uplink.get_delay(cluster.get_time()), 0s);
    uplink.add_packet(cluster.get_time(),
                      static_cast<std::size_t>(to_seconds(free_time) * uplink.bytes_per_second));
    cluster.advance_time(10ms);
  }

  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{is_writer_local && !has_reader ? 1U : 2U});
  EXPECT_OK(writer.write_bytes(0, "next"));
}

// The root leader's link gets a queue that drops no packet.
class DelayedRootLink : public testing::Test, protected RootScenario {
 protected:
  DelayedRootLink() : RootScenario({.node_count = 12}) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.machine_link = &links_.emplace_back();
    }
  }

  void fill_uplink(Duration duration, Duration delay) {
    LinkQueue& uplink = leader.machine_link->uplink;
    uplink.buffer_time = 1min;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      const Duration free_time =
          std::clamp<Duration>(delay - uplink.get_delay(cluster.get_time()), 0s, 1500us);
      uplink.add_packet(cluster.get_time(),
                        static_cast<std::size_t>(to_seconds(free_time) * uplink.bytes_per_second));
      cluster.advance_time(1ms);
    }
  }

  SimulatedNode& leader = cluster.get_leader(get_root_id());
  HandoverCounter handovers;

 private:
  std::deque<MachineLink> links_;
};

TEST_F(DelayedRootLink, CausesAHandoverOnlyAfterABurst) {
  fill_uplink(10s, 300ms);
  EXPECT_EQ(handovers.get_count(get_root_id()), 0);
  fill_uplink(5s, 300ms);
  EXPECT_EQ(handovers.get_count(get_root_id()), 1);
}

TEST_F(DelayedRootLink, CausesAHandoverAtOnceIfItsQueueIsVeryLong) {
  fill_uplink(7s, 850ms);

  EXPECT_EQ(handovers.get_count(get_root_id()), 1);
}

TEST_F(DelayedRootLink, CausesNoHandoverWhileManySilentNodesReturn) {
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!node.get_status(get_root_id())) {
      nodes.emplace_back(&node)->pause_host();
    }
  }
  cluster.advance_time(4s);
  std::ranges::for_each(nodes, &Host::resume_host);

  fill_uplink(17s, 850ms);

  EXPECT_EQ(cluster.get_raft_term(get_root_id()), RaftTerm{1});
}

class SlowNodeOfThree : public SlowNode {
 protected:
  SlowNodeOfThree() : SlowNode(3) {}
};

TEST_F(SlowNodeOfThree, DelaysNeitherAWriteNorADeletion) {
  SimulatedNode& node = starve_root_follower();
  const VolumeId volume_id = create_volume("volume").value().volume_id;
  node.pause_host();
  const SimulatedTime start_time = cluster.get_time();

  const Attachment writer = cluster.attach_writer(volume_id).value();
  EXPECT_OK(writer.write_bytes(0, "data"));
  EXPECT_OK(writer.release_attachment());
  EXPECT_OK(call_root(&RootClient::delete_volume, "volume"));

  EXPECT_LT(cluster.get_time() - start_time, ControlTuning().create_timeout);
  node.cpu_costs = {};
  node.resume_host();
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(SlowNodeOfThree, HasItsReplicaWhenACreationReturns) {
  SimulatedNode& node = starve_root_follower();
  node.pause_host();
  cluster.get_scheduler().schedule_after(2s, [&] { node.resume_host(); });

  const VolumeId volume_id = create_volume("volume").value().volume_id;

  EXPECT_TRUE(node.get_status(volume_id));
}

}  // namespace
}  // namespace ramvol::sim
