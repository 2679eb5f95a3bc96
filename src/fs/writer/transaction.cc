#include "fs/writer/transaction.h"

#include <algorithm>

namespace ramvol {
namespace {

constexpr auto kPageRecordBytes = static_cast<std::int64_t>(get_record_size<PageRecord>());

std::int64_t get_entry_metadata_bytes(const EntryName& entry) {
  return static_cast<std::int64_t>(get_record_size<EntryRecord>(entry.name.size()));
}

}  // namespace

void Transaction::create_inode(const InodeAttributes& attributes, std::string_view link_target) {
  encoder.add_record(RecordType::kCreateInode, attributes, link_target);
  added_metadata_bytes +=
      static_cast<std::int64_t>(get_record_size<InodeAttributes>(link_target.size()));
}

void Transaction::update_inode(const InodeAttributes& attributes) {
  if (attributes.is_incomplete()) {
    format_version = kIncompleteFileFormatVersion;
  }
  encoder.add_record(RecordType::kUpdateInode, attributes);
}

void Transaction::delete_inode(const Inode& inode) {
  zero_data(inode, 0, kMaxFileBytes);
  encoder.add_record(RecordType::kDeleteInode, inode.get_id());
}

void Transaction::add_entry(const EntryName& entry, InodeId target_id, std::uint64_t cookie) {
  encoder.add_record(RecordType::kAddEntry, EntryRecord{entry.parent_id, target_id, cookie},
                     entry.name);
  added_metadata_bytes += get_entry_metadata_bytes(entry);
}

void Transaction::remove_entry(const EntryName& entry) {
  encoder.add_record(RecordType::kRemoveEntry, entry.parent_id, entry.name);
  added_metadata_bytes -= get_entry_metadata_bytes(entry);
}

void Transaction::set_unlink_time(Duration volume_time) {
  encoder.add_record(RecordType::kUnlinkTime,
                     UnlinkTimeRecord{orphaned_id.value(), volume_time.count()});
  added_metadata_bytes +=
      static_cast<std::int64_t>(get_record_size<UnlinkTimeRecord>(sizeof(InodeId)));
}

void Transaction::change_extended_attribute(const Inode& inode, std::string_view name,
                                            std::optional<std::string_view> value) {
  format_version = kExtendedAttributeFormatVersion;
  added_metadata_bytes -=
      static_cast<std::int64_t>(inode.extended_attributes.get_record_bytes(name));
  if (value) {
    encoder.add_record(RecordType::kSetExtendedAttribute, inode.get_id(),
                       encode_extended_attribute(name, *value));
    added_metadata_bytes +=
        static_cast<std::int64_t>(get_extended_attribute_record_size(name, *value));
  } else {
    encoder.add_record(RecordType::kRemoveExtendedAttribute, inode.get_id(), name);
  }
}

void Transaction::reserve_pages(const Inode& inode, PageRange range) {
  const std::uint64_t missing_count = range.end - range.first - inode.pages.count_present(range);
  if (missing_count > 0) {
    encoder.add_record(RecordType::kAddPages, PageRecord{inode.get_id(), range.first, range.end});
    added_page_count += static_cast<std::int64_t>(missing_count);
    added_metadata_bytes += kPageRecordBytes;
    inode.pages.visit_ranges(range, [&](const StoredRange& part) {
      added_split_bytes += part.depth == kOwnDepth ? 0 : kPageRecordBytes;  // Ends a new range.
    });
  }
}

void Transaction::replace_pages(const Inode& inode, PageRange range) {
  const PageRecord record{inode.get_id(), range.first, range.end};
  encoder.add_record(RecordType::kRemovePages, record);
  encoder.add_record(RecordType::kAddPages, record);
  const std::uint64_t missing_count = range.end - range.first - inode.pages.count_present(range);
  added_page_count += static_cast<std::int64_t>(missing_count);
  added_metadata_bytes += missing_count > 0 ? kPageRecordBytes : 0;
  added_split_bytes += 2 * kPageRecordBytes;
  removed_inherited_page_count += inode.pages.count_inherited(range);
}

void Transaction::write_data(const Inode& inode, std::uint64_t offset, Bytes data) {
  if (const PageRange range = get_touched_pages(offset, data.size());
      inode.pages.count_inherited(range) > 0) {
    replace_pages(inode, range);
  } else {
    reserve_pages(inode, range);
  }
  operations.push_back(make_stream_write(inode.get_id(), offset, data));
}

void Transaction::zero_data(const Inode& inode, std::uint64_t offset, std::uint64_t end) {
  static constexpr std::array<std::byte, kPageSize> kZeros{};
  const auto zero_partial_page = [&](std::uint64_t first_byte, std::uint64_t end_byte) {
    if (first_byte < end_byte && inode.pages.contains(first_byte / kPageSize)) {
      write_data(inode, first_byte, Bytes(kZeros).first(end_byte - first_byte));
    }
  };
  const std::uint64_t head_end = std::min(count_pages(offset) * kPageSize, end);
  zero_partial_page(offset, head_end);
  zero_partial_page(std::max(end - end % kPageSize, head_end), end);

  const PageRange range{count_pages(offset), std::min(end / kPageSize, inode.pages.get_end_page())};
  const std::uint64_t freed_count = range.first < range.end ? inode.pages.count_present(range) : 0;
  if (freed_count > 0) {
    encoder.add_record(RecordType::kRemovePages,
                       PageRecord{inode.get_id(), range.first, range.end});
    const std::uint64_t inherited_count = inode.pages.count_inherited(range);
    removed_inherited_page_count += inherited_count;
    if (inherited_count < freed_count) {
      operations.push_back(make_stream_discard(inode.get_id(), range));
    }
    added_page_count -= static_cast<std::int64_t>(freed_count);
    added_metadata_bytes += kPageRecordBytes;  // The removal may split a range.
  }
}

}  // namespace ramvol
