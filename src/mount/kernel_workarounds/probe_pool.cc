#include "mount/kernel_workarounds/probe_pool.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"

namespace ramvol {
namespace {

// Closing a detached mount waits for an RCU grace period, so consecutive tasks share one.
constexpr Duration kIdleThreadTimeout = 100ms;

}  // namespace

ProbePool::~ProbePool() {
  reserved_count_ = 0;
  end_idle_threads(kNever);
}

FileResult<void> ProbePool::reserve_threads(std::size_t thread_count) {
  for (; reserved_count_ < thread_count; ++reserved_count_) {
    RAMVOL_RETURN_IF_ERROR(start_worker());
  }
  return {};
}

FileResult<void> ProbePool::start_worker() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()) != 0) {
    return tl::unexpected(errno);
  }
  FileDescriptor socket(ends[0]);
  const FileDescriptor thread_socket(ends[1]);
  FileResult<std::unique_ptr<HelperThread>> thread =
      HelperThread::start(loop_, {ends[1], shared_descriptor_});
  RAMVOL_RETURN_IF_ERROR(thread);
  const pid_t thread_id = (*thread)->get_thread_id();
  affinity_.add_companion(thread_id);
  workers_.push_back({std::move(socket), std::make_unique<InodeProbe>(*access_, ends[1]),
                      std::move(*thread), thread_id});
  update_time_ = Time();
  return {};
}

std::size_t ProbePool::count_idle_workers() const {
  return std::ranges::count_if(workers_, &HelperThread::is_idle, &Worker::thread);
}

FileResult<void> ProbePool::start_task(QueuedTask& task) {
  if (count_idle_workers() <= task.spare_count) {
    RAMVOL_RETURN_IF_ERROR(start_worker());
  }
  Worker& worker = *std::ranges::find_if(workers_, &HelperThread::is_idle, &Worker::thread);
  if (!std::exchange(worker.has_descriptor, true)) {
    ThreadDescriptor::send_copy(worker.socket.get(), access_->get_descriptor());
  }
  worker.exit_time = kNever;
  has_busy_worker_ = true;
  worker.thread->submit_task(
      [task = std::move(task.task), &probe = *worker.probe] { return probe.run_task(task); },
      std::move(task.completion));
  return {};
}

void ProbePool::submit_task(Task task, HelperThread::Completion completion,
                            std::size_t spare_count) {
  QueuedTask queued{std::move(task), std::move(completion), spare_count};
  if (const FileResult<void> result = start_task(queued); !result) {
    reserved_count_ > 0 ? queued_tasks_.push_back(std::move(queued))
                        : queued.completion(result.error());
  }
}

// A descriptor of the mount point's own mount would make an unmount fail.
void ProbePool::keep_private_directory(bool is_needed) {
  if (std::exchange(needs_private_directory_, is_needed) == is_needed) {
    return;
  }
  update_time_ = Time();
  if (is_needed && is_private_directory_pending()) {
    ++keeping_task_count_;
    submit_task(
        [this](InodeProbe& probe) {
          probe.share_handle();
          loop_.wake();
          return probe.keep_private_directory();
        },
        [this](int /*error*/) { --keeping_task_count_; });
  }
}

void ProbePool::await_shared_handle(std::function<void()> handler) {
  keep_private_directory(true);
  is_handle_pending() ? handle_handlers_.push_back(std::move(handler)) : handler();
}

bool ProbePool::has_shared_handle() const {
  return std::ranges::any_of(workers_, [](const Worker& worker) {
    return worker.has_descriptor && worker.probe->shares_handle();
  });
}

bool ProbePool::is_private_directory_pending() const {
  return access_->has_detached_mount() && std::ranges::none_of(workers_, [](const Worker& worker) {
           return worker.has_descriptor && worker.probe->keeps_private_directory();
         });
}

Time ProbePool::poll() {
  if (has_busy_worker_ || !queued_tasks_.empty() ||
      (update_time_ != kNever && loop_.get_time() >= update_time_)) {
    update_workers();
  }
  if (is_handle_awaited() && !is_handle_pending()) {
    for (const std::function<void()>& handler : std::exchange(handle_handlers_, {})) {
      handler();
    }
  }
  return std::min(access_->poll(), update_time_);
}

void ProbePool::update_workers() {
  // NOLINTNEXTLINE(modernize-loop-convert): a completion can add workers.
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    workers_[index].thread->poll();
  }
  queued_tasks_.remove_if([this](QueuedTask& task) { return start_task(task).has_value(); });
  const Time now = loop_.get_time();
  const bool has_excess_workers = count_idle_workers() > reserved_count_;
  for (Worker& worker : workers_) {
    if (needs_private_directory_ && worker.probe->shares_handle()) {
      worker.exit_time = kNever;
    } else if (worker.thread->is_idle() && (worker.has_descriptor || has_excess_workers)) {
      worker.exit_time = std::min(worker.exit_time, now + kIdleThreadTimeout);
    }
  }
  end_idle_threads(now);
  has_busy_worker_ = count_idle_workers() < workers_.size();
  update_time_ = kNever;
  for (const Worker& worker : workers_) {
    update_time_ = std::min(update_time_, worker.exit_time);
  }
}

void ProbePool::end_idle_threads(Time now) {
  for (auto worker = workers_.begin(); worker != workers_.end();) {
    if (now >= worker->exit_time &&
        (reserved_count_ == 0 || count_idle_workers() > reserved_count_)) {
      affinity_.remove_companion(worker->thread_id);
      worker->thread.reset();
      worker = workers_.erase(worker);
      continue;
    }
    if (now >= worker->exit_time) {
      worker->exit_time = kNever;
      worker->has_descriptor = false;
      worker->thread->submit_task([&probe = *worker->probe] { return probe.close_descriptors(); },
                                  [](int /*error*/) {});
    }
    ++worker;
  }
}

InodeProbe* ProbePool::find_probe(pid_t thread_id) const {
  const auto worker = std::ranges::find(workers_, thread_id, &Worker::thread_id);
  return worker == workers_.end() ? nullptr : worker->probe.get();
}

bool ProbePool::is_granting_search() const {
  return std::ranges::any_of(
      workers_, [](const Worker& worker) { return worker.probe->is_granting_search(); });
}

bool ProbePool::is_dropping_pages(InodeId inode_id) const {
  return has_busy_worker_ && std::ranges::any_of(workers_, [inode_id](const Worker& worker) {
           return worker.probe->get_dropped_inode_id() == inode_id;
         });
}

bool ProbePool::is_idle() const {
  return queued_tasks_.empty() && count_idle_workers() == workers_.size() && access_->is_idle();
}

}  // namespace ramvol
