// The loss of one anchor or of a failure domain, and the rebuild of its replicas.
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "control/control_tuning.h"
#include "scenario/node_faults.h"

namespace ramvol::scenario {
namespace {

constexpr Duration kOverflowCheckInterval = 200ms;

enum PhaseIndex : std::uint8_t { kDegraded = 1, kRebuild };

Result<void> kill_anchors(Runner& runner, const ScenarioOptions& options) {
  const auto nodes = runner.select_fault_nodes();
  RAMVOL_RETURN_IF_ERROR(nodes);
  add_fault_nodes(runner, *nodes);
  runner.begin_phase("degraded");
  RAMVOL_RETURN_IF_ERROR(options.inject_fault(FaultAction::kKillAnchor, *nodes));
  return runner.wait_until("the root group misses the killed nodes", [&](const auto& /*status*/) {
    return runner.find_failed_nodes().map([&](const Nodes& failed_nodes) {
      return std::ranges::all_of(*nodes, std::bind_front(find_incarnation, failed_nodes));
    });
  });
}

Result<void> run_phases(const ScenarioOptions& options, Runner& runner) {
  RAMVOL_RETURN_IF_ERROR(runner.run_phase("baseline", options.baseline));
  RAMVOL_RETURN_IF_ERROR(options.inject_fault ? kill_anchors(runner, options)
                                              : wait_for_outside_fault(runner, "degraded"));
  const std::uint32_t dead_node_count = runner.get_record().initial_state.status.dead_node_count();
  Time undetected_time = bench::read_clock();
  RAMVOL_RETURN_IF_ERROR(runner.wait_until("a node is dead or replaced", [&](const auto& status) {
    const bool is_detected =
        status.dead_node_count() > dead_node_count || status.suspect_node_count() == 0;
    undetected_time = is_detected ? undetected_time : bench::read_clock();
    return is_detected;
  }));
  runner.begin_phase("rebuild");
  runner.backdate_phase(undetected_time);  // So its duration is an upper bound.
  Time listing_time{};
  RAMVOL_RETURN_IF_ERROR(runner.wait_until("every volume is healthy", [&](const auto& status) {
    if (options.inject_fault && bench::read_clock() > listing_time + kOverflowCheckInterval) {
      listing_time = bench::read_clock();
      std::ignore = runner.list_nodes();  // Records an overflow.
    }
    return is_settled(status);
  }));
  // The nodes' counters arrive with their heartbeats.
  RAMVOL_RETURN_IF_ERROR(runner.run_phase(
      "recovery", std::max(options.recovery, 2 * ControlTuning().heartbeat_interval)));
  return runner.find_failed_nodes().map(std::bind_front(add_fault_nodes, std::ref(runner)));
}

// The nodes that hold a surviving replica of a volume on a lost node. Each can be a source.
std::size_t count_sources(const RunRecord& record) {
  const auto is_lost = [&](const control::ReplicaSummary& replica) {
    return record.fault_nodes.contains(replica.node());
  };
  std::set<std::string> source_names;
  for (const auto& [name, volume] : record.initial_state.volumes) {
    for (const control::ReplicaSummary& replica : volume.replicas()) {
      if (!is_lost(replica) && std::ranges::any_of(volume.replicas(), is_lost)) {
        source_names.insert(replica.node());
      }
    }
  }
  return source_names.size();
}

void add_rebuild_details(const RunRecord& record, Json& result) {
  std::uint64_t lost_bytes = 0;
  for (const auto& [name, node] : record.fault_nodes) {
    lost_bytes += node.used_bytes();
  }
  std::uint64_t rebuilt_bytes = 0;
  for (const control::NodeSummary& node : record.final_state.nodes) {
    const control::NodeSummary* initial_node = find_incarnation(record.initial_state.nodes, node);
    const std::uint64_t initial_bytes =
        initial_node == nullptr ? 0 : initial_node->counters().copied_bytes();
    rebuilt_bytes += std::max(node.counters().copied_bytes(), initial_bytes) - initial_bytes;
  }
  const auto compute_fill_percent = [](const control::ClusterStatus& status) {
    return 100.0 * static_cast<double>(status.used_bytes()) /
           static_cast<double>(status.capacity_bytes());
  };
  const Json phases = result["phases"];
  const double rebuild_rate =
      static_cast<double>(rebuilt_bytes) / phases[kRebuild]["duration_seconds"].get<double>();
  const std::size_t source_count = count_sources(record);
  result["details"] = {
      {"initial_fill_percent", compute_fill_percent(record.initial_state.status)},
      {"final_fill_percent", compute_fill_percent(record.final_state.status)},
      {"lost_bytes", lost_bytes},
      {"rebuilt_bytes", rebuilt_bytes},
      {"detection_seconds", phases[kDegraded]["duration_seconds"]},
      {"rebuild_seconds", phases[kRebuild]["duration_seconds"]},
      {"source_count", source_count},
      {"rebuilt_bytes_per_second", rebuild_rate},
      {"source_bytes_per_second",
       rebuild_rate / static_cast<double>(std::max<std::size_t>(source_count, 1))}};
}

}  // namespace

Result<Json> run_anchor_loss(const ScenarioEnvironment& environment,
                             const ScenarioOptions& options) {
  return Runner::run_scenario(environment, options,
                              {.name = "anchor-loss",
                               .required_zero_counts = {"majority_loss_count"},
                               .run_phases = std::bind_front(run_phases, options),
                               .add_details = add_rebuild_details});
}

}  // namespace ramvol::scenario
