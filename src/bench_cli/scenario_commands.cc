// `ramvol scenario`.
#include <fstream>

#include "base/error.h"
#include "base/small_file.h"
#include "bench_cli/bench_options.h"
#include "bench_cli/commands.h"
#include "bench_cli/local_cluster_faults.h"
#include "bench_cli/scenario_report.h"
#include "scenario/node_faults.h"
#include "scenario/result_formats.h"

namespace ramvol {
namespace {

using scenario::ScenarioOptions;

constexpr std::size_t kMaxResultBytes = 256 * kMiB;

struct ScenarioRunOptions {
  Result<Json> (*run_scenario)(const scenario::ScenarioEnvironment&, const ScenarioOptions&);
  ScenarioOptions scenario;
  bool has_node_fault = false;
  bool is_external = false;
  std::string hook_program;
  std::string plot_path;
};

struct MergeOptions {
  std::vector<std::string> result_paths;
  std::string plot_path;
};

Result<void> write_plot(const std::string& path, const std::string& image) {
  std::ofstream file(path);
  if (!(file << image).flush()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot write --plot {:?}: {}", path,
                      std::strerror(errno));
  }
  return {};
}

Result<void> report_result(CommandContext& context, const Json& result,
                           const std::string& plot_path) {
  const std::string image = scenario::draw_latency_plot(result);
  context.is_json ? print_json(result) : print_scenario_report(result);
  if (!plot_path.empty()) {
    RAMVOL_RETURN_IF_ERROR(write_plot(plot_path, image));
  }
  for (const std::string failure : result.at("failures")) {
    print_message(fmt::format("scenario_failed: {:?}", failure));
    context.exit_code = EXIT_FAILURE;
  }
  return {};
}

Result<scenario::FaultInjector> create_fault_injector(const CommandContext& context,
                                                      const ScenarioRunOptions& options) {
  if (!options.has_node_fault || options.is_external) {
    return nullptr;
  }
  if (!options.hook_program.empty()) {
    return std::bind_front(scenario::run_fault_hook, options.hook_program);
  }
  return create_local_fault_injector(std::filesystem::absolute(context.config_path).parent_path())
      .map_error([&](const Error& /*error*/) {
        return Error{ErrorCode::kInvalidArgument,
                     fmt::format("config={:?} is not in the directory of a local cluster; pass "
                                 "--hook PROGRAM or --external",
                                 context.config_path)};
      });
}

Result<void> run_scenario(CommandContext& context, const ScenarioRunOptions& run_options) {
  const auto config = load_client_config(context.config_path);
  RAMVOL_RETURN_IF_ERROR(config);
  const auto inject_fault = create_fault_injector(context, run_options);
  RAMVOL_RETURN_IF_ERROR(inject_fault);
  ScenarioOptions options = run_options.scenario;
  options.inject_fault = *inject_fault;
  if (!options.daemon_path.empty()) {
    options.daemon_path = std::filesystem::absolute(options.daemon_path);
  }
  if (!run_options.plot_path.empty()) {
    RAMVOL_RETURN_IF_ERROR(write_plot(run_options.plot_path, ""));  // Fails before the run.
  }
  std::optional<ProgressBar> progress_bar;
  const auto show_progress = [&](std::uint64_t completed, std::uint64_t total, const auto& label) {
    if (label.empty()) {
      progress_bar.reset();
    } else {
      (progress_bar ? *progress_bar : progress_bar.emplace())
          .show_progress(completed, total, label, "");
    }
  };
  const auto result = run_options.run_scenario(
      {*config, print_message, show_progress, watch_interrupts()}, options);
  RAMVOL_RETURN_IF_ERROR(result);
  return report_result(context, *result, run_options.plot_path);
}

Result<void> run_merge(CommandContext& context, const MergeOptions& options) {
  std::string current_path;
  try {
    Json total;
    for (const std::string& path : options.result_paths) {
      current_path = path;
      const auto text = read_small_file(path, "result", kMaxResultBytes);
      RAMVOL_RETURN_IF_ERROR(text);
      if (const auto result = scenario::merge_result(total, Json::parse(*text)); !result) {
        return make_error(result.error().code, "result={:?}: {}", path, result.error().message);
      }
    }
    return report_result(context, total, options.plot_path);
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument,
                      "result={:?} is not the output of `ramvol scenario --json`: {}", current_path,
                      error.what());
  }
}

void add_plot_option(CLI::App& command, std::string& path) {
  command.add_option("--plot", path, "Draw the latency over time as SVG")->type_name("FILE");
}

