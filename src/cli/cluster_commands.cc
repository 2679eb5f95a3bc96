// `ramvol status`, and the `ramvol cluster` commands that work on any cluster.
#include <filesystem>

#include "base/error.h"
#include "base/secret_file.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/status_report.h"
#include "cli/summary_json.h"
#include "control/control_tuning.h"
#include "control/limits.h"

namespace ramvol {
namespace {

struct ConfigureOptions {
  std::string directory;
  std::vector<std::string> seeds;
};

struct InitOptions {
  std::uint32_t cell_size = ControlTuning{}.cell_size;
};

struct RecoveryOptions {
  bool is_forced = false;
  bool releases_names = false;
};

struct UpgradeOptions {
  std::string daemon_path;
  double nodes_per_second = 20;
  bool is_detached = false;
  bool is_cancellation = false;
  bool is_finalization = false;
};

Result<void> run_status(CommandContext& context) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto status = client->get_status();
  RAMVOL_RETURN_IF_ERROR(status);
  std::vector<control::NodeSummary> nodes;
  if (status->dead_node_count() + status->suspect_node_count() != 0) {
    nodes = client->list_nodes().value_or(nodes);
  }
  const std::vector<std::string> problems = describe_problems(*status, nodes);
  if (context.is_json) {
    Json report = {{"healthy", problems.empty()}, {"problems", problems}};
    report.update(convert_to_json(*status));
    print_json(report);
    return {};
  }
  std::vector<TableRow> rows = summarize_cluster(*status);
  rows.insert(rows.begin(),
              {"Health", problems.empty() ? "ok" : format_count(problems.size(), "problem")});
  print_table(rows);
  if (!problems.empty()) {
    print_line("");
  }
  for (const std::string& problem : problems) {
    print_line("- " + problem);
  }
  return {};
}

Result<void> run_configure(CommandContext& context, const ConfigureOptions& options) {
  ClientConfig config{.secret_file = "secret"};
  for (const std::string& text : options.seeds) {
    const Result<Seed> seed = resolve_seed(text);
    RAMVOL_RETURN_IF_ERROR(seed);
    if (seed->error) {
      return tl::unexpected(*seed->error);
    }
    config.named_seeds.push_back(*seed);
    config.seeds.insert(config.seeds.end(), seed->addresses.begin(), seed->addresses.end());
  }
  const std::filesystem::path directory = options.directory;
  const std::filesystem::path secret_path = directory / config.secret_file;
  const std::filesystem::path config_path = directory / "client.toml";
  std::error_code error;
  if (std::filesystem::create_directories(directory, error); error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot create directory={:?}: {}",
                      options.directory, error.message());
  }
  if (std::filesystem::exists(config_path, error)) {
    return make_error(ErrorCode::kAlreadyExists, "config={:?} exists; edit it, or remove it first",
                      config_path.string());
  }
  RAMVOL_RETURN_IF_ERROR(std::filesystem::exists(secret_path, error)
                             ? load_secret_file(secret_path)
                             : create_secret_file(secret_path));
  RAMVOL_RETURN_IF_ERROR(write_client_config(config_path, config));
  print_result(context, {{"config", config_path.string()}, {"secret_file", secret_path.string()}},
               fmt::format("Wrote {}. Copy {} to each node, start the anchors, and run 'ramvol "
                           "cluster init'.",
                           config_path.string(), secret_path.string()));
  return {};
}

Result<void> run_init(CommandContext& context, const InitOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto cluster_id =
      client->call_root<ClusterId>(&RootClient::init_cluster_with_cell_size, options.cell_size);
  RAMVOL_RETURN_IF_ERROR(cluster_id);
  print_result(context, {{"cluster_id", fmt::format("{}", *cluster_id)}},
               fmt::format("Created cluster {}", *cluster_id));
  return {};
}

