// The priority of the threads that a job's calls wait for (journal/design/scheduling.md).
#pragma once

namespace ramvol {

// Gives the calling thread the nice value -20, if it has CAP_SYS_NICE or RLIMIT_NICE allows it. So
// it preempts a job's threads, but only within the share and the quota of its cgroup. The threads
// and processes that it starts have the value 0. Does nothing to a thread that was given a positive
// value or another scheduling policy.
void raise_thread_priority();

// While it exists, the threads that the calling thread starts inherit its raised priority, if it
// has CAP_SYS_NICE. Beside other raised threads, a new one could otherwise wait for seconds before
// it can raise its own. They must call raise_thread_priority() before they start a process.
class InheritedPriority {
 public:
  InheritedPriority();
  InheritedPriority(const InheritedPriority&) = delete;
  InheritedPriority& operator=(const InheritedPriority&) = delete;
  ~InheritedPriority();

 private:
  bool is_active_;
};

}  // namespace ramvol
