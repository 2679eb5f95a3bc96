#include "scenario/runner.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/units.h"
#include "control/limits.h"
#include "scenario/node_selection.h"

namespace ramvol::scenario {
namespace {

// Of many clients only one injects the fault, so only that one uses the shorter interval.
constexpr Duration kPollInterval = 100ms;
constexpr Duration kInjectorPollInterval = 20ms;
constexpr Duration kMaxRunDuration = 100h;  // Within the range of Sample::Ticks.
// The root's records follow the groups by one report.
constexpr int kMaxAuditAttemptCount = 5;
constexpr Duration kAuditRetryDelay = 1s;
constexpr std::array kCommonRequiredZeroCounts = {"error_count",   "wrong_read_count",
                                                  "expiry_count",  "overflow_count",
                                                  "restart_count", "disagreement_count"};

Result<void> validate_options(const ScenarioOptions& options) {
  using bench::check_range;
  RAMVOL_RETURN_IF_ERROR(check_range("--write-rate", options.write_rate, 0.01, 1e7));
  for (const double write_rate : options.ramp_write_rates) {
    RAMVOL_RETURN_IF_ERROR(check_range("--ramp", write_rate, 0.01, 1e7));
  }
  RAMVOL_RETURN_IF_ERROR(check_range("--reads-per-write", options.reads_per_write, 0, 1000));
  if (options.job_rate != 0) {
    RAMVOL_RETURN_IF_ERROR(check_range("--job-rate", options.job_rate, 0.01, 1e5));
  }
  RAMVOL_RETURN_IF_ERROR(check_range("--fill", options.fill_percent, 0, 89));
  RAMVOL_RETURN_IF_ERROR(check_range("--percent", options.selection.percent, 0, 100));
  RAMVOL_RETURN_IF_ERROR(check_range("--paused-writers", options.paused_writer_count, 0, 1000));
  const double now = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  return options.start_unix_seconds == 0 ? Result<void>()
                                         : check_range("--start-at", options.start_unix_seconds,
                                                       std::floor(now), std::floor(now) + 86400);
}

void add_verdict(Json& result, const ScenarioDefinition& definition,
                 std::vector<std::string> failures) {
  std::vector<std::string> required_zero_counts(kCommonRequiredZeroCounts.begin(),
                                                kCommonRequiredZeroCounts.end());
  std::ranges::copy(definition.required_zero_counts, std::back_inserter(required_zero_counts));
  for (const std::string& name : required_zero_counts) {
    if (const std::uint64_t count = result["counts"].at(name); count != 0) {
      failures.push_back(fmt::format("{}={}, and must be 0", name, count));
    }
  }
  result["passed"] = failures.empty();
  result["failures"] = failures;
}

}  // namespace

Runner::Runner(const ScenarioEnvironment& environment, const ScenarioOptions& options,
               const ScenarioDefinition& definition, std::unique_ptr<ClientStack> stack)
    : environment_(environment),
      options_(options),
      definition_(definition),
      worker_(std::move(stack), {}, environment.is_interrupted) {}

Result<Json> Runner::run_scenario(const ScenarioEnvironment& environment,
                                  const ScenarioOptions& options,
                                  const ScenarioDefinition& definition) {
  RAMVOL_RETURN_IF_ERROR(validate_options(options));
  auto stack = ClientStack::create(environment.config);
  RAMVOL_RETURN_IF_ERROR(stack);
  Runner runner(environment, options, definition, std::move(*stack));
  const auto benchmark_options = runner.plan_load();
  RAMVOL_RETURN_IF_ERROR(benchmark_options);
  auto load = bench::run_benchmark(environment.config, *benchmark_options,
                                   environment.print_message, environment.is_interrupted);
  RAMVOL_RETURN_IF_ERROR(load);
  RunRecord& record = runner.record_;
  if (record.start_time == Time{}) {
    return tl::unexpected(runner.outcome_.error());
  }
  if (!runner.outcome_) {
    record.failures.push_back(format_error(runner.outcome_.error()));
  }
  record.load = std::move(*load);
  record.client_id = runner.worker_.get_stack().get_loop().generate_random();
  Json result{{"scenario", definition.name},
              {"passed", false},
              {"failures", Json::array()},
              {"details", Json::object()}};
  result.update(summarize_record(record, definition.expected_restart_count));
  if (definition.add_details && runner.outcome_) {
    definition.add_details(record, result);
  }
  if (options.lists_volumes) {
    result["per_volume"] = describe_volumes(record);
  }
  add_verdict(result, definition, record.failures);
  return result;
}

Result<bench::BenchOptions> Runner::plan_load() {
  bench::BenchOptions options = options_.benchmark;
  bench::Workload& workload = options.workload;
  workload.rate = options_.write_rate;
  workload.read_ratio = options_.reads_per_write / (1 + options_.reads_per_write);
  workload.warm_up = 0s;
  workload.duration = kMaxRunDuration;
  workload.keeps_samples = true;
  options.supervisor = this;
  record_.block_size = workload.sizes.get_block_size();
  auto anchor_pids = worker_.find_local_anchors();
  RAMVOL_RETURN_IF_ERROR(anchor_pids);
  anchor_pids_ = std::move(*anchor_pids);
  if (options_.fill_percent == 0) {
    return options;
  }
  const auto status = call_root<control::ClusterStatus>(worker_, &RootClient::get_status);
  RAMVOL_RETURN_IF_ERROR(status);
  const double missing_bytes =
      options_.fill_percent / 100 * static_cast<double>(status->capacity_bytes()) -
      static_cast<double>(status->used_bytes());
  const auto volume_bytes = static_cast<double>(std::max(options.volume_size, kPageSize));
  options.volume_count = static_cast<std::uint32_t>(std::clamp<double>(
      std::ceil(missing_bytes / volume_bytes / kReplicaCount), 1, kMaxVolumeCount));
  options.working_set = 0;
  return options;
}

Result<void> Runner::prepare_load(const std::vector<std::string>& volume_names) {
  record_.volume_names = volume_names;
  Result<void> outcome = definition_.prepare ? definition_.prepare(*this) : Result<void>();
  end_phase();
  return outcome;
}

void Runner::supervise_load(bench::LoadControl& control, Time start_time) {
  control_ = &control;
  record_.load_start_time = start_time;
  set_write_rate(options_.write_rate);
  std::optional<JobChurn> churn;
  if (options_.job_rate > 0) {
    outcome_ = ClientStack::create(environment_.config).map([&](auto&& stack) {
      churn.emplace(std::forward<decltype(stack)>(stack), options_.job_rate,
                    options_.benchmark.volume_size);
    });
  }
  outcome_ = outcome_.and_then([this] { return run_steps(); });
  end_phase();
  control.rate = 0;
  if (churn) {
    record_.jobs = churn->finish_jobs();
  }
  if (record_.start_time != Time{} && !environment_.is_interrupted) {
    const Result<void> audit_outcome = audit_cluster();
    outcome_ = outcome_ ? audit_outcome : outcome_;
  }
}

Result<void> Runner::run_steps() {
  RAMVOL_RETURN_IF_ERROR(run_loop_until(record_.load_start_time + options_.warm_up));
  auto snapshot = take_snapshot(worker_);
  RAMVOL_RETURN_IF_ERROR(snapshot);
  for (const std::string& name : record_.volume_names) {
    if (!snapshot->volumes.contains(name)) {
      return make_error(ErrorCode::kNotFound, "volume={} was deleted during the warm-up", name);
    }
  }
  record_.initial_state = record_.final_state = std::move(*snapshot);
  RAMVOL_RETURN_IF_ERROR(wait_for_start());
  record_.start_time = bench::read_clock();
  record_.start_system_time = std::chrono::system_clock::now();
  return definition_.run_phases(*this);
}

Result<void> Runner::wait_for_start() {
  if (options_.start_unix_seconds == 0) {
    return {};
  }
  const auto delay =
      std::chrono::round<Duration>(std::chrono::duration<double>(options_.start_unix_seconds) -
                                   std::chrono::system_clock::now().time_since_epoch());
  environment_.print_message(
      delay >= 0s ? fmt::format("Waiting {} for --start-at", format_duration(delay))
                  : fmt::format("The set-up ended {} after --start-at", format_duration(-delay)));
  return run_loop_until(bench::read_clock() + delay);
}

// The volumes of another benchmark are left to it, since it may be creating or deleting them.
Result<void> Runner::audit_cluster() {
  environment_.print_message("Comparing the root's records with the groups");
  const std::set own_names(record_.volume_names.begin(), record_.volume_names.end());
  AuditResult& audit = record_.record_audit;
  for (int attempt = 0; attempt < kMaxAuditAttemptCount; ++attempt) {
    auto snapshot = take_snapshot(worker_);
    RAMVOL_RETURN_IF_ERROR(snapshot);
    record_.final_state = std::move(*snapshot);
    std::vector<const control::VolumeSummary*> volumes;
    for (const auto& [name, volume] : record_.final_state.volumes) {
      if (attempt > 0 ? audit.disagreements.contains(name)
                      : own_names.contains(name) || !name.starts_with(bench::kVolumeNamePrefix)) {
        volumes.push_back(&volume);
      }
    }
    AuditResult latest = compare_records(worker_, volumes);
    audit = {std::max(audit.checked_count, latest.checked_count), std::move(latest.disagreements)};
    if (audit.disagreements.empty()) {
      break;
    }
    RAMVOL_RETURN_IF_ERROR(run_loop_until(bench::read_clock() + kAuditRetryDelay));
  }
  record_overflows(record_.final_state.nodes);
  std::vector<const control::VolumeSummary*> own_volumes;
  for (const auto& [name, volume] : record_.final_state.volumes) {
    if (own_names.contains(name) && !options_.benchmark.skips_read_back) {
      own_volumes.push_back(&volume);
    }
  }
  record_.replica_audit = compare_replicas(worker_, own_volumes);
  return {};
}

void Runner::record_overflows(const Nodes& nodes) {
  for (const control::NodeSummary& node : nodes) {
    if (std::max(node.used_bytes(), node.reserved_bytes()) > node.capacity_bytes()) {
      record_.overflowed_node_names.insert(node.name());
    }
  }
}

void Runner::begin_phase(const std::string& name) {
  const bool follows_phase = is_phase_open_;
  end_phase();
  if (!follows_phase) {
    cpu_usage_ = bench::read_cpu_usage(anchor_pids_);
    cpu_usage_time_ = bench::read_clock();
  }
  record_.phases.push_back(
      {.name = name, .start_time = cpu_usage_time_, .write_rate = write_rate_});
  is_phase_open_ = true;
  environment_.print_message("Phase " + name);
}

void Runner::end_phase() {
  if (std::exchange(is_phase_open_, false)) {
    Phase& phase = record_.phases.back();
    const bench::CpuUsage previous_usage = cpu_usage_;
    cpu_usage_ = bench::read_cpu_usage(anchor_pids_);
    phase.end_time = bench::read_clock();
    phase.cpu_usage = cpu_usage_ - previous_usage;
    phase.cpu_period = phase.end_time - std::exchange(cpu_usage_time_, phase.end_time);
    environment_.show_progress(0, 0, "");
  }
}

void Runner::backdate_phase(Time start_time) {
  Phase& previous = record_.phases.end()[-2];
  previous.end_time =
      std::max(start_time, previous.end_time - (previous.end_time - previous.start_time) / 2);
  record_.phases.back().start_time = previous.end_time;
}

Result<void> Runner::run_phase(const std::string& name, Duration duration) {
  begin_phase(name);
  return wait_for(duration);
}

void Runner::set_write_rate(double write_rate) {
  end_phase();
  write_rate_ = write_rate;
  control_->rate = write_rate * (1 + options_.reads_per_write);
}

Result<void> Runner::wait_for(Duration duration) {
  const Time start_time = bench::read_clock();
  for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
    environment_.show_progress(elapsed / 1s, std::chrono::ceil<std::chrono::seconds>(duration) / 1s,
                               "seconds");
    RAMVOL_RETURN_IF_ERROR(run_loop_until(start_time + std::min(elapsed + 1s, duration)));
  }
  return {};
}