Result<void> run_recover_root(CommandContext& context, const RecoveryOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  if (options.releases_names) {
    RAMVOL_RETURN_IF_ERROR(client->call_root<void>(&RootClient::release_names));
    print_result(context, {{"released", true}},
                 "New volumes can take every name that is not listed");
    return {};
  }
  const auto epoch =
      client->call_root<std::uint64_t>(&RootClient::start_root_recovery, options.is_forced);
  RAMVOL_RETURN_IF_ERROR(epoch);
  if (const auto status = client->get_status(); status && status->refuses_unknown_names()) {
    print_warning(describe_name_refusal(*status));
  }
  print_result(context, {{"root_epoch", *epoch}},
               fmt::format("Recovered the root group with root_epoch={}", *epoch));
  return {};
}

// Returns whether the upgrade has succeeded, or the reason why it ended otherwise.
Result<bool> check_upgrade(const control::UpgradeStatus& upgrade, std::uint64_t upgrade_id) {
  if (upgrade.upgrade_id() != upgrade_id || upgrade.state() == control::UPGRADE_CANCELLED) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "the upgrade was cancelled or followed by another one; 'ramvol node list "
                      "--json' shows the daemon_path of each node");
  }
  if (upgrade.state() == control::UPGRADE_FAILED) {
    return make_error(
        ErrorCode::kInvalidArgument, "the upgrade to daemon={:?} stopped after {} of {} nodes: {}",
        upgrade.daemon_path(), upgrade.upgraded_count(), upgrade.node_count(), upgrade.reason());
  }
  return upgrade.state() == control::UPGRADE_DONE;
}

Result<control::UpgradeStatus> watch_upgrade(ClusterClient& client, std::uint64_t upgrade_id) {
  ProgressBar progress_bar;
  control::UpgradeStatus upgrade;
  RAMVOL_RETURN_IF_ERROR(client.wait_until([&]() -> Result<bool> {
    const auto status = client.get_status();
    RAMVOL_RETURN_IF_ERROR(status);
    upgrade = status->upgrade();
    Result<bool> is_complete = check_upgrade(upgrade, upgrade_id);
    if (is_complete) {
      progress_bar.show_progress(upgrade.upgraded_count(), upgrade.node_count(), "nodes upgraded",
                                 upgrade.reason());
    }
    return is_complete;
  }));
  return upgrade;
}

Result<void> finalize_upgrade(const CommandContext& context, ClusterClient& client) {
  ProgressBar progress_bar;
  std::uint32_t feature_level = 0;
  bool may_have_marked = false;
  const Result<void> result = client.wait_until([&]() -> Result<bool> {
    const auto step = client.call_root<control::Finalization>(&RootClient::finalize_upgrade);
    const bool is_interrupted = !step && step.error().code == ErrorCode::kUnknownOutcome;
    may_have_marked |= step || is_interrupted;
    if (is_interrupted) {  // The step is idempotent, and wait_until() repeats it after kNoQuorum.
      return tl::unexpected(Error{ErrorCode::kNoQuorum, step.error().message});
    }
    RAMVOL_RETURN_IF_ERROR(step);
    feature_level = step->feature_level();
    if (step->node_count() > 0) {
      progress_bar.show_progress(step->marked_count(), step->node_count(), "nodes finalized",
                                 "each daemon must first run for 13 s");
    }
    return step->marked_count() == step->node_count();
  });
  if (!result && result.error().code == ErrorCode::kNoQuorum && may_have_marked) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "some nodes may be finalized; repeat the command, because {}",
                      result.error().message);
  }
  RAMVOL_RETURN_IF_ERROR(result);
  if (feature_level < kMaxFeatureLevel) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the root leader runs a daemon that does not support feature_level={}, so "
                      "the cluster stays at feature_level={}; run `ramvol cluster upgrade --daemon "
                      "PATH` first",
                      kMaxFeatureLevel, feature_level);
  }
  print_result(context, {{"feature_level", feature_level}},
               fmt::format("The cluster has feature_level={}", feature_level));
  return {};
}

