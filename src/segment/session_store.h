// The sessions and leases of a volume's readers as of the applied index, in pages of their own. The
// records are also cached on the heap. Every change joins the segment's open transaction.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>
#include <vector>

#include "segment/checked_value.h"
#include "wire/read_lease.h"

namespace ramvol {

class SessionStore {
 public:
  static constexpr std::size_t kRecordsPerPage = kPageSize / sizeof(SessionRecord);
  // It is even, so that Root has no padding.
  static constexpr std::size_t kMaxPageCount =
      divide_rounding_up(kMaxSessionRecordCount, 2 * kRecordsPerPage) * 2;

  struct Root {
    std::array<PageId, kMaxPageCount> page_ids{};
    std::uint32_t record_count = 0;
    std::uint32_t checksum = 0;  // The sum of the CRC32C of each record.
  };

  // Loads and verifies the records.
  SessionStore(ReplicaPages& pages, const CheckedCell<Root>& root);

  [[nodiscard]] std::span<const SessionRecord> get_records() const { return records_; }
  [[nodiscard]] std::uint32_t get_checksum() const { return root_->checksum; }

  // Adds, replaces or removes the record of one reader. One page must be available. A full table
  // ignores a new reader.
  void apply_record(const SessionRecord& record);
  // Returns false, without a change, if too few pages are available.
  [[nodiscard]] bool replace_records(std::span<const SessionRecord> records);

  void visit_references(absl::FunctionRef<void(PageId)> visitor) const;

 private:
  [[nodiscard]] const SessionRecord& get_stored_record(const Root& root, std::size_t index) const;
  void replace_record(Root& root, std::size_t index, const SessionRecord& record);
  void append_record(Root& root, const SessionRecord& record);
  void remove_last_record(Root& root);

  ReplicaPages& pages_;
  CheckedValue<Root> root_;
  std::vector<SessionRecord> records_;
};

}  // namespace ramvol
