#include "sim/fleet/fleet.h"

#include <algorithm>

#include "base/error.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "sim/cluster/root_agreement.h"
#include "sim/fleet/hot_volume.h"

namespace ramvol::sim {
namespace {

constexpr VolumeId kRootId = get_root_volume_id(1);
constexpr Duration kWarmUpTime = 3s;
constexpr Duration kLatency = 100us;  // One way.
constexpr Duration kRestartDelay = 30ms;

ClusterOptions make_cluster_options(const FleetOptions& options) {
  const double node_bytes =
      static_cast<double>(options.volume_bytes * options.volume_count * kReplicaCount) /
      static_cast<double>(options.node_count);
  const auto segment_bytes = static_cast<std::size_t>(node_bytes / options.fill_share);
  return {.seed = options.seed,
          .node_count = options.node_count,
          .segment_bytes = divide_rounding_up(segment_bytes, kPageSize) * kPageSize,
          .node_cache = make_shared_slab_options(),
          .has_root = true,
          .control_tuning = options.control_tuning,
          .failure_domain_count = options.rack_count,
          .network = {.min_latency = kLatency,
                      .max_latency = kLatency,
                      .bytes_per_second = options.link_bytes_per_second,
                      .host_bytes_per_second = options.link_bytes_per_second,
                      .coalescing_time = 10us},
          .restart_delay = kRestartDelay,
          .max_start_delay = 1s,
          .checks_every_step = false};
}

}  // namespace

void FleetReport::require_at_most(const std::string& name, double limit) {
  if (figures.at(name) > limit) {
    failures.push_back(fmt::format("{}={} exceeds {}", name, figures.at(name), limit));
  }
}

Fleet::Fleet(const FleetOptions& options)
    : options(options), cluster(make_cluster_options(options)) {
  for (const Job& job : load.get_jobs()) {
    unstored_pages.stored_keys[job.volume_id] = {.page_number = load.get_stored_page_number()};
  }
  cluster.get_network().set_packet_editor(
      std::bind_front(&UnstoredPages::edit_packet, &unstored_pages));
  if (options.prints_progress) {
    print_progress();
  }
  cluster.advance_time(kWarmUpTime);
  start_positions_ = collect_positions();
  start_root_log_index_ = get_root_log_index();
  start_time_ = cluster.get_time();
  traffic_meter_.emplace(cluster);
}

control::ClusterStatus Fleet::get_status() {
  const auto status =
      cluster.get_operator_client().call_root(&RootClient::get_status).wait_for_result();
  if (!status) {
    cluster.get_scheduler().report_violation("no status: {}", format_error(status.error()));
  }
  return *status;
}

SimulatedNode& Fleet::get_root_leader() {
  return *std::ranges::find(cluster.get_nodes(), get_status().root().leader(), &Host::get_name);
}

SimulatedNode& Fleet::draw_plain_node() {
  while (true) {
    if (SimulatedNode& node = random.draw_element(cluster.get_nodes()); !node.get_status(kRootId)) {
      return node;
    }
  }
}

SimulatedClient& Fleet::get_client(const SimulatedNode& node) {
  const auto& nodes = cluster.get_nodes();
  return load.get_client(std::ranges::find(nodes, node.get_name(), &Host::get_name) -
                         nodes.begin());
}

MachineLink* Fleet::add_link() {
  links.emplace_back().set_rate(options.link_bytes_per_second);
  return &links.back();
}

void Fleet::mark_affected_jobs(const Nodes& nodes, HotLoad hot_load) {
  std::map<VolumeId, std::size_t> replica_counts;
  for (const SimulatedNode* node : nodes) {
    for (const VolumeId volume_id : node->get_data_plane()->list_volumes()) {
      ++replica_counts[volume_id];
    }
  }
  for (Job& job : load.get_jobs()) {
    const std::size_t count = replica_counts[job.volume_id];
    job.impact = count == 0                   ? Impact::kNone
                 : count <= kReplicaCount / 2 ? Impact::kMinority
                                              : Impact::kInterrupted;
  }
  load.start_hot_load(hot_load);
}

void Fleet::mark_jobs_of_reader(const SimulatedClient& client) {
  for (Job& job : load.get_jobs()) {
    if (&job.reader.get_client() == &client) {
      job.impact = Impact::kMinority;
    }
  }
}

Duration Fleet::wait_for_status(const std::function<bool(const control::ClusterStatus&)>& condition,
                                Duration timeout) {
  const SimulatedTime start_time = cluster.get_time();
  control::ClusterStatus status;
  if (!cluster.poll_until([&] { return condition(status = get_status()); }, timeout)) {
    cluster.get_scheduler().report_violation(
        "after timeout={} s: up_node_count={} healthy_volume_count={} blocked_reason=\"{}\" "
        "upgrade_reason=\"{}\"",
        to_seconds(timeout), status.up_node_count(), status.healthy_volume_count(),
        status.rebuild().blocked_reason(), status.upgrade().reason());
  }
  return cluster.get_time() - start_time;
}

void Fleet::report_traffic() {
  const double seconds = to_seconds(cluster.get_time() - start_time_);
  const double node_seconds = seconds * static_cast<double>(options.node_count);
  NodeTraffic total;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    total.sent_frame_count += traffic_meter_->get_traffic(node).sent_frame_count;
    total.sent_bytes += traffic_meter_->get_traffic(node).sent_bytes;
  }
  const NodeTraffic root = traffic_meter_->get_traffic(get_root_leader());
  const auto report_rate = [&](const std::string& name, std::uint64_t count) {
    report.set_figure(name + "_per_node_second", static_cast<double>(count) / node_seconds);
  };
  report.set_figure("measured_seconds", seconds);
  report_rate("sent_frames", total.sent_frame_count);
  report_rate("sent_bytes", total.sent_bytes);
  report_rate("root_received_frames", root.control_frame_count);
  report_rate("root_received_bytes", root.control_bytes);
  report_rate("root_log_entries", get_root_log_index() - start_root_log_index_);
  report.set_figure("root_peak_frames_per_100ms", root.peak_control_frame_count);
  report_connections();
}

