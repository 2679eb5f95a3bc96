// The steps that the pause and the anchor loss share.
#pragma once

#include "scenario/runner.h"

namespace ramvol::scenario {

// Returns whether no node is suspect, and no volume is degraded or being rebuilt.
bool is_settled(const control::ClusterStatus& status);

void add_fault_nodes(Runner& runner, const Nodes& nodes);

// Waits until a node has failed by an outside cause. Then begins the phase `phase_name`, from the
// earliest time at which the failure can have happened.
Result<void> wait_for_outside_fault(Runner& runner, const std::string& phase_name);

// Pauses the daemons of `nodes`, calls `step`, and resumes them, also after an error or an
// exception. Returns the first error.
Result<void> run_while_paused(const FaultInjector& inject_fault, const Nodes& nodes,
                              const std::function<Result<void>()>& step);

// Runs `program` once for each node, all at the same time, with the arguments
// ACTION NAME ADDRESS ANCHOR_PID DAEMON_PID. ACTION is pause, resume or kill. No shell is involved.
// Fails unless each exits with 0. Their standard output goes to the standard error.
Result<void> run_fault_hook(const std::string& program, FaultAction action, const Nodes& nodes);

}  // namespace ramvol::scenario
