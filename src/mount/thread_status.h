// What /proc says about a thread. It never waits for the lock of an execve(), which
// can be waiting for this mount.
#pragma once

#include <sys/types.h>

namespace ramvol {

// Returns false only if the thread is known to be running or runnable.
bool is_thread_blocked(pid_t thread_id);

}  // namespace ramvol
