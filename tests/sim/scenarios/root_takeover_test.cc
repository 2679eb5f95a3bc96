// A new root leader serves jobs before it has heard from the fleet, which it contacts at its own
// rate. Counts stand for the CPU time that the simulator does not have.
#include <map>
#include <set>

#include "sim/scenarios/root_scenario.h"
#include "wire/frame_type.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kTakeoverNodeCount = 24;
// As in a fleet of 1,000 nodes, the windows are far smaller than the fleet.
constexpr ControlTuning kTakeoverTuning{.max_active_invitations = 3,
                                        .max_active_inventory_pages = 2,
                                        .inventory_page_replicas = 4,
                                        .invitation_wait_per_node = 500ms};

class RootTakeover : public testing::Test, public RootScenario {
 protected:
  RootTakeover()
      : RootScenario({.node_count = kTakeoverNodeCount, .control_tuning = kTakeoverTuning}) {
    EXPECT_EQ(create_volumes("old", volume_count, kPageSize), volume_count);
    cluster.advance_time(2s);
  }

  [[nodiscard]] bool is_root_voter(const SimulatedNode& node) const {
    return node.get_status(get_root_id()).has_value();
  }

  const std::size_t volume_count = 48;
  SimulatedNode& old_leader = cluster.get_leader(get_root_id());
};

TEST_F(RootTakeover, CostsOneConnectionPerNodeAndKeepsWithinItsWindows) {
  std::size_t node_probe_count = 0;
  std::size_t registration_count = 0;
  std::set<const Host*> invited_nodes;
  std::set<const Host*> listing_nodes;
  filter_control_messages([&](const Host& source, const Host& destination, const auto& envelope) {
    if (envelope.request().probe().is_invitation() && &destination != &old_leader) {
      invited_nodes.insert(&destination);
    } else if (envelope.response().probe().takes_connection()) {
      invited_nodes.erase(&source);
    } else if (envelope.command().has_list_replicas()) {
      listing_nodes.insert(&destination);
    } else if (envelope.report().is_inventory_page()) {
      listing_nodes.erase(&source);
      EXPECT_LE(envelope.report().replicas_size(), kTakeoverTuning.inventory_page_replicas);
    } else if (envelope.report().has_registration()) {
      ++registration_count;
      EXPECT_EQ(envelope.report().replicas_size(), 0);
    } else {
      node_probe_count += envelope.request().has_probe() && &destination != &old_leader ? 1 : 0;
    }
    EXPECT_LE(invited_nodes.size(), kTakeoverTuning.max_active_invitations);
    EXPECT_LE(listing_nodes.size(), kTakeoverTuning.max_active_inventory_pages);
    return FrameAction::kDeliver;
  });
  old_leader.pause_host();
  cluster.advance_time(15s);
  network.set_frame_filter({});
  EXPECT_EQ(node_probe_count, 0);
  EXPECT_EQ(registration_count, kTakeoverNodeCount - 1);
  EXPECT_EQ(get_status().up_node_count(), kTakeoverNodeCount - 1);
  old_leader.resume_host();
  EXPECT_TRUE(wait_until_settled(10s));
}

TEST_F(RootTakeover, CreatesAndDeletesVolumesWithoutAnyInventory) {
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.command().has_list_replicas() ? FrameAction::kHold : FrameAction::kDeliver;
  });
  old_leader.crash_daemon();
  const SimulatedTime start_time = cluster.get_time();
  for (SimulatedNode& node : cluster.get_nodes()) {
    const VolumeId volume_id = create_volume("job", kPageSize, node.get_name()).value().volume_id;
    EXPECT_TRUE(node.get_status(volume_id));
    ASSERT_OK(call_root(&RootClient::delete_volume, "job"));
    EXPECT_TRUE(cluster.wait_until([&] { return !node.get_status(volume_id); }, 100ms));
  }
  EXPECT_LT(cluster.get_time() - start_time, 500ms);

  // Late inventories neither kill a node, nor bring back what has changed since.
  cluster.advance_time(25s);
  EXPECT_EQ(get_status().dead_node_count(), 0);
  network.set_frame_filter({});
  network.release_held_frames();
  EXPECT_TRUE(wait_until_settled(5s));
  EXPECT_EQ(get_status().healthy_volume_count(), volume_count);
}

