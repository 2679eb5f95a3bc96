#include "controller/state/record_page.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "control/encoding.h"

namespace ramvol {
namespace {

constexpr std::uint16_t kUnusedFlag = 0x8000;

std::string encode_header(std::size_t value) {
  return encode_record(static_cast<std::uint16_t>(value));
}

}  // namespace

bool RecordPage::fits_into_gap(std::string_view record, std::size_t gap_length) {
  const std::size_t length = kRecordHeaderBytes + record.size();
  return gap_length == length || gap_length >= length + kRecordHeaderBytes;
}

std::uint16_t RecordPage::get_header(std::size_t offset) const {
  std::uint16_t header = 0;
  if (offset + kRecordHeaderBytes <= kPageSize) {
    std::memcpy(&header, &bytes_[offset], sizeof(header));
  }
  return header;
}

std::string_view RecordPage::get_record(std::size_t offset) const {
  const std::size_t length = get_header(offset);
  RAMVOL_CHECK(offset + kRecordHeaderBytes + length <= kPageSize,
               "record length={} at offset={} exceeds its page", length, offset);
  return std::string_view(bytes_).substr(offset + kRecordHeaderBytes, length);
}

RecordPage::Range RecordPage::get_gap(std::size_t offset) const {
  std::size_t end = offset;
  while ((get_header(end) & kUnusedFlag) != 0) {
    end += kRecordHeaderBytes + (get_header(end) - kUnusedFlag);
    RAMVOL_CHECK(end <= kPageSize, "the gap at offset={} exceeds its page", offset);
  }
  return {offset, (get_header(end) == 0 ? kPageSize : end) - offset};
}

void RecordPage::visit_records(
    absl::FunctionRef<void(std::size_t offset, std::string_view)> visitor) const {
  for (std::size_t offset = get_gap(0).length; offset < kPageSize;
       offset += get_gap(offset).length) {
    const std::string_view record = get_record(offset);
    visitor(offset, record);
    offset += kRecordHeaderBytes + record.size();
  }
}

RecordPage::Range RecordPage::find_largest_gap() const {
  // Each header gives the position of the next, so their cache misses would not overlap.
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < kPageSize; offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes_[offset]);
  }
  Range largest_gap = get_gap(0);
  for (std::size_t offset = largest_gap.length; offset < kPageSize;) {
    const Range gap = get_gap(offset + kRecordHeaderBytes + get_record(offset).size());
    largest_gap = std::ranges::max(largest_gap, gap, {}, &Range::length);
    offset = gap.offset + gap.length;
  }
  return largest_gap;
}

void RecordPage::write_record(Range gap, std::string_view record) {
  RAMVOL_CHECK(fits_into_gap(record, gap.length), "record size={} gap length={}", record.size(),
               gap.length);
  write_bytes(gap.offset, encode_header(record.size()));
  write_bytes(gap.offset + kRecordHeaderBytes, record);
  if (const std::size_t length = kRecordHeaderBytes + record.size(); length < gap.length) {
    write_bytes(gap.offset + length,
                encode_header(kUnusedFlag + gap.length - length - kRecordHeaderBytes));
  }
}

void RecordPage::erase_record(std::size_t offset) {
  write_bytes(offset, encode_header(kUnusedFlag + get_record(offset).size()));
}

void RecordPage::write_bytes(std::size_t offset, std::string_view bytes) {
  bytes_.replace(offset, bytes.size(), bytes);
  changed_begin_ = std::min(changed_begin_, offset);
  changed_end_ = std::max(changed_end_, offset + bytes.size());
}

void RecordPage::encode_changes(std::uint64_t page_offset, WriteBatch& batch) {
  if (get_gap(0).length == kPageSize) {
    batch.add_discard(0, page_offset, kPageSize);
    bytes_.assign(kPageSize, '\0');
  } else {
    batch.add_write(0, page_offset + changed_begin_,
                    to_bytes(bytes_).subspan(changed_begin_, changed_end_ - changed_begin_));
  }
  changed_begin_ = kPageSize;
  changed_end_ = 0;
}

}  // namespace ramvol
