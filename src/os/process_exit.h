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

}  // namespace ramvol
