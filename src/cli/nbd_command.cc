// `ramvol nbd`. The process becomes nbdkit, so a signal to its pid reaches the code that renews.
#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>
#include <vector>

#include "base/error.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "nbd/launch_protocol.h"

namespace ramvol {
namespace {

struct NbdOptions {
  std::string volume_name;
  std::string socket_path;
  bool is_read_only = false;
  Duration busy_timeout{};
  int thread_count = 16;
};

Result<std::string> find_plugin() {
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/exe", error).parent_path().parent_path() /
      "lib/ramvol/nbdkit-ramvol-plugin.so";
  if (access(path.c_str(), R_OK) != 0) {
    return make_system_error("cannot open the nbdkit plugin " + path.string());
  }
  return path.string();
}

Result<void> pass_listener() {
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  if (listener < 0 || dup2(listener, kNbdListenerDescriptor) < 0) {
    return make_system_error("cannot create the NBD socket");
  }
  if (listener != kNbdListenerDescriptor) {
    close(listener);
  }
  setenv("LISTEN_FDS", "1", /*replace=*/1);
  setenv("LISTEN_PID", std::to_string(getpid()).c_str(), /*replace=*/1);
  return {};
}

Result<void> run_nbd(CommandContext& context, const NbdOptions& options) {
  const auto plugin_path = find_plugin();
  RAMVOL_RETURN_IF_ERROR(plugin_path);
  RAMVOL_RETURN_IF_ERROR(pass_listener());
  std::vector<std::string> arguments{
      "nbdkit",
      "--foreground",
      fmt::format("--threads={}", options.thread_count),
      *plugin_path,
      fmt::format("{}={}", kNbdConfigKey, context.config_path),
      fmt::format("{}={}", kNbdVolumeKey, options.volume_name),
      fmt::format("{}={}", kNbdSocketKey, options.socket_path),
      fmt::format("{}={}", kNbdReadOnlyKey, options.is_read_only),
      fmt::format("{}={}ns", kNbdWaitKey, options.busy_timeout.count())};
  std::vector<char*> argument_pointers(arguments.size() + 1, nullptr);
  std::ranges::transform(arguments, argument_pointers.begin(),
                         [](std::string& argument) { return argument.data(); });
#ifdef RAMVOL_SANITIZER_RUNTIME
  setenv("LD_PRELOAD", RAMVOL_SANITIZER_RUNTIME, /*replace=*/1);
#endif
  execvp(argument_pointers[0], argument_pointers.data());
  return make_system_error("cannot run nbdkit, which the package nbdkit provides");
}

}  // namespace

void add_nbd_command(CommandLine& command_line) {
  auto [command, options] =
      command_line.add_command("nbd", "Export a block volume over NBD, in the foreground", run_nbd);
  command.add_option("NAME", options.volume_name, "Volume name")->required();
  command
      .add_option("--socket", options.socket_path, "Unix socket; appears when the export is ready")
      ->type_name("PATH")
      ->required();
  command.add_flag("--read-only", options.is_read_only, "Attach as one of many readers");
  add_wait_option(command, options.busy_timeout);
  command.add_option("--threads", options.thread_count, "Concurrent requests per NBD connection")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command.footer("Clients connect to nbd+unix:///?socket=PATH. SIGTERM releases the volume.");
}

}  // namespace ramvol
