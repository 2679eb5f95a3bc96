#include "base/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>

namespace ramvol {

// On Linux, these calls apply to the calling thread alone.
void raise_thread_priority() {
  const sched_param parameters{};
  if (sched_getscheduler(0) == SCHED_OTHER && getpriority(PRIO_PROCESS, 0) <= 0 &&
      setpriority(PRIO_PROCESS, 0, PRIO_MIN) == 0) {
    sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters);
  }
}

}  // namespace ramvol
