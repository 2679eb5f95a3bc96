// One atomic change: journal records, and the writes and discards of file data that go with them.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "fs/tree/file_tree.h"

namespace ramvol {

// A write of `data`, or if that is empty a discard of whole pages.
struct StreamOperation {
  Extent extent;
  Bytes data;
};

inline StreamOperation make_stream_write(std::uint64_t stream_id, std::uint64_t offset,
                                         Bytes data) {
  return {{stream_id, offset, data.size()}, data};
}

inline StreamOperation make_stream_discard(std::uint64_t stream_id, PageRange range) {
  return {{stream_id, range.first * kPageSize, (range.end - range.first) * kPageSize}, {}};
}

// Describes a change without applying it. Every Inode argument has its state before the change.
struct Transaction {
  void create_inode(const InodeAttributes& attributes, std::string_view link_target);
  void update_inode(const InodeAttributes& attributes);
  void delete_inode(const Inode& inode);
  void add_entry(const EntryName& entry, InodeId inode_id, std::uint64_t cookie);
  void remove_entry(const EntryName& entry);
  // Must follow the removal of the last name of `orphaned_id`.
  void set_unlink_time(Duration volume_time);
  // Without a `value` it removes the attribute, which must exist.
  void change_extended_attribute(const Inode& inode, std::string_view name,
                                 std::optional<std::string_view> value);
  void reserve_pages(const Inode& inode, PageRange range);
  // Makes all of `range` pages of the volume itself. Those that were inherited become zeros.
  void replace_pages(const Inode& inode, PageRange range);
  // Does not copy `data`, which must not be empty. The rest of an inherited page that this or
  // zero_data() touches becomes zeros; see ChangeQueue.
  void write_data(const Inode& inode, std::uint64_t offset, Bytes data);
  // Frees the whole pages in [offset, end), and zeroes the rest without allocating a page.
  void zero_data(const Inode& inode, std::uint64_t offset, std::uint64_t end);

  InodeId inode_id = 0;  // The subject of the change. Every stream operation concerns it.
  FrameEncoder encoder;
  absl::InlinedVector<StreamOperation, 4> operations;
  std::optional<InodeId> orphaned_id;  // An inode that loses its last name.
  bool names_inode = false;            // An unnamed inode gets its first name.
  bool is_append = false;              // No byte before the previous end of the file changes.
  bool is_deferred = false;            // Its call returns before it is acknowledged.
  std::uint32_t format_version = kBaseFormatVersion;  // The lowest that has all of its records.
  // Upper bounds of the growth of the tree.
  std::int64_t added_page_count = 0;
  std::int64_t added_metadata_bytes = 0;
  std::int32_t added_split_bytes = 0;
  std::uint32_t removed_inherited_page_count = 0;
};

}  // namespace ramvol
