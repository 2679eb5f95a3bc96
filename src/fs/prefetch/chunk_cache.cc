#include "fs/prefetch/chunk_cache.h"

#include <algorithm>
#include <utility>

namespace ramvol {

ChunkCache::Chunks::iterator ChunkCache::erase_chunk(Chunks::iterator chunk) {
  const std::size_t cost = get_cost(chunk->first.second - chunk->second.offset);
  used_bytes_ -= cost;
  kept_bytes_ -= kept_keys_.erase(chunk->second.sequence_number) * cost;
  complete_keys_.erase(chunk->second.sequence_number);
  return chunks_.erase(chunk);
}

ChunkCache::Chunks::iterator ChunkCache::keep_chunk(Chunks::iterator chunk) {
  std::uint64_t& sequence_number = chunk->second.sequence_number;
  kept_bytes_ +=
      complete_keys_.erase(sequence_number) * get_cost(chunk->first.second - chunk->second.offset);
  kept_keys_.erase(std::exchange(sequence_number, next_sequence_number_++));
  kept_keys_.emplace_hint(kept_keys_.end(), sequence_number, chunk->first);
  return std::next(chunk);
}

void ChunkCache::keep_range(const Extent& range, std::uint64_t version, Bytes data) {
  if (add_chunk(range, version, /*may_evict=*/false)) {
    complete_chunk(range, data);
    keep_chunk(chunks_.find({range.stream_id, range.offset + range.length}));
  }
}

bool ChunkCache::add_chunk(const Extent& range, std::uint64_t version, bool may_evict) {
  const Key key{range.stream_id, range.offset + range.length};
  for (auto chunk = chunks_.upper_bound({range.stream_id, range.offset});
       chunk != chunks_.end() && chunk->first.first == range.stream_id &&
       chunk->second.offset < key.second;
       chunk = erase_chunk(chunk)) {
    if (!chunk->second.data) {
      return false;
    }
  }
  const std::size_t cost = get_cost(range.length);
  while (used_bytes_ + cost > capacity_bytes_) {
    if (!kept_keys_.empty()) {
      erase_chunk(chunks_.find(kept_keys_.begin()->second));
      continue;
    }
    if (!may_evict || complete_keys_.empty()) {
      return false;
    }
    const auto oldest = chunks_.find(complete_keys_.begin()->second);
    if (oldest->second.offset == 0) {
      handle_eviction_(oldest->first.first);
    }
    erase_chunk(oldest);
  }
  used_bytes_ += cost;
  loading_bytes_ += cost;
  chunks_.emplace(key, Chunk{range.offset, version, next_sequence_number_++});
  return true;
}

// Data of another length belongs to another version.
void ChunkCache::complete_chunk(const Extent& range, const FileResult<Bytes>& data) {
  const auto iterator = chunks_.find({range.stream_id, range.offset + range.length});
  Chunk& chunk = iterator->second;
  const std::vector<std::function<void()>> callbacks = std::exchange(chunk.callbacks, {});
  loading_bytes_ -= get_cost(range.length);
  if (data && data->size() == range.length) {
    chunk.data = std::make_unique_for_overwrite<std::byte[]>(range.length);
    copy_bytes(*data, chunk.data.get());
    complete_keys_.emplace(chunk.sequence_number, iterator->first);
  } else {
    erase_chunk(iterator);
  }
  for (const std::function<void()>& callback : callbacks) {
    callback();
  }
}

std::uint64_t ChunkCache::find_end(InodeId inode_id, std::uint64_t version, std::uint64_t offset,
                                   std::uint64_t max_end) const {
  for (auto chunk = chunks_.upper_bound({inode_id, offset});
       offset < max_end && chunk != chunks_.end() && chunk->first.first == inode_id &&
       chunk->second.offset <= offset && chunk->second.version == version;
       ++chunk) {
    offset = chunk->first.second;
  }
  return offset;
}

bool ChunkCache::has_complete_chunk(const Extent& range, std::uint64_t version) const {
  const auto chunk = chunks_.find({range.stream_id, range.offset + range.length});
  return chunk != chunks_.end() && chunk->second.data && chunk->second.offset == range.offset &&
         chunk->second.version == version;
}

void ChunkCache::visit_later_chunks(InodeId inode_id, std::size_t max_count,
                                    ChunkVisitor visitor) const {
  const std::uint64_t first_number = chunks_.upper_bound({inode_id, 0})->second.sequence_number;
  for (auto entry = complete_keys_.upper_bound(first_number);
       entry != complete_keys_.end() && max_count-- > 0; ++entry) {
    const auto& [later_id, end_offset] = entry->second;
    const Chunk& chunk = chunks_.at(entry->second);
    visitor({later_id, chunk.offset, end_offset - chunk.offset}, chunk.version, chunk.data);
  }
}

bool ChunkCache::await_range(const Extent& range, const std::function<void()>& callback) {
  for (auto chunk = chunks_.upper_bound({range.stream_id, range.offset});; ++chunk) {
    if (!chunk->second.data) {
      chunk->second.callbacks.push_back(callback);
      return true;
    }
    if (chunk->first.second >= range.offset + range.length) {
      return false;
    }
  }
}

// The chunks are dropped before the callback, which may call any method.
void ChunkCache::consume_range(const Extent& range, bool keeps_chunks,
                               const FileCallback<Bytes>& callback) {
  auto chunk = chunks_.upper_bound({range.stream_id, range.offset});
  const std::uint64_t end = range.offset + range.length;
  if (chunk->first.second >= end) {
    const std::shared_ptr<std::byte[]> buffer = chunk->second.data;
    const Bytes data(buffer.get() + (range.offset - chunk->second.offset), range.length);
    if (chunk->first.second == end) {
      keeps_chunks ? keep_chunk(chunk) : erase_chunk(chunk);
    }
    callback(data);
    return;
  }
  std::vector<std::byte> data;
  data.reserve(range.length);
  while (data.size() < range.length) {
    const std::byte* start = chunk->second.data.get();
    data.insert(data.end(), start + (range.offset + data.size() - chunk->second.offset),
                start + (std::min(end, chunk->first.second) - chunk->second.offset));
    if (chunk->first.second <= end) {
      chunk = keeps_chunks ? keep_chunk(chunk) : erase_chunk(chunk);
    }
  }
  callback(Bytes(data));
}

}  // namespace ramvol
