#include "scenario/node_faults.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include "base/error.h"
#include "control/control_tuning.h"

namespace ramvol::scenario {
namespace {

constexpr std::array kActionNames = {"pause", "resume", "kill"};  // By FaultAction.

Result<pid_t> spawn_hook(std::vector<std::string> arguments) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  pid_t pid = 0;
  const int status = posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (status != 0) {
    errno = status;
    return make_system_error(fmt::format("cannot start hook={:?}", arguments[0]));
  }
  return pid;
}

}  // namespace

bool is_settled(const control::ClusterStatus& status) {
  return status.suspect_node_count() == 0 && status.degraded_volume_count() == 0 &&
         status.root().state() == control::VOLUME_HEALTHY &&
         status.rebuild().active_count() + status.rebuild().waiting_count() == 0;
}

void add_fault_nodes(Runner& runner, const Nodes& nodes) {
  for (const control::NodeSummary& node : nodes) {
    runner.get_record().fault_nodes.emplace(node.name(), node);
  }
}

Result<void> wait_for_outside_fault(Runner& runner, const std::string& phase_name) {
  Time settled_time = bench::read_clock();
  RAMVOL_RETURN_IF_ERROR(
      runner.wait_until("a node fails", [&](const control::ClusterStatus& status) -> Result<bool> {
        const Result<bool> has_failed =
            is_settled(status)
                ? false
                : runner.find_failed_nodes().map([](const Nodes& nodes) { return !nodes.empty(); });
        settled_time = has_failed == false ? bench::read_clock() : settled_time;
        return has_failed;
      }));
  runner.begin_phase(phase_name);
  runner.backdate_phase(settled_time - ControlTuning().suspect_timeout);
  return {};
}

Result<void> run_while_paused(const FaultInjector& inject_fault, const Nodes& nodes,
                              const std::function<Result<void>()>& step) {
  Result<void> outcome;
  try {
    outcome = inject_fault(FaultAction::kPauseDaemon, nodes).and_then(step);
  } catch (const std::exception& error) {
    outcome = make_error(ErrorCode::kSystem, "the pause failed: {}", error.what());
  }
  const Result<void> resume_outcome = inject_fault(FaultAction::kResumeDaemon, nodes);
  return outcome ? resume_outcome : outcome;
}

Result<void> run_fault_hook(const std::string& program, FaultAction action, const Nodes& nodes) {
  const std::string action_name = kActionNames.at(get_value(action));
  std::vector<Result<pid_t>> pids;
  for (const control::NodeSummary& node : nodes) {
    pids.push_back(
        spawn_hook({program, action_name, node.name(), node.address(),
                    std::to_string(node.anchor_pid()), std::to_string(node.daemon_pid())}));
  }
  Result<void> outcome;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    int status = 0;
    if (!pids[index]) {
      outcome = tl::unexpected(pids[index].error());
    } else if (TEMP_FAILURE_RETRY(waitpid(*pids[index], &status, 0)) < 0 || status != 0) {
      outcome =
          make_error(ErrorCode::kSystem, "hook={:?} failed to {} node={}, with {}={}", program,
                     action_name, nodes[index].name(), WIFEXITED(status) ? "exit_code" : "signal",
                     WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
    }
  }
  return outcome;
}

}  // namespace ramvol::scenario
