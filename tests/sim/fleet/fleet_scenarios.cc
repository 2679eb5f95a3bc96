#include "sim/fleet/fleet_scenarios.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "sim/fleet/hot_volume.h"
#include "sim/fleet/link_faults.h"

namespace ramvol::sim {
namespace {

constexpr Duration kPauseDuration = 12s;
constexpr Duration kFailoverTime = 5s;  // Its stalls do not count as the latency before a rebuild.
constexpr double kMaxTakeoverMs = 10'000;
constexpr double kMaxCreationMs = 3000;  // While the root fails over.
constexpr std::size_t kBurstCreationsPerNode = 30;

// Reports the share of node pairs whose loss would take the majority of some volume.
void report_shared_pairs(Fleet& fleet) {
  std::set<std::pair<Incarnation, Incarnation>> pairs;
  for (const auto& [volume_id, volume] : fleet.cluster.get_volumes()) {
    for (const Member& first : volume.route.configuration.get_members()) {
      for (const Member& second : volume.route.configuration.get_members()) {
        if (first.incarnation != second.incarnation) {
          pairs.emplace(first.incarnation, second.incarnation);
        }
      }
    }
  }
  const std::size_t node_count = fleet.options.node_count;
  fleet.report.set_figure(
      "shared_pair_share",
      static_cast<double>(pairs.size()) / static_cast<double>(node_count * (node_count - 1)));
}

void run_without_fault(Fleet& fleet) {
  fleet.cluster.advance_time(5s);
  fleet.report_traffic();
  report_shared_pairs(fleet);
  fleet.finish_scenario();
  fleet.report.require_at_most("root_election_count", 0);
}

void run_upgrade(Fleet& fleet, Duration duration) {
  for (Job& job : fleet.load.get_jobs()) {
    job.impact = Impact::kMinority;
  }
  const double nodes_per_second =
      static_cast<double>(fleet.options.node_count) / to_seconds(duration);
  const auto upgrade_id =
      fleet.cluster.get_operator_client()
          .call_root(&RootClient::start_upgrade, "/opt/new/ramvold", nodes_per_second)
          .wait_for_result();
  if (!upgrade_id) {
    throw Violation("cannot start the upgrade: " + format_error(upgrade_id.error()));
  }
  const Duration elapsed = fleet.wait_for_status(
      [](const auto& status) { return status.upgrade().state() == control::UPGRADE_DONE; },
      2 * duration);
  fleet.report.set_figure("upgrade_seconds", to_seconds(elapsed));
  fleet.report.set_figure("upgrade_missed_node_count",
                          std::ranges::count_if(fleet.cluster.get_nodes(), [](const auto& node) {
                            return node.get_info().generation != 2;
                          }));
  fleet.report_traffic();
  fleet.finish_scenario();
  fleet.report.require_at_most("upgrade_missed_node_count", 0);
  fleet.require_unchanged_groups();
}

void run_capped_upgrade(Fleet& fleet) {
  run_with_capped_link(fleet, fleet.draw_plain_node(),
                       [&] { run_upgrade(fleet, fleet.options.link_fault_duration); });
}

// The paused client's clock is frozen, so that only the daemons can refuse its stale writes.
void run_pause(Fleet& fleet, const Nodes& nodes, SimulatedClient* client = nullptr) {
  fleet.mark_affected_jobs(nodes);
  std::vector<Job*> jobs_without_majority;
  for (Job& job : fleet.load.get_jobs()) {
    if (&job.writer.get_client() == client) {
      job.impact = Impact::kInterrupted;
      fleet.load.start_takeover(job);
    } else if (job.impact == Impact::kInterrupted) {
      jobs_without_majority.push_back(&job);
    }
  }
  for (SimulatedNode* node : nodes) {
    node->pause_host();
  }
  if (client != nullptr) {
    client->pause_host(ClockMode::kFrozen);
  }
  fleet.cluster.advance_time(kPauseDuration);

  fleet.load.write_through_former_writers();
  for (SimulatedNode* node : nodes) {
    node->resume_host();
  }
  if (client != nullptr) {
    client->resume_host();
  }
  for (Job* job : jobs_without_majority) {
    fleet.load.start_takeover(*job);
  }
  // Past the time at which the nodes would have been declared dead.
  fleet.cluster.advance_time(fleet.options.control_tuning.dead_timeout - kPauseDuration + 2s);
  fleet.report_traffic();
  fleet.finish_scenario();

  FleetReport& report = fleet.report;
  report.set_figure("lost_majority_volume_count", jobs_without_majority.size());
  report.set_figure("takeover_count", fleet.load.takeover_results.latencies.size());
  report.set_figure("takeover_max_ms", fleet.load.takeover_results.compute_latency_ms(1));
  report.set_figure("stale_write_refused_count", fleet.load.former_writer_results.errors.size());
  report.set_figure("stale_write_accepted_count",
                    fleet.load.former_writer_results.latencies.size());
  report.require_at_most("takeover_max_ms", kMaxTakeoverMs);
  report.require_at_most("stale_write_accepted_count", 0);
  report.require_at_most("affected_rebuild_count", 0);
}

void run_writer_pause(Fleet& fleet, bool pauses_daemon) {
  const std::size_t index = fleet.random.draw_index(fleet.options.node_count);
  run_pause(fleet, pauses_daemon ? Nodes{&fleet.cluster.get_node(index)} : Nodes{},
            &fleet.load.get_client(index));
}

void run_mass_pause(Fleet& fleet) {
  Nodes nodes;
  while (nodes.size() * 20 < fleet.options.node_count) {
    if (SimulatedNode* node = &fleet.draw_plain_node(); std::ranges::count(nodes, node) == 0) {
      nodes.push_back(node);
    }
  }
  run_pause(fleet, nodes);
}

void report_copied_bytes(FleetReport& report, const std::string& role,
                         const UnstoredPages::BytesByHost& bytes_by_host) {
  std::uint64_t total_bytes = 0;
  std::uint64_t max_bytes = 0;
  for (const auto& [host, copied_bytes] : bytes_by_host) {
    total_bytes += copied_bytes;
    max_bytes = std::max(max_bytes, copied_bytes);
  }
  report.set_figure("rebuild_gb", static_cast<double>(total_bytes) / 1e9);
  report.set_figure("rebuild_busiest_" + role + "_gb", static_cast<double>(max_bytes) / 1e9);
  report.set_figure("rebuild_" + role + "_count", bytes_by_host.size());
}

void run_loss(Fleet& fleet, const Nodes& nodes, AnchorLoss loss) {
  FleetReport& report = fleet.report;
  fleet.mark_affected_jobs(nodes);
  const SimulatedTime loss_time = fleet.cluster.get_time();
  const auto report_elapsed = [&](const std::string& name) {
    report.set_figure(name, to_seconds(fleet.cluster.get_time() - loss_time));
  };
  for (SimulatedNode* node : nodes) {
    node->kill_anchor(loss);
  }
  fleet.wait_for_status(
      [&](const auto& status) {
        return status.up_node_count() + nodes.size() == fleet.options.node_count;
      },
      15s);
  report_elapsed("seconds_until_status_is_current");
  fleet.report_traffic();

  fleet.cluster.advance_time(
      std::max<Duration>(loss_time + kFailoverTime - fleet.cluster.get_time(), 0s));
  const OperationResults& results = fleet.load.results_by_impact[get_value(Impact::kMinority)];
  const std::size_t failover_end = results.latencies.size();
  fleet.wait_for_status([](const auto& status) { return status.dead_node_count() > 0; }, 30s);
  report_elapsed("seconds_until_dead");
  const std::size_t rebuild_start = results.latencies.size();
  const Duration rebuild_time = fleet.wait_for_status(
      [](const auto& status) {
        return status.degraded_volume_count() + status.unavailable_volume_count() +
                   status.rebuild().active_count() + status.rebuild().waiting_count() ==
               0;
      },
      10min);
  report.set_figure("rebuild_seconds", to_seconds(rebuild_time));
  report.set_figure("affected_p99_ms_before_rebuild",
                    results.compute_latency_ms(0.99, failover_end, rebuild_start));
  report.set_figure("affected_p99_ms_during_rebuild",
                    results.compute_latency_ms(0.99, rebuild_start));
  report_copied_bytes(report, "source", fleet.unstored_pages.sent_bytes);
  report_copied_bytes(report, "target", fleet.unstored_pages.received_bytes);
  fleet.finish_scenario();
}

// The rack of the root leader, so that the root fails over at the same time.
void run_rack_loss(Fleet& fleet) {
  const std::string rack = fleet.get_root_leader().get_info().failure_domain;
  Nodes nodes;
  for (SimulatedNode& node : fleet.cluster.get_nodes()) {
    if (node.get_info().failure_domain == rack) {
      nodes.push_back(&node);
    }
  }
  run_loss(fleet, nodes, AnchorLoss::kPowerLoss);
}

void fail_node(Fleet& fleet, SimulatedNode& node, bool is_pause) {
  is_pause ? run_pause(fleet, {&node}) : run_loss(fleet, {&node}, AnchorLoss::kKill);
}

void run_root_failure(Fleet& fleet, bool is_pause) {
  fail_node(fleet, fleet.get_root_leader(), is_pause);
  fleet.report.require_at_most("root_max_ms", kMaxCreationMs);
}

// The root leader fails once it has answered a third of the burst.
void run_root_failure_in_burst(Fleet& fleet, bool is_pause) {
  const std::size_t creation_count = kBurstCreationsPerNode * fleet.options.node_count;
  SimulatedNode& leader = fleet.get_root_leader();
  const OperationResults& results = fleet.load.burst_results;
  fleet.load.start_creation_burst(kBurstCreationsPerNode);
  if (!fleet.cluster.wait_until([&] { return results.latencies.size() * 3 >= creation_count; },
                                1min)) {
    throw Violation(fmt::format("only {} creations of the burst ended", results.latencies.size()));
  }
  fleet.report.set_figure("burst_open_count_at_failure", creation_count - results.latencies.size());
  fail_node(fleet, leader, is_pause);
  fleet.report.set_figure("burst_created_count", results.latencies.size());
  fleet.report.set_figure("burst_max_ms", results.compute_latency_ms(1));
}

struct Scenario {
  std::string_view name;
  void (*run)(Fleet& fleet);
  bool delays_payloads = false;  // An operation may then wait until the fault ends.
};

constexpr auto kScenarios = std::to_array<Scenario>({
    {"steady", run_without_fault},
    {"hot-volume", run_hot_volume},
    {"pause-daemon", [](Fleet& fleet) { run_pause(fleet, {&fleet.draw_plain_node()}); }},
    {"pause-writer", [](Fleet& fleet) { run_writer_pause(fleet, /*pauses_daemon=*/false); }},
    {"pause-both", [](Fleet& fleet) { run_writer_pause(fleet, /*pauses_daemon=*/true); }},
    {"pause-root", [](Fleet& fleet) { run_root_failure(fleet, /*is_pause=*/true); }},
    {"burst-pause-root", [](Fleet& fleet) { run_root_failure_in_burst(fleet, /*is_pause=*/true); }},
    {"pause-5-percent", run_mass_pause},
    {"lose-node",
     [](Fleet& fleet) { run_loss(fleet, {&fleet.draw_plain_node()}, AnchorLoss::kPowerLoss); }},
    {"lose-root", [](Fleet& fleet) { run_root_failure(fleet, /*is_pause=*/false); }},
    {"burst-lose-root", [](Fleet& fleet) { run_root_failure_in_burst(fleet, /*is_pause=*/false); }},
    {"lose-rack", run_rack_loss},
    {"cap-node", [](Fleet& fleet) { run_link_cap(fleet, fleet.draw_plain_node()); }, true},
    {"cap-root", [](Fleet& fleet) { run_link_cap(fleet, fleet.get_root_leader()); }, true},
    {"cap-upgrade", run_capped_upgrade, true},
    {"cut-pair",
     [](Fleet& fleet) { run_pair_cut(fleet, fleet.draw_plain_node(), /*is_one_way=*/false); }},
    {"cut-one-way",
     [](Fleet& fleet) { run_pair_cut(fleet, fleet.draw_plain_node(), /*is_one_way=*/true); }},
    {"cut-root",
     [](Fleet& fleet) { run_pair_cut(fleet, fleet.get_root_leader(), /*is_one_way=*/false); }},
    {"upgrade-1min", [](Fleet& fleet) { run_upgrade(fleet, 1min); }},
    {"upgrade-10min", [](Fleet& fleet) { run_upgrade(fleet, 10min); }},
});

}  // namespace

std::vector<std::string> list_fleet_scenarios() {
  std::vector<std::string> names;
  names.reserve(kScenarios.size());
  for (const Scenario& scenario : kScenarios) {
    names.emplace_back(scenario.name);
  }
  return names;
}

FleetReport run_fleet_scenario(const std::string& name, FleetOptions options) {
  const Scenario& scenario = *std::ranges::find(kScenarios, name, &Scenario::name);
  if (scenario.delays_payloads) {
    options.max_operation_duration += options.link_fault_duration;
  }
  try {
    Fleet fleet(options);
    scenario.run(fleet);
    return fleet.report;
  } catch (const Violation& violation) {
    return {.failures = {violation.what()}};
  }
}

}  // namespace ramvol::sim
