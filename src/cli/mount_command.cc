// The arguments of `ramvol mount` and `ramvol unmount`.
#include <algorithm>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/mount_options.h"
#include "job/job_options.h"
#include "job/mount_service.h"
#include "job/unmount_socket.h"

namespace ramvol {
namespace {

struct MountCommandOptions {
  JobOptions job;          // Has the defaults of the request, and the parameters of a new volume.
  MountArgument argument;  // Of --cache or --output.
  std::vector<std::string> positional_arguments;
  const CLI::Option* cache_option = nullptr;
  const CLI::Option* output_option = nullptr;
  std::vector<const CLI::Option*> private_options;  // --size, --ttl and --near.
  bool is_detached = false;
};

struct UnmountOptions {
  std::string directory;
  bool should_publish = false;
};

Result<MountRequest> make_mount_request(const MountCommandOptions& options) {
  const bool is_private = !options.cache_option->empty() || !options.output_option->empty();
  if (options.positional_arguments.size() != (is_private ? 1 : 2)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "NAME DIR, --cache KEYS DIR or --output NAME DIR is required; see 'ramvol mount --help'");
  }
  if (!is_private) {
    if (!std::ranges::all_of(options.private_options, &CLI::Option::empty)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--size, --ttl and --near need --cache or --output");
    }
    MountRequest request = options.job.defaults;
    request.volume_name = options.positional_arguments.front();
    request.options.directory = options.positional_arguments.back();
    return request;
  }
  JobOptions job = options.job;
  job.has_explicit_size = !options.private_options[0]->empty();
  job.has_explicit_ttl = !options.private_options[1]->empty();
  MountArgument argument = options.argument;
  argument.directory = options.positional_arguments.back();
  return options.cache_option->empty() ? make_output_request(argument, job)
                                       : make_cache_request(argument, job);
}

Result<void> run_mount(CommandContext& context, const MountCommandOptions& options) {
  const Result<MountRequest> request = make_mount_request(options);
  RAMVOL_RETURN_IF_ERROR(request);
  if (!options.is_detached) {
    return serve_mount(context.config_path, *request);
  }
  return serve_detached_mount(context.config_path, *request).map([&](int exit_code) {
    context.exit_code = exit_code;
  });
}

Result<void> run_unmount(CommandContext& /*context*/, const UnmountOptions& options) {
  return request_unmount(options.directory,
                         options.should_publish ? UnmountAction::kPublish : UnmountAction::kEnd);
}

void add_private_options(CLI::App& command, MountCommandOptions& options) {
  MountArgument& argument = options.argument;
  CLI::Option* cache = command
                           .add_option("--cache", argument.name,
                                       "Mount a private clone of the first key that has a version")
                           ->type_name("KEY[,FALLBACK_KEY]...")
                           ->excludes("--read-only");
  CLI::Option* output =
      command
          .add_option("--output", argument.name,
                      "Mount an empty private directory, to be published under this name")
          ->type_name("NAME")
          ->excludes(cache, "--read-only");
  options.cache_option = cache;
  options.output_option = output;
  command
      .add_flag("--required", argument.is_required, "Fail if the cluster cannot provide a clone")
      ->needs(cache);
  command
      .add_flag("--replace", argument.replaces_existing, "Replace the volume that has the name now")
      ->needs(output);
  command
      .add_flag("--no-staging", argument.forbids_staging,
                "Keep no copy of the output in local memory")
      ->needs(output);
  add_cache_timeout_option(command, options.job.cache_timeouts);
  VolumeOptions& creation = options.job.creation;
  options.private_options = {
      add_size_option(command, "--size", creation.size_bytes, "The size of the clone or output"),
      add_duration_option(
          command, "--ttl", creation.ttl,
          "Delete the key or output this long after its last use; for a key, 168h by default"),
      command.add_option("--near", creation.near_node,
                         "A node for one replica of the clone or output")};
}

void add_unmount_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "unmount", "Save all changes of a mount, end it, and exit with its exit code", run_unmount);
  command.add_option("DIR", options.directory, "The directory of a 'ramvol mount'")->required();
  command.add_flag("--publish", options.should_publish,
                   "Publish the cache or output, which is otherwise discarded");
}

}  // namespace

void add_mount_commands(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "mount", "Mount a files volume, until it is unmounted or SIGTERM arrives", run_mount);
  MountRequest& request = options.job.defaults;
  command
      .add_option(
          "NAME_AND_DIR", options.positional_arguments,
          "The volume and an existing directory. With --cache or --output, only a directory")
      ->type_name("");
  add_mount_options(command, request);
  command.get_option("--lease-reads")->each([&request](const std::string& /*value*/) {
    request.options.has_read_lease = true;
  });
  command.add_flag("--read-only", request.is_read_only, "Mount as one of any number of readers")
      ->excludes("--write-back")
      ->excludes("--async");
  command.add_flag("--detach", options.is_detached,
                   "Return once the mount is ready, and leave it running until 'ramvol unmount'");
  add_private_options(command, options);
  add_unmount_command(command_line);
}

}  // namespace ramvol
