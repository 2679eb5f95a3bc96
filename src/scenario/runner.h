// What all scenarios share: the checked load, its phases, the cluster's state before and after, and
// the verdict. A scenario is a ScenarioDefinition, whose steps call the Runner.
#pragma once

#include "scenario/run_record.h"

namespace ramvol::scenario {

class Runner;

struct ScenarioDefinition {
  std::string name;
  // The counts that must be 0 in this scenario, besides those that must be 0 in every scenario.
  std::vector<std::string> required_zero_counts;
  std::uint64_t expected_restart_count = 0;  // Of each daemon.
  // Optional. Runs before the volumes are attached, and may measure a phase.
  std::function<Result<void>(Runner&)> prepare;
  // Runs beside the load, after the warm-up.
  std::function<Result<void>(Runner&)> run_phases;
  // Optional. Adds the figures that depend on the complete record to result["details"].
  std::function<void(const RunRecord& record, Json& result)> add_details;
};

// Every method that waits fails once the command is interrupted. Not thread-safe.
class Runner final : private bench::LoadSupervisor {
 public:
  using StatusPredicate = std::function<Result<bool>(const control::ClusterStatus&)>;

  static Result<Json> run_scenario(const ScenarioEnvironment& environment,
                                   const ScenarioOptions& options,
                                   const ScenarioDefinition& definition);

  // Ends the current phase, and starts the next.
  void begin_phase(const std::string& name);
  void end_phase();
  // Moves the start of the current phase back, but not beyond the middle of the previous phase.
  void backdate_phase(Time start_time);
  // Starts a phase, and waits for `duration`.
  Result<void> run_phase(const std::string& name, Duration duration);

  // Ends the current phase.
  void set_write_rate(double write_rate);

  Result<void> wait_for(Duration duration);
  // Polls the status until `is_complete` returns true or fails, for at most the timeout. The root
  // group may be unavailable meanwhile. `description` completes the sentence "waiting until ...".
  Result<void> wait_until(const std::string& description, const StatusPredicate& is_complete);

  // Also records each node whose segment has overflowed.
  Result<Nodes> list_nodes();
  // Returns the nodes that the selection of the options names.
  Result<Nodes> select_fault_nodes();
  // Returns the nodes that were up at the start and are not up now, in their initial state.
  Result<Nodes> find_failed_nodes();

  bench::Worker& get_worker() { return worker_; }
  RunRecord& get_record() { return record_; }

 private:
  Runner(const ScenarioEnvironment& environment, const ScenarioOptions& options,
         const ScenarioDefinition& definition, std::unique_ptr<ClientStack> stack);

  Result<bench::BenchOptions> plan_load();
  Result<void> prepare_load(const std::vector<std::string>& volume_names) override;
  void supervise_load(bench::LoadControl& control, Time start_time) override;
  Result<void> run_steps();
  Result<void> wait_for_start();
  Result<void> audit_cluster();
  Result<void> run_loop_until(Time end_time);
  void record_overflows(const Nodes& nodes);

  const ScenarioEnvironment& environment_;
  const ScenarioOptions& options_;
  const ScenarioDefinition& definition_;
  bench::Worker worker_;
  std::set<pid_t> anchor_pids_;
  bench::LoadControl* control_ = nullptr;  // Null while there is no load.
  double write_rate_ = 0;
  bool is_phase_open_ = false;
  bench::CpuUsage cpu_usage_;  // At the latest start or end of a phase, which is cpu_usage_time_.
  Time cpu_usage_time_;
  Result<void> outcome_;
  RunRecord record_;
};

}  // namespace ramvol::scenario
