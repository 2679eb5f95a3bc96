// Runs probes on a writer's files while the mount withholds a reply.
//
// The sender of that request can hold the file's lock, and a rename can hold the lock of the root
// directory while it waits for the file's. So these probes find files in the private directory,
// which a helper thread keeps in the kernel's cache while any file is open for writing.
//
// Test: test_write_does_not_wait_after_the_kernel_has_reclaimed_its_entries.
// Removable once no other file of this directory needs a probe on the writer.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "mount/kernel_workarounds/probe_pool.h"

namespace ramvol {

class FileProbes {
 public:
  static constexpr std::size_t kReservedThreadCount = 4;

  // What a task can wait for. Each of these can in turn wait for a task of an earlier kind.
  enum class Dependency : std::uint8_t { kNothing, kPages, kRepair };

  FileProbes(EventLoop& loop, ProbePool& probes);

  // Like ProbePool::submit_task(). The task does not run if `completion` gets ENOTCONN after
  // stop(), or EINTR because the kernel had evicted the private directory and its lookup blocks.
  void submit_task(ProbePool::Task task, HelperThread::Completion completion,
                   Dependency dependency = Dependency::kPages);
  // See InodeProbe::request_attribute_change().
  void lock_inode(InodeId inode_id, HelperThread::Completion completion);
  // The kernel must hold the inode's lock until `completion`, so that no write() fills a page.
  void drop_pages(InodeId inode_id, HelperThread::Completion completion);

  // Calls `handler` once no probe drops the pages of the inode. Each reply to another FUSE_GETATTR
  // and each write() would make that probe start again.
  template <typename Handler>
  void run_between_drops(InodeId inode_id, Handler handler) {
    if (probes_.is_dropping_pages(inode_id)) {
      deferred_handlers_.emplace_back(inode_id, std::move(handler));
    } else {
      handler();
    }
  }

  [[nodiscard]] bool is_private_directory_pending() const {
    return probes_.is_private_directory_pending();
  }

  void stop() { is_stopped_ = true; }
  // Returns when to call again.
  Time poll();

 private:
  struct PendingTask {
    // By the probe once it has the directory, or else by the timeout.
    std::shared_ptr<std::atomic_flag> is_claimed;
    HelperThread::Completion completion;
    Time deadline = kNever;
  };

  EventLoop& loop_;
  ProbePool& probes_;
  std::list<PendingTask> tasks_;
  std::vector<std::pair<InodeId, std::function<void()>>> deferred_handlers_;
  bool is_stopped_ = false;
};

}  // namespace ramvol
