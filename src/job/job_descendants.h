// Signals for the descendants of a subreaper. The ids are those of /proc, which may belong to
// another PID namespace.
#pragma once

#include <sys/types.h>

#include <functional>

namespace ramvol {

struct Descendant {
  // Returns false if this process may not signal it.
  [[nodiscard]] bool send_signal(int signal_number) const;
  // Returns whether one of its threads runs, waits for a CPU or a device, or is stopped.
  [[nodiscard]] bool is_active() const;

  pid_t id = 0;
  bool is_child = false;
  int descriptor = -1;  // Of /proc/ID, so a later process with that id is never signalled.
};

// Visits each descendant before its children. One that is started meanwhile may be missed.
void visit_descendants(const std::function<void(const Descendant&)>& visit);

}  // namespace ramvol
