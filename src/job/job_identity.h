// Identifies the mounts and the descendants of a `ramvol run`.
//
// The source of each of its mounts is "VOLUME@PID.PID_NAMESPACE.MOUNT_NAMESPACE". So every process
// that can reach such a mount finds the job's id in its own mount table.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "os/mount_table.h"

namespace ramvol {

// Returns whether `thread_id` is `ancestor_id`, or belongs to one of its descendants.
bool is_ancestor_process(pid_t ancestor_id, pid_t thread_id);

// What follows the volume's name in the source of this process's mounts.
std::string format_job_source_suffix();

// Lets descendants show that this process started them. Call it before any fork or thread.
void export_job_id();

struct JobMount {
  MountEntry entry;
  pid_t pid = 0;  // Of the `ramvol run`, in its own PID namespace.
};

// Returns the mount of a job that did not start this process, if `directory` is strictly inside it
// and a mount there would be visible to that job. The job may have died.
std::optional<JobMount> find_enclosing_job(const MountTable& table,
                                           const std::filesystem::path& directory);

}  // namespace ramvol
