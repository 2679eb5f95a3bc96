// The two helper processes of `ramvol run`, and its messages to and from them.
//
// A process that outlived the mounts would write to the directories beneath them, or to the mounts
// of a later job. So a supervisor process adopts every descendant of the command, and ends them on
// request or when `ramvol run` dies. Its parent is a guard process, which adopts and kills them if
// the supervisor is killed.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "job/job_user.h"
#include "ramvol/error.h"

namespace ramvol {

inline constexpr int kSignalExitCodeBase = 128;

// A descendant that ends this soon after the command may have been signalled by the command, and
// none gets SIGTERM from the supervisor before then.
inline constexpr Duration kDescendantGracePeriod = 500ms;

// The supervisor begins to stop the descendants this long before the lease of a reader expires. A
// running reader has cancelled that 100 ms earlier.
inline constexpr Duration kDescendantStopTimeout = 150ms;

// `wait_status` comes from waitpid().
int to_shell_exit_code(int wait_status);

struct JobCommand {
  std::vector<std::string> arguments;
  std::optional<std::filesystem::path> working_directory;  // Entered when the command starts.
  std::optional<JobUser> user;                             // With no supplementary group.
};

struct JobMessage {
  enum class Type : std::uint32_t {
    // To the supervisor.
    kStartCommand,
    kSignalCommand,  // These two have a signal number.
    kSignalCommandGroup,
    kSampleActivity,
    kTerminateDescendants,
    kKillDescendants,
    kResumeDescendants,  // Has the value of the last kDescendantsStopped.
    // From the supervisor or the guard.
    kCommandExited,          // Has the exit code.
    kActivitySampled,        // Has 1 if a descendant is active, and else 0.
    kDescendantsTerminated,  // Has the number of descendants that got their first SIGTERM.
    kDescendantFailed,       // Has the exit code of the first orphan that failed.
    kDescendantsStopped,     // Has the number of such messages so far.
    kStopWasLate,            // Precedes that message if a descendant may have run beyond the lease.
    kHelperDied,             // Precedes a SIGKILL that was not requested.
    kAllExited,
  };

  Type type{};
  int value = 0;
};

void send_job_message(const FileDescriptor& socket, JobMessage message);
// Returns nothing once the processes at the other end have exited.
std::optional<JobMessage> receive_job_message(const FileDescriptor& socket);

// The main function of the guard, which forks the supervisor. That stops the command and its
// descendants when the timerfd `lease_timer` expires. The stop is late if it expires a second time
// first.
Result<void> run_job_guard(FileDescriptor socket, FileDescriptor lease_timer,
                           const JobCommand& command);

}  // namespace ramvol
