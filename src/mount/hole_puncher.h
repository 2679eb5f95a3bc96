// Punches holes into files that may be mapped.
//
// The kernel zeroes its pages only after the reply to FUSE_FALLOCATE, so a store to other bytes of
// a page could still send the old bytes back. The reply therefore waits until those pages are
// dropped, and until then their write-backs are zeroed in the hole.
#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <memory>
#include <vector>

#include "fs/file_system.h"
#include "mount/probe_pool.h"

namespace ramvol {

class HolePuncher {
 public:
  HolePuncher(EventLoop& loop, FileSystem& file_system, ProbePool& probes)
      : loop_(loop), file_system_(file_system), probes_(probes) {}

  // The kernel holds the inode's lock until `callback`, so it sends no write() and no other hole.
  void punch_hole(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                  std::uint64_t length, FileCallback<FileStatus> callback);

  // Returns `data`, or a copy with zeros in the hole that is valid until the next call.
  Bytes apply_hole(InodeId inode_id, std::uint64_t offset, Bytes data);

  // Returns when to call again.
  Time poll();

 private:
  struct Hole {
    std::uint64_t offset = 0;
    std::uint64_t end = 0;
    FileCallback<FileStatus> callback;
    std::optional<FileResult<FileStatus>> result;
    // Set by the probe once it has the file, or by poll() at `deadline`, whichever is first.
    std::shared_ptr<std::atomic_flag> is_decided = std::make_shared<std::atomic_flag>();
    Time deadline = kNever;
    bool awaits_probe = true;
  };

  void complete_if_ready(InodeId inode_id);

  EventLoop& loop_;
  FileSystem& file_system_;
  ProbePool& probes_;
  absl::node_hash_map<InodeId, Hole> holes_;
  std::vector<std::byte> buffer_;
};

}  // namespace ramvol
