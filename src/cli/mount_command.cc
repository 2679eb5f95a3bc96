// The arguments of `ramvol mount` and `ramvol unmount`.
#include "cli/commands.h"
#include "cli/mount_options.h"
#include "job/mount_service.h"
#include "job/unmount_socket.h"

namespace ramvol {
namespace {

struct MountCommandOptions {
  MountRequest request;
  bool is_detached = false;
};

struct UnmountOptions {
  std::string directory;
};

Result<void> run_mount(CommandContext& context, const MountCommandOptions& options) {
  if (!options.is_detached) {
    return serve_mount(context.config_path, options.request);
  }
  return serve_detached_mount(context.config_path, options.request).map([&](int exit_code) {
    context.exit_code = exit_code;
  });
}

Result<void> run_unmount(CommandContext& /*context*/, const UnmountOptions& options) {
  return request_unmount(options.directory);
}

void add_unmount_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "unmount", "Save all changes of a mount, end it, and exit with its exit code", run_unmount);
  command.add_option("DIR", options.directory, "The directory of a 'ramvol mount'")->required();
}

}  // namespace

void add_mount_commands(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "mount", "Mount a files volume, until it is unmounted or SIGTERM arrives", run_mount);
  MountRequest& request = options.request;
  command.add_option("NAME", request.volume_name, "The volume")->required();
  command.add_option("DIR", request.options.directory, "An existing directory")->required();
  add_mount_options(command, request);
  command.add_flag("--read-only", request.is_read_only, "Mount as one of any number of readers")
      ->excludes("--lease-reads")
      ->excludes("--write-back")
      ->excludes("--async");
  command.add_flag("--detach", options.is_detached,
                   "Return once the mount is ready, and leave it running until 'ramvol unmount'");
  add_unmount_command(command_line);
}

}  // namespace ramvol
