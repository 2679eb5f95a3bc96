// What the supervisor reports about one descendant of a job's command.
#pragma once

#include <sys/types.h>

#include <array>
#include <string>

#include "base/time.h"

namespace ramvol {

inline constexpr std::size_t kMaxDescendantRecordCount = 1024;  // In one message.

// Trivially copyable, because it is sent in a message. The ids are in the PID namespace of the job.
struct DescendantRecord {
  // Returns "process=NAME pid=ID".
  [[nodiscard]] std::string format_name() const;

  pid_t id = 0;
  pid_t session_id = 0;
  std::array<char, 16> name{};
  Time start_time;  // A lower bound. If its session has no leader, also for that session.
  bool may_have_had_children = true;  // That have exited since.
  bool is_detached = false;           // It is not in the session of the command.
  bool is_server = false;             // It is detached, and its session has a listening socket.
  bool is_namespace_init = false;

  // The rest is for an orphan that has failed.
  Time end_time = kNever;
  int exit_code = 0;  // As a shell would give it.
  bool is_killed = false;
  bool is_terminated = false;  // It has ended after the supervisor's SIGTERM.
  // It has ended while the command ran, of SIGPIPE, or of a signal that the command may have sent.
  bool may_be_intended = false;
};

}  // namespace ramvol
