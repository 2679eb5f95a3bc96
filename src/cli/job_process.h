// The command of `ramvol run`, with all its descendants.
//
// A process that outlived the mounts would write to the directories beneath them, or to the mounts
// of a later job. So a supervisor process adopts every descendant, and ends them all when the
// command exits or when its own parent dies.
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

class JobProcess {
 public:
  // Forks the supervisor. Call it before this process has threads, connections or blocked signals,
  // so that the command inherits none of them.
  static Result<JobProcess> create(const JobCommand& command);

  void start_command() const;
  void forward_signal(int signal_number) const;

  // Readable once the command and all its descendants have exited.
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // Waits for that, and returns the command's exit code as a shell would.
  [[nodiscard]] int wait_for_exit_code() const;

 private:
  JobProcess(pid_t supervisor_pid, FileDescriptor socket)
      : supervisor_pid_(supervisor_pid), socket_(std::move(socket)) {}

  pid_t supervisor_pid_;
  FileDescriptor socket_;
};

}  // namespace ramvol
