#include <algorithm>
#include <array>
#include <cstring>

#include "base/bytes.h"
#include "ramvol/volume_io.h"

namespace ramvol {

void WriteBatch::add_write(std::uint64_t stream_id, std::uint64_t offset, Bytes data) {
  buffers_.push_back(std::make_unique_for_overwrite<std::byte[]>(data.size()));
  copy_bytes(data, buffers_.back().get());
  add_borrowed_write(stream_id, offset, {buffers_.back().get(), data.size()});
}

void WriteBatch::add_borrowed_write(std::uint64_t stream_id, std::uint64_t offset, Bytes data) {
  if (!data.empty()) {
    operations_.push_back({{stream_id, offset, data.size()}, data.data()});
    payload_bytes_ += data.size();
  }
}

void WriteBatch::add_discard(std::uint64_t stream_id, std::uint64_t offset, std::uint64_t length) {
  static constexpr std::array<std::byte, kPageSize> kZeros{};
  const std::uint64_t head_length = std::min(length, (kPageSize - offset % kPageSize) % kPageSize);
  const std::uint64_t tail_length = (length - head_length) % kPageSize;
  const std::uint64_t middle_length = length - head_length - tail_length;
  add_borrowed_write(stream_id, offset, Bytes(kZeros).first(head_length));
  if (middle_length > 0) {
    operations_.push_back({{stream_id, offset + head_length, middle_length}, nullptr});
  }
  add_borrowed_write(stream_id, offset + length - tail_length, Bytes(kZeros).first(tail_length));
}

}  // namespace ramvol
