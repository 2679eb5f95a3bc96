// A simulated fleet under load, with what all of its scenarios measure and check.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/cluster/handovers.h"
#include "sim/fleet/job_load.h"
#include "sim/fleet/traffic_meter.h"
#include "sim/fleet/unstored_pages.h"

namespace ramvol::sim {

struct FleetReport {
  std::map<std::string, double> figures;
  std::vector<std::string> failures;  // Each describes one broken requirement.

  void set_figure(const std::string& name, auto value) {
    figures[name] = static_cast<double>(value);
  }
  // Adds a failure if the figure exceeds `limit`.
  void require_at_most(const std::string& name, double limit);
};

using Nodes = std::vector<SimulatedNode*>;

class Fleet {
 public:
  // Returns once every volume is attached and the load has run for a renewal interval.
  explicit Fleet(const FleetOptions& options);

  control::ClusterStatus get_status();
  SimulatedNode& get_root_leader();
  // Returns a node that has no replica of the root group.
  SimulatedNode& draw_plain_node();

  SimulatedClient& get_client(const SimulatedNode& node);
  // Returns a link with the fleet's rate, which lives as long as the cluster.
  MachineLink* add_link();

  // Sets the impact of every job, for a fault of `nodes`.
  void mark_affected_jobs(const Nodes& nodes, HotLoad hot_load = HotLoad::kLimited);
  // Also counts the jobs that `client` reads as affected.
  void mark_jobs_of_reader(const SimulatedClient& client);

  // Runs the simulation until the root's status satisfies `condition`, and returns how long that
  // took. A timeout is a violation.
  Duration wait_for_status(const std::function<bool(const control::ClusterStatus&)>& condition,
                           Duration timeout);

  // Reports the traffic since the constructor returned, and the present connections.
  void report_traffic();

  // Ends the load, and reports the operations, elections and rebuilds. Requires no error on a
  // volume that was not interrupted, no election and no rebuild of an unaffected volume, no full
  // segment, agreement of the root and the groups, and linearizable histories.
  void finish_scenario();

  // After finish_scenario(): requires no election and no rebuild of any group.
  void require_unchanged_groups();

  const FleetOptions options;
  std::deque<MachineLink> links;
  Random random{options.seed};
  UnstoredPages unstored_pages;
  SimulatedCluster cluster;
  JobLoad load{cluster, options};
  FleetReport report;
  // If set, the handovers of the root group and of affected volumes do not count as elections.
  std::optional<HandoverCounter> handovers;

 private:
  struct GroupPosition {
    RaftTerm raft_term{};
    std::uint64_t configuration_version = 0;
  };

  void print_progress();
  [[nodiscard]] std::map<VolumeId, GroupPosition> collect_positions();
  [[nodiscard]] LogIndex get_root_log_index();
  void report_connections();
  void report_group_changes();
  void report_operations(const std::string& prefix, const OperationResults& results);
  void report_reservations();
  void check_agreement();

  std::optional<TrafficMeter> traffic_meter_;
  SimulatedTime start_time_{};
  LogIndex start_root_log_index_ = 0;
  std::map<VolumeId, GroupPosition> start_positions_;
};

}  // namespace ramvol::sim
