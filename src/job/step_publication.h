// Decides whether `ramvol unmount --publish` may publish a private directory. No command has exited
// there, so only the directory's activity shows whether its writers have finished.
#pragma once

#include "job/job_completion.h"

namespace ramvol {

// Runs `loop` until `output` has no writer. Fails with kBusy if it still has one after
// JobCompletion::kWriterQuietPeriod and a margin. `requester_pid` is that of `ramvol unmount`.
// Fails with kSystem if a writer of an --output was killed.
// After a success, the tree is frozen: see JobDirectory::try_freeze_tree().
Result<void> wait_for_step_writers(EventLoop& loop, const JobOutput& output, pid_t requester_pid);

}  // namespace ramvol
