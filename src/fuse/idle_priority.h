// Lets a thread that raise_thread_priority() has raised give way to all others for a moment.
#pragma once

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/file_descriptor.h"

namespace ramvol {

// Returns whether the calling thread has the highest nice value, and could return to it from
// SCHED_IDLE. That needs the same privilege as lowering the value by one.
inline bool can_restore_thread_priority() {
  return sched_getscheduler(0) == (SCHED_OTHER | SCHED_RESET_ON_FORK) &&
         getpriority(PRIO_PROCESS, 0) == PRIO_MIN &&
         setpriority(PRIO_PROCESS, 0, PRIO_MIN + 1) == 0 &&
         setpriority(PRIO_PROCESS, 0, PRIO_MIN) == 0;
}

// Counts those of the whole machine, with the calling thread. Returns true if the count is unknown.
inline bool has_more_runnable_threads_than(int max_count) {
  static const FileDescriptor file(open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  int count = 0;
  return pread(file.get(), text.data(), text.size() - 1, 0) <= 0 ||
         std::sscanf(text.data(), "%*s %*s %*s %d", &count) != 1 ||  // NOLINT(cert-*)
         count > max_count;
}

// The calling thread has the policy SCHED_IDLE during the lifetime of this object. It needs
// can_restore_thread_priority().
class IdlePriority {
 public:
  IdlePriority() { set_policy(SCHED_IDLE); }
  IdlePriority(const IdlePriority&) = delete;
  IdlePriority& operator=(const IdlePriority&) = delete;
  ~IdlePriority() { set_policy(SCHED_OTHER); }

 private:
  static void set_policy(int policy) {
    const sched_param parameters{};
    sched_setscheduler(0, policy | SCHED_RESET_ON_FORK, &parameters);
  }
};

}  // namespace ramvol
