// What `ramvol mount` does: serves one volume until a signal, an unmount or `ramvol unmount`.
// Only `ramvol unmount --publish` publishes a private directory.
#pragma once

#include "job/mount_request.h"

namespace ramvol {

Result<void> serve_mount(const std::string& config_path, const MountRequest& request);

// Serves the mount in a child process, and returns an exit code in both processes. Until it is
// ready, the child prints its own errors, and ends with the parent.
Result<int> serve_detached_mount(const std::string& config_path, const MountRequest& request);

}  // namespace ramvol
