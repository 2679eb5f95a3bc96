#include "scenario/run_record.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "scenario/latency_summary.h"

namespace ramvol::scenario {
namespace {

// What happened to one set of volumes.
struct VolumeCounts {
  std::uint64_t volume_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t expiry_count = 0;
  std::uint64_t election_count = 0;
  std::uint64_t rebuild_count = 0;
};

Json convert_to_json(const VolumeCounts& counts) {
  return {{"volume_count", counts.volume_count},
          {"error_count", counts.error_count},
          {"expiry_count", counts.expiry_count},
          {"election_count", counts.election_count},
          {"rebuild_count", counts.rebuild_count}};
}

// Replica ids are never reused.
std::uint64_t count_new_replicas(const control::VolumeSummary& initial_volume,
                                 const control::VolumeSummary& final_volume) {
  return std::ranges::count_if(final_volume.replicas(), [&](const auto& replica) {
    return std::ranges::count(initial_volume.replicas(), replica.replica_id(),
                              &control::ReplicaSummary::replica_id) == 0;
  });
}

void add_volume(VolumeCounts& counts, const RunRecord& record, std::size_t volume_index) {
  const bench::VolumeMeasurements& measurements = record.load.measurements.volumes.at(volume_index);
  ++counts.volume_count;
  counts.error_count += measurements.error_count;
  counts.expiry_count += measurements.has_lost_attachment ? 1 : 0;
  const std::string& name = record.volume_names[volume_index];
  const control::VolumeSummary& initial_volume = record.initial_state.volumes.at(name);
  if (const auto entry = record.final_state.volumes.find(name);
      entry != record.final_state.volumes.end()) {
    counts.election_count += std::max(entry->second.raft_term(), initial_volume.raft_term()) -
                             initial_volume.raft_term();
    counts.rebuild_count += count_new_replicas(initial_volume, entry->second);
  }
}

std::uint64_t count_unexpected_restarts(const RunRecord& record, std::uint64_t expected_count) {
  std::uint64_t restart_count = 0;
  for (const control::NodeSummary& initial_node : record.initial_state.nodes) {
    const control::NodeSummary* node = find_incarnation(record.final_state.nodes, initial_node);
    const std::uint64_t expected_generation = initial_node.generation() + expected_count;
    if (node != nullptr && is_up(initial_node) && node->generation() > expected_generation) {
      restart_count += node->generation() - expected_generation;
    }
  }
  return restart_count;
}

template <typename Map>
std::uint64_t sum_counts(const Map& counts) {
  std::uint64_t total = 0;
  for (const auto& [name, count] : counts) {
    total += count;
  }
  return total;
}

// `fleet` includes `without_majority`, whose errors and expiries are correct behavior.
Json summarize_counts(const RunRecord& record, const VolumeCounts& fleet,
                      const VolumeCounts& without_majority, std::uint64_t expected_restart_count) {
  const bench::Measurements& measurements = record.load.measurements;
  const control::VolumeSummary& initial_root = record.initial_state.status.root();
  const control::VolumeSummary& final_root = record.final_state.status.root();
  const auto failed_job_count =
      std::ranges::count_if(record.jobs, [](const auto& job) { return job.error.has_value(); });
  return {
      {"error_count",
       sum_counts(measurements.error_counts) - without_majority.error_count + failed_job_count},
      {"wrong_read_count", sum_counts(measurements.violation_counts) +
                               std::ranges::count(record.jobs, true, &JobRecord::has_wrong_read)},
      {"expiry_count", fleet.expiry_count - without_majority.expiry_count},
      {"election_count", fleet.election_count},
      {"rebuild_count", fleet.rebuild_count},
      {"majority_loss_count", without_majority.volume_count},
      {"disagreement_count",
       record.record_audit.disagreements.size() + record.replica_audit.disagreements.size()},
      {"compared_record_count", record.record_audit.checked_count},
      {"verified_volume_count", record.replica_audit.checked_count},
      {"root_election_count", final_root.raft_term() - initial_root.raft_term()},
      {"root_rebuild_count", count_new_replicas(initial_root, final_root)},
      {"overflow_count", record.overflowed_node_names.size()},
      {"restart_count", count_unexpected_restarts(record, expected_restart_count)}};
}

std::vector<std::string> list_first_errors(const RunRecord& record) {
  std::vector<std::string> messages;
  if (const auto& violation = record.load.measurements.first_violation) {
    messages.push_back(fmt::format("{}: {}", violation->name, violation->message));
  }
  if (const auto& error = record.load.measurements.first_error) {
    messages.push_back(format_error(*error));
  }
  const auto job =
      std::ranges::find_if(record.jobs, [](const auto& job) { return job.error.has_value(); });
  if (job != record.jobs.end()) {
    messages.push_back("job: " + format_error(*job->error));
  }
  for (const AuditResult* audit : {&record.record_audit, &record.replica_audit}) {
    if (const auto entry = audit->disagreements.begin(); entry != audit->disagreements.end()) {
      messages.push_back(fmt::format("volume={}: {}", entry->first, entry->second));
    }
  }
  return messages;
}

}  // namespace

Impact RunRecord::get_impact(std::size_t volume_index) const {
  const auto& replicas = initial_state.volumes.at(volume_names[volume_index]).replicas();
  const auto fault_count = std::ranges::count_if(
      replicas, [&](const auto& replica) { return fault_nodes.contains(replica.node()); });
  if (fault_count * 2 > replicas.size()) {
    return Impact::kWithoutMajority;
  }
  return fault_count > 0 || affects_all_volumes ? Impact::kAffected : Impact::kNone;
}

Json summarize_record(const RunRecord& record, std::uint64_t expected_restart_count) {
  VolumeCounts fleet;
  std::map<Impact, VolumeCounts> counts;
  for (std::size_t index = 0; index < record.volume_names.size(); ++index) {
    add_volume(fleet, record, index);
    add_volume(counts[record.get_impact(index)], record, index);
  }
  const VolumeCounts& without_majority = counts[Impact::kWithoutMajority];
  Json fault_node_names = Json::array();
  for (const auto& [name, node] : record.fault_nodes) {
    fault_node_names.push_back(name);
  }
  Json summary{
      {"client_count", 1},
      {"client_ids", Json::array({fmt::format("{:016x}", record.client_id)})},
      {"start_unix_seconds", to_seconds(record.start_system_time.time_since_epoch())},
      {"node_count", record.initial_state.status.up_node_count()},
      {"fault_nodes", fault_node_names},
      {"counts", summarize_counts(record, fleet, without_majority, expected_restart_count)},
      {"volumes",
       {{"fleet", convert_to_json(fleet)},
        {"affected", convert_to_json(counts[Impact::kAffected])},
        {"without_majority", convert_to_json(without_majority)}}},
      {"checked_bytes", record.load.measurements.checked_byte_count},
      {"first_errors", list_first_errors(record)}};
  summary.update(summarize_latencies(record));
  return summary;
}

Json describe_volumes(const RunRecord& record) {
  nlohmann::json volumes;  // An ordered_json would search its keys linearly.
  for (std::size_t index = 0; index < record.volume_names.size(); ++index) {
    const std::string& name = record.volume_names[index];
    VolumeCounts counts;
    add_volume(counts, record, index);
    nlohmann::json& volume = volumes[name] = convert_to_json(counts);
    volume.erase("volume_count");
    volume["longest_stall_ms"] =
        to_seconds(record.load.measurements.volumes.at(index).longest_stall) * 1e3;
    volume["leader"] = record.initial_state.volumes.at(name).leader();
    for (const control::ReplicaSummary& replica :
         record.initial_state.volumes.at(name).replicas()) {
      volume["nodes"].push_back(replica.node());
    }
  }
  return volumes;
}

}  // namespace ramvol::scenario
