#include "mount/probe_pool.h"

#include <algorithm>
#include <utility>

namespace ramvol {
namespace {

// Closing a detached mount waits for an RCU grace period, so consecutive tasks share one.
constexpr Duration kIdleThreadTimeout = 100ms;
constexpr Duration kThreadStartRetryInterval = 10ms;

}  // namespace

void ProbePool::submit_task(Task task, HelperThread::Completion completion) {
  auto worker = std::ranges::find_if(
      workers_, [](const Worker& candidate) { return candidate.thread->is_idle(); });
  if (worker == workers_.end()) {
    const int descriptor = access_->get_descriptor();
    FileResult<std::unique_ptr<HelperThread>> thread = HelperThread::start(loop_, {descriptor});
    if (!thread) {
      completion(thread.error());
      return;
    }
    affinity_.add_companion((*thread)->get_thread_id());
    worker = workers_.insert(
        workers_.end(), {std::make_unique<InodeProbe>(*access_, descriptor), std::move(*thread)});
  }
  worker->exit_time = kNever;
  worker->thread->submit_task(
      [task = std::move(task), &probe = *worker->probe] { return probe.run_task(task); },
      std::move(completion));
}

void ProbePool::submit_required_task(const Task& task) {
  submit_task(task, [this, task](int error) {
    if (error == EAGAIN) {
      unstarted_tasks_.push_back(task);
      start_retry_time_ = loop_.get_time() + kThreadStartRetryInterval;
    }
  });
}

// A descriptor of the mount point's own mount would make an unmount fail.
void ProbePool::keep_private_directory(bool is_needed) {
  if (!std::exchange(needs_private_directory_, is_needed) && is_needed &&
      is_private_directory_pending()) {
    submit_task(&InodeProbe::keep_private_directory, [](int /*error*/) {});
  }
}

bool ProbePool::is_private_directory_pending() const {
  return access_->has_detached_mount() && std::ranges::none_of(workers_, [](const Worker& worker) {
           return worker.probe->keeps_private_directory();
         });
}

Time ProbePool::poll() {
  // NOLINTNEXTLINE(modernize-loop-convert): a completion can add workers.
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    workers_[index].thread->poll();
  }
  if (!unstarted_tasks_.empty() && loop_.get_time() >= start_retry_time_) {
    start_retry_time_ = kNever;
    for (const Task& task : std::exchange(unstarted_tasks_, {})) {
      submit_required_task(task);
    }
  }
  Time deadline = std::min(access_->poll(), start_retry_time_);
  if (workers_.empty()) {
    return deadline;
  }
  const Time now = loop_.get_time();
  for (Worker& worker : workers_) {
    if (needs_private_directory_ && worker.probe->keeps_private_directory()) {
      worker.exit_time = kNever;
    } else if (worker.thread->is_idle()) {
      worker.exit_time = std::min(worker.exit_time, now + kIdleThreadTimeout);
    }
  }
  end_idle_threads(now);
  for (const Worker& worker : workers_) {
    deadline = std::min(deadline, worker.exit_time);
  }
  return deadline;
}

void ProbePool::end_idle_threads(Time now) {
  std::erase_if(workers_, [&](const Worker& worker) {
    if (now >= worker.exit_time) {
      affinity_.remove_companion(worker.thread->get_thread_id());
    }
    return now >= worker.exit_time;
  });
}

InodeProbe* ProbePool::find_probe(pid_t thread_id) const {
  const auto worker = std::ranges::find(workers_, thread_id, [](const Worker& candidate) {
    return candidate.thread->get_thread_id();
  });
  return worker == workers_.end() ? nullptr : worker->probe.get();
}

bool ProbePool::is_granting_search() const {
  return std::ranges::any_of(
      workers_, [](const Worker& worker) { return worker.probe->is_granting_search(); });
}

bool ProbePool::is_dropping_pages(InodeId inode_id) const {
  return std::ranges::any_of(workers_, [inode_id](const Worker& worker) {
    return worker.probe->get_dropped_inode_id() == inode_id;
  });
}

bool ProbePool::is_idle() const {
  return std::ranges::all_of(workers_,
                             [](const Worker& worker) { return worker.thread->is_idle(); });
}

}  // namespace ramvol
