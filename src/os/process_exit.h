// How a process has ended, for a caller that is not its parent.
#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace ramvol {

// The result is invalid if the process is gone. It becomes readable when the process exits.
FileDescriptor open_pidfd(pid_t process_id);

bool has_process_exited(const FileDescriptor& pidfd);

// Returns whether SIGKILL ends, or has ended, the process of `pidfd` and `thread_id`. Before Linux
// 6.15 it returns false once that process has been reaped.
bool was_process_killed(pid_t thread_id, const FileDescriptor& pidfd);

// The process must have exited. Returns 0 if its status is unknown.
int read_wait_status(pid_t process_id, const FileDescriptor& pidfd);

// Returns the process whose exit ends the PID namespace of `process_id`, or 0. Needs Linux 6.11.
pid_t find_namespace_init_id(pid_t process_id);

}  // namespace ramvol
