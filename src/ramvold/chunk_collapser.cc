#include "ramvold/chunk_collapser.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "anchor/options.h"

namespace ramvol {
namespace {

constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 10s;
// A few failures usually mean only that the event loop was using one of the pages.
constexpr Duration kWarningRetryDelay = 1s;
constexpr Duration kLimitCheckInterval = 100ms;

}  // namespace

ChunkCollapser::ChunkCollapser(const SegmentMapping& mapping, ChunkIndex inherited_end,
                               CollapserOptions options)
    : mapping_(mapping),
      options_(options),
      collapse_time_(Clock::now() + options.inherited_chunk_delay),
      thread_(&ChunkCollapser::run_thread, this, inherited_end) {}

ChunkCollapser::~ChunkCollapser() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

Result<void> ChunkCollapser::collapse_now(ChunkIndex chunk) {
  Result<void> result = mapping_.collapse_chunk(chunk);
  if (result) {
    ++huge_chunk_count_;
  } else {
    collapse_later(chunk);
  }
  return result;
}

void ChunkCollapser::collapse_later(ChunkIndex chunk) {
  const std::lock_guard lock(mutex_);
  small_chunks_.push_back(chunk);
  condition_.notify_one();
}

void ChunkCollapser::run_thread(ChunkIndex inherited_end) {
  pthread_setname_np(pthread_self(), "collapser");
  // Collapsing a chunk that is already huge only maps it, which also locks it again.
  const std::vector<ChunkIndex> inherited_chunks = mapping_.find_full_chunks(inherited_end);
  std::unique_lock lock(mutex_);
  small_chunks_.insert(small_chunks_.end(), inherited_chunks.begin(), inherited_chunks.end());
  while (!is_stopping_) {
    const Clock::time_point now = Clock::now();
    if (can_exceed_mapped_limit() && now >= limit_check_time_) {
      limit_mapped_set(lock);
    } else if (!small_chunks_.empty() && now >= collapse_time_) {
      collapse_next_chunk(lock);
    } else {
      condition_.wait_until(lock, get_wake_time());
    }
  }
}

ChunkCollapser::Clock::time_point ChunkCollapser::get_wake_time() const {
  if (small_chunks_.empty()) {
    return Clock::time_point::max();
  }
  return can_exceed_mapped_limit() ? std::min(collapse_time_, limit_check_time_) : collapse_time_;
}

bool ChunkCollapser::can_exceed_mapped_limit() const {
  return small_chunks_.size() * kHugePageBytes > options_.max_small_mapped_bytes;
}

void ChunkCollapser::collapse_next_chunk(std::unique_lock<std::mutex>& lock) {
  const ChunkIndex chunk = small_chunks_.front();
  small_chunks_.pop_front();
  lock.unlock();
  const Result<void> result = collapse_now(chunk);
  retry_delay_ = result ? 0s : std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  collapse_time_ = Clock::now() + retry_delay_;
  if (retry_delay_ >= kWarningRetryDelay && !std::exchange(has_warned_, true)) {
    spdlog::warn("no huge pages for the segment ({}); restarts and first accesses are slower",
                 result.error().message);
  }
  lock.lock();
}

void ChunkCollapser::limit_mapped_set(std::unique_lock<std::mutex>& lock) {
  const std::size_t huge_bytes = huge_chunk_count_ * kHugePageBytes;
  if (SegmentMapping::get_mapped_bytes() > huge_bytes + options_.max_small_mapped_bytes) {
    const std::deque<ChunkIndex> chunks = small_chunks_;
    lock.unlock();
    for (const ChunkIndex chunk : chunks) {
      mapping_.unmap_chunk(chunk);
    }
    lock.lock();
  }
  limit_check_time_ = Clock::now() + kLimitCheckInterval;
}

}  // namespace ramvol
