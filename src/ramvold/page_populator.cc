#include "ramvold/page_populator.h"

#include <pthread.h>

#include <algorithm>
#include <cmath>

#include "anchor/options.h"

namespace ramvol {

PagePopulator::PagePopulator(const SegmentMapping& mapping, ChunkIndex unused_chunk,
                             PopulatorOptions options)
    : mapping_(mapping),
      options_(options),
      current_chunk_(unused_chunk),
      next_chunk_(current_chunk_),
      end_chunk_(std::min(current_chunk_ + 2, mapping.get_chunk_count())),
      collapser_(mapping, current_chunk_, options.inherited_chunk_delay) {
  const std::lock_guard lock(mutex_);
  threads_.emplace_back(&PagePopulator::run_thread, this);
}

PagePopulator::~PagePopulator() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  std::ranges::for_each(threads_, &std::thread::join);
}

void PagePopulator::set_unused_chunk(ChunkIndex chunk, Time now) {
  const std::lock_guard lock(mutex_);
  if (chunk <= current_chunk_) {
    return;
  }
  const double age =
      to_seconds(now - current_chunk_time_) / to_seconds(options_.lookahead_duration);
  recent_chunk_count_ =
      recent_chunk_count_ * std::exp(-age) + static_cast<double>(chunk - current_chunk_);
  current_chunk_time_ = now;
  const std::size_t lookahead = std::min(static_cast<std::size_t>(recent_chunk_count_),
                                         options_.max_lookahead_bytes / kHugePageBytes);
  current_chunk_ = chunk;
  end_chunk_ = std::clamp(chunk + 1 + lookahead, end_chunk_, mapping_.get_chunk_count());
  condition_.notify_one();
}

void PagePopulator::run_thread() {
  pthread_setname_np(pthread_self(), "populator");
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    condition_.wait(lock, [&] { return is_stopping_ || next_chunk_ < end_chunk_; });
    --idle_thread_count_;
    if (is_stopping_) {
      return;
    }
    const ChunkIndex chunk = next_chunk_++;
    // A chunk that the event loop has filled can wait: it needs the later ones next.
    if (chunk < current_chunk_) {
      collapser_.collapse_later({chunk});
      continue;
    }
    // One waiting chunk is normal when the lookahead grows.
    if (next_chunk_ + 1 < end_chunk_) {
      wake_or_add_thread();
    }
    lock.unlock();
    std::ignore = collapser_.collapse_now({chunk});
    lock.lock();
  }
}

void PagePopulator::wake_or_add_thread() {
  if (idle_thread_count_ > 0) {
    condition_.notify_one();
  } else if (threads_.size() < options_.max_thread_count) {
    threads_.emplace_back(&PagePopulator::run_thread, this);
  }
}

}  // namespace ramvol
