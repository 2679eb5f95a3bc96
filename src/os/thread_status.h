// What /proc says about a thread. It never waits for the lock of an execve(), which
// can be waiting for this mount.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <string_view>

namespace ramvol {

// Returns nothing if the line is absent, or the thread is not visible.
std::optional<std::string> read_status_field(pid_t thread_id, std::string_view name);
// Returns false only if the thread is known to be running or runnable.
bool is_thread_blocked(pid_t thread_id);
// Returns true only if the thread is known never to return from its system call, or to be exiting
// because of a signal.
bool is_thread_killed(pid_t thread_id);

}  // namespace ramvol
