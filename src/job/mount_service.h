// What `ramvol mount` does: serves one volume until a signal, an unmount or `ramvol unmount`.
// Only `ramvol unmount --publish` publishes a private directory.
#pragma once

#include <functional>

#include "job/mount_report.h"
#include "job/mount_request.h"
#include "job/request_listener.h"

namespace ramvol {

// Called once the directory is ready, while the process still has its standard streams.
using MountReadyHandler = std::function<void(const MountReport&)>;

// If `publish_listener` is not null, its requests replace those of `ramvol unmount --publish`.
Result<void> serve_mount(const std::string& config_path, const MountRequest& request,
                         const MountReadyHandler& ready_handler,
                         std::unique_ptr<RequestListener> publish_listener = nullptr);

// Serves the mount in a child process, and returns an exit code in both processes. Until it is
// ready, the child prints its own errors, and ends with the parent.
Result<int> serve_detached_mount(const std::string& config_path, const MountRequest& request,
                                 const MountReadyHandler& ready_handler);

}  // namespace ramvol