// Root voters are left out: the leader has a connection to every node.
void Fleet::report_connections() {
  std::vector<std::size_t> counts;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.has_anchor() && !node.get_status(kRootId)) {
      counts.push_back(std::ranges::count_if(
          Network::list_connected_hosts(node),
          [](const Host* host) { return dynamic_cast<const SimulatedNode*>(host) != nullptr; }));
    }
  }
  std::ranges::sort(counts);
  report.set_figure("node_connections_median", counts[counts.size() / 2]);
  report.set_figure("node_connections_max", counts.back());
}

void Fleet::finish_scenario() {
  report_group_changes();
  report_operations("unaffected", load.results_by_impact[get_value(Impact::kNone)]);
  report_operations("affected", load.results_by_impact[get_value(Impact::kMinority)]);
  report_operations("root", load.root_results);
  report.set_figure("root_refused_creation_count", load.refused_creation_count);
  load.finish_load();
  for (const OperationResults* results :
       {&load.results_by_impact[get_value(Impact::kNone)],
        &load.results_by_impact[get_value(Impact::kMinority)], &load.root_results,
        &load.burst_results, &load.takeover_results}) {
    if (!results->errors.empty()) {
      report.failures.push_back(fmt::format("error_count={}, first: {}", results->errors.size(),
                                            format_error(results->errors.front())));
    }
  }
  report_reservations();
  check_agreement();
}

void Fleet::require_unchanged_groups() {
  for (const char* name :
       {"root_election_count", "affected_election_count", "affected_rebuild_count"}) {
    report.require_at_most(name, 0);
  }
}

void Fleet::print_progress() {
  fmt::print(stderr, "simulated_seconds={:.0f}\r", to_seconds(cluster.get_time()));
  cluster.get_scheduler().schedule_after(1s, [this] { print_progress(); });
}

