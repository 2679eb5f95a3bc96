// The file data that a writer has recently written or read, and all that is not acknowledged yet.
// It shares the buffers of the batches, so caching copies nothing.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "ramvol/volume_io.h"

namespace ramvol {

// The bytes of an extent. A buffer in an unsent batch can still change and grow.
struct StreamBuffer {
  [[nodiscard]] std::uint64_t get_end() const { return extent.offset + extent.length; }

  Extent extent;
  std::vector<std::byte> data;  // Empty for zeros.
};

class ContentsCache {
 public:
  using Gaps = absl::InlinedVector<Extent, 2>;

  // `capacity_bytes` bounds the acknowledged data. The oldest is evicted first.
  explicit ContentsCache(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Keeps `buffer` at least until the batch `sequence` is acknowledged.
  void add_buffer(std::shared_ptr<const StreamBuffer> buffer, std::uint64_t sequence);
  // Makes `buffer`, which was added, the contents of `range`.
  void map_range(const Extent& range, const StreamBuffer& buffer);
  // Adds data that was read, wherever nothing newer is cached.
  void fill_gaps(std::shared_ptr<const StreamBuffer> buffer);
  void evict_buffers(std::uint64_t acknowledged_sequence);

  // Returns the parts of `range` that are not cached, in order. Copies the others into `output`,
  // which is empty or has the length of `range` and is zero.
  Gaps copy_data(const Extent& range, std::span<std::byte> output) const;

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;  // The stream and the first offset.

  struct Slice {
    std::uint64_t end;
    const StreamBuffer* buffer;
  };
  using Slices = absl::btree_map<Key, Slice>;

  struct PinnedBuffer {
    std::shared_ptr<const StreamBuffer> buffer;
    std::uint64_t sequence;
  };

  void add_evictable_buffer(std::shared_ptr<const StreamBuffer> buffer);

  std::size_t capacity_bytes_;
  std::size_t evictable_bytes_ = 0;
  Slices slices_;  // Disjoint.
  std::deque<PinnedBuffer> pinned_buffers_;
  std::deque<std::shared_ptr<const StreamBuffer>> evictable_buffers_;
};

}  // namespace ramvol
