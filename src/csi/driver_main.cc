// ramvol-csi: the CSI driver for the inline ephemeral volumes of Kubernetes (docs/kubernetes.md).
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/error.h"
#include "base/seed_addresses.h"
#include "base/units.h"
#include "csi/grpc_services.h"

namespace ramvol {
namespace {

struct DriverOptions {
  std::string socket_path = "/var/lib/kubelet/plugins_registry/ramvol.sock";
  std::string node_name;
  std::string pod_memory = "4GiB";
  VolumeManagerOptions volumes;
};

void add_driver_options(CLI::App& command, DriverOptions& options) {
  command.set_version_flag("--version", RAMVOL_VERSION);
  command.add_option("--seeds", options.volumes.seeds, "Any nodes of the ramvol cluster")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->required();
  command.add_option("--node-name", options.node_name, "The name of this Kubernetes node")
      ->required();
  command.option_defaults()->always_capture_default();
  command.add_option("--tls", options.volumes.tls_policy, "As in a client's configuration")
      ->check(CLI::IsMember({"between-hosts", "always", "never"}));
  command.add_option("--socket", options.socket_path, "In the kubelet's plugins_registry");
  command.add_option("--state-directory", options.volumes.state_directory,
                     "Must be on a file system that a reboot empties");
  command.add_option("--cgroup", options.volumes.cgroup,
                     "For the mount processes. With '', they end with the driver's own cgroup");
  command.add_option("--pod-memory", options.pod_memory,
                     "The memory limit of the mount processes of one pod");
}

Result<void> run_driver(DriverOptions options) {
  for (const std::string& seed : options.volumes.seeds) {
    RAMVOL_RETURN_IF_ERROR(resolve_seed(seed));
  }
  const Result<std::uint64_t> pod_memory_bytes = parse_size(options.pod_memory);
  RAMVOL_RETURN_IF_ERROR(pod_memory_bytes);
  options.volumes.pod_memory_bytes = *pod_memory_bytes;
  options.volumes.state_directory = std::filesystem::absolute(options.volumes.state_directory);
  options.volumes.program_directory =
      std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib/ramvol";
  umask(S_IRWXG | S_IRWXO);  // Only root may connect to the socket.
  std::signal(SIGCHLD, SIG_IGN);
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);  // gRPC's threads inherit the mask.
  VolumeManager volumes(options.volumes);
  RAMVOL_RETURN_IF_ERROR(volumes.prepare_node());
  return serve_grpc(options.socket_path, options.node_name, volumes, [&] {
    int signal_number = 0;
    sigwait(&stop_signals, &signal_number);
  });
}

}  // namespace
}  // namespace ramvol

int main(int argument_count, char** arguments) {
  using namespace ramvol;
  CLI::App command("Mounts ramvol's volumes, caches and outputs for the pods of this node");
  DriverOptions options;
  add_driver_options(command, options);
  try {
    command.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return error.get_exit_code() == 0 ? command.exit(error)
                                      : report_error({ErrorCode::kInvalidArgument, error.what()});
  }
  const Result<void> result = run_driver(std::move(options));
  return result ? 0 : report_error(result.error());
}
