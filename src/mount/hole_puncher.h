// Punches holes into files that may be mapped.
//
// The kernel zeroes its pages only after the reply to FUSE_FALLOCATE, so a store to other bytes of
// a page could still send the old bytes back. The reply therefore waits until those pages are
// dropped, and until then their write-backs are zeroed in the hole. A call whose probe does not get
// the file in time changes nothing and fails with EINTR.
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

  // Must precede the reply to each FUSE_GETATTR of a probe, which makes it drop the pages.
  void commit_hole(InodeId inode_id);

  // Returns `data`, or a copy with zeros in the hole that is valid until the next call.
  Bytes apply_hole(InodeId inode_id, std::uint64_t offset, Bytes data);

  // Returns when to call again.
  Time poll();

 private:
  // The probe and the timeout race to leave kLookingUp.
  enum class ProbeState : std::uint8_t { kLookingUp, kHasFile, kCancelled };
  using SharedProbeState = std::shared_ptr<std::atomic<ProbeState>>;

  struct Hole {
    Caller caller;
    std::uint64_t offset = 0;
    std::uint64_t end = 0;
    FileCallback<FileStatus> callback;
    SharedProbeState probe_state;
    Time deadline = kNever;
    bool has_awaited_volume = false;
    bool is_committed = false;
    std::optional<FileResult<FileStatus>> result;
    std::optional<int> probe_error;
  };

  static bool end_lookup(std::atomic<ProbeState>& state, ProbeState new_state);
  // Returns null if the call that `probe_state` belongs to has completed.
  Hole* find_hole(InodeId inode_id, const SharedProbeState& probe_state);
  void handle_timeout(InodeId inode_id);
  void complete_if_ready(InodeId inode_id);

  EventLoop& loop_;
  FileSystem& file_system_;
  ProbePool& probes_;
  absl::node_hash_map<InodeId, Hole> holes_;
  std::vector<std::byte> buffer_;
};

}  // namespace ramvol
