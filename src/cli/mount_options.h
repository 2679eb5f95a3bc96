// The options that `ramvol mount` and `ramvol run` share.
#pragma once

#include "cli/command_line.h"
#include "job/mount_request.h"

namespace ramvol {

void add_mount_options(CLI::App& command, MountRequest& request);

// Adds --cache-timeout, whose default is the variable RAMVOL_CACHE_TIMEOUT.
void add_cache_timeout_option(CLI::App& command, CloneTimeouts& timeouts);

}  // namespace ramvol