Result<void> run_upgrade(CommandContext& context, const UpgradeOptions& options) {
  if (options.daemon_path.empty() && !options.is_cancellation && !options.is_finalization) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--daemon PATH, --cancel or --finalize is required");
  }
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  if (options.is_finalization) {
    return finalize_upgrade(context, *client);
  }
  if (options.is_cancellation) {
    RAMVOL_RETURN_IF_ERROR(client->call_root<void>(&RootClient::cancel_upgrade));
    print_result(context, {{"state", "cancelled"}}, "No further daemon will be restarted");
    return {};
  }
  // The new daemon needs its node to know of a finalization that has just ended. This request
  // makes each node report, and the root leader answers a report with the cluster's level.
  RAMVOL_RETURN_IF_ERROR(
      client->call_root<std::vector<control::NodeSummary>>(&RootClient::list_nodes));
  std::error_code error;
  const std::string daemon_path = std::filesystem::absolute(options.daemon_path, error);
  const auto upgrade_id = client->call_root<std::uint64_t>(&RootClient::start_upgrade, daemon_path,
                                                           options.nodes_per_second);
  RAMVOL_RETURN_IF_ERROR(upgrade_id);
  if (options.is_detached) {
    print_result(context, {{"state", "running"}}, "Started; 'ramvol status' shows the progress");
    return {};
  }
  const auto upgrade = watch_upgrade(*client, *upgrade_id);
  RAMVOL_RETURN_IF_ERROR(upgrade);
  const std::uint32_t skipped_count = upgrade->skipped_count();
  print_result(
      context, convert_to_json(*upgrade),
      fmt::format(
          "Upgraded {} to {}{}", format_count(upgrade->upgraded_count(), "node"), daemon_path,
          skipped_count == 0 ? "" : "; skipped " + format_count(skipped_count, "dead node")));
  return {};
}

void add_configure_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "cluster configure", "Write the secret and client.toml of a new cluster", run_configure);
  command.add_option("--dir", options.directory, "Where to write them; an existing secret is kept")
      ->type_name("DIR")
      ->required();
  command.add_option("--seed", options.seeds, "The addresses of 3 or more of the first nodes")
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->required();
}

void add_init_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "cluster init", "Create a cluster from the running anchors", run_init);
  command
      .add_option("--cell-size", options.cell_size,
                  "Nodes that share volumes with each other; 2000 places volumes at random")
      ->type_name("N")
      ->check(CLI::Range(kReplicaCount, kMaxNodeCount).description(""))
      ->capture_default_str();
  command.footer("The anchors at all seeds of the config file must be running.");
}

void add_upgrade_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "cluster upgrade", "Restart every daemon with another binary, keeping all data", run_upgrade);
  CLI::Option* daemon = command
                            .add_option("--daemon", options.daemon_path,
                                        "The new ramvold, at this path on every node")
                            ->type_name("PATH");
  command.add_option("--rate", options.nodes_per_second, "Daemons restarted per second, at most")
      ->type_name("NUMBER")
      ->capture_default_str();
  command.add_flag("--no-wait", options.is_detached, "Return once the upgrade has started");
  CLI::Option* cancel =
      command.add_flag("--cancel", options.is_cancellation, "Stop the running upgrade")
          ->excludes(daemon);
  command
      .add_flag("--finalize", options.is_finalization,
                "Enable the features of the running release, and end rollback to older ones")
      ->excludes(daemon)
      ->excludes(cancel);
  command.footer(
      "The cluster carries out the upgrade, also if this command is interrupted. A binary that\n"
      "fails to start is rolled back, and stops the upgrade.");
}

}  // namespace

void add_cluster_commands(CommandLine& command_line) {
  command_line.add_command("status", "Show the cluster's health, and what to do about problems",
                           run_status);
  add_configure_command(command_line);
  add_init_command(command_line);
  add_upgrade_command(command_line);
  auto [command, options] = command_line.add_command(
      "cluster recover-root", "Replace a root group that has lost its majority", run_recover_root);
  CLI::Option* force = command.add_flag(
      "--force", options.is_forced,
      "Confirm that the old root voters and all silent nodes are stopped for good");
  command
      .add_flag("--release-names", options.releases_names,
                "After a recovery: free the names that volumes on silent nodes may have")
      ->excludes(force);
  command.footer(
      "The new root group rebuilds its records from the nodes. No volume is changed. Unless most "
      "nodes answer, it frees sealed volumes from before the recovery only after `ramvol node "
      "remove --unknown`.");
}

}  // namespace ramvol
