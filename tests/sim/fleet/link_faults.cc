#include "sim/fleet/link_faults.h"

#include <algorithm>

namespace ramvol::sim {
namespace {

constexpr Duration kLoadMeasurementTime = 3s;
constexpr double kCapShare = 0.25;
constexpr double kMinUsedShare = 0.8;
constexpr double kMaxCutStallMs = 3000;

// Returns the rate of the busier direction since the previous call.
double take_link_rate(MachineLink& link, Duration duration) {
  return static_cast<double>(std::max(std::exchange(link.uplink.carried_bytes, 0),
                                      std::exchange(link.downlink.carried_bytes, 0))) /
         to_seconds(duration);
}

// Returns a follower's node of a volume that `node` leads.
SimulatedNode& find_follower_node(Fleet& fleet, SimulatedNode& node) {
  const Job& job = *std::ranges::find_if(fleet.load.get_jobs(), [&](const Job& candidate) {
    return &candidate.writer.get_client() == &fleet.get_client(node);
  });
  return *std::ranges::find_if(fleet.cluster.get_nodes(), [&](const SimulatedNode& candidate) {
    return &candidate != &node && candidate.get_status(job.volume_id);
  });
}

}  // namespace

void run_with_capped_link(Fleet& fleet, SimulatedNode& node,
                          const std::function<void()>& run_scenario) {
  for (SimulatedNode& other_node : fleet.cluster.get_nodes()) {
    other_node.machine_link = fleet.get_client(other_node).machine_link = fleet.add_link();
  }
  fleet.load.get_creating_client().machine_link = fleet.add_link();
  fleet.mark_affected_jobs({&node}, HotLoad::kPeak);
  fleet.mark_jobs_of_reader(fleet.get_client(node));
  FleetReport& report = fleet.report;
  const OperationResults& unaffected = fleet.load.results_by_impact[get_value(Impact::kNone)];
  const std::size_t uncapped_start = unaffected.latencies.size();
  fleet.cluster.advance_time(kLoadMeasurementTime);
  const std::size_t capped_start = unaffected.latencies.size();
  report.set_figure("unaffected_p99_ms_before_cap",
                    unaffected.compute_latency_ms(0.99, uncapped_start));

  MachineLink& link = *node.machine_link;
  const double cap = kCapShare * take_link_rate(link, kLoadMeasurementTime);
  link.set_rate(cap);
  fleet.handovers.emplace();
  const Duration duration = fleet.options.link_fault_duration;
  fleet.cluster.get_scheduler().schedule_after(duration, [&, cap, duration, capped_start] {
    report.set_figure("cap_mb_per_second", cap / 1e6);
    report.set_figure("cap_unused_share", 1 - take_link_rate(link, duration) / cap);
    report.set_figure("cap_dropped_count", link.uplink.dropped_count + link.downlink.dropped_count);
    report.set_figure("unaffected_p99_ms_during_cap",
                      unaffected.compute_latency_ms(0.99, capped_start));
    link.set_rate(fleet.options.link_bytes_per_second);
  });
  run_scenario();
  report.require_at_most("root_handover_count", 1);
  report.require_at_most("max_elections_of_one_volume", 2);  // A handover takes up to two terms.
  report.require_at_most("cap_unused_share", 1 - kMinUsedShare);
  report.require_at_most("unaffected_p99_ms_during_cap",
                         2 * report.figures.at("unaffected_p99_ms_before_cap"));
}

void run_link_cap(Fleet& fleet, SimulatedNode& node) {
  run_with_capped_link(fleet, node, [&] {
    fleet.cluster.advance_time(fleet.options.link_fault_duration + 2s);
    fleet.finish_scenario();
  });
  fleet.require_unchanged_groups();
}

void run_pair_cut(Fleet& fleet, SimulatedNode& node, bool is_one_way) {
  SimulatedNode& peer = find_follower_node(fleet, node);
  fleet.mark_affected_jobs({&node});
  fleet.mark_jobs_of_reader(fleet.get_client(node));
  fleet.mark_jobs_of_reader(fleet.get_client(peer));
  for (const Host* host : std::array<const Host*, 2>{&node, &fleet.get_client(node)}) {
    for (const Host* peer_host : std::array<const Host*, 2>{&peer, &fleet.get_client(peer)}) {
      fleet.cluster.get_network().block_link(*peer_host, *host);
      if (!is_one_way) {
        fleet.cluster.get_network().block_link(*host, *peer_host);
      }
    }
  }
  fleet.cluster.advance_time(fleet.options.link_fault_duration);
  fleet.finish_scenario();
  FleetReport& report = fleet.report;
  for (const char* name : {"affected_max_ms", "unaffected_max_ms", "root_max_ms"}) {
    report.require_at_most(name, kMaxCutStallMs);
  }
  report.require_at_most("max_elections_of_one_volume", 1);
  report.require_at_most("root_election_count", 1);
  report.require_at_most("affected_rebuild_count", 0);
}

}  // namespace ramvol::sim
