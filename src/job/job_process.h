// The command of `ramvol run`, with all its descendants.
//
// A process that outlived the mounts would write to the directories beneath them, or to the mounts
// of a later job. So a supervisor process adopts every descendant, and ends them all when the
// command exits or when `ramvol run` dies. Its parent is a guard process, which adopts and kills
// them if the supervisor is killed.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

inline constexpr int kSignalExitCodeBase = 128;

// `wait_status` comes from waitpid().
int to_shell_exit_code(int wait_status);

struct JobUser {
  uid_t uid = 0;
  gid_t gid = 0;
};

struct JobCommand {
  std::vector<std::string> arguments;
  std::optional<std::filesystem::path> working_directory;  // Entered when the command starts.
  std::optional<JobUser> user;                             // With no supplementary group.
};

struct JobExit {
  int exit_code = 0;  // The command's, as a shell would give it.
  bool may_have_descendants = false;
};

class JobProcess {
 public:
  // Forks the guard and the supervisor. Call it before this process has threads, connections or
  // blocked signals, so that the command inherits none of them.
  static Result<JobProcess> create(const JobCommand& command);

  void start_command() const;
  void forward_signal(int signal_number) const;
  // For a signal that a terminal has sent to this process group, which the command may have left.
  void forward_terminal_signal(int signal_number) const;

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // Call it when the descriptor is readable. Returns a value once the command and all its
  // descendants have exited, or cannot be ended.
  std::optional<JobExit> receive_exit();

 private:
  JobProcess(pid_t guard_pid, FileDescriptor socket)
      : guard_pid_(guard_pid), socket_(std::move(socket)) {}

  pid_t guard_pid_;
  FileDescriptor socket_;
  std::optional<int> exit_code_;
};

}  // namespace ramvol
