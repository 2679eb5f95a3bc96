// Ends a job whose command has exited: waits for the processes that its outputs depend on, and
// then has the remaining descendants terminated and killed.
#pragma once

#include "job/job_completion.h"
#include "job/job_process.h"
#include "job/mounted_volumes.h"

namespace ramvol {

// Serves the mounts until process.get_status().has_ended, and until no output has a writer or the
// wait for it has timed out. Records in `completion` what it had to interrupt.
void shut_down_job(JobProcess& process, MountedVolumes& volumes, JobCompletion& completion);

}  // namespace ramvol
