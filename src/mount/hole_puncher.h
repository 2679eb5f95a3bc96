// Punches holes into files that may be mapped.
//
// The kernel zeroes its pages only after the reply to FUSE_FALLOCATE, so a store to other bytes of
// a page could still send the old bytes back. The reply therefore waits until those pages are
// dropped, and until then their write-backs are zeroed in the hole. A call whose probe does not get
// the file changes nothing and fails.
#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "fs/file_system.h"
#include "mount/file_probes.h"

namespace ramvol {

class HolePuncher {
 public:
  HolePuncher(FileSystem& file_system, FileProbes& probes)
      : file_system_(file_system), probes_(probes) {}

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
    bool is_committed = false;
    std::optional<FileResult<FileStatus>> result;
    std::optional<int> probe_error;
  };

  void complete_if_ready(InodeId inode_id);

  FileSystem& file_system_;
  FileProbes& probes_;
  absl::node_hash_map<InodeId, Hole> holes_;
  std::vector<std::byte> buffer_;
};

}  // namespace ramvol
