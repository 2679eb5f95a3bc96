#include "ramvold/page_populator.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "anchor/options.h"

namespace ramvol {
namespace {

// Each MADV_COLLAPSE call drains every CPU's page lists, so batches are cheaper. But SIGKILL waits
// for the call to return.
constexpr std::size_t kMaxBatchChunks = 4;
constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 10s;
constexpr Duration kLimitCheckInterval = 100ms;

}  // namespace

PagePopulator::PagePopulator(const SegmentMapping& mapping, std::size_t unused_offset,
                             PopulatorOptions options)
    : mapping_(mapping),
      options_(options),
      current_chunk_(unused_offset / kHugePageBytes),
      window_{current_chunk_, std::min(current_chunk_ + 2, mapping.get_chunk_count())},
      next_chunk_(current_chunk_),
      collapse_time_(Clock::now() + options.inherited_chunk_delay),
      thread_(&PagePopulator::run_thread, this) {}

PagePopulator::~PagePopulator() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void PagePopulator::set_unused_offset(std::size_t unused_offset, Time now) {
  const ChunkIndex chunk = unused_offset / kHugePageBytes;
  if (chunk <= current_chunk_) {
    return;
  }
  const double age =
      to_seconds(now - current_chunk_time_) / to_seconds(options_.lookahead_duration);
  recent_chunk_count_ =
      recent_chunk_count_ * std::exp(-age) + static_cast<double>(chunk - current_chunk_);
  current_chunk_ = chunk;
  current_chunk_time_ = now;
  const std::size_t lookahead = std::min(static_cast<std::size_t>(recent_chunk_count_),
                                         options_.max_lookahead_bytes / kHugePageBytes);
  const ChunkIndex end = std::min(chunk + 1 + lookahead, mapping_.get_chunk_count());

  std::unique_lock lock(mutex_);
  window_.first = chunk;
  // Under load, the thread is woken for whole batches.
  if (end >= window_.end + std::clamp<std::size_t>(lookahead / 2, 1, kMaxBatchChunks) ||
      end == mapping_.get_chunk_count()) {
    window_.end = end;
    lock.unlock();
    condition_.notify_one();
  }
}

void PagePopulator::run_thread() {
  pthread_setname_np(pthread_self(), "populator");
  const std::vector<ChunkIndex> inherited_chunks = mapping_.find_full_chunks(next_chunk_);
  small_chunks_.assign(inherited_chunks.begin(), inherited_chunks.end());

  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait_until(lock, get_wake_time(),
                          [&] { return is_stopping_ || next_chunk_ < window_.end; });
    if (is_stopping_) {
      return;
    }
    const Window window = window_;
    lock.unlock();

    if (next_chunk_ < window.end) {
      populate_next_chunks(window);
    } else if (!small_chunks_.empty() && Clock::now() >= collapse_time_) {
      collapse_small_chunks();
    }
    if (can_exceed_mapped_limit() && Clock::now() >= limit_check_time_) {
      limit_mapped_set(window.first);
    }
  }
}

PagePopulator::Clock::time_point PagePopulator::get_wake_time() const {
  if (small_chunks_.empty()) {
    return Clock::time_point::max();
  }
  return can_exceed_mapped_limit() ? std::min(collapse_time_, limit_check_time_) : collapse_time_;
}

void PagePopulator::populate_next_chunks(Window window) {
  // Chunks that the event loop has already filled can wait.
  while (next_chunk_ < window.first) {
    small_chunks_.push_back(next_chunk_++);
  }
  const std::size_t count =
      std::min(window.end - std::min(window.end, next_chunk_), kMaxBatchChunks);
  if (count > 0 && !try_collapse(next_chunk_, count)) {
    mapping_.populate_chunks(next_chunk_, count);
  }
  next_chunk_ += count;
}

void PagePopulator::collapse_small_chunks() {
  const ChunkIndex first = small_chunks_.front();
  // After a failure, chunks are tried one by one, so that one of them cannot hold up the others.
  const std::size_t max_count = retry_delay_ == Duration::zero() ? kMaxBatchChunks : 1;
  std::size_t count = 0;
  while (count < max_count && !small_chunks_.empty() && small_chunks_.front() == first + count) {
    small_chunks_.pop_front();
    ++count;
  }
  retry_delay_ = try_collapse(first, count)
                     ? Duration::zero()
                     : std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  collapse_time_ = Clock::now() + retry_delay_;
}

bool PagePopulator::try_collapse(ChunkIndex first, std::size_t count) {
  const Result<void> result = mapping_.collapse_chunks(first, count);
  if (result) {
    huge_chunk_count_ += count;
    return true;
  }
  for (ChunkIndex chunk = first; chunk < first + count; ++chunk) {
    small_chunks_.push_back(chunk);
  }
  // A single failure usually means that the event loop was using one of the pages.
  if (retry_delay_ >= 1s && !std::exchange(has_warned_, true)) {
    spdlog::warn("no huge pages for the segment ({}); restarts and first accesses are slower",
                 result.error().message);
  }
  return false;
}

bool PagePopulator::can_exceed_mapped_limit() const {
  return small_chunks_.size() * kHugePageBytes > options_.max_small_mapped_bytes;
}

void PagePopulator::limit_mapped_set(ChunkIndex first_unused_chunk) {
  const std::size_t huge_bytes = huge_chunk_count_ * kHugePageBytes;
  if (SegmentMapping::get_mapped_bytes() > huge_bytes + options_.max_small_mapped_bytes) {
    for (const ChunkIndex chunk : small_chunks_) {
      if (chunk < first_unused_chunk) {
        mapping_.unmap_chunk(chunk);
      }
    }
  }
  limit_check_time_ = Clock::now() + kLimitCheckInterval;
}

}  // namespace ramvol
