// `ramvol volume create`, `list`, `info`, `delete` and `seal`.
#include <absl/strings/str_join.h>
#include <fnmatch.h>

#include "base/error.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/summary_json.h"
#include "cli/volume_indexer.h"
#include "control/limits.h"
#include "control/state_names.h"

namespace ramvol {
namespace {

struct CreateOptions {
  std::string volume_name;
  VolumeOptions volume;
  std::string kind = "files";
};

struct ListOptions {
  std::string pattern = "*";
  std::string state;
};

struct DeleteOptions {
  std::vector<std::string> volume_names;
};

struct NamedVolumeOptions {
  std::string volume_name;
  Duration busy_timeout{};
};

std::string format_attributes(const control::VolumeSummary& volume) {
  std::vector<std::string> attributes;
  if (volume.attached()) {
    attributes.emplace_back("attached");
  }
  if (volume.sealed()) {
    attributes.emplace_back("sealed");
  }
  if (!volume.layers().empty()) {
    attributes.push_back(fmt::format("layers={}", volume.layers_size()));
  }
  if (volume.deleted()) {
    attributes.emplace_back("deleted");
  }
  if (!volume.cache_key().empty()) {
    attributes.push_back("cache=" + volume.cache_key());
  }
  if (volume.possibly_incomplete()) {
    attributes.emplace_back("possibly-incomplete");
  }
  if (volume.ttl_ns() != 0) {
    attributes.push_back("ttl=" + format_duration(Duration(volume.ttl_ns())));
  }
  return absl::StrJoin(attributes, ",");
}

Result<void> run_info(CommandContext& context, const NamedVolumeOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto volume =
      client->call_root<control::VolumeSummary>(&RootClient::get_volume_info, options.volume_name);
  RAMVOL_RETURN_IF_ERROR(volume);
  if (context.is_json) {
    print_json(convert_to_json(*volume));
    return {};
  }
  print_table({{"Name", volume->name()},
               {"Kind", get_kind_name(*volume)},
               {"Size", fmt::format("{} ({} used)", format_size(volume->size_bytes()),
                                    format_size(volume->used_bytes()))},
               {"State", fmt::format("{}{}{}", get_state_name(volume->state()),
                                     volume->reason().empty() ? "" : ": ", volume->reason())},
               {"Attributes", format_attributes(*volume)},
               {"Layers", absl::StrJoin(volume->layers(), ", ")},
               {"Idle", volume->has_idle_ns() ? format_idle_time(volume->idle_ns()) : ""},
               {"Raft term", std::to_string(volume->raft_term())},
               {"Writer term", std::to_string(volume->writer_term())}});
  print_line("");
  std::vector<TableRow> rows{{"NODE", "ROLE", "CONDITION"}};
  for (const control::ReplicaSummary& replica : volume->replicas()) {
    rows.push_back({replica.node(), replica.role(), replica.condition()});
  }
  print_table(rows);
  return {};
}

Result<void> run_create(CommandContext& context, const CreateOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const CreateVolumeOptions request{
      .name = options.volume_name,
      .parameters = {.size_bytes = options.volume.size_bytes,
                     .ttl = options.volume.ttl,
                     .kind = options.kind == "block" ? VolumeKind::kBlock : VolumeKind::kFiles},
      .near_node = options.volume.near_node};
  const auto route = client->call_root<VolumeRoute>(&RootClient::create_volume, request);
  RAMVOL_RETURN_IF_ERROR(route);
  const std::uint64_t size_bytes = route->parameters.size_bytes;
  print_result(context,
               {{"name", route->name},
                {"kind", options.kind},
                {"size_bytes", size_bytes},
                {"volume_id", get_value(route->volume_id)}},
               fmt::format("Created {} volume {} of {}", options.kind, route->name,
                           format_size(size_bytes)));
  return {};
}

Result<void> run_volume_list(CommandContext& context, const ListOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  auto volumes = client->call_root<std::vector<control::VolumeSummary>>(&RootClient::list_volumes);
  RAMVOL_RETURN_IF_ERROR(volumes);
  std::erase_if(*volumes, [&](const control::VolumeSummary& volume) {
    return fnmatch(options.pattern.c_str(), volume.name().c_str(), 0) != 0 ||
           (!options.state.empty() && get_state_name(volume.state()) != options.state);
  });
  if (context.is_json) {
    print_json(convert_to_json_array(*volumes));
    return {};
  }
  std::vector<TableRow> rows{
      {"NAME", "KIND", "SIZE", "USED", "STATE", "LEADER", "IDLE", "ATTRIBUTES"}};
  for (const control::VolumeSummary& volume : *volumes) {
    rows.push_back({volume.name(), get_kind_name(volume), format_size(volume.size_bytes()),
                    format_size(volume.used_bytes()), get_state_name(volume.state()),
                    volume.leader(), volume.has_idle_ns() ? format_idle_time(volume.idle_ns()) : "",
                    format_attributes(volume)});
  }
  print_table(rows);
  return {};
}

Result<void> run_delete(CommandContext& context, const DeleteOptions& options) {
  return delete_each(context, options.volume_names,
                     {"volume", "name", validate_volume_name, &RootClient::delete_volume});
}

Result<void> run_seal(CommandContext& context, const NamedVolumeOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  ClientStack& stack = client->get_stack();
  const auto seal_route = [&](const VolumeRoute& route) {
    return index_volume(stack, route, options.busy_timeout).and_then([&](Duration busy_timeout) {
      return client->call_data<void>(&DataClient::seal_volume, route, busy_timeout);
    });
  };
  RAMVOL_RETURN_IF_ERROR(client->call_with_route(options.volume_name, seal_route));
  std::ignore = stack.wait_for_result<void>(
      [&](const auto& callback) { stack.report_seal(options.volume_name, callback); });
  print_result(context, {{"name", options.volume_name}, {"sealed", true}},
               "Sealed volume " + options.volume_name);
  return {};
}

void add_create_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "volume create", "Create a volume, and reserve memory for its three replicas", run_create);
  command.add_option("NAME", options.volume_name, "Letters, digits, '.', '_' and '-'")->required();
  add_size_option(command, "--size", options.volume.size_bytes, "Such as 4096, 64MiB or 2GB");
  command
      .add_option("--kind", options.kind, "files for mount and run; block for write, read and nbd")
      ->transform(CLI::IsMember({"files", "block"}, CLI::ignore_case))
      ->capture_default_str();
  add_placement_options(command, options.volume.near_node, options.volume.ttl);
}

