// What `ramvol run` does: creates and mounts volumes, runs a command on them, and releases them.
#pragma once

#include "job/job_options.h"

namespace ramvol {

// Returns the command's exit code, unless an error replaces it. Call it before this process has
// threads. `options` may be the error of parsing them, which then goes to the result file too.
Result<int> run_job(const Result<JobOptions>& options, const std::string& result_path);

}  // namespace ramvol