// `options.scenario` gets `defaults`, which --help shows.
std::pair<CLI::App&, ScenarioRunOptions&> add_scenario_command(CommandLine& command_line,
                                                               const std::string& name,
                                                               const std::string& description,
                                                               const ScenarioRunOptions& defaults) {
  auto [command, run_options] =
      command_line.add_command("scenario " + name, description, run_scenario);
  run_options = defaults;
  ScenarioOptions& options = run_options.scenario;
  command.add_option("--write-rate", options.write_rate, "Writes per second, in an open loop")
      ->capture_default_str();
  command.add_option("--reads-per-write", options.reads_per_write, "Checked reads for each write")
      ->capture_default_str();
  command
      .add_option("--job-rate", options.job_rate,
                  "Jobs per second that create, write, read and delete a volume")
      ->capture_default_str();
  add_load_options(command, options.benchmark);
  command
      .add_option("--fill", options.fill_percent,
                  "Add full volumes until this percentage of the capacity is used")
      ->excludes("--volumes", "--working-set", "--no-prefill");
  add_duration_option(command, "--warm-up", options.warm_up, "Load before the first phase");
  command.add_option("--start-at", options.start_unix_seconds,
                     "Unix time of the first phase, to align several clients");
  add_duration_option(command, "--recovery", options.recovery, "The last phase");
  command.add_flag("--per-volume", options.lists_volumes, "Add each volume's counts to the JSON");
  add_plot_option(command, run_options.plot_path);
  return {command, run_options};
}

// Returns --external.
CLI::Option* add_fault_options(CLI::App& command, ScenarioRunOptions& options) {
  add_duration_option(command, "--baseline", options.scenario.baseline, "Load before the fault");
  add_duration_option(command, "--timeout", options.scenario.timeout,
                      "The limit of each wait for the cluster");
  return command.add_flag("--external", options.is_external,
                          "Inject nothing; wait for the fault, and find its nodes");
}

void add_node_fault_options(CLI::App& command, ScenarioRunOptions& options) {
  options.has_node_fault = true;
  scenario::NodeSelection& selection = options.scenario.selection;
  CLI::Option* external = add_fault_options(command, options);
  for (CLI::Option* option :
       {command.add_option("--node", selection.names,
                           "Repeatable; default: the leader of the busiest volume"),
        command.add_option_function<std::string>(
            "--domain", [&selection](const std::string& name) { selection.failure_domain = name; },
            "Every node of a failure domain"),
        command.add_flag("--root-leader", selection.has_root_leader, "The root group's leader"),
        command.add_option("--percent", selection.percent, "This share of the nodes, at random"),
        command.add_option("--hook", options.hook_program,
                           "Run PROGRAM pause|resume|kill NAME ADDRESS ANCHOR_PID DAEMON_PID for "
                           "each node; not needed for a local cluster")}) {
    option->excludes(external);
  }
}

void add_peak_scenario(CommandLine& command_line) {
  auto [command, options] =
      add_scenario_command(command_line, "peak", "Steady load with jobs, and a ramp into overload",
                           {scenario::run_peak, {.job_rate = 10}});
  add_duration_option(command, "--duration", options.scenario.peak_duration, "The steady phase");
  command.add_option("--ramp", options.scenario.ramp_write_rates, "Write rates of further phases")
      ->delimiter(',');
  add_duration_option(command, "--step", options.scenario.ramp_step, "Each phase of the ramp");
}

void add_upgrade_scenario(CommandLine& command_line) {
  auto [command, options] =
      add_scenario_command(command_line, "upgrade", "Restart every daemon under load",
                           {scenario::run_upgrade, {.reads_per_write = 1}});
  add_duration_option(command, "--duration", options.scenario.upgrade_duration,
                      "Spread the restarts over this time");
  CLI::App* source = command.add_option_group("Upgrade")->require_option(1);
  source->add_option("--daemon", options.scenario.daemon_path,
                     "The new ramvold, at this path on every node");
  static_cast<CLI::Option_group*>(source)->add_option(add_fault_options(command, options));
}

void add_pause_scenario(CommandLine& command_line) {
  auto [command, options] =
      add_scenario_command(command_line, "pause", "Pause daemons and writers under load",
                           {scenario::run_pause, {.reads_per_write = 1}});
  add_node_fault_options(command, options);
  add_duration_option(command, "--duration", options.scenario.pause_duration, "The pause");
  command
      .add_option("--paused-writers", options.scenario.paused_writer_count,
                  "Writers that pause too, and get a successor")
      ->capture_default_str()
      ->excludes("--external");
  add_duration_option(command, "--measure-renewals", options.scenario.renewal_period,
                      "Add two idle phases of this length, without and with attachments");
}

}  // namespace

void add_scenario_commands(CommandLine& command_line) {
  command_line.add_group("scenario", "Check a cluster under load and faults");
  add_peak_scenario(command_line);
  add_upgrade_scenario(command_line);
  add_pause_scenario(command_line);
  auto [anchor_loss, anchor_loss_options] = add_scenario_command(
      command_line, "anchor-loss", "Destroy nodes under load, and measure the rebuild",
      {scenario::run_anchor_loss, {.reads_per_write = 1}});
  add_node_fault_options(anchor_loss, anchor_loss_options);
  auto [merge, merge_options] = command_line.add_command(
      "scenario merge", "Combine the JSON results of the clients of one run", run_merge);
  merge.add_option("RESULT", merge_options.result_paths, "Files with the output of --json")
      ->required();
  add_plot_option(merge, merge_options.plot_path);
}

}  // namespace ramvol
