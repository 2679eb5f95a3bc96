// Punches holes into files that may be mapped.
//
// The kernel zeroes its pages only after the reply to FUSE_FALLOCATE, so a store to other bytes of
// a page could still send the old bytes back. Until then, write-backs are zeroed in the hole.
//
// The pages of a file that is not mapped are dropped before the reply. In any other, that would
// lose what a direct read is putting into them. So a notification zeroes the two edges of the hole
// instead, and the write-backs of a whole page are zeroed until the kernel fills it again.
#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "fs/file_system.h"

namespace ramvol {

class WriterMount;

class HolePuncher {
 public:
  explicit HolePuncher(WriterMount& mount) : mount_(mount) {}

  // The kernel holds the inode's lock until `callback`, so it sends no write() and no other hole.
  void punch_hole(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                  std::uint64_t length, FileCallback<FileStatus> callback);

  // Must precede the reply to each FUSE_GETATTR with which a probe drops the pages.
  void commit_hole(InodeId inode_id);

  // Returns `data`, or a copy with zeros in the hole that is valid until the next call.
  Bytes apply_hole(InodeId inode_id, std::uint64_t offset, Bytes data);

 private:
  struct Hole {
    Caller caller;
    std::uint64_t offset = 0;
    std::uint64_t end = 0;
    FileCallback<FileStatus> callback;
    bool keeps_pages = false;
    bool is_committed = false;
    std::optional<FileResult<FileStatus>> result;
    std::optional<int> probe_error;
  };

  void drop_pages(InodeId inode_id);
  void zero_cached_pages(InodeId inode_id);
  void zero_edges(InodeId inode_id, std::vector<Extent> edges);
  void complete_if_ready(InodeId inode_id);
  PageSet& get_punched_pages(InodeId inode_id);

  WriterMount& mount_;
  absl::node_hash_map<InodeId, Hole> holes_;
  std::vector<std::byte> buffer_;
};

}  // namespace ramvol
