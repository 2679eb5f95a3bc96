// Ranges of files that were fetched before they were asked for, within a bound on their memory. A
// chunk belongs to one version of its inode, and is dropped once a read has reached its end, unless
// that read keeps it. A kept chunk yields its memory to any other.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <vector>

#include "fs/file_types.h"

namespace ramvol {

class ChunkCache {
 public:
  // `handle_eviction` is called when the first chunk of a file is evicted, and must not use this.
  ChunkCache(std::size_t capacity_bytes, std::function<void(InodeId)> handle_eviction)
      : capacity_bytes_(capacity_bytes), handle_eviction_(std::move(handle_eviction)) {}

  // Returns the bytes that a chunk counts as, which bounds the number of small ones.
  static std::size_t get_cost(std::size_t length) { return std::max(length, kPageSize); }

  // Reserves a chunk that complete_chunk() must follow. Returns false if there is no space, or if
  // `range` overlaps an incomplete chunk. The oldest complete chunks make space if `may_evict`.
  bool add_chunk(const Extent& range, std::uint64_t version, bool may_evict);
  // Drops the chunk after an error. Then runs the callbacks that wait for it.
  void complete_chunk(const Extent& range, const FileResult<Bytes>& data);

  // Returns the end of the chunks of `version` that follow `offset` without a gap, or `offset`. It
  // stops searching at `max_end`.
  [[nodiscard]] std::uint64_t find_end(InodeId inode_id, std::uint64_t version,
                                       std::uint64_t offset, std::uint64_t max_end) const;

  // Returns whether one complete chunk of `version` is exactly `range`.
  [[nodiscard]] bool has_complete_chunk(const Extent& range, std::uint64_t version) const;

  // Visits up to `max_count` complete chunks that were added after the first chunk of the
  // file, which must exist. `visitor` gets their range, version and data, and must not use this.
  using ChunkVisitor =
      absl::FunctionRef<void(const Extent&, std::uint64_t, const std::shared_ptr<std::byte[]>&)>;
  void visit_later_chunks(InodeId inode_id, std::size_t max_count, ChunkVisitor visitor) const;

  // For these two, chunks must cover `range`. The first returns false if all of them are complete,
  // and otherwise runs `callback` when one more is. The second needs them complete.
  bool await_range(const Extent& range, const std::function<void()>& callback);
  void consume_range(const Extent& range, bool keeps_chunks, const FileCallback<Bytes>& callback);
  // Adds data that has been read as a kept chunk, if there is space.
  void keep_range(const Extent& range, std::uint64_t version, Bytes data);

  // Without the kept chunks.
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_ - kept_bytes_; }
  [[nodiscard]] std::size_t get_loading_bytes() const { return loading_bytes_; }

 private:
  using Key = std::pair<InodeId, std::uint64_t>;  // With the chunk's end offset.

  struct Chunk {
    std::uint64_t offset = 0;
    std::uint64_t version = 0;
    std::uint64_t sequence_number = 0;
    std::shared_ptr<std::byte[]> data;  // Null until it is complete.
    std::vector<std::function<void()>> callbacks;
  };
  using Chunks = absl::btree_map<Key, Chunk>;

  // Both return the next chunk.
  Chunks::iterator erase_chunk(Chunks::iterator chunk);
  Chunks::iterator keep_chunk(Chunks::iterator chunk);

  std::size_t capacity_bytes_;
  std::function<void(InodeId)> handle_eviction_;
  std::size_t used_bytes_ = 0;
  std::size_t loading_bytes_ = 0;
  std::size_t kept_bytes_ = 0;
  Chunks chunks_;                                      // They never overlap.
  absl::btree_map<std::uint64_t, Key> complete_keys_;  // By sequence number.
  absl::btree_map<std::uint64_t, Key> kept_keys_;      // The same. They are not in complete_keys_.
  std::uint64_t next_sequence_number_ = 0;
};

}  // namespace ramvol
