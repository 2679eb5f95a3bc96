#include "mount/page_preloader.h"

#include <pthread.h>

#include <algorithm>

#include "fuse/notifications.h"

namespace ramvol {
namespace {

// A batch costs one wake-up of the thread, and the requests of the few files that its reader opens
// before the thread is ahead.
constexpr std::size_t kMaxPreloadedFileCount = 128;
constexpr std::size_t kMaxPreloadedBytes = 4 * kMiB;

int set_preloader_thread_name() { return pthread_setname_np(pthread_self(), "ramvol-preload"); }

}  // namespace

PagePreloader::PagePreloader(EventLoop& loop, const FuseSession& session, Prefetcher& prefetcher,
                             Hooks hooks)
    : session_(session),
      prefetcher_(prefetcher),
      hooks_(std::move(hooks)),
      thread_(HelperThread::start_with_task(loop, set_preloader_thread_name).value_or(nullptr)) {}

void PagePreloader::record_first_read(InodeId inode_id) {
  if (!thread_ || is_stopped_ || !thread_->is_idle()) {
    return;
  }
  if (!prefetcher_.has_started_file(inode_id)) {
    max_batch_file_count_ /= 4;
    return;
  }
  std::size_t batch_bytes = 0;
  prefetcher_.visit_following_files(inode_id, max_batch_file_count_, [&](PrefetchedFile file) {
    if (batch_bytes < kMaxPreloadedBytes && hooks_.may_store(file.inode_id)) {
      batch_bytes += file.size;
      batch_.emplace_back(std::move(file));
    }
  });
  max_batch_file_count_ = std::min(2 * max_batch_file_count_ + 1, kMaxPreloadedFileCount);
  if (!batch_.empty()) {
    thread_->submit_task([this] { return run_stores(); },
                         [this](int /*error*/) {
                           for (Store& store : batch_) {
                             finish_store(store);
                           }
                           batch_.clear();
                         });
  }
}

// A store fails with ENOENT if the kernel has not listed or looked up the file yet. The file then
// stays in the prefetcher, for a later batch or a read.
int PagePreloader::run_stores() {
  for (Store& store : batch_) {
    if (State state = State::kQueued; store.state.compare_exchange_strong(state, State::kStoring)) {
      const Bytes contents(store.file.data.get(), store.file.size);
      const int error = store_cached_bytes(session_.get_descriptor(), store.file.inode_id,
                                           /*offset=*/0, contents);
      store.state = error == 0 ? State::kStored : State::kEnded;
      store.state.notify_one();
    }
  }
  return 0;
}

void PagePreloader::finish_store(Store& store) {
  if (store.state.exchange(State::kEnded) == State::kStored) {
    hooks_.record_store(store.file.inode_id, store.file.size);
    prefetcher_.release_file(store.file.inode_id);
  }
}

void PagePreloader::end_store(InodeId inode_id) {
  const auto store =
      std::ranges::find(batch_, inode_id, [](const Store& other) { return other.file.inode_id; });
  if (State state = State::kQueued;
      store != batch_.end() && !store->state.compare_exchange_strong(state, State::kEnded)) {
    store->state.wait(State::kStoring);
    finish_store(*store);
  }
}

void PagePreloader::poll() {
  if (thread_) {
    thread_->poll();
  }
}

bool PagePreloader::stop() {
  is_stopped_ = true;
  return !thread_ || thread_->is_idle();
}

}  // namespace ramvol
