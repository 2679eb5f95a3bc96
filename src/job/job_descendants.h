// Signals for the descendants of a subreaper. The ids are those of /proc, which may belong to
// another PID namespace.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

namespace ramvol {

struct Descendant {
  // Returns false if this process may not signal it.
  [[nodiscard]] bool send_signal(int signal_number) const;
  // Returns whether one of its threads runs, waits for a CPU or a device, or is stopped.
  [[nodiscard]] bool is_active() const;
  // Returns whether a signal has stopped it.
  [[nodiscard]] bool is_stopped() const;

  pid_t id = 0;
  bool is_child = false;
  int descriptor = -1;  // Of /proc/ID, so a later process with that id is never signalled.
};

// Visits each descendant before its children. One that is started meanwhile may be missed.
void visit_descendants(const std::function<void(const Descendant&)>& visit);

// Returns the mask of the pending signals of each descendant, by the id that waitpid() gives it.
// Bit 0 is signal 1. A fatal signal stays pending during the exit that it has caused.
std::map<pid_t, std::uint64_t> read_pending_signals();

// Sends SIGSTOP to each descendant that is not stopped, and appends its id to `stopped_ids`.
// Returns false if this process may not signal one of them.
[[nodiscard]] bool stop_descendants(std::vector<pid_t>& stopped_ids);
// Sends SIGCONT to children before their parents, since a shell or sudo reacts to a stopped child.
void resume_descendants(const std::vector<pid_t>& stopped_ids);

}  // namespace ramvol
