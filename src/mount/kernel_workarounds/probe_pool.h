// Runs each task with an InodeProbe on a thread of its own, so that a task can end the wait of
// another. Threads are started on demand. An idle one soon ends, because it keeps the mount alive.
// A reserved one only closes its descriptors of the mount.
//
// Test: test_size_does_not_exceed_the_readable_data_at_the_process_limit.
// Removable once InodeProbe is.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "fuse/caller_affinity.h"
#include "mount/kernel_workarounds/inode_probe.h"

namespace ramvol {

class ProbePool {
 public:
  // Returns 0 or an errno value.
  using Task = std::function<int(InodeProbe&)>;

  // The threads are companions in `affinity`.
  ProbePool(EventLoop& loop, CallerAffinity& affinity, std::unique_ptr<MountAccess> access)
      : loop_(loop), affinity_(affinity), access_(std::move(access)) {}
  ~ProbePool();

  // Gives each later thread a copy of `descriptor`.
  void share_descriptor(int descriptor) { shared_descriptor_ = descriptor; }
  // Starts threads that stay. A task for which no further one can be started then waits for them.
  FileResult<void> reserve_threads(std::size_t thread_count);
  // `completion` is called by poll(), or inside this call if there is no thread to wait for. The
  // task leaves `spare_count` idle threads for the tasks that it can depend on.
  void submit_task(Task task, HelperThread::Completion completion, std::size_t spare_count = 0);
  // While `is_needed`, one thread stays and keeps the private directory in the kernel's cache.
  void keep_private_directory(bool is_needed);
  // Returns whether that thread has yet to look the directory up, which needs the root's lock.
  [[nodiscard]] bool is_private_directory_pending() const;
  // Before that lookup, it shares its handle of the mount, so that no other thread needs the lock
  // of the superblock. The first starts the thread, and calls `handler` once it has done that or
  // has failed.
  void await_shared_handle(std::function<void()> handler);
  [[nodiscard]] bool has_shared_handle() const;
  [[nodiscard]] bool is_handle_awaited() const { return !handle_handlers_.empty(); }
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
    FileDescriptor socket;  // Passes MountAccess::get_descriptor() to the thread.
    std::unique_ptr<InodeProbe> probe;
    std::unique_ptr<HelperThread> thread;
    pid_t thread_id = 0;  // A copy, so that find_probe() reads only this array.
    Time exit_time = kNever;
    bool has_descriptor = false;
  };

  struct QueuedTask {
    Task task;
    HelperThread::Completion completion;
    std::size_t spare_count = 0;
  };

  [[nodiscard]] bool is_handle_pending() const {
    return keeping_task_count_ > 0 && !has_shared_handle();
  }
  FileResult<void> start_worker();
  [[nodiscard]] std::size_t count_idle_workers() const;
  // Leaves `task` as it is after a failure.
  FileResult<void> start_task(QueuedTask& task);
  void update_workers();
  void end_idle_threads(Time now);

  EventLoop& loop_;
  CallerAffinity& affinity_;
  std::unique_ptr<MountAccess> access_;
  std::vector<Worker> workers_;
  int shared_descriptor_ = -1;
  std::size_t reserved_count_ = 0;
  std::list<QueuedTask> queued_tasks_;
  bool needs_private_directory_ = false;
  std::size_t keeping_task_count_ = 0;  // Of keep_private_directory(), until their completions.
  std::vector<std::function<void()>> handle_handlers_;
  bool has_busy_worker_ = false;  // Since the last update_workers(), or at its end.
  Time update_time_ = kNever;     // When update_workers() has work even without a busy worker.
};

}  // namespace ramvol
