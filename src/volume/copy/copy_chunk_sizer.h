// Sizes the chunks of one node's paced copies (journal/measurements/copy-speed.md).
//
// A write can wait behind the chunks in flight, and small chunks leave a fast or long path idle. So
// chunks grow while each arrives within twice the time of the fastest, which is about one round
// trip. A write then waits for at most one more round trip.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/ids.h"
#include "base/tuning.h"

namespace ramvol {

class CopyChunkSizer {
 public:
  [[nodiscard]] std::uint32_t get_page_count() const { return page_count_; }

  // `latency` is from the request to the arrival. Omit the last chunk of a pass, which is short.
  void record_chunk(VolumeId volume_id, Duration latency, std::uint32_t max_page_count) {
    min_latency_ = std::min(min_latency_, latency);
    consecutive_count_ =
        std::exchange(volume_id_, volume_id) == volume_id ? consecutive_count_ + 1 : 1;
    const std::uint32_t factor = consecutive_count_ >= kSoleCopyChunkCount ? 2 : 1;
    const bool is_prompt =
        latency <= 2 * min_latency_ ||
        (latency <= factor * kMaxLocalLatency && page_count_ < factor * kMaxLocalPageCount);
    page_count_ = is_prompt
                      ? std::min(page_count_ + 1, max_page_count)
                      : std::max(page_count_, volume_tuning::kMinChunkPages + kShrinkPageCount) -
                            kShrinkPageCount;
  }

 private:
  // If the CPUs and not the path decide, two chunks in flight always take twice the time of one.
  // So chunks of up to this size may take about the p99 of a small write on such a path.
  static constexpr std::uint32_t kMaxLocalPageCount = 32;
  static constexpr Duration kMaxLocalLatency = 400us;
  // After this many consecutive chunks of one volume, its copy is the only one of this node. Both
  // limits then double, which allows it the bytes in flight of two copies.
  static constexpr std::uint64_t kSoleCopyChunkCount = 8;
  // So the size settles where one chunk in five is late.
  static constexpr std::uint32_t kShrinkPageCount = 4;

  std::uint32_t page_count_ = volume_tuning::kMinChunkPages;
  Duration min_latency_ = Duration::max();
  VolumeId volume_id_{};  // Of the latest chunk.
  std::uint64_t consecutive_count_ = 0;
};

}  // namespace ramvol
