// The identity and the signal state of a process, from /proc/ID/status. Unlike a read of `stat`,
// this never waits for the lock of an execve(), which can be waiting for a mount of this process.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

namespace ramvol {

constexpr std::uint64_t get_signal_mask(int signal_number) { return 1ULL << (signal_number - 1); }

struct ProcessStatus {
  std::string name;
  bool is_zombie = false;              // All of its threads have exited.
  bool has_memory = false;             // False once the thread has begun to exit.
  bool is_in_inner_namespace = false;  // Its PID namespace is below that of /proc.
  bool is_namespace_init = false;      // Its id is 1 in its own PID namespace.
  // SIGKILL was sent to the process. Any exit of a process leaves it pending in its other threads.
  bool is_killed = false;
  pid_t inner_id = 0;   // In its own PID namespace.
  pid_t parent_id = 0;  // In the PID namespace of /proc.
  // These two are in the PID namespace of the caller, or 0 if they are outside it.
  pid_t process_id = 0;
  pid_t session_id = 0;
  std::uint64_t pending_signals =
      0;  // A fatal signal stays pending during the exit that it causes.
  std::uint64_t caught_signals = 0;
  std::uint64_t ignored_signals = 0;
};

// `thread_id` is in the PID namespace of /proc. Returns nothing if the thread is gone.
std::optional<ProcessStatus> read_process_status(pid_t thread_id);
// The same for the text of that file.
std::optional<ProcessStatus> parse_process_status(const std::string& file_text);

}  // namespace ramvol
