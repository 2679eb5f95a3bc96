#include "segment/table_checksum.h"

#include <cstddef>

#include "base/check.h"

namespace ramvol {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
// The header's other fields are validated at recovery, or change outside transactions.
constexpr std::size_t kHeaderEnd = offsetof(SegmentHeader, table_checksum);
constexpr std::size_t kHeaderStart = offsetof(SegmentHeader, generation);
constexpr std::size_t kTablesStart = offsetof(FixedRegions, node_record);

bool is_covered(std::size_t offset) {
  return offset >= kTablesStart || (offset >= kHeaderStart && offset < kHeaderEnd &&
                                    offset != offsetof(SegmentHeader, undo_bytes));
}

std::size_t get_word_index(std::size_t offset) {
  return (offset < kTablesStart ? offset : offset - kTablesStart + kHeaderEnd) / kWordBytes;
}

// Most words are zero.
std::uint64_t compute_word_checksum(std::size_t offset, std::uint64_t word) {
  return word == 0 ? 0 : compute_crc32c(get_record_bytes(word), static_cast<std::uint32_t>(offset));
}

}  // namespace

TableChecksum::TableChecksum(const FixedRegions& regions)
    : regions_(std::as_bytes(std::span(&regions, 1))),
      words_(get_word_index(sizeof(FixedRegions))),
      is_changing_(words_.size()) {
  for (std::size_t offset = 0; offset < kHeaderEnd; offset += kWordBytes) {
    if (is_covered(offset)) {
      load_word(offset);
    }
  }
  for (std::size_t offset = kTablesStart; offset < sizeof(FixedRegions); offset += kWordBytes) {
    load_word(offset);
  }
}

void TableChecksum::begin_table_change(std::size_t offset, std::size_t size) {
  const std::size_t end_offset = offset + size;
  for (offset -= offset % kWordBytes; offset < end_offset; offset += kWordBytes) {
    if (!is_covered(offset) || is_changing_[get_word_index(offset)]) {
      continue;
    }
    const std::size_t index = get_word_index(offset);
    RAMVOL_CHECK(load_record<std::uint64_t>(regions_.subspan(offset)) == words_[index],
                 "the segment is corrupt at offset={}", offset);
    is_changing_[index] = true;
    changing_offsets_.push_back(offset);
  }
}

bool TableChecksum::is_word_changing(std::size_t offset) const {
  return is_changing_[get_word_index(offset)];
}

bool TableChecksum::apply_changes() {
  const std::uint64_t previous_checksum = checksum_;
  for (const std::size_t offset : changing_offsets_) {
    is_changing_[get_word_index(offset)] = false;
    load_word(offset);
  }
  changing_offsets_.clear();
  return checksum_ != previous_checksum;
}

void TableChecksum::load_word(std::size_t offset) {
  std::uint64_t& word = words_[get_word_index(offset)];
  checksum_ -= compute_word_checksum(offset, word);
  word = load_record<std::uint64_t>(regions_.subspan(offset));
  checksum_ += compute_word_checksum(offset, word);
}

}  // namespace ramvol
