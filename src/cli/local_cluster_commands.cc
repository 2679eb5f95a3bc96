// `ramvol cluster up`, `start-node` and `down`: a cluster of real processes on this machine.
#include <algorithm>
#include <cstdlib>
#include <thread>

#include "anchor/node_resources.h"
#include "api/client_stack.h"
#include "base/error.h"
#include "base/secret_file.h"
#include "base/units.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/local_cluster_anchors.h"
#include "cli/output.h"
#include "control/limits.h"
#include "root_client/root_client.h"

namespace ramvol {
namespace {

constexpr Duration kJoinTimeout = 8s;
constexpr Duration kJoinPollInterval = 20ms;
constexpr Duration kPredecessorTimeout = 1s;

struct UpOptions {
  std::string directory;
  int node_count = 5;
  std::uint64_t segment_bytes = 32 * kGiB;
  std::optional<int> rack_count;
};

struct StartNodeOptions {
  std::string directory;
  std::string node_name;
};

struct DownOptions {
  std::string directory;
};

// With an IP address of its own, a cluster can neither lose a dead node's port to another cluster
// nor connect to one.
Address generate_loopback_address() {
  return resolve_address(
             fmt::format("127.{}.{}.1:0", 1 + arc4random_uniform(254), arc4random_uniform(256)))
      .value();
}

void add_node(LocalClusterState& state, const std::string& name, Address host_address) {
  host_address.port = 0;
  const std::string failure_domain =
      state.rack_count == 0 ? name : fmt::format("rack-{}", state.nodes.size() % state.rack_count);
  state.nodes.push_back({name, failure_domain, host_address});
}

// Returns evenly spaced nodes other than `excluded_name`, at most kMaxSeedCount.
std::vector<Address> select_seeds(const LocalClusterState& state,
                                  std::string_view excluded_name = {}) {
  const std::size_t stride = divide_rounding_up(state.nodes.size(), kMaxSeedCount);
  std::vector<Address> addresses;
  for (std::size_t index = 0; index < state.nodes.size(); index += stride) {
    const LocalNode& node = state.nodes[index];
    if (node.name != excluded_name && node.address.port != 0) {
      addresses.push_back(node.address);
    }
  }
  return addresses;
}

Result<void> validate_up_options(const UpOptions& options) {
  if (std::cmp_less(options.node_count, kReplicaCount) ||
      std::cmp_greater(options.node_count, kMaxNodeCount)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--nodes {} is not between {}, the replica count of a volume, and {}",
                      options.node_count, kReplicaCount, kMaxNodeCount);
  }
  if (options.rack_count && (std::cmp_less(*options.rack_count, kReplicaCount) ||
                             *options.rack_count > options.node_count)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--racks {} is not between {}, the replica count of a volume, and --nodes {}",
                      *options.rack_count, kReplicaCount, options.node_count);
  }
  return validate_segment_size(options.segment_bytes);
}

// Accepts a directory without cluster files, and one whose cluster has no anchor left.
Result<void> check_directory_unused(const LocalClusterDirectory& directory) {
  const Result<LocalClusterState> state = directory.load_state();
  if (state) {
    for (const LocalNode& node : state->nodes) {
      if (const pid_t pid = find_anchor_pid(directory.get_pid_path(node)); pid != 0) {
        return make_error(ErrorCode::kAlreadyExists,
                          "dir=\"{}\" has a running cluster (node={}, anchor_pid={}); use another "
                          "directory, or discard that cluster with `ramvol cluster down`",
                          directory.get_path().string(), node.name, pid);
      }
    }
    return {};
  }
  if (state.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(state.error());
  }
  for (const auto& path : {directory.get_config_path(), directory.get_secret_path()}) {
    if (access(path.c_str(), F_OK) == 0) {
      return make_error(ErrorCode::kAlreadyExists,
                        "\"{}\" exists and belongs to no local cluster; use another directory",
                        path.string());
    }
  }
  return {};
}

