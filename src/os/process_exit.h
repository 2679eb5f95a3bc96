// How a process has ended, for a caller that is not its parent.
#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>

#include "base/file_descriptor.h"

namespace ramvol {

inline constexpr const char* kPidfdLimitCause =
    "too few descriptors were left to watch it; raise the hard limit of RLIMIT_NOFILE";

// The descriptor is invalid if the process is gone. It becomes readable when the process exits.
// Returns nothing instead of taking one of the last quarter of RLIMIT_NOFILE.
std::optional<FileDescriptor> open_pidfd(pid_t process_id);

// Its descriptor reports EPOLLHUP when a thread begins to exit. For the first process of a PID
// namespace that precedes the kills of the others, whereas its pidfd reports the exit after theirs.
// It can also report the execve() of a setuid program, or of another thread.
class ExitStartEvent {
 public:
  // Returns null without permission for perf_event_open(). Can wait for an execve() of the thread.
  static std::unique_ptr<ExitStartEvent> create(pid_t thread_id);

  ExitStartEvent(FileDescriptor event, void* page) : event_(std::move(event)), page_(page) {}
  ExitStartEvent(const ExitStartEvent&) = delete;
  ExitStartEvent& operator=(const ExitStartEvent&) = delete;
  ~ExitStartEvent();

  [[nodiscard]] int get_descriptor() const { return event_.get(); }

 private:
  FileDescriptor event_;
  void* page_;  // An event without a mapping always reports EPOLLHUP.
};

bool has_process_exited(const FileDescriptor& pidfd);

// Returns whether SIGKILL ends, or has ended, the process of `pidfd` and `thread_id`. Before Linux
// 6.15 it returns false once that process has been reaped.
bool was_process_killed(pid_t thread_id, const FileDescriptor& pidfd);

// The process must have exited. Returns 0 if its status is unknown.
int read_wait_status(pid_t process_id, const FileDescriptor& pidfd);

// Returns the process whose exit ends the PID namespace of `process_id`, or 0. Needs Linux 6.11.
pid_t find_namespace_init_id(pid_t process_id);

}  // namespace ramvol
