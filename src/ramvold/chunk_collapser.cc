#include "ramvold/chunk_collapser.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace ramvol {
namespace {

constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 10s;
// A few failures usually mean only that the event loop was using one of the pages.
constexpr Duration kWarningRetryDelay = 1s;
// Amortizes the fixed cost of a collapse. The exit of the process waits for at most this many.
constexpr std::size_t kMaxInheritedRangeLength = 128;

}  // namespace

ChunkCollapser::ChunkCollapser(const SegmentMapping& mapping, ChunkIndex inherited_end,
                               Duration inherited_chunk_delay)
    : mapping_(mapping),
      thread_(&ChunkCollapser::run_thread, this, inherited_end, inherited_chunk_delay) {}

ChunkCollapser::~ChunkCollapser() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

Result<void> ChunkCollapser::collapse_now(ChunkRange range) {
  Result<void> result = mapping_.collapse_chunks(range);
  if (!result) {
    mapping_.populate_chunks(range);
    collapse_later(range);
  }
  return result;
}

void ChunkCollapser::collapse_later(ChunkRange range) {
  const std::lock_guard lock(mutex_);
  small_chunks_.push_back(range);
  condition_.notify_one();
}

void ChunkCollapser::run_thread(ChunkIndex inherited_end, Duration inherited_chunk_delay) {
  pthread_setname_np(pthread_self(), "collapser");
  if (!sleep_for(inherited_chunk_delay)) {
    return;
  }
  for (const ChunkRange range :
       mapping_.find_full_chunks(inherited_end, kMaxInheritedRangeLength)) {
    std::ignore = collapse_now(range);
  }
  Duration retry_delay{};
  bool has_warned = false;
  while (const std::optional<ChunkRange> range = wait_for_small_chunks()) {
    const Result<void> result = collapse_now(*range);
    retry_delay = result ? 0s : std::clamp(2 * retry_delay, kMinRetryDelay, kMaxRetryDelay);
    if (retry_delay >= kWarningRetryDelay && !std::exchange(has_warned, true)) {
      spdlog::warn("no huge pages for the segment ({}); first accesses are slower",
                   result.error().message);
    }
    sleep_for(retry_delay);
  }
}

bool ChunkCollapser::sleep_for(Duration delay) {
  std::unique_lock lock(mutex_);
  return !condition_.wait_for(lock, delay, [&] { return is_stopping_; });
}

std::optional<ChunkRange> ChunkCollapser::wait_for_small_chunks() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return is_stopping_ || !small_chunks_.empty(); });
  if (is_stopping_) {
    return std::nullopt;
  }
  const ChunkRange range = small_chunks_.front();
  small_chunks_.pop_front();
  return range;
}

}  // namespace ramvol
