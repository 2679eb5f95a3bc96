// Drops a reader's cached pages while the reads of other pages of the same file wait for the
// volume.
//
// A drop of the whole file would block at the first page that such a read has locked, and failing
// that read would raise SIGBUS. So a thread sends a notification for each range that was filled.
//
// The kernel can still evict one of those pages, and lock it for a read just before the
// notification. That thread is then left to wait, and another one drops the remaining pages.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <list>

#include "fs/tree/page_set.h"
#include "fuse/helper_thread.h"
#include "mount/device_clone.h"

namespace ramvol {

class PageInvalidator {
 public:
  // Each thread keeps `watchdog_descriptor` open, so that the PageWatchdog outlives it.
  static Result<std::unique_ptr<PageInvalidator>> create(EventLoop& loop, int fuse_descriptor,
                                                         int watchdog_descriptor);

  // The kernel has locked these pages for a read, so none of them is cached.
  void remove_pages(const Extent& range);
  void add_pages(const Extent& range);
  // For a closed file, whose next open drops its pages.
  void remove_file(InodeId inode_id) { filled_pages_.erase(inode_id); }

  // Starts to drop all pages that have been added so far.
  void drop_pages();
  // The same for the files that `predicate` selects.
  void drop_pages(absl::FunctionRef<bool(InodeId)> predicate);
  // Returns the files whose drop has begun since the last call, and that have got no page since.
  absl::btree_set<InodeId> take_emptied_files() { return std::exchange(emptied_ids_, {}); }
  // Returns when to call again.
  Time poll();

  // Returns whether the kernel has none of the pages whose drop has begun.
  [[nodiscard]] bool is_drop_complete() const {
    return active_worker_ == nullptr && expired_pages_.empty();
  }
  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle() const;
  // Returns whether the read of `range` must fail, because it may block a thread and the process
  // limit permits no further one. Otherwise the remaining pages would stay beyond their lease.
  [[nodiscard]] bool is_starved_by(const Extent& range) const;
  [[nodiscard]] const DeviceClone& get_device() const { return device_; }

 private:
  using PagesByInode = absl::btree_map<InodeId, PageSet>;

  struct Worker {
    std::vector<Extent> batch;                // Constant while the thread uses it.
    std::atomic<std::size_t> next_index = 0;  // Of the range after the one that is being dropped.
    // Passes the DeviceClone for each batch. In an idle thread, it would outlast a crash.
    FileDescriptor socket;
    int thread_socket = -1;  // The other end, in the table of the thread.
    std::unique_ptr<HelperThread> thread;
  };

  PageInvalidator(EventLoop& loop, DeviceClone device, int watchdog_descriptor)
      : loop_(loop), device_(std::move(device)), watchdog_descriptor_(watchdog_descriptor) {}

  // Returns null, and sets errno, at the process limit.
  Worker* start_worker();
  void start_batch();
  void cancel_batch();

  EventLoop& loop_;
  DeviceClone device_;
  int watchdog_descriptor_;
  PagesByInode filled_pages_;
  PagesByInode expired_pages_;  // For later batches.
  absl::btree_set<InodeId> emptied_ids_;
  std::list<Worker> workers_;
  Worker* active_worker_ = nullptr;  // The batch of any other busy one has been cancelled.
  Time starvation_time_ = kNever;    // Since when no thread has been available.
};

}  // namespace ramvol
