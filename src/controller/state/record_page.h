// One page of the root volume. It is a sequence of (16-bit header, content), which ends at a zero
// header. A header is the content's length, with the top bit set if the content is unused. Records
// never move within a page, so a change rewrites only its own bytes. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "ramvol/volume_io.h"

namespace ramvol {

inline constexpr std::size_t kRecordHeaderBytes = sizeof(std::uint16_t);
inline constexpr std::size_t kMaxRecordBytes = kPageSize - 2 * kRecordHeaderBytes;

class RecordPage {
 public:
  struct Range {
    std::size_t offset = 0;
    std::size_t length = 0;
  };

  // Returns whether a gap holds `record` and, unless that fills it, the header of the remainder.
  static bool fits_into_gap(std::string_view record, std::size_t gap_length);

  RecordPage() : bytes_(kPageSize, '\0') {}
  explicit RecordPage(std::string bytes) : bytes_(std::move(bytes)) {}

  // Every offset is that of a header.
  void visit_records(absl::FunctionRef<void(std::size_t offset, std::string_view)> visitor) const;
  [[nodiscard]] std::string_view get_record(std::size_t offset) const;

  // Returns the unused bytes from `offset` to the next record.
  [[nodiscard]] Range get_gap(std::size_t offset) const;
  [[nodiscard]] Range find_largest_gap() const;

  // `record` must fit into `gap`.
  void write_record(Range gap, std::string_view record);
  void erase_record(std::size_t offset);

  // Appends the changes since the previous call to `batch`, as one extent. Discards an empty page.
  void encode_changes(std::uint64_t page_offset, WriteBatch& batch);

 private:
  [[nodiscard]] std::uint16_t get_header(std::size_t offset) const;
  void write_bytes(std::size_t offset, std::string_view bytes);

  std::string bytes_;
  std::size_t changed_begin_ = kPageSize;
  std::size_t changed_end_ = 0;
};

}  // namespace ramvol
