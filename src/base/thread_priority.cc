#include "base/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>

namespace ramvol {
namespace {

constexpr int kRaisedPolicy = SCHED_OTHER | SCHED_RESET_ON_FORK;

bool set_thread_policy(int policy) {
  const sched_param parameters{};
  return sched_setscheduler(0, policy, &parameters) == 0;
}

}  // namespace

InheritedPriority::InheritedPriority()
    : is_active_(sched_getscheduler(0) == kRaisedPolicy && set_thread_policy(SCHED_OTHER)) {}

InheritedPriority::~InheritedPriority() {
  if (is_active_) {
    set_thread_policy(kRaisedPolicy);
  }
}

// On Linux, these calls apply to the calling thread alone.
void raise_thread_priority() {
  if (sched_getscheduler(0) == SCHED_OTHER && getpriority(PRIO_PROCESS, 0) <= 0 &&
      setpriority(PRIO_PROCESS, 0, PRIO_MIN) == 0) {
    set_thread_policy(kRaisedPolicy);
  }
}

}  // namespace ramvol
