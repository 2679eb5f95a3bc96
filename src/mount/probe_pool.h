// Runs each task with an InodeProbe on a thread of its own, so that a task can end the wait of
// another. Threads are started on demand. An idle one soon ends, because it keeps the mount alive.
#pragma once

#include <memory>
#include <vector>

#include "mount/caller_affinity.h"
#include "mount/inode_probe.h"

namespace ramvol {

class ProbePool {
 public:
  // Returns 0 or an errno value.
  using Task = std::function<int(InodeProbe&)>;

  // The threads are companions in `affinity`.
  ProbePool(EventLoop& loop, CallerAffinity& affinity, std::unique_ptr<MountAccess> access)
      : loop_(loop), affinity_(affinity), access_(std::move(access)) {}
  ~ProbePool() { end_idle_threads(kNever); }

  // `completion` is called by poll(), or inside this call if no thread can be started.
  void submit_task(Task task, HelperThread::Completion completion);
  // Like submit_task(), but repeats `task` for as long as no thread can be started for it.
  void submit_required_task(const Task& task);
  // While `is_needed`, one thread stays and keeps the private directory in the kernel's cache.
  void keep_private_directory(bool is_needed);
  // Returns whether that thread has yet to look the directory up, which needs the root's lock.
  [[nodiscard]] bool is_private_directory_pending() const;
  // Returns when to call again.
  Time poll();

  // Returns null for any other thread. The requests of a probe must not wait for a task.
  [[nodiscard]] InodeProbe* find_probe(pid_t thread_id) const;
  // Returns whether the kernel may have a mode that InodeProbe::adjust_status() has changed.
  [[nodiscard]] bool is_granting_search() const;
  [[nodiscard]] bool is_dropping_pages(InodeId inode_id) const;
  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] const MountAccess& get_access() const { return *access_; }

 private:
  struct Worker {
    std::unique_ptr<InodeProbe> probe;
    std::unique_ptr<HelperThread> thread;
    Time exit_time = kNever;
  };

  void end_idle_threads(Time now);

  EventLoop& loop_;
  CallerAffinity& affinity_;
  std::unique_ptr<MountAccess> access_;
  std::vector<Worker> workers_;
  std::vector<Task> unstarted_tasks_;
  Time start_retry_time_ = kNever;
  bool needs_private_directory_ = false;
};

}  // namespace ramvol
