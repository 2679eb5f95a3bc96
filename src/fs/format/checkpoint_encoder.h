// Encodes a tree in slices while it changes.
//
// It scans the inodes by id, and then the entries by directory and name. The records so far always
// build exactly the scanned part of the present tree, because a change to that part is repeated
// among them. So they build the whole tree once the scan ends.
#pragma once

#include <string>

#include "fs/tree/file_tree.h"

namespace ramvol {

class CheckpointEncoder {
 public:
  // Adds the records to `encoder`.
  CheckpointEncoder(const FileTree& tree, FrameEncoder& encoder)
      : tree_(tree), encoder_(encoder), remaining_bytes_(tree.get_metadata_bytes()) {}

  // Scans until it has added about `byte_count` bytes. Returns whether the scan has ended, after
  // which this object must not be used.
  bool encode_slice(std::uint64_t byte_count);
  // Must be called with the records of every change to the tree. `max_added_bytes` bounds their
  // size and the growth of the tree.
  void encode_change(Bytes records, std::uint64_t max_added_bytes);

  // Returns an upper bound of the size of the records that the scan would add without changes.
  [[nodiscard]] std::uint64_t get_remaining_bytes() const { return remaining_bytes_; }

 private:
  using EntryKey = std::pair<InodeId, std::string>;  // The directory and the name.

  template <Record Body>
  void add_scanned_record(RecordType type, const Body& body, std::string_view text = {});
  bool scan_inodes();
  bool scan_entries();
  [[nodiscard]] bool is_scanned(RecordType type, Bytes body) const;

  const FileTree& tree_;
  FrameEncoder& encoder_;
  std::uint64_t remaining_bytes_;
  std::uint64_t slice_bytes_ = 0;  // What is left of the current slice.
  // The scanned part is before these.
  InodeId next_inode_id_ = 0;
  EntryKey next_entry_;
};

}  // namespace ramvol
