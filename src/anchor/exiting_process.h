// A killed process closes its files before it can be reaped. A local client can make that last for
// good, by leaving a file whose release blocks in the process's socket.
#pragma once

#include <sys/types.h>

#include <optional>

namespace ramvol {

// Returns the wait status of a child of which every thread has left its address space, and so can
// store nothing. Returns nothing in doubt, as when /proc belongs to another PID namespace.
std::optional<int> read_pending_exit_status(pid_t child_pid);

}  // namespace ramvol
