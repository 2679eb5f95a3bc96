// The encoding of a write batch: its operations, then one CRC32C for each piece. A piece is the
// part of a written extent that falls into one page. The payload is the pieces, concatenated.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <compare>
#include <cstdint>

#include "base/bytes.h"
#include "ramvol/volume_io.h"
#include "wire/configuration.h"

namespace ramvol {

// Holds a small batch without a heap allocation.
using BodyBuffer = absl::InlinedVector<std::byte, 64>;

// InlinedVector::insert() would copy one byte at a time.
template <std::size_t InlineBytes>
void append_bytes(absl::InlinedVector<std::byte, InlineBytes>& buffer, Bytes bytes) {
  buffer.resize(buffer.size() + bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.end() - bytes.size());
}

struct PageKey {
  std::uint64_t stream_id = 0;
  std::uint64_t page_number = 0;

  auto operator<=>(const PageKey&) const = default;

  [[nodiscard]] PageKey advance(std::uint64_t page_count) const {
    return {stream_id, page_number + page_count};
  }
};

inline constexpr PageKey kFirstPageKey{};
inline constexpr PageKey kEndPageKey{UINT64_MAX, UINT64_MAX};  // Above every valid key.

struct Piece {
  PageKey key;
  std::size_t offset;  // Within the page.
  std::size_t length;
};

constexpr bool is_valid_extent(const Extent& extent) {
  return extent.offset <= kMaxStreamBytes && extent.length <= kMaxStreamBytes - extent.offset;
}

// A block volume has only stream 0, which ends at the volume's size.
constexpr bool is_inside_volume(const VolumeParameters& parameters, const Extent& extent) {
  return is_valid_extent(extent) &&
         (parameters.kind != VolumeKind::kBlock ||
          (extent.stream_id == 0 && extent.offset + extent.length <= parameters.size_bytes));
}

constexpr std::size_t count_pieces(const Extent& extent) {
  return extent.length == 0
             ? 0
             : divide_rounding_up(extent.offset % kPageSize + extent.length, kPageSize);
}

template <typename Visitor>
void visit_pieces(const Extent& extent, const Visitor& visitor) {
  const std::uint64_t end = extent.offset + extent.length;
  for (std::uint64_t position = extent.offset; position < end;) {
    const std::size_t offset = position % kPageSize;
    const std::size_t length = std::min(kPageSize - offset, end - position);
    visitor(Piece{{extent.stream_id, position / kPageSize}, offset, length});
    position += length;
  }
}

struct BatchOperation {
  Extent extent;  // Page-aligned for a discard.
  bool is_discard;
};

// Reads an encoded batch that is_valid() has accepted. Does not own the bytes.
class BatchView {
 public:
  BatchView(Bytes body, std::size_t operation_count)
      : body_(body), operation_count_(operation_count) {}

  static bool is_valid(Bytes body, std::size_t operation_count, std::size_t payload_bytes);

  [[nodiscard]] std::size_t get_operation_count() const { return operation_count_; }
  [[nodiscard]] BatchOperation get_operation(std::size_t operation_index) const;

  [[nodiscard]] std::size_t get_piece_count() const {
    return operation_count_ == 0
               ? 0
               : (body_.size() - operation_count_ * sizeof(Extent)) / sizeof(std::uint32_t);
  }
  [[nodiscard]] std::uint32_t get_checksum(std::size_t piece_index) const {
    return load_record<std::uint32_t>(body_.subspan(operation_count_ * sizeof(Extent)),
                                      piece_index);
  }

  // Calls visitor(piece_index, piece) in payload order.
  template <typename Visitor>
  void visit_written_pieces(const Visitor& visitor) const {
    std::size_t piece_index = 0;
    for (std::size_t index = 0; index < operation_count_; ++index) {
      if (const BatchOperation operation = get_operation(index); !operation.is_discard) {
        visit_pieces(operation.extent, [&](const Piece& piece) { visitor(piece_index++, piece); });
      }
    }
  }

  [[nodiscard]] bool matches_payload(Bytes payload) const;

 private:
  Bytes body_;
  std::size_t operation_count_;
};

// Fails with kInvalidArgument if `batch` exceeds a limit.
Result<BodyBuffer> encode_batch(const WriteBatch& batch);

}  // namespace ramvol