Result<void> create_cluster(const LocalClusterDirectory& directory, LocalClusterState& state) {
  unlink(directory.get_secret_path().c_str());
  unlink(directory.get_config_path().c_str());
  RAMVOL_RETURN_IF_ERROR(create_secret_file(directory.get_secret_path()));
  RAMVOL_RETURN_IF_ERROR(start_anchors(directory, state.nodes, state.segment_bytes, {}));

  ClientConfig config{.secret_file = directory.get_secret_path()};
  std::ranges::transform(state.nodes, std::back_inserter(config.seeds), &LocalNode::address);
  const auto client = ClientStack::create(config);
  RAMVOL_RETURN_IF_ERROR(client);
  RAMVOL_RETURN_IF_ERROR((*client)->wait_for_result<ClusterId>(
      [&](auto callback) { (*client)->get_root_client().init_cluster(std::move(callback)); }));

  config.seeds = select_seeds(state);
  RAMVOL_RETURN_IF_ERROR(write_client_config(directory.get_config_path(), config));
  state.is_up = true;
  return directory.save_state(state);
}

Result<void> run_up(CommandContext& context, const UpOptions& options) {
  RAMVOL_RETURN_IF_ERROR(validate_up_options(options));
  std::error_code error;
  if (std::filesystem::create_directories(options.directory, error); error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot create dir=\"{}\": {}",
                      options.directory, error.message());
  }
  const auto directory = LocalClusterDirectory::lock_directory(options.directory);
  RAMVOL_RETURN_IF_ERROR(directory);
  RAMVOL_RETURN_IF_ERROR(check_directory_unused(*directory));

  LocalClusterState state{.segment_bytes = options.segment_bytes,
                          .rack_count = static_cast<std::size_t>(options.rack_count.value_or(0))};
  const Address host_address = generate_loopback_address();
  for (int index = 0; index < options.node_count; ++index) {
    add_node(state, fmt::format("node-{}", index), host_address);
  }
  // Saved first, so that `cluster down` finds the anchors even if this command is killed.
  RAMVOL_RETURN_IF_ERROR(directory->save_state(state));
  if (Result<void> result = create_cluster(*directory, state); !result) {
    std::ignore = stop_anchors(*directory, state.nodes);
    return result;
  }

  const std::string config_path = directory->get_config_path();
  if (context.is_json) {
    print_json({{"config", config_path}, {"node_count", state.nodes.size()}});
  } else {
    print_line(fmt::format("Started {} nodes with {} each. Use them with {}={}", state.nodes.size(),
                           format_size(state.segment_bytes), kConfigVariable, config_path));
  }
  return {};
}

// An anchor that was sent SIGKILL a moment ago may still be exiting.
Result<void> check_node_dead(const LocalClusterDirectory& directory, const LocalNode& node) {
  for (Duration waited{};; waited += kJoinPollInterval) {
    const pid_t pid = find_anchor_pid(directory.get_pid_path(node));
    if (pid == 0) {
      return {};
    }
    if (waited >= kPredecessorTimeout) {
      return make_error(ErrorCode::kAlreadyExists,
                        "node={} is running with anchor_pid={}; choose a new name to add a node",
                        node.name, pid);
    }
    std::this_thread::sleep_for(kJoinPollInterval);
  }
}

Result<void> wait_until_joined(const ClientConfig& config, const std::string& incarnation) {
  const auto client = ClientStack::create(config);
  RAMVOL_RETURN_IF_ERROR(client);
  const Time deadline = (*client)->get_loop().get_time() + kJoinTimeout;
  while ((*client)->get_loop().get_time() < deadline) {
    const auto nodes = (*client)->wait_for_result<std::vector<control::NodeSummary>>(
        [&](auto callback) { (*client)->get_root_client().list_nodes(std::move(callback)); });
    RAMVOL_RETURN_IF_ERROR(nodes);
    if (std::ranges::any_of(*nodes, [&](const control::NodeSummary& node) {
          return node.incarnation() == incarnation && node.state() == control::NODE_UP;
        })) {
      return {};
    }
    std::this_thread::sleep_for(kJoinPollInterval);
  }
  return make_error(ErrorCode::kNoQuorum, "the root group did not list it within {}",
                    format_duration(kJoinTimeout));
}

// Keeps the other keys of client.toml, which the user may have edited.
Result<void> update_client_seeds(const LocalClusterDirectory& directory,
                                 const LocalClusterState& state) {
  return load_client_config(directory.get_config_path()).and_then([&](ClientConfig config) {
    config.seeds = select_seeds(state);
    config.named_seeds.clear();
    return write_client_config(directory.get_config_path(), config);
  });
}

