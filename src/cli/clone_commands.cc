// `ramvol volume clone` and `update`, and `ramvol cache list` and `delete`.
#include "base/error.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/summary_json.h"
#include "control/limits.h"
#include "control/state_names.h"

namespace ramvol {
namespace {

struct CloneOptions {
  CreateVolumeOptions request;
};

struct UpdateOptions {
  std::string volume_name;
  std::uint64_t size_bytes = 0;
  Duration ttl{};
  const CLI::Option* size_option = nullptr;
  const CLI::Option* ttl_option = nullptr;
};

struct CacheDeleteOptions {
  std::vector<std::string> keys;
};

Result<void> run_clone(CommandContext& context, const CloneOptions& options) {
  const CreateVolumeOptions& request = options.request;
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(request.parent_name));
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto route = client->call_root<VolumeRoute>(&RootClient::create_volume, request);
  RAMVOL_RETURN_IF_ERROR(route);
  const std::uint64_t size_bytes = route->parameters.size_bytes;
  print_result(context,
               {{"name", route->name},
                {"kind", "files"},
                {"size_bytes", size_bytes},
                {"volume_id", get_value(route->volume_id)},
                {"parent", request.parent_name}},
               fmt::format("Created volume {} of {} as a clone of {}", route->name,
                           format_size(size_bytes), request.parent_name));
  return {};
}

Result<void> update_route(const CommandContext& context, ClusterClient& client,
                          const VolumeRoute& route, const VolumeUpdate& update) {
  // Without a reader, a new ttl could end at once, and the old one could end before the update has
  // reached the replicas. The root ends the ttl of a lost volume itself, and counts it anew.
  Result<std::shared_ptr<VolumeIo>> reader;
  if (update.ttl && route.parameters.is_deleted == 0 && !route.is_lost) {
    AttachRequest request{.route = route};
    request.route.parameters.ttl = kMinTtl;  // The attach is then a renewal.
    request.route.layers.clear();            // A lost one would refuse it.
    reader = client.call_data<std::shared_ptr<VolumeIo>>(&DataClient::attach, request);
  }
  // The removal of a ttl is stored also while the volume is unavailable, so that it survives.
  if (!reader && (reader.error().code != ErrorCode::kNoQuorum || update.ttl != 0s)) {
    return tl::unexpected(reader.error());
  }
  RAMVOL_RETURN_IF_ERROR(
      client.call_root<void>(&RootClient::update_volume, route.volume_id, update));
  if (!reader) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "the update of volume={} is stored, but its old ttl may have ended; repeat "
                      "the command once the volume is available: {}",
                      route.name, reader.error().message);
  }
  const std::uint64_t size_bytes = update.size_bytes.value_or(route.parameters.size_bytes);
  const Duration ttl = update.ttl.value_or(route.parameters.ttl);
  print_result(context,
               {{"name", route.name},
                {"size_bytes", size_bytes},
                {"ttl_seconds", ttl == 0s ? Json() : Json(to_seconds(ttl))}},
               fmt::format("Volume {} has size {} and {}", route.name, format_size(size_bytes),
                           ttl == 0s ? "no ttl" : "ttl " + format_duration(ttl)));
  return {};
}

Result<void> run_update(CommandContext& context, const UpdateOptions& options) {
  const VolumeUpdate update{
      options.size_option->empty() ? std::nullopt : std::optional(options.size_bytes),
      options.ttl_option->empty() ? std::nullopt : std::optional(options.ttl)};
  if (!update.size_bytes && !update.ttl) {
    return make_error(ErrorCode::kInvalidArgument, "volume update needs --size, --ttl or both");
  }
  RAMVOL_RETURN_IF_ERROR(validate_ttl(options.ttl));
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  return client->call_with_route(options.volume_name, [&](const VolumeRoute& route) {
    return update_route(context, *client, route, update);
  });
}

Result<void> run_cache_list(CommandContext& context) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto caches =
      client->call_root<std::vector<control::CacheSummary>>(&RootClient::list_caches);
  RAMVOL_RETURN_IF_ERROR(caches);
  if (context.is_json) {
    print_json(convert_to_json_array(*caches));
    return {};
  }
  std::vector<TableRow> rows{{"KEY", "VOLUME", "SIZE", "USED", "STATE", "LAYERS", "IDLE", "TTL"}};
  for (const control::CacheSummary& cache : *caches) {
    const control::VolumeSummary& version = cache.version();
    rows.push_back({cache.key(), version.name(), format_size(version.size_bytes()),
                    format_size(version.used_bytes()), get_state_name(version.state()),
                    std::to_string(version.layers_size()), format_idle_time(cache.idle_ns()),
                    format_duration(Duration(cache.ttl_ns()))});
  }
  print_table(rows);
  return {};
}

Result<void> run_cache_delete(CommandContext& context, const CacheDeleteOptions& options) {
  return delete_each(context, options.keys,
                     {"cache", "key", validate_cache_key, &RootClient::delete_cache});
}

void add_clone_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "volume clone", "Create a writable volume with the files of a sealed one", run_clone);
  CreateVolumeOptions& request = options.request;
  command.add_option("PARENT", request.parent_name, "A sealed files volume")->required();
  command.add_option("NEW_NAME", request.name, "The volume to create")->required();
  add_size_option(command, "--size", request.parameters.size_bytes,
                  "Includes the inherited files. By default the size of PARENT")
      ->check([](const std::string& text) {
        return parse_size(text) == 0U ? "must not be 0; omit it for the size of PARENT" : "";
      });
  add_placement_options(command, request.near_node, request.parameters.ttl);
  command.footer("No data is copied. PARENT keeps its memory for as long as a clone needs it.");
}

void add_update_command(CommandLine& command_line) {
  auto [command, options] =
      command_line.add_command("volume update", "Grow a volume, or change its ttl", run_update);
  command.add_option("NAME", options.volume_name, "Volume name")->required();
  options.size_option = add_size_option(command, "--size", options.size_bytes,
                                        "The new size, which applies from the next attachment");
  options.ttl_option = add_duration_option(command, "--ttl", options.ttl,
                                           "The new ttl, counted from now. 0s keeps the volume");
}

}  // namespace

void add_clone_commands(CommandLine& command_line) {
  add_clone_command(command_line);
  add_update_command(command_line);
  command_line.add_group("cache", "List and delete the caches of `run --cache`");
  command_line.add_command("cache list", "List the keys with their versions", run_cache_list);
  auto [delete_command, delete_options] = command_line.add_command(
      "cache delete", "Delete keys, and the versions that no job uses", run_cache_delete);
  delete_command.add_option("KEY", delete_options.keys, "Cache keys")->required();
}

}  // namespace ramvol
