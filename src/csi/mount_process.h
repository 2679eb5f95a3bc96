// Starts and ends the process that serves one volume of a pod. The process is in another session
// and cgroup than the driver, and any later driver finds it by its lock.
#pragma once

#include <functional>

#include "csi/pod_volume.h"
#include "ramvol/error.h"

namespace ramvol {

using CancellationCheck = std::function<bool()>;

// Returns once the volume is mounted on its mount directory. After an error the process has exited.
// An empty `cgroup` leaves it in that of the driver. SIGCHLD must be ignored, since nobody waits.
Result<void> start_mount_process(const std::filesystem::path& program_path,
                                 const std::filesystem::path& cgroup,
                                 const PodMountRequest& request,
                                 const CancellationCheck& is_cancelled);

// Lets the process save a shared volume or discard a private one, and logs what it has printed.
// Succeeds if there is no process.
Result<void> stop_mount_process(const PodVolumePaths& paths);

// Writes `value` to a file of the cgroup file system.
Result<void> write_cgroup_file(const std::filesystem::path& path, std::string_view value);

}  // namespace ramvol
