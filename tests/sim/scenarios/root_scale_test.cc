// The control plane of a fleet whose volumes are reserved but not written. With
// RAMVOL_SIM_NODE_COUNT=1000 the fleet has the design size.
#include <absl/strings/numbers.h>

#include <cstdlib>
#include <map>

#include "control/encoding.h"
#include "sim/cluster/handovers.h"
#include "sim/scenarios/assertions.h"
#include "sim/scenarios/root_new_nodes.h"
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

// A tenth of 2 GiB and 265 GiB, so that 1,000 segments fit into one address space.
constexpr std::uint64_t kVolumeBytes = 200 * kMiB;
constexpr std::uint64_t kSegmentBytes = 26'500 * kMiB;
constexpr std::size_t kBurstSize = 1000;

class RootScaleTest : public testing::Test {
 protected:
  static std::size_t get_node_count() {
    const char* text = std::getenv("RAMVOL_SIM_NODE_COUNT");
    std::size_t node_count = 0;
    return text != nullptr && absl::SimpleAtoi(text, &node_count) ? node_count : 66;
  }

  RootScaleTest() {
    cluster.get_network().set_frame_filter([this](const Host&, const Host&, const Frame& frame) {
      if (const std::optional<control::Envelope> envelope = parse_envelope(frame)) {
        ++message_count;
        if (envelope->report().has_registration()) {
          ++registrations_by_interval[cluster.get_time() / 100ms];
        }
      }
      return FrameAction::kDeliver;
    });
  }

  PendingResult<VolumeRoute> start_creation(const std::string& name) {
    return client.call_root(&RootClient::create_volume, CreateVolumeOptions{name, {kVolumeBytes}});
  }

  control::ClusterStatus get_status() {
    return client.call_root(&RootClient::get_status).wait_for_result().value();
  }

  // Returns the duration of the slowest burst.
  Duration create_volumes() {
    Duration longest_duration{};
    for (std::size_t first = 0; first < volume_count; first += kBurstSize) {
      const SimulatedTime start_time = cluster.get_time();
      std::vector<PendingResult<VolumeRoute>> results;
      for (std::size_t index = first; index < std::min(first + kBurstSize, volume_count); ++index) {
        results.push_back(start_creation(fmt::format("volume-{}", index)));
      }
      for (const PendingResult<VolumeRoute>& result : results) {
        EXPECT_OK(result.wait_for_result());
      }
      longest_duration = std::max(longest_duration, cluster.get_time() - start_time);
    }
    return longest_duration;
  }

  void print_figure(const char* name, double value) const {
    fmt::print("node_count={} volume_count={} {}={:.3f}\n", node_count, volume_count, name, value);
  }

  const std::size_t node_count = get_node_count();
  const std::size_t volume_count = 36 * node_count;  // Reserves 84% of the segments.
  NewNodes fleet{node_count, 1, 8, kSegmentBytes};
  SimulatedCluster& cluster = fleet.cluster;
  SimulatedClient& client = fleet.add_client(0, node_count);
  std::size_t message_count = 0;
  std::map<std::int64_t, std::size_t> registrations_by_interval;
};

TEST_F(RootScaleTest, IdlesFailsOverAndRebuildsWithConstantLoadPerNode) {
  ASSERT_OK(fleet.init_cluster());
  print_figure("longest_burst_seconds", to_seconds(create_volumes()));
  cluster.advance_time(2s);
  ASSERT_EQ(get_status().healthy_volume_count(), volume_count);

  message_count = 0;
  cluster.advance_time(5s);
  const double message_rate =
      static_cast<double>(message_count) / 5 / static_cast<double>(node_count);
  print_figure("idle_messages_per_node_second", message_rate);
  EXPECT_LE(message_rate, 2.1);

  const std::string leader_name = get_status().root().leader();
  std::ranges::find(fleet.nodes, leader_name, &SimulatedNode::get_name)->kill_anchor();
  const SimulatedTime failure_time = cluster.get_time();
  registrations_by_interval.clear();
  ASSERT_OK(start_creation("after-failover").wait_for_result());
  print_figure("seconds_until_creation", to_seconds(cluster.get_time() - failure_time));
  EXPECT_EQ(get_status().up_node_count(), node_count - 1);
  print_figure("seconds_until_all_nodes_report", to_seconds(cluster.get_time() - failure_time));
  std::size_t peak_count = 0;
  for (const auto& [interval, count] : registrations_by_interval) {
    peak_count = std::max(peak_count, count);
  }
  print_figure("peak_registrations_per_100ms", static_cast<double>(peak_count));
  EXPECT_LE(peak_count, 200);

  const SimulatedTime removal_time = cluster.get_time();
  ASSERT_OK(client.call_root(&RootClient::remove_node, leader_name).wait_for_result());
  ASSERT_TRUE(cluster.poll_until(
      [&] { return get_status().healthy_volume_count() == volume_count + 1; }, 5s));
  print_figure("seconds_to_rebuild", to_seconds(cluster.get_time() - removal_time));
}