// Each further connection would add a handshake to the leader's backlog.
TEST_F(RootTest, AClientKeepsOneConnectionToALeaderWithABacklogOfHandshakes) {
  SimulatedClient& client = cluster.add_client(
      {.root_client = {{cluster.get_node(5).get_address(), cluster.get_node(6).get_address()}}});
  SimulatedNode& leader = cluster.get_leader(get_root_id());
  for (SimulatedNode* follower : cluster.get_followers(get_root_id())) {
    follower->pause_host();  // So that the other nodes keep naming this leader.
  }
  leader.pause_host();
  std::size_t proxy_count = 0;
  std::size_t probe_count = 0;
  network.set_frame_filter([&](const Host& source, const Host& destination, const Frame& frame) {
    proxy_count += &source == &client && frame.type == FrameType::kProxyRequest ? 1 : 0;
    probe_count += &source == &client && &destination != &leader ? 1 : 0;
    return FrameAction::kDeliver;
  });
  const auto status = client.call_root(&RootClient::get_status);
  cluster.advance_time(4s);
  network.set_frame_filter({});
  EXPECT_EQ(proxy_count, 0);
  EXPECT_GT(probe_count, 2);
  EXPECT_LE(probe_count, 2 * 9);  // Two nodes run, and answer twice a second.
  std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::resume_host);
  EXPECT_OK(status.wait_for_result());
}

TEST_F(RootTest, ADistantClientConnectsOnlyToOneSeedAndTheLeader) {
  network.set_latency(30ms);
  SimulatedClient& client = cluster.add_client();
  ASSERT_OK(client.call_root(&RootClient::get_status).wait_for_result());
  EXPECT_LE(Network::list_connected_hosts(client).size(), 2);
}

TEST_F(RootTest, TheRequestWindowGrowsWithTheRoundTrip) {
  network.set_latency(50ms);
  std::size_t open_count = 0;
  std::size_t max_open_count = 0;
  filter_control_messages([&](const Host&, const Host&, const control::Envelope& envelope) {
    open_count += envelope.command().create_replica().replica_id() == 1 ? 1 : 0;
    open_count -= envelope.response().has_route() ? 1 : 0;
    max_open_count = std::max(max_open_count, open_count);
    return FrameAction::kDeliver;
  });
  EXPECT_EQ(create_volumes("burst", 400, kPageSize), 400);
  network.set_frame_filter({});
  EXPECT_GT(max_open_count, ControlTuning::kMinVolumeRequestWindow);
}

TEST_F(RootTest, ANodeIsDeadOnlyIfItsPeersDoNotReachItEither) {
  start_load(6);
  SimulatedNode& node = cluster.get_node(6);
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope& envelope) {
    return &source == &node && envelope.has_report() ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  const std::uint32_t replica_count = get_node_summary(node).replica_count();
  cluster.advance_time(50s);
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_SUSPECT);
  EXPECT_EQ(get_node_summary(node).replica_count(), replica_count);
  node.pause_host();
  cluster.advance_time(21s);
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_DEAD);
  EXPECT_TRUE(check_load());
}

// The leader keeps its majority, but hears no report from any other machine.
TEST_F(RootTest, ALeaderThatHearsNobodyDeclaresNobodyDead) {
  const SimulatedNode& leader = cluster.get_leader(get_root_id());
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope& envelope) {
    return &source != &leader && envelope.has_report() ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  cluster.advance_time(30s);
  EXPECT_EQ(get_status().suspect_node_count(), cluster.get_nodes().size() - 1);
}

TEST_F(RootTest, ARetriedCreationGetsItsFirstAnswerAfterADeletionAndAFailover) {
  SimulatedClient& client = cluster.add_client();
  filter_control_messages([&](const Host&, const Host& destination, const auto& envelope) {
    return &destination == &client && envelope.response().has_route() ? FrameAction::kDrop
                                                                      : FrameAction::kDeliver;
  });
  const auto creation =
      client.call_root(&RootClient::create_volume, CreateVolumeOptions{"name", {1 * kMiB}});
  cluster.advance_time(20ms);
  const VolumeId volume_id = call_root(&RootClient::find_volume, "name").value().volume_id;
  ASSERT_OK(call_root(&RootClient::delete_volume, "name"));
  cluster.advance_time(100ms);
  network.set_frame_filter({});
  cluster.get_leader(get_root_id()).kill_anchor();
  network.reset_connections(client);  // Its gateway has answered, and so interrupts nothing.

  const VolumeRoute route = creation.wait_for_result().value();
  EXPECT_EQ(route.volume_id, volume_id);
  EXPECT_TRUE(route.is_created);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "name"), ErrorCode::kNotFound);
}

// The survivor leads for another second, and must not start a rebuild meanwhile.
TEST_F(RootTest, AVolumeStaysLostAfterTwoAnchorsAreReplacedTogether) {
  const VolumeId volume_id = cluster.create_volume({.name = "volume", .node_indexes = {6}}).value();
  for (SimulatedNode* follower : cluster.get_followers(volume_id)) {
    follower->replace_anchor();
  }
  ASSERT_TRUE(cluster.poll_until(
      [&] { return get_volume("volume").state() == control::VOLUME_LOST; }, 10s, 1ms));
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(get_volume("volume").state(), control::VOLUME_LOST) << "count=" << count;
    cluster.advance_time(70ms);
  }
}

}  // namespace
}  // namespace ramvol::sim
