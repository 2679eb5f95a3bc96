// Copies prefetched files into the kernel's page cache before their reader asks for them, on a
// thread that runs beside that reader. See journal/measurements/page-preloading.md.
//
// It works like the kernel's readahead. The first read of a prefetched file starts a batch of the
// files that follow it, and the batches grow while the reader keeps hitting prefetched files. All
// methods are for the thread of the event loop.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "fs/prefetch/prefetcher.h"
#include "fuse/fuse_session.h"
#include "fuse/helper_thread.h"

namespace ramvol {

class PagePreloader {
 public:
  struct Hooks {
    // Returns whether a store to the file may begin from now until end_store() is called for it.
    std::function<bool(InodeId)> may_store;
    // Called when the kernel has got the whole file, of that size.
    std::function<void(InodeId, std::uint64_t)> record_store;
  };

  // Call it before any request, since the new thread inherits the CPU affinity of this one. At the
  // limit of threads, the object preloads nothing.
  PagePreloader(EventLoop& loop, const FuseSession& session, Prefetcher& prefetcher, Hooks hooks);

  // Call it before Prefetcher::read_file() of the file's first bytes.
  void record_first_read(InodeId inode_id);

  // Returns once no store to the file is in progress or queued. It waits for at most one store, so
  // no unanswered request may hold the lock of a page of that file.
  void end_store(InodeId inode_id);

  void poll();
  // No batch starts afterwards. Requests must be handled until this returns true; only then may the
  // object be destroyed.
  bool stop();

 private:
  enum class State : int { kQueued, kStoring, kStored, kEnded };

  struct Store {
    explicit Store(PrefetchedFile prefetched_file) : file(std::move(prefetched_file)) {}

    const PrefetchedFile file;
    std::atomic<State> state = State::kQueued;
  };

  int run_stores();
  void finish_store(Store& store);

  const FuseSession& session_;
  Prefetcher& prefetcher_;
  Hooks hooks_;
  std::size_t max_batch_file_count_ = 0;
  bool is_stopped_ = false;
  std::deque<Store> batch_;  // Its elements are added and removed only while the thread is idle.
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