// Returns the node `name` of `state`, after adding it if it is new.
Result<LocalNode*> find_or_add_node(const LocalClusterDirectory& directory,
                                    LocalClusterState& state, const std::string& name) {
  if (const auto node = std::ranges::find(state.nodes, name, &LocalNode::name);
      node != state.nodes.end()) {
    return check_node_dead(directory, *node).map([&] { return &*node; });
  }
  if (state.nodes.size() >= kMaxNodeCount) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster already has max_node_count={}",
                      kMaxNodeCount);
  }
  add_node(state, name, state.nodes.front().address);
  return directory.save_state(state).map([&] { return &state.nodes.back(); });
}

Result<void> run_start_node(CommandContext& context, const StartNodeOptions& options) {
  RAMVOL_RETURN_IF_ERROR(validate_name("node name", options.node_name, kMaxNodeNameLength));
  auto directory = LocalClusterDirectory::lock_directory(options.directory);
  RAMVOL_RETURN_IF_ERROR(directory);
  Result<LocalClusterState> state = directory->load_state();
  RAMVOL_RETURN_IF_ERROR(state);
  if (!state->is_up || state->nodes.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "the cluster in dir=\"{}\" is down; `ramvol cluster up` starts a new one",
                      options.directory);
  }
  const Result<LocalNode*> node = find_or_add_node(*directory, *state, options.node_name);
  RAMVOL_RETURN_IF_ERROR(node);
  const bool is_added = (*node)->address.port == 0;
  const std::vector<Address> seeds = select_seeds(*state, options.node_name);
  const auto incarnations = start_anchors(*directory, {*node, 1}, state->segment_bytes, seeds);
  RAMVOL_RETURN_IF_ERROR(incarnations);
  if (is_added) {
    RAMVOL_RETURN_IF_ERROR(directory->save_state(*state));
    RAMVOL_RETURN_IF_ERROR(update_client_seeds(*directory, *state));
  }
  directory->unlock_directory();

  // The node runs either way, and joins as soon as the root group has a quorum.
  const Result<void> joined = wait_until_joined(
      {.seeds = seeds, .secret_file = directory->get_secret_path()}, incarnations->front());
  if (!joined) {
    print_warning(fmt::format("node={} has not joined the cluster yet: {}", options.node_name,
                              joined.error().message));
  }
  const std::string address = format_address((*node)->address);
  if (context.is_json) {
    print_json({{"name", options.node_name},
                {"address", address},
                {"incarnation", incarnations->front()},
                {"has_joined", joined.has_value()}});
  } else {
    print_line(fmt::format("Started {} at {}", options.node_name, address));
  }
  return {};
}

Result<void> run_down(CommandContext& context, const DownOptions& options) {
  const auto directory = LocalClusterDirectory::lock_directory(options.directory);
  RAMVOL_RETURN_IF_ERROR(directory);
  Result<LocalClusterState> state = directory->load_state();
  RAMVOL_RETURN_IF_ERROR(state);
  const Result<std::size_t> stopped_count = stop_anchors(*directory, state->nodes);
  RAMVOL_RETURN_IF_ERROR(stopped_count);
  state->is_up = false;
  RAMVOL_RETURN_IF_ERROR(directory->save_state(*state));
  if (context.is_json) {
    print_json({{"stopped_node_count", *stopped_count}});
  } else {
    print_line(fmt::format("Stopped {}", format_count(*stopped_count, "node")));
  }
  return {};
}

void add_directory_option(CLI::App& command, std::string& directory) {
  command.add_option("--dir", directory, "Holds the cluster's configuration, secret and logs")
      ->type_name("DIR")
      ->required();
}

}  // namespace

void add_local_cluster_commands(CommandLine& command_line) {
  auto [up, up_options] =
      command_line.add_command("cluster up", "Start a cluster on this machine", run_up);
  add_directory_option(up, up_options.directory);
  up.add_option("--nodes", up_options.node_count, "Number of nodes")->capture_default_str();
  add_size_option(up, "--segment-size", up_options.segment_bytes,
                  "Capacity of each node; memory is taken only as it is written");
  up.add_option("--racks", up_options.rack_count,
                "Number of failure domains; default: one per node");

  auto [start_node, start_node_options] = command_line.add_command(
      "cluster start-node", "Replace a dead node of a local cluster, or add one", run_start_node);
  start_node.add_option("NAME", start_node_options.node_name, "Node name")->required();
  add_directory_option(start_node, start_node_options.directory);

  auto [down, down_options] = command_line.add_command(
      "cluster down", "Stop a local cluster, and discard its volumes", run_down);
  add_directory_option(down, down_options.directory);
}

}  // namespace ramvol
