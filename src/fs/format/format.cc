#include "fs/format/format.h"

#include <algorithm>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::array<char, 8> kMagic = {'r', 'a', 'm', 'v', 'o', 'l', 'f', 's'};

std::uint32_t compute_superblock_checksum(Superblock superblock) {
  superblock.checksum = 0;
  return compute_crc32c(get_record_bytes(superblock));
}

}  // namespace

Superblock make_superblock(std::uint32_t version, std::uint64_t epoch,
                           std::uint64_t checkpoint_bytes) {
  Superblock superblock{kMagic, version, 0, epoch, checkpoint_bytes};
  superblock.checksum = compute_superblock_checksum(superblock);
  return superblock;
}

Result<Superblock> decode_superblock(Bytes bytes) {
  if (std::ranges::all_of(bytes, [](std::byte value) { return value == std::byte{0}; })) {
    return Superblock{};
  }
  const Superblock superblock = *consume_record<Superblock>(bytes);
  if (superblock.magic != kMagic) {
    return make_error(ErrorCode::kInvalidArgument, "stream 0 holds no file system superblock");
  }
  if (superblock.version < kBaseFormatVersion || superblock.version > kLatestFormatVersion) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "file system format version={} is unknown; this program supports versions up to {}",
        superblock.version, kLatestFormatVersion);
  }
  if (superblock.checksum != compute_superblock_checksum(superblock)) {
    return make_error(ErrorCode::kInvalidArgument, "the superblock has a wrong checksum");
  }
  return superblock;
}

void FrameEncoder::add_record_bytes(RecordType type, Bytes body, Bytes text) {
  const RecordHeader header{type, static_cast<std::uint16_t>(body.size() + text.size())};
  if (bytes_.size() - frame_offset_ + sizeof(header) + header.length > kMaxJournalFrameBytes) {
    finish_frames();
  }
  if (frame_offset_ == bytes_.size()) {
    constexpr std::size_t kTypicalFrameBytes = 320;
    if (bytes_.empty()) {
      bytes_.reserve(kTypicalFrameBytes);
    }
    bytes_.resize(bytes_.size() + sizeof(FrameHeader));
  }
  for (const Bytes part : {get_record_bytes(header), body, text}) {
    bytes_.insert(bytes_.end(), part.begin(), part.end());
  }
}

Bytes FrameEncoder::finish_frames() {
  if (frame_offset_ < bytes_.size()) {
    const Bytes records = Bytes(bytes_).subspan(frame_offset_ + sizeof(FrameHeader));
    const FrameHeader header{static_cast<std::uint32_t>(records.size()), compute_crc32c(records)};
    copy_bytes(get_record_bytes(header), &bytes_[frame_offset_]);
    frame_offset_ = bytes_.size();
  }
  return bytes_;
}

DecodedFrame consume_frame(Bytes& input) {
  using Status = DecodedFrame::Status;
  Bytes remainder = input;
  const std::optional<FrameHeader> header = consume_record<FrameHeader>(remainder);
  if (!header) {
    return {Status::kTruncated};
  }
  if (header->length == 0) {
    return {header->checksum == 0 ? Status::kEndOfJournal : Status::kCorrupt};
  }
  if (header->length > kMaxJournalFrameBytes) {
    return {Status::kCorrupt};
  }
  if (header->length > remainder.size()) {
    return {Status::kTruncated};
  }
  const Bytes records = remainder.first(header->length);
  if (compute_crc32c(records) != header->checksum) {
    return {Status::kCorrupt};
  }
  input = remainder.subspan(header->length);
  return {Status::kComplete, records};
}

std::optional<DecodedRecord> consume_journal_record(Bytes& records) {
  Bytes remainder = records;
  const std::optional<RecordHeader> header = consume_record<RecordHeader>(remainder);
  if (!header || header->length > remainder.size()) {
    return std::nullopt;
  }
  records = remainder.subspan(header->length);
  return DecodedRecord{header->type, remainder.first(header->length)};
}

}  // namespace ramvol
