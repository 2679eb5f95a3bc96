#include "mount/kernel_workarounds/file_probes.h"

#include <algorithm>
#include <cerrno>
#include <utility>

namespace ramvol {
namespace {

// The holder of the root directory's lock may be waiting for a failover.
constexpr Duration kDirectoryLookupTimeout = 12s;

}  // namespace

// The first lookup precedes the first call that could block it.
FileProbes::FileProbes(EventLoop& loop, ProbePool& probes) : loop_(loop), probes_(probes) {
  probes_.submit_task(&InodeProbe::open_private_directory, [](int /*error*/) {});
}

void FileProbes::submit_task(ProbePool::Task task, HelperThread::Completion completion,
                             Dependency dependency) {
  if (is_stopped_) {
    completion(ENOTCONN);
    return;
  }
  const auto is_claimed = std::make_shared<std::atomic_flag>();
  const auto entry = tasks_.insert(tasks_.end(), {is_claimed, std::move(completion),
                                                  loop_.get_time() + kDirectoryLookupTimeout});
  probes_.submit_task(
      [task = std::move(task), is_claimed](InodeProbe& probe) {
        const int error = probe.open_private_directory();
        return error != 0 || is_claimed->test_and_set() ? error : task(probe);
      },
      [this, entry](int error) {
        const HelperThread::Completion remaining_completion = std::move(entry->completion);
        tasks_.erase(entry);
        if (remaining_completion) {
          remaining_completion(error);
        }
      },
      static_cast<std::size_t>(dependency));
}

void FileProbes::lock_inode(InodeId inode_id, HelperThread::Completion completion) {
  submit_task([inode_id](InodeProbe& probe) { return probe.request_attribute_change(inode_id); },
              std::move(completion), Dependency::kRepair);
}

void FileProbes::drop_pages(InodeId inode_id, HelperThread::Completion completion) {
  submit_task([inode_id](InodeProbe& probe) { return probe.drop_writer_pages(inode_id); },
              std::move(completion));
}

Time FileProbes::poll() {
  for (auto& [inode_id, handler] : std::exchange(deferred_handlers_, {})) {
    run_between_drops(inode_id, std::move(handler));
  }
  Time next_time = kNever;
  for (PendingTask& task : tasks_) {
    if (loop_.get_time() >= task.deadline) {
      task.deadline = kNever;
      if (!task.is_claimed->test_and_set()) {
        std::exchange(task.completion, {})(EINTR);
      }
    }
    next_time = std::min(next_time, task.deadline);
  }
  return next_time;
}

}  // namespace ramvol
