// `ramvol mount`: serves one volume in the foreground.
#include "base/error.h"
#include "cli/commands.h"
#include "cli/mounted_volumes.h"

namespace ramvol {
namespace {

Result<void> run_mount(CommandContext& context, const MountRequest& arguments) {
  MountRequest request = arguments;
  RAMVOL_RETURN_IF_ERROR(
      request.open_directory(arguments.options.directory, /*creates_missing=*/false));

  bool is_stop_requested = false;
  const auto volumes =
      MountedVolumes::create(context, [&](const signalfd_siginfo&) { is_stop_requested = true; });
  RAMVOL_RETURN_IF_ERROR(volumes);
  const Result<void> mount_result =
      (*volumes)->mount_volume(request, [&] { return is_stop_requested; });
  if (mount_result) {
    (*volumes)->serve_until(
        [&] { return is_stop_requested || (*volumes)->get_mounts().front()->is_unmounted(); });
  }
  return combine_results(mount_result, (*volumes)->unmount_all());
}

}  // namespace

void add_mount_command(CommandLine& command_line) {
  auto [command, request] = command_line.add_command(
      "mount", "Mount a files volume, until it is unmounted or SIGTERM arrives", run_mount);
  command.add_option("NAME", request.volume_name, "The volume")->required();
  command.add_option("DIR", request.options.directory, "An existing directory")->required();
  add_mount_options(command, request);
  command.add_flag("--read-only", request.is_read_only, "Mount as one of any number of readers")
      ->excludes("--lease-reads")
      ->excludes("--write-back")
      ->excludes("--async");
}

}  // namespace ramvol
