#include "segment/session_store.h"

#include <algorithm>

namespace ramvol {
namespace {

using RecordPage = std::array<SessionRecord, SessionStore::kRecordsPerPage>;

std::uint32_t compute_checksum(const SessionRecord& record) {
  return compute_crc32c(get_record_bytes(record));
}

}  // namespace

SessionStore::SessionStore(ReplicaPages& pages, const CheckedCell<Root>& root)
    : pages_(pages), root_(pages, root) {
  pages_.verify_metadata(root_->record_count <= kMaxSessionRecordCount, "reader sessions");
  visit_references([this](PageId page_id) { pages_.verify_ownership(page_id); });
  std::uint32_t checksum = 0;
  for (std::size_t index = 0; index < root_->record_count; ++index) {
    checksum += compute_checksum(records_.emplace_back(get_stored_record(*root_, index)));
  }
  pages_.verify_metadata(checksum == root_->checksum, "reader sessions");
}

const SessionRecord& SessionStore::get_stored_record(const Root& root, std::size_t index) const {
  return pages_.get_page_as<RecordPage>(root.page_ids[index / kRecordsPerPage])
      .at(index % kRecordsPerPage);
}

void SessionStore::replace_record(Root& root, std::size_t index, const SessionRecord& record) {
  root.checksum += compute_checksum(record) - compute_checksum(records_[index]);
  pages_.get_segment().modify(get_stored_record(root, index)) = records_[index] = record;
}

// No committed state refers to the bytes after the last record.
void SessionStore::append_record(Root& root, const SessionRecord& record) {
  const std::size_t index = root.record_count++;
  if (index % kRecordsPerPage == 0) {
    root.page_ids[index / kRecordsPerPage] = pages_.allocate_page();
  }
  root.checksum += compute_checksum(record);
  pages_.get_segment().get_unpublished(get_stored_record(root, index)) = record;
  records_.push_back(record);
}

void SessionStore::remove_last_record(Root& root) {
  const std::size_t index = --root.record_count;
  if (index % kRecordsPerPage == 0) {
    pages_.remove_reference(std::exchange(root.page_ids[index / kRecordsPerPage], kNoPage));
  }
  root.checksum -= compute_checksum(records_.back());
  records_.pop_back();
}

void SessionStore::apply_record(const SessionRecord& record) {
  const std::size_t index =
      std::ranges::find(records_, record.reader_id, &SessionRecord::reader_id) - records_.begin();
  const bool has_ended = record.has_flag(SessionRecord::kHasEnded);
  root_.update([&](Root& root) {
    if (index < records_.size()) {
      replace_record(root, index, has_ended ? records_.back() : record);
      if (has_ended) {
        remove_last_record(root);
      }
    } else if (!has_ended && index < kMaxSessionRecordCount) {
      append_record(root, record);
    }
  });
}

// The new records go to new pages, so a rollback finds the old ones unchanged.
bool SessionStore::replace_records(std::span<const SessionRecord> records) {
  if (pages_.get_available_count() < divide_rounding_up(records.size(), kRecordsPerPage)) {
    return false;
  }
  root_.update([&](Root& root) {
    while (!records_.empty()) {
      remove_last_record(root);
    }
    for (const SessionRecord& record : records) {
      append_record(root, record);
    }
  });
  return true;
}

void SessionStore::visit_references(absl::FunctionRef<void(PageId)> visitor) const {
  for (std::size_t index = 0; index < root_->record_count; index += kRecordsPerPage) {
    visitor(root_->page_ids[index / kRecordsPerPage]);
  }
}

}  // namespace ramvol
