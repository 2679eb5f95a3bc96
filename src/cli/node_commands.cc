// `ramvol node list`, `drain` and `remove`.
#include <algorithm>

#include "base/error.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/summary_json.h"
#include "control/state_names.h"

namespace ramvol {
namespace {

struct NodeOptions {
  std::string node_name;
  bool is_detached = false;
  bool is_cancellation = false;
  bool selects_unknown_nodes = false;
};

Result<void> run_node_list(CommandContext& context) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto nodes = client->list_nodes();
  RAMVOL_RETURN_IF_ERROR(nodes);
  if (context.is_json) {
    print_json(convert_to_json_array(*nodes));
    return {};
  }
  std::vector<TableRow> rows{{"NAME", "STATE", "ADDRESS", "DOMAIN", "REPLICAS", "USED", "RESERVED",
                              "CAPACITY", "VERSION", "ROOT"}};
  for (const control::NodeSummary& node : *nodes) {
    const char* root_role = node.root_voter() ? "voter" : "";
    rows.push_back({node.name(), get_state_name(node.state()), node.address(),
                    node.failure_domain(), std::to_string(node.replica_count()),
                    format_size(node.used_bytes()), format_size(node.reserved_bytes()),
                    format_size(node.capacity_bytes()), node.version(),
                    node.root_leader() ? "leader" : root_role});
  }
  print_table(rows);
  return {};
}

// Follows a drain until the node is empty, or no replica can move.
class DrainWatcher {
 public:
  DrainWatcher(ClusterClient& client, const std::string& node_name)
      : client_(client), node_name_(node_name) {}

  Result<bool> check_drain() {
    const auto nodes = client_.list_nodes();
    RAMVOL_RETURN_IF_ERROR(nodes);
    const auto node = std::ranges::find(*nodes, node_name_, &control::NodeSummary::name);
    if (node == nodes->end() || node->state() == control::NODE_UP ||
        node->incarnation() != incarnation_.value_or(node->incarnation())) {
      return make_error(ErrorCode::kUnknownOutcome,
                        "node={} was removed or replaced, or its drain was cancelled; see 'ramvol "
                        "node list'",
                        node_name_);
    }
    incarnation_ = node->incarnation();
    const auto status = client_.get_status();
    RAMVOL_RETURN_IF_ERROR(status);
    total_count_ = std::max(total_count_, node->replica_count());
    progress_bar_.show_progress(total_count_ - node->replica_count(), total_count_,
                                "replicas moved", status->rebuild().blocked_reason());
    if (node->replica_count() == 0) {
      return true;
    }
    return check_progress(*node, *status);
  }

 private:
  static constexpr Duration kBlockedTimeout = 10s;

  Result<bool> check_progress(const control::NodeSummary& node,
                              const control::ClusterStatus& status) {
    const control::RebuildStatus& rebuild = status.rebuild();
    const Time now = client_.get_stack().get_loop().get_time();
    if (rebuild.active_count() != 0) {
      idle_since_ = kNever;
      return false;
    }
    idle_since_ = std::min(idle_since_, now);
    if (now - idle_since_ < kBlockedTimeout) {
      return false;
    }
    for (const control::VolumeSummary& volume : status.unhealthy_volumes()) {
      if (volume.state() == control::VOLUME_LOST && volume.leader().empty() &&
          std::ranges::count(volume.replicas(), node_name_, &control::ReplicaSummary::node) != 0) {
        return make_error(ErrorCode::kLost,
                          "node={} has a replica of the lost volume={}, which cannot move; salvage "
                          "that volume if you need its data, and delete it; the drain continues "
                          "until 'ramvol node drain {} --cancel'",
                          node_name_, volume.name(), node_name_);
      }
    }
    const bool is_blocked = rebuild.blocked_count() != 0;
    return make_error(is_blocked ? ErrorCode::kNoSpace : ErrorCode::kNoQuorum,
                      "node={} still has replica_count={}: {}; the drain continues until 'ramvol "
                      "node drain {} --cancel'",
                      node_name_, node.replica_count(),
                      is_blocked ? rebuild.blocked_reason() : "see 'ramvol status'", node_name_);
  }

  ClusterClient& client_;
  std::string node_name_;
  std::optional<std::string> incarnation_;  // A new anchor with the same name has no replicas.
  ProgressBar progress_bar_;
  std::uint32_t total_count_ = 0;
  Time idle_since_ = kNever;
};

Result<void> wait_for_drain(ClusterClient& client, const std::string& node_name) {
  DrainWatcher watcher(client, node_name);
  return client.wait_until([&] { return watcher.check_drain(); });
}

Result<void> run_drain(CommandContext& context, const NodeOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  RAMVOL_RETURN_IF_ERROR(client->call_root<void>(&RootClient::drain_node, options.node_name,
                                                 !options.is_cancellation));
  const char* drain_state = options.is_cancellation ? "cancelled" : "started";
  if (!options.is_cancellation && !options.is_detached) {
    RAMVOL_RETURN_IF_ERROR(wait_for_drain(*client, options.node_name));
    drain_state = "complete";
  }
  print_result(context, {{"name", options.node_name}, {"drain", drain_state}},
               fmt::format("Drain of {} {}", options.node_name, drain_state));
  return {};
}

Result<void> run_remove(CommandContext& context, const NodeOptions& options) {
  if (options.node_name.empty() && !options.selects_unknown_nodes) {
    return make_error(ErrorCode::kInvalidArgument, "NAME or --unknown is required");
  }
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  if (options.selects_unknown_nodes) {
    RAMVOL_RETURN_IF_ERROR(client->call_root<void>(&RootClient::remove_unknown_nodes));
    print_result(context, {{"name", nullptr}, {"removed", true}}, "Removed the unknown nodes");
    return {};
  }
  RAMVOL_RETURN_IF_ERROR(client->call_root<void>(&RootClient::remove_node, options.node_name));
  print_result(context, {{"name", options.node_name}, {"removed", true}},
               "Removed node " + options.node_name);
  return {};
}

void add_drain_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "node drain", "Move every replica off a node, so that it can be rebooted", run_drain);
  command.add_option("NAME", options.node_name, "Node name")->required();
  command.add_flag("--no-wait", options.is_detached, "Return once the drain has started");
  command.add_flag("--cancel", options.is_cancellation, "Let the node hold replicas again");
  command.footer("The cluster carries out the drain, also if this command is interrupted.");
}

void add_remove_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "node remove", "Forget a drained or dead node, and its memory, for good", run_remove);
  CLI::Option* name = command.add_option("NAME", options.node_name, "Node name");
  command
      .add_flag("--unknown", options.selects_unknown_nodes,
                "The nodes that have not reported since recover-root, and are not listed")
      ->excludes(name);
  command.footer("A volume with two of its three replicas on removed nodes is lost.");
}

}  // namespace

void add_node_commands(CommandLine& command_line) {
  command_line.add_command("node list", "List the nodes with their state and memory",
                           run_node_list);
  add_drain_command(command_line);
  add_remove_command(command_line);
}

}  // namespace ramvol
