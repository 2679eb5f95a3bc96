// Inspects and signals the descendants of a subreaper. The ids of Descendant are those of /proc,
// which may belong to another PID namespace.
#pragma once

#include <sys/types.h>

#include <functional>
#include <vector>

#include "job/descendant_record.h"
#include "os/process_status.h"

namespace ramvol {

struct Descendant {
  // Returns false if this process may not signal it.
  [[nodiscard]] bool send_signal(int signal_number) const;
  // Returns whether one of its threads runs, waits for a CPU or a device, or is stopped.
  [[nodiscard]] bool is_active() const;
  // Returns whether a signal has stopped it.
  [[nodiscard]] bool is_stopped() const;
  // Also true while SIGSTOP is pending, and during a stop by a tracer.
  [[nodiscard]] bool is_stopping() const;
  [[nodiscard]] std::vector<pid_t> list_threads() const;
  // In `ramvol run`, returns whether it is one of its own helpers, such as the guard and the
  // supervisor. The command and the orphans are children of the latter.
  [[nodiscard]] bool is_helper_of_run() const { return depth <= 2; }

  pid_t id = 0;
  bool is_child = false;
  int descriptor = -1;  // Of /proc/ID, so a later process with that id is never signalled.
  int depth = 0;        // 1 for a child.
};

// Visits each descendant before its children. One that is started meanwhile may be missed.
void visit_descendants(const std::function<void(const Descendant&)>& visit);

// A descendant in any other session is detached.
struct JobSessions {
  pid_t initial_session_id = 0;
  pid_t command_session_id = 0;  // Differs if the command has called setsid().
};

// Returns at most kMaxDescendantRecordCount running descendants. If there are more, the last record
// is of one that counts as not detached.
std::vector<DescendantRecord> describe_descendants(const JobSessions& sessions);
// `id` comes from waitid(), and has not been reaped.
DescendantRecord describe_zombie(pid_t id, const JobSessions& sessions);

// Returns the descendants in an inner PID namespace that have reaped a child and have no listening
// socket, and their ancestors there. It can wait for a process that waits for a mount.
std::vector<ProcessStatus> list_container_scripts();

struct StoppedDescendants {
  std::vector<pid_t> signalled_ids;  // Parents precede their children.
  std::vector<pid_t> stopped_ids;  // Also has those that were stopped before, and none that exits.
};

// Sends SIGSTOP to each descendant that is not stopped, and adds it to `descendants`. Returns false
// if this process may not signal one of them.
[[nodiscard]] bool stop_descendants(StoppedDescendants& descendants);
// Returns whether one of them has run since, because another process has sent it SIGCONT.
[[nodiscard]] bool has_resumed_descendant(const StoppedDescendants& descendants);
// Sends SIGCONT to children before their parents, since a shell or sudo reacts to a stopped child.
void resume_descendants(const std::vector<pid_t>& stopped_ids);

}  // namespace ramvol
