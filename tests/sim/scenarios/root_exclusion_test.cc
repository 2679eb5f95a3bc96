// Random partitions, changes of the nodes and recoveries never leave two roots that serve names.
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

// Each of the two sides of the partition has a client, which looks up a name every second.
class ExclusionRun : private RootScenario {
 public:
  explicit ExclusionRun(std::uint64_t seed)
      : RootScenario({.seed = seed, .node_count = 7 + seed % 5, .checks_every_step = false}),
        random_(seed),
        node_sides_(cluster.get_nodes().size()) {
    filter_control_messages([this](const Host&, const Host&, const control::Envelope& envelope) {
      record_answer(envelope.response());
      return FrameAction::kDeliver;
    });
  }

  // Returns the highest epoch that has answered.
  std::uint64_t run_actions() {
    for (int action_count = 0; action_count < 30; ++action_count) {
      start_action();
      const SimulatedTime end_time = cluster.get_time() + random_.draw_duration(1ms, 40s);
      while (cluster.get_time() < end_time) {
        for (SimulatedClient* client : clients_) {
          client->call_root(&RootClient::find_volume, "absent");
        }
        cluster.advance_time(std::min<Duration>(end_time - cluster.get_time(), 1s));
      }
    }
    network.set_frame_filter({});
    return max_epoch_;
  }

 private:
  // Only a lookup gets kNotFound here. The filter runs when the leader sends the answer.
  void record_answer(const control::Response& response) {
    if (response.has_error() && decode_error(response.error()).code == ErrorCode::kNotFound) {
      const std::uint64_t epoch = response.leader_clock().next_sequence() >> kRootEpochShift;
      EXPECT_GE(epoch, max_epoch_) << "time=" << to_seconds(cluster.get_time());
      max_epoch_ = std::max(max_epoch_, epoch);
    }
  }

  void start_action() {
    const std::size_t node_index = random_.draw_index(node_sides_.size());
    const double fraction = random_.draw_fraction();
    if (fraction < 0.3) {
      node_sides_[node_index] = !node_sides_[node_index];
    } else if (fraction < 0.5) {
      std::ranges::generate(node_sides_, [&] { return random_.draw_index(2); });
    } else if (fraction < 0.55) {
      std::ranges::fill(node_sides_, 0);
    } else if (fraction < 0.65) {
      cluster.add_node();
      node_sides_.push_back(random_.draw_index(2));
    } else if (fraction < 0.75) {
      cluster.get_node(node_index).crash_daemon();
    } else {
      start_recovery(random_.draw_index(2));
    }
    apply_partition();
  }

  // A new client knows only the seeds, as a command does.
  void start_recovery(std::size_t side) {
    SimulatedClient& client = cluster.add_client();
    recovery_sides_.emplace_back(&client, side);
    client.call_root(&RootClient::recover_root);
  }

  void apply_partition() {
    network.heal_partitions();
    for (std::size_t index = 0; index < node_sides_.size(); ++index) {
      const SimulatedNode& node = cluster.get_node(index);
      network.partition_hosts(node, *clients_[1 - node_sides_[index]]);
      for (const auto& [client, side] : recovery_sides_) {
        if (side != node_sides_[index]) {
          network.partition_hosts(node, *client);
        }
      }
      for (std::size_t other_index = 0; other_index < index; ++other_index) {
        if (node_sides_[other_index] != node_sides_[index]) {
          network.partition_hosts(node, cluster.get_node(other_index));
        }
      }
    }
  }

  Random random_;
  std::vector<std::size_t> node_sides_;  // 0 or 1, by node index.
  std::array<SimulatedClient*, 2> clients_{&cluster.add_client(), &cluster.add_client()};
  std::vector<std::pair<SimulatedClient*, std::size_t>> recovery_sides_;
  std::uint64_t max_epoch_ = 0;
};

TEST(RootExclusion, NoRootAnswersALookupAfterALaterRootHasAnsweredOne) {
  std::size_t recovered_run_count = 0;
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    recovered_run_count += ExclusionRun(seed).run_actions() > 1 ? 1 : 0;
  }
  EXPECT_GT(recovered_run_count, 0);
}

}  // namespace
}  // namespace ramvol::sim