std::map<VolumeId, Fleet::GroupPosition> Fleet::collect_positions() {
  std::map<VolumeId, GroupPosition> positions;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    const DataPlane* data_plane = node.get_data_plane();
    for (const VolumeId volume_id :
         data_plane != nullptr ? data_plane->list_volumes() : std::vector<VolumeId>()) {
      const ReplicaStatus status = data_plane->get_status(volume_id).value();
      GroupPosition& position = positions[volume_id];
      position = {std::max(position.raft_term, status.raft_term),
                  std::max(position.configuration_version, status.configuration.version)};
    }
  }
  return positions;
}

LogIndex Fleet::get_root_log_index() {
  return get_root_leader().get_data_plane()->get_usage(kRootId).value().applied_index;
}

void Fleet::report_group_changes() {
  const std::map<VolumeId, GroupPosition> positions = collect_positions();
  const auto count_elections = [&](VolumeId volume_id) {
    return static_cast<double>(get_value(positions.at(volume_id).raft_term) -
                               get_value(start_positions_.at(volume_id).raft_term));
  };
  const auto count_handovers = [&](VolumeId volume_id) {
    return static_cast<double>(handovers ? handovers->get_count(volume_id) : 0);
  };
  report.set_figure("root_handover_count", count_handovers(kRootId));
  report.set_figure("root_election_count", count_elections(kRootId) - count_handovers(kRootId));
  for (const Job& job : load.get_jobs()) {
    const double handover_count = job.impact != Impact::kNone ? count_handovers(job.volume_id) : 0;
    report.figures["affected_handover_count"] += handover_count;
    const bool is_rebuilt = positions.at(job.volume_id).configuration_version !=
                            start_positions_.at(job.volume_id).configuration_version;
    double& max_election_count = report.figures["max_elections_of_one_volume"];
    max_election_count = std::max(max_election_count, count_elections(job.volume_id));
    for (const bool is_affected : {false, true}) {
      const std::string prefix = is_affected ? "affected" : "unaffected";
      const double weight = (job.impact != Impact::kNone) == is_affected ? 1 : 0;
      report.figures[prefix + "_volume_count"] += weight;
      report.figures[prefix + "_election_count"] +=
          weight * (count_elections(job.volume_id) - handover_count);
      report.figures[prefix + "_rebuild_count"] += is_rebuilt ? weight : 0;
    }
  }
  report.require_at_most("unaffected_election_count", 0);
  report.require_at_most("unaffected_rebuild_count", 0);
}

void Fleet::report_operations(const std::string& prefix, const OperationResults& results) {
  report.set_figure(prefix + "_operation_count", results.latencies.size());
  report.set_figure(prefix + "_error_count", results.errors.size());
  report.set_figure(prefix + "_p99_ms", results.compute_latency_ms(0.99));
  report.set_figure(prefix + "_max_ms", results.compute_latency_ms(1));
}

// A node refuses a replica whose reservation exceeds its capacity, so a refusal is an overflow.
void Fleet::report_reservations() {
  double max_share = 0;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.has_anchor()) {
      const SegmentUsage usage = node.get_data_plane()->get_segment_usage();
      max_share = std::max(max_share, static_cast<double>(usage.reserved_bytes) /
                                          static_cast<double>(usage.segment_bytes));
    }
  }
  report.set_figure("segment_max_reserved_share", max_share);
  report.set_figure("segment_overflow_count", traffic_meter_->get_failed_creation_count());
  report.require_at_most("segment_overflow_count", 0);
}

void Fleet::check_agreement() {
  std::string disagreement;
  const auto has_agreement = [&] {
    cluster.check_replicas();
    return (disagreement = find_root_disagreement(cluster)).empty();
  };
  if (!cluster.poll_until(has_agreement, 5s, 1s)) {
    report.failures.push_back("the root and the groups disagree: " + disagreement);
  }
  if (const Result<void> result = cluster.check_consistency(); !result) {
    report.failures.push_back(result.error().message);
  }
}

}  // namespace ramvol::sim
