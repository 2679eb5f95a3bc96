#include "bench_cli/local_cluster_faults.h"

#include <csignal>

#include "anchor/node_resources.h"
#include "base/error.h"
#include "cli/local_cluster_directory.h"

namespace ramvol {
namespace {

using scenario::FaultAction;

// An anchor of a local cluster leads a session, whose only other process is its daemon.
Result<void> signal_node(const LocalClusterDirectory& directory, FaultAction action,
                         const control::NodeSummary& node) {
  const pid_t anchor_pid = find_anchor_pid(directory.get_pid_path({.name = node.name()}));
  const auto pid = static_cast<pid_t>(action == FaultAction::kKillAnchor ? node.anchor_pid()
                                                                         : node.daemon_pid());
  if (anchor_pid == 0 || pid <= 0 || getsid(pid) != anchor_pid) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "node={} with pid={} is not running in the local cluster dir={:?}; use --hook", node.name(),
        pid, directory.get_path().string());
  }
  constexpr std::array kSignalNumbers = {SIGSTOP, SIGCONT, SIGKILL};  // By FaultAction.
  if (kill(pid, kSignalNumbers.at(get_value(action))) != 0) {
    return make_system_error(fmt::format("cannot signal pid={} of node={}", pid, node.name()));
  }
  return {};
}

}  // namespace

Result<scenario::FaultInjector> create_local_fault_injector(const std::filesystem::path& path) {
  auto locked_directory = LocalClusterDirectory::lock_directory(path);
  RAMVOL_RETURN_IF_ERROR(locked_directory);
  RAMVOL_RETURN_IF_ERROR(locked_directory->load_state());
  locked_directory->unlock_directory();
  const auto directory = std::make_shared<LocalClusterDirectory>(std::move(*locked_directory));
  return [directory](FaultAction action, const scenario::Nodes& nodes) {
    Result<void> outcome;
    for (const control::NodeSummary& node : nodes) {
      const Result<void> node_outcome = signal_node(*directory, action, node);
      outcome = outcome ? node_outcome : outcome;
    }
    return outcome;
  };
}

}  // namespace ramvol
