// Everything that one run of a scenario has observed, and its conversion to the JSON result.
#pragma once

#include "scenario/cluster_audit.h"
#include "scenario/job_churn.h"

namespace ramvol::scenario {

struct Phase {
  std::string name;
  Time start_time;
  Time end_time;
  double write_rate = 0;  // Offered.
  bench::CpuUsage cpu_usage;
  Duration cpu_period{};  // Over which cpu_usage was measured.
};

enum class Impact : std::uint8_t { kNone, kAffected, kWithoutMajority };

struct RunRecord {
  // Returns how the fault nodes affect the volume with `volume_index`.
  [[nodiscard]] Impact get_impact(std::size_t volume_index) const;

  std::uint64_t client_id = 0;            // Random, so that a merge detects a repeated result.
  std::vector<std::string> volume_names;  // Of the load, by volume index.
  std::size_t block_size = 0;
  Time load_start_time;  // The origin of the samples.
  Time start_time;       // Of the first phase under load.
  std::chrono::system_clock::time_point start_system_time;
  std::vector<Phase> phases;
  ClusterSnapshot initial_state;  // Has every volume of the load.
  ClusterSnapshot final_state;

  std::map<std::string, control::NodeSummary> fault_nodes;  // By name, in their initial state.
  bool affects_all_volumes = false;
  std::set<std::string> overflowed_node_names;
  AuditResult record_audit;
  AuditResult replica_audit;

  bench::BenchResult load;
  std::vector<JobRecord> jobs;
  // Errors and wrong answers outside the load and the jobs.
  std::vector<std::string> failures;
};

// Returns the fields "counts", "volumes", "phases" and "series", and the first errors.
Json summarize_record(const RunRecord& record, std::uint64_t expected_restart_count);

// Returns the initial nodes, the counts and the longest stall of each volume of the load, by name.
Json describe_volumes(const RunRecord& record);

}  // namespace ramvol::scenario
