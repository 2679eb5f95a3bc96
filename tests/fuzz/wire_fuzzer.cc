// Feeds arbitrary bytes to the decoders of log entries and copy chunks. Whatever they accept must
// be within the limits that the segment relies on, and must encode to the same bytes again.
#include <vector>

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "wire/copy_chunk.h"
#include "wire/entry.h"

namespace ramvol {
namespace {

Bytes get_zero_payload(std::size_t payload_bytes) {
  static const std::vector<std::byte> kZeros(2 * kMaxBatchBytes);
  return Bytes(kZeros).first(payload_bytes % kZeros.size());
}

void check_batch(Bytes body, std::size_t operation_count, Bytes payload) {
  const BatchView view(body, operation_count);
  std::size_t piece_count = 0;
  std::size_t written_bytes = 0;
  view.visit_written_pieces([&](std::size_t piece_index, const Piece& piece) {
    RAMVOL_CHECK(piece_index == piece_count++ && piece.length > 0 &&
                 piece.offset + piece.length <= kPageSize &&
                 piece.key.page_number < kMaxStreamBytes / kPageSize);
    written_bytes += piece.length;
  });
  RAMVOL_CHECK(piece_count == view.get_piece_count() && written_bytes == payload.size() &&
               piece_count <= kMaxBatchBytes / kPageSize + 2 * kMaxBatchExtents);

  WriteBatch batch;
  for (std::size_t index = 0; index < operation_count; ++index) {
    const auto [extent, is_discard] = view.get_operation(index);
    if (is_discard) {
      batch.add_discard(extent.stream_id, extent.offset, extent.length);
    } else {
      batch.add_borrowed_write(extent.stream_id, extent.offset, payload.first(extent.length));
    }
  }
  // A WriteBatch omits empty extents.
  if (batch.get_operations().size() == operation_count) {
    const BodyBuffer encoded_body = encode_batch(batch).value();
    RAMVOL_CHECK(std::ranges::equal(encoded_body, body) == view.matches_payload(payload));
  }
}

void fuzz_entry(FuzzReader& reader) {
  const EntryHeader header{.kind = reader.read_record<EntryKind>(),
                           .operation_count = reader.read_record<std::uint16_t>()};
  const Bytes payload = get_zero_payload(reader.read_record<std::uint32_t>());
  const Bytes body = reader.read_bytes(SIZE_MAX);
  if (!is_valid_entry(header, body, payload.size())) {
    return;
  }
  if (header.kind == EntryKind::kWrite) {
    check_batch(body, header.operation_count, payload);
  } else if (header.kind == EntryKind::kConfiguration) {
    RAMVOL_CHECK(body.size() == sizeof(Configuration) &&
                 load_record<Configuration>(body).member_count <= kMaxMembers);
  } else {
    RAMVOL_CHECK(body.size() <= kMaxHolderNameBytes && payload.empty());
  }
}

void fuzz_copy_chunk(FuzzReader& reader) {
  const Bytes payload = get_zero_payload(reader.read_record<std::uint16_t>());
  const Bytes body = reader.read_bytes(SIZE_MAX);
  const auto chunk = decode_copy_chunk(body, payload);
  if (chunk && chunk->response.is_refused == 0) {
    RAMVOL_CHECK(chunk->versions.size() * kPageSize == payload.size() &&
                 std::ranges::equal(encode_copy_chunk(*chunk), body));
  }
}

}  // namespace

void fuzz_input(Bytes input) {
  FuzzReader reader(input);
  if (reader.read_byte() % 2 == 0) {
    fuzz_entry(reader);
  } else {
    fuzz_copy_chunk(reader);
  }
}

}  // namespace ramvol