Result<void> Runner::run_loop_until(Time end_time) {
  while (!environment_.is_interrupted) {
    const Duration time_left = end_time - bench::read_clock();
    if (time_left <= 0s) {
      return {};
    }
    worker_.get_stack().get_loop().run_once(std::min(time_left, kPollInterval));
  }
  return make_error(ErrorCode::kSystem, "the scenario was interrupted by a signal");
}

Result<void> Runner::wait_until(const std::string& description,
                                const StatusPredicate& is_complete) {
  for (const Time deadline = bench::read_clock() + options_.timeout;
       bench::read_clock() < deadline;) {
    const auto status = call_root<control::ClusterStatus>(worker_, &RootClient::get_status);
    if (status && status->upgrade().state() == control::UPGRADE_RUNNING) {
      environment_.show_progress(status->upgrade().upgraded_count(), status->upgrade().node_count(),
                                 "nodes upgraded");
    } else if (status && status->rebuild().total_bytes() != 0) {
      environment_.show_progress(status->rebuild().copied_bytes() / kMiB,
                                 status->rebuild().total_bytes() / kMiB + 1, "MiB rebuilt");
    }
    const Result<bool> result = status.and_then(is_complete);
    if (result ? *result : result.error().code != ErrorCode::kNoQuorum) {
      return result.map([](bool) {});
    }
    RAMVOL_RETURN_IF_ERROR(run_loop_until(
        bench::read_clock() + (options_.inject_fault ? kInjectorPollInterval : kPollInterval)));
  }
  return make_error(ErrorCode::kSystem, "--timeout {} passed while waiting until {}",
                    format_duration(options_.timeout), description);
}

Result<Nodes> Runner::list_nodes() {
  auto nodes = call_root<Nodes>(worker_, &RootClient::list_node_counters);
  RAMVOL_RETURN_IF_ERROR(nodes);
  record_overflows(*nodes);
  return nodes;
}

Result<Nodes> Runner::select_fault_nodes() {
  return list_nodes().and_then([this](const Nodes& nodes) {
    return select_nodes(nodes, options_.selection,
                        record_.initial_state.volumes.at(record_.volume_names.front()).leader());
  });
}

Result<Nodes> Runner::find_failed_nodes() {
  const auto nodes = list_nodes();
  RAMVOL_RETURN_IF_ERROR(nodes);
  Nodes failed_nodes;
  for (const control::NodeSummary& initial_node : record_.initial_state.nodes) {
    const control::NodeSummary* node = find_incarnation(*nodes, initial_node);
    if (is_up(initial_node) && (node == nullptr || !is_up(*node))) {
      failed_nodes.push_back(initial_node);
    }
  }
  return failed_nodes;
}

}  // namespace ramvol::scenario
