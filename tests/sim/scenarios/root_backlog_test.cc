// A new client of a root leader that has a backlog, and so is late with its handshake. Below
// kGatewayFeatureLevel, every client connects to the leader.
#include <set>

#include "sim/scenarios/root_scenario.h"
#include "wire/frame_type.h"

namespace ramvol::sim {
namespace {

class RootBacklog : public testing::Test, protected RootScenario {
 protected:
  explicit RootBacklog(std::uint32_t feature_level = kGatewayFeatureLevel - 1)
      : RootScenario({.node_count = 7, .feature_level = feature_level}) {}

  // Keeps more requests open than the leader works on, until the test ends.
  void start_burst() {
    ASSERT_OK(create_volume("volume"));
    network.set_latency(40ms);
    // The client of the leader's own machine connects to it directly at every feature level.
    const bool has_gateways = cluster.get_options().feature_level >= kGatewayFeatureLevel;
    SimulatedClient& client = cluster.add_client(
        {.colocated_node = has_gateways ? &cluster.get_leader(get_root_id()) : nullptr});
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

  // Starts a creation of which the leader reads nothing for `delay`.
  PendingResult<VolumeRoute> create_behind_backlog(Duration delay = 12s) {
    SimulatedClient& job = cluster.add_client();
    const Host& leader = cluster.get_leader(get_root_id());
    network.set_frame_filter([&](const Host& source, const Host& destination, const Frame& frame) {
      const bool is_held =
          &source == &job && (&destination == &leader ||
                              (holds_proxy_requests && frame.type == FrameType::kProxyRequest));
      if (&source == &job) {
        contacted_hosts.insert(&destination);
      }
      held_frame_count += is_held ? 1 : 0;
      return is_held ? FrameAction::kHold : FrameAction::kDeliver;
    });
    auto result = job.call_root(&RootClient::create_volume, CreateVolumeOptions{"job", {kMiB}});
    cluster.advance_time(9s);
    was_answered_in_time = result.is_ready();
    cluster.advance_time(delay - 9s);
    network.set_frame_filter({});
    network.release_held_frames();
    return result;
  }

  std::set<const Host*> contacted_hosts;
  bool holds_proxy_requests = false;
  int held_frame_count = 0;
  bool was_answered_in_time = false;
};

TEST_F(RootBacklog, MakesAJobWaitOnItsFirstConnection) {
  start_burst();

  EXPECT_OK(create_behind_backlog().wait_for_result());
  EXPECT_EQ(held_frame_count, 1);
}

TEST_F(RootBacklog, DISABLED_FailsNoJobThatWaitsForOverAMinute) {
  holds_proxy_requests = true;  // A connection through another node waits in the same backlog.
  start_burst();

  EXPECT_OK(create_behind_backlog(70s).wait_for_result());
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

class RootBacklogAtLevel : public RootBacklog, public testing::WithParamInterface<std::uint32_t> {
 protected:
  RootBacklogAtLevel() : RootBacklog(GetParam()) {}
};

// A job's attach would wait in the same backlog, for longer than its timeout.
TEST_P(RootBacklogAtLevel, OfHandshakesMovesTheVolumeLeadersAway) {
  SimulatedNode& leader = cluster.get_leader(get_root_id());
  const VolumeId old_id = create_volume("old", kMiB, leader.get_name()).value().volume_id;
  ASSERT_EQ(&cluster.get_leader(old_id), &leader);
  leader.has_handshake_backlog = true;

  start_burst();

  EXPECT_NE(&cluster.get_leader(old_id), &leader);
  EXPECT_FALSE(leader.get_status(create_volume("new", kMiB, leader.get_name()).value().volume_id));
  EXPECT_EQ(&cluster.get_leader(get_root_id()), &leader);
}

TEST_P(RootBacklogAtLevel, IsNotAssumedOfAnIdleLeader) {
  EXPECT_OK(create_behind_backlog().wait_for_result());  // Through another node.
  EXPECT_TRUE(was_answered_in_time);
}

INSTANTIATE_TEST_SUITE_P(Levels, RootBacklogAtLevel,
                         testing::Values(kGatewayFeatureLevel - 1, kGatewayFeatureLevel));

}  // namespace
}  // namespace ramvol::sim