auto add_named_command(CommandLine& command_line, const std::string& path,
                       const std::string& description,
                       Result<void> (*handler)(CommandContext&, const NamedVolumeOptions&)) {
  auto added = command_line.add_command(path, description, handler);
  added.first.add_option("NAME", added.second.volume_name, "Volume name")->required();
  return added;
}

}  // namespace

void add_volume_commands(CommandLine& command_line) {
  add_create_command(command_line);
  auto [list_command, list_options] =
      command_line.add_command("volume list", "List the volumes with their state", run_volume_list);
  list_command.add_option("PATTERN", list_options.pattern, "A shell pattern for the names");
  list_command.add_option("--state", list_options.state, "List only the volumes in this state")
      ->transform(CLI::IsMember({"healthy", "degraded", "unavailable", "lost"}, CLI::ignore_case));
  add_named_command(command_line, "volume info", "Show a volume's state and replicas", run_info);
  auto [delete_command, delete_options] =
      command_line.add_command("volume delete", "Delete volumes and their data", run_delete);
  delete_command.add_option("NAME", delete_options.volume_names, "Volume names")->required();
  auto [seal_command, seal_options] =
      add_named_command(command_line, "volume seal", "Make a volume read-only for good", run_seal);
  add_wait_option(seal_command, seal_options.busy_timeout);
}

}  // namespace ramvol