// Each registration costs a handshake and an inventory, which would delay a busy leader further.
TEST_F(RootTest, NodesKeepTheirSessionsWithALeaderThatAnswersLate) {
  ASSERT_TRUE(wait_until_settled());
  std::size_t registration_count = 0;
  filter_control_messages([&](const Host&, const Host&, const control::Envelope& envelope) {
    registration_count += envelope.report().has_registration() ? 1 : 0;
    return envelope.has_command() ? FrameAction::kHold : FrameAction::kDeliver;
  });
  cluster.advance_time(4500ms);
  EXPECT_EQ(registration_count, 0);
  cluster.advance_time(3s);  // Now the connection itself is suspect.
  EXPECT_EQ(registration_count, cluster.get_nodes().size());
  network.set_frame_filter({});
  network.release_held_frames();
  EXPECT_TRUE(wait_until_settled());
}

class RootOverloadTest : public testing::Test {
 protected:
  void start_cluster(std::size_t node_count) {
    fleet.emplace(node_count, 1, node_count, 1 * kGiB);
    ASSERT_OK(fleet->init_cluster());
    fleet->cluster.advance_time(1s);
  }

  std::vector<PendingResult<VolumeRoute>> start_creations(const std::string& prefix,
                                                          std::size_t volume_count) {
    SimulatedClient& client = fleet->add_client(0, 3);
    std::vector<PendingResult<VolumeRoute>> results;
    results.reserve(volume_count);
    for (std::size_t index = 0; index < volume_count; ++index) {
      results.push_back(
          client.call_root(&RootClient::create_volume,
                           CreateVolumeOptions{fmt::format("{}-{}", prefix, index), {1 * kMiB}}));
    }
    return results;
  }

  control::VolumeSummary get_root_summary() {
    return fleet->add_client(0, 3).call_root(&RootClient::get_status).wait_for_result()->root();
  }

  std::optional<NewNodes> fleet;
};

TEST_F(RootOverloadTest, ABurstWaitsBeyondItsTimeoutAndAnotherClientPassesIt) {
  start_cluster(7);
  SimulatedCluster& cluster = fleet->cluster;
  const control::VolumeSummary root = get_root_summary();
  const auto leader = std::ranges::find(fleet->nodes, root.leader(), &SimulatedNode::get_name);
  for (const SimulatedNode& node : fleet->nodes) {
    cluster.get_network().set_link_rate(*leader, node, 50e3);
  }
  report_followers_as_slow(cluster.get_network());
  std::size_t registration_count = 0;
  cluster.get_network().set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
    const std::optional<control::Envelope> envelope = parse_envelope(frame);
    registration_count += envelope && envelope->report().has_registration() ? 1 : 0;
    return FrameAction::kDeliver;
  });

  const SimulatedTime start_time = cluster.get_time();
  const auto results = start_creations("burst", 900);
  cluster.advance_time(500ms);
  EXPECT_OK(start_creations("job", 1).front().wait_for_result());
  EXPECT_LT(cluster.get_time() - start_time, 7s);
  for (const PendingResult<VolumeRoute>& result : results) {
    EXPECT_OK(result.wait_for_result());
  }
  EXPECT_GT(cluster.get_time() - start_time, RootClientOptions{}.operation_timeout + 1s);
  EXPECT_EQ(registration_count, 0);
  EXPECT_EQ(get_root_summary().raft_term(), root.raft_term());
  cluster.get_network().set_frame_filter({});
}

TEST_F(RootOverloadTest, CreationsThatCannotBePlacedDoNotHoldUpTheQueue) {
  start_cluster(3);
  const std::size_t follower_index = get_root_summary().leader() == "node-0" ? 1 : 0;
  fleet->nodes[follower_index].pause_host();
  fleet->cluster.advance_time(4s);
  const SimulatedTime start_time = fleet->cluster.get_time();
  for (const PendingResult<VolumeRoute>& result : start_creations("burst", 300)) {
    EXPECT_ERROR(result.wait_for_result(), ErrorCode::kNoQuorum);
  }
  EXPECT_LT(fleet->cluster.get_time() - start_time, 9s);
}

TEST_F(RootOverloadTest, CreationsThatCannotBePlacedDoNotHoldUpAGateway) {
  start_cluster(3);
  const std::string leader_name = get_root_summary().leader();
  fleet->nodes[leader_name == "node-0" ? 1 : 0].pause_host();
  fleet->cluster.advance_time(4s);
  SimulatedClient& client =
      fleet->cluster.add_client({.root_client = {.seed_addresses = {fleet->nodes[0].get_address(),
                                                                    fleet->nodes[2].get_address()}},
                                 .colocated_node = &fleet->nodes[leader_name == "node-2" ? 1 : 2]});
  std::vector<PendingResult<VolumeRoute>> results;
  results.reserve(300);
  for (int index = 0; index < 300; ++index) {
    results.push_back(client.call_root(&RootClient::create_volume,
                                       CreateVolumeOptions{fmt::format("{}", index), {kMiB}}));
  }

  fleet->cluster.advance_time(9s);

  EXPECT_TRUE(std::ranges::all_of(results, &PendingResult<VolumeRoute>::is_ready));
}

}  // namespace
}  // namespace ramvol::sim
