#include "fs/format/frame_compression.h"

#include <isa-l/igzip_lib.h>

#include <memory>

#include "base/check.h"
#include "fs/format/format.h"

namespace ramvol {
namespace {

// ISA-L does not write its input, but declares it without const.
std::uint8_t* to_isal_pointer(const std::byte* bytes) {
  return reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(bytes));
}

struct Compressor {
  isal_zstream stream;
  std::array<std::uint8_t, ISAL_DEF_LVL1_SMALL> level_buffer;
  // ISA-L stores input that it cannot compress, in blocks of 65,535 bytes with a header of 5.
  std::array<std::byte, kMaxJournalFrameBytes + kKiB> output;
};

}  // namespace

// With uninitialized buffers, the size of ISA-L's output differed by 15% between runs.
std::vector<std::byte> compress_block(Bytes block) {
  const auto compressor = std::make_unique<Compressor>();
  isal_zstream& stream = compressor->stream;
  isal_deflate_stateless_init(&stream);
  stream.level = 1;
  stream.level_buf = compressor->level_buffer.data();
  stream.level_buf_size = compressor->level_buffer.size();
  stream.next_in = to_isal_pointer(block.data());
  stream.avail_in = block.size();
  stream.end_of_stream = 1;
  stream.next_out = to_isal_pointer(compressor->output.data());
  stream.avail_out = compressor->output.size();
  const int status = isal_deflate_stateless(&stream);
  RAMVOL_CHECK(status == COMP_OK, "status={} length={}", status, block.size());
  return {compressor->output.begin(), compressor->output.begin() + stream.total_out};
}

std::vector<std::byte> compress_frames(Bytes frames) {
  FrameEncoder encoder;
  while (!frames.empty()) {
    Bytes records = consume_frame(frames).records;
    const std::vector<std::byte> body = compress_block(records);
    if (sizeof(RecordHeader) + body.size() <= records.size()) {
      encoder.add_record_bytes(RecordType::kCompressedRecords, body);
    } else {
      while (const std::optional<DecodedRecord> record = consume_journal_record(records)) {
        encoder.add_record_bytes(record->type, record->body);
      }
    }
  }
  const Bytes result = encoder.finish_frames();
  return {result.begin(), result.end()};
}

std::optional<std::vector<std::byte>> decompress_block(Bytes body) {
  std::vector<std::byte> records(kMaxJournalFrameBytes);
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->next_in = to_isal_pointer(body.data());
  state->avail_in = body.size();
  state->next_out = to_isal_pointer(records.data());
  state->avail_out = records.size();
  if (isal_inflate_stateless(state.get()) != ISAL_DECOMP_OK) {
    return std::nullopt;
  }
  records.resize(state->total_out);
  return records;
}

}  // namespace ramvol
