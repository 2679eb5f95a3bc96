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
#include "job/descendant_reaper.h"
#include "job/job_user.h"
#include "ramvol/error.h"

namespace ramvol {

inline constexpr const char* kSupervisorName = "ramvol-job";

// No descendant gets SIGTERM from the supervisor this soon after the command's exit, and a failure
// in that time does not count for a cache or for a volume that stays writable.
inline constexpr Duration kDescendantGracePeriod = 500ms;

// The supervisor begins to stop the descendants this long before the lease of a reader expires. A
// running reader has cancelled that 100 ms earlier.
inline constexpr Duration kDescendantStopTimeout = 150ms;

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
    kCommandExited,  // Has the exit code, the time of a CommandExit and the command's record.
    // These two have the records of all descendants, from before any signal.
    kActivitySampled,        // Has 1 if a descendant is active, and else 0.
    kDescendantsTerminated,  // Has the number of descendants that got their first SIGTERM.
    // Only wakes `ramvol run`, whose next read of a staged directory's changes then shows that the
    // later ones are not those of the orphan.
    kOrphanFailed,
    kDescendantsFailed,   // Has some records of the orphans that failed. Precedes kAllExited.
    kDescendantsStopped,  // Has the number of such messages so far.
    // Precedes that message if a descendant may have run beyond the lease. Has 1 if it has run
    // since the previous such message, whose kResumeDescendants is then void.
    kStopWasLate,
    kHelperDied,  // Precedes a SIGKILL that was not requested.
    kAllExited,
  };

  Type type{};
  int value = 0;
  Time time;
  std::vector<DescendantRecord> descendants;
};

// Drops the message if the queue is full, unless `may_block` is set.
void send_job_message(const FileDescriptor& socket, const JobMessage& message,
                      bool may_block = false);
// Returns nothing once the processes at the other end have exited.
std::optional<JobMessage> receive_job_message(const FileDescriptor& socket);

// The main function of the guard, which forks the supervisor. That stops the command and its
// descendants when the timerfd `lease_timer` expires. The stop is late if it expires a second time
// first.
Result<void> run_job_guard(FileDescriptor socket, FileDescriptor lease_timer,
                           const JobCommand& command);

}  // namespace ramvol
