// A new client of a root leader that has a backlog, and so is late with its handshake.
#include <set>

#include "sim/scenarios/root_scenario.h"
#include "wire/frame_type.h"

namespace ramvol::sim {
namespace {

class RootBacklog : public testing::Test, protected RootScenario {
 protected:
  RootBacklog() : RootScenario({.node_count = 7, .feature_level = kMinFeatureLevel}) {}

  // Keeps more requests open than the leader works on, until the test ends.
  void start_burst() {
    ASSERT_OK(create_volume("volume"));
    network.set_latency(40ms);
    // The client of the leader's own machine connects to it directly.
    SimulatedClient& client =
        cluster.add_client({.colocated_node = &cluster.get_leader(get_root_id())});
    client.post_task([this, &client] {
      for (std::size_t count = 0; count < 2 * ControlTuning::kMaxActiveVolumeRequests; ++count) {
        inspect_repeatedly(client);
      }
    });
    cluster.advance_time(3s);
  }

  void inspect_repeatedly(SimulatedClient& client) {
    client.get_root_client().get_volume_info(
        "volume", [this, &client](const auto& /*result*/) { inspect_repeatedly(client); });
  }

  // Starts a creation of which the leader reads nothing for 12 s.
  PendingResult<VolumeRoute> create_behind_backlog() {
    const SimulatedNode& leader = cluster.get_leader(get_root_id());
    // On any other machine, the job would choose a random node as its gateway.
    SimulatedClient& job = cluster.add_client({.colocated_node = &leader});
    network.set_frame_filter([&](const Host& source, const Host& destination, const Frame&) {
      const bool is_held = &source == &job && &destination == &leader;
      if (&source == &job) {
        contacted_hosts.insert(&destination);
      }
      held_frame_count += is_held ? 1 : 0;
      return is_held ? FrameAction::kHold : FrameAction::kDeliver;
    });
    auto result = job.call_root(&RootClient::create_volume, CreateVolumeOptions{"job", {kMiB}});
    cluster.advance_time(9s);
    was_answered_in_time = result.is_ready();
    cluster.advance_time(3s);
    network.set_frame_filter({});
    network.release_held_frames();
    return result;
  }

  std::set<const Host*> contacted_hosts;
  int held_frame_count = 0;
  bool was_answered_in_time = false;
};

TEST_F(RootBacklog, MakesAJobWaitOnItsFirstConnection) {
  start_burst();

  EXPECT_OK(create_behind_backlog().wait_for_result());
  EXPECT_EQ(held_frame_count, 1);
}

// The leader reads nothing of the gateway's new session, and the job reaches only that gateway.
TEST_F(RootBacklog, ExtendsTheCallOfAJobWhoseGatewayHasNoSession) {
  SimulatedNode& gateway = cluster.add_node();
  cluster.advance_time(1s);
  start_burst();
  SimulatedClient& job = cluster.add_client({.colocated_node = &gateway});
  const Host& leader = cluster.get_leader(get_root_id());
  network.set_frame_filter([&](const Host& source, const Host& destination, const Frame& frame) {
    const bool is_held =
        &source == &job ? &destination != &gateway
                        : &source == &gateway &&
                              (&destination == &leader || frame.type == FrameType::kProxyRequest);
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  gateway.crash_daemon();

  const auto result = job.call_root(&RootClient::create_volume, CreateVolumeOptions{"job", {kMiB}});
  cluster.advance_time(10s);
  EXPECT_FALSE(result.is_ready());
  network.set_frame_filter({});
  network.release_held_frames();

  EXPECT_OK(result.wait_for_result());
}

TEST_F(RootBacklog, MakesAJobConnectToNoFurtherNodes) {
  for (int count = 0; count < 12; ++count) {
    cluster.add_node();
  }
  cluster.advance_time(2s);
  start_burst();

  EXPECT_OK(create_behind_backlog().wait_for_result());
  EXPECT_LE(contacted_hosts.size(), 5 + 2 * ControlTuning::kOtherNodesPerRound);
}

// A job's attach would wait in the same backlog, for longer than its timeout.
TEST_F(RootBacklog, OfHandshakesMovesTheVolumeLeadersAway) {
  SimulatedNode& leader = cluster.get_leader(get_root_id());
  const VolumeId old_id = create_volume("old", kMiB, leader.get_name()).value().volume_id;
  ASSERT_EQ(&cluster.get_leader(old_id), &leader);
  leader.has_handshake_backlog = true;

  start_burst();

  EXPECT_NE(&cluster.get_leader(old_id), &leader);
  EXPECT_FALSE(leader.get_status(create_volume("new", kMiB, leader.get_name()).value().volume_id));
  EXPECT_EQ(&cluster.get_leader(get_root_id()), &leader);
}

TEST_F(RootBacklog, IsNotAssumedOfAnIdleLeader) {
  EXPECT_OK(create_behind_backlog().wait_for_result());  // Through another node.
  EXPECT_TRUE(was_answered_in_time);
}

}  // namespace
}  // namespace ramvol::sim
