// What /proc says about the sender of a request. It never waits for the lock of an execve(), which
// can be waiting for this mount.
#pragma once

#include <sys/types.h>

namespace ramvol {

// Returns false only if the thread is known to have its address space, which exit() releases before
// it closes files.
bool may_be_exiting(pid_t thread_id);
// Returns whether the thread is known to be exiting because of a signal.
bool is_exiting_by_signal(pid_t thread_id);

}  // namespace ramvol
