// What /proc says about the sender of a request. It reads no file that needs a lock of execve(),
// which can be waiting for this mount.
#pragma once

#include <sys/types.h>

namespace ramvol {

// Returns false only if the thread is known to have its address space, which exit() releases before
// it closes files.
bool may_be_exiting(pid_t thread_id);

}  // namespace ramvol
