#include "wire/batch.h"

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kDiscardBit = std::uint64_t{1} << 63;  // In the encoded length.

}  // namespace

bool BatchView::is_valid(Bytes body, std::size_t operation_count, std::size_t payload_bytes) {
  if (operation_count > kMaxBatchExtents || body.size() < operation_count * sizeof(Extent) ||
      payload_bytes > kMaxBatchBytes) {
    return false;
  }
  const BatchView batch(body, operation_count);
  std::uint64_t written_bytes = 0;
  std::uint64_t piece_count = 0;
  for (std::size_t index = 0; index < operation_count; ++index) {
    const auto [extent, is_discard] = batch.get_operation(index);
    if (!is_valid_extent(extent) ||
        (is_discard && (extent.offset | extent.length) % kPageSize != 0)) {
      return false;
    }
    if (!is_discard) {
      written_bytes += extent.length;
      piece_count += count_pieces(extent);
    }
  }
  return written_bytes == payload_bytes &&
         body.size() == operation_count * sizeof(Extent) + piece_count * sizeof(std::uint32_t);
}

BatchOperation BatchView::get_operation(std::size_t operation_index) const {
  auto extent = load_record<Extent>(body_, operation_index);
  const bool is_discard = (extent.length & kDiscardBit) != 0;
  extent.length &= ~kDiscardBit;
  return {extent, is_discard};
}

bool BatchView::matches_payload(Bytes payload) const {
  bool is_match = true;
  visit_written_pieces([&](std::size_t piece_index, const Piece& piece) {
    is_match &= compute_crc32c(payload.first(piece.length)) == get_checksum(piece_index);
    payload = payload.subspan(piece.length);
  });
  return is_match;
}

Result<BodyBuffer> encode_batch(const WriteBatch& batch) {
  const auto& operations = batch.get_operations();
  if (operations.size() > kMaxBatchExtents || batch.get_payload_bytes() > kMaxBatchBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "batch with extent_count={} and payload_bytes={} exceeds the limit of {} "
                      "extents and {} bytes; split it",
                      operations.size(), batch.get_payload_bytes(), kMaxBatchExtents,
                      kMaxBatchBytes);
  }
  BodyBuffer body;
  for (auto [extent, data] : operations) {
    if (!is_valid_extent(extent)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "extent with offset={} and length={} ends past the stream limit of {} bytes",
          extent.offset, extent.length, kMaxStreamBytes);
    }
    extent.length |= data == nullptr ? kDiscardBit : 0;
    append_bytes(body, get_record_bytes(extent));
  }
  for (const WriteBatch::Operation& operation : operations) {
    if (const std::byte* data = operation.data; data != nullptr) {
      visit_pieces(operation.extent, [&](const Piece& piece) {
        append_bytes(body, get_record_bytes(compute_crc32c({data, piece.length})));
        data += piece.length;
      });
    }
  }
  return body;
}

}  // namespace ramvol
