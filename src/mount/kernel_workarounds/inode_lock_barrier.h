// Keeps a change behind the write-backs that the kernel is holding in another inode.
//
// Before Linux 6.16, munmap() does not wait for its write-backs, and the kernel does not send them
// while another thread has suspended them (fuse_set_nowrite). A truncation does that until its
// reply, and fsync() and close() until the earlier write-backs are answered. Each holds the inode's
// lock meanwhile. So while a mapped file may be in that state, a change waits for a request whose
// sender holds that lock, if need be that of a probe. It then passes to the WriteBackBarrier. A
// change that gets no such proof fails with EINTR.
//
// Test: test_marker_follows_the_stores_to_a_file_that_another_process_extends.
// Removable once Linux 6.16 is the oldest supported kernel.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <list>
#include <vector>

#include "fs/file_types.h"
#include "fuse/fuse_session.h"

namespace ramvol {

class WriterMount;

class InodeLockBarrier final : public FuseSession::RequestFilter {
 public:
  InodeLockBarrier(EventLoop& loop, WriterMount& mount) : loop_(loop), mount_(mount) {}

  bool hold_request(Bytes request) override;
  void record_reply(std::uint64_t request_id) override;

  // Returns whether the FUSE_WRITE that is being handled must fail with EINTR.
  [[nodiscard]] bool is_refusing_write() const { return is_refusing_write_; }

  // Returns when to call again.
  Time poll();
  // No later change is held. Returns whether the earlier ones have been passed on.
  bool stop();

 private:
  struct Change {
    std::uint64_t request_id = 0;
    // Of the first request of a truncation, and the maximum for any other call.
    std::uint64_t truncation_start_id = UINT64_MAX;
    std::vector<InodeId> locked_ids;
    std::vector<InodeId> awaited_ids;
    Time arrival_time;
    Time write_back_probe_time;
    std::vector<std::byte> request;
  };

  // The request with which a thread may have begun a truncation.
  struct CapabilityQuery {
    std::uint32_t thread_id = 0;
    InodeId inode_id = 0;
    std::uint64_t request_id = 0;
    Time time;
  };

  bool hold_change(const fuse_in_header& header, Bytes request);
  // Returns the id of the query that began the call of `header`, or else that of `header`.
  std::uint64_t take_capability_query(const fuse_in_header& header);
  void record_activity(const fuse_in_header& header);
  std::vector<InodeId> list_suspendable_inodes();
  void remove_unmapped_inodes(std::vector<InodeId>& inode_ids) const;
  void end_waits(InodeId inode_id, std::uint64_t last_request_id);
  void submit_lock_probe(InodeId inode_id);
  void submit_write_back_probe(InodeId inode_id);
  void refuse_change(MutableBytes request);

  EventLoop& loop_;
  WriterMount& mount_;
  std::vector<CapabilityQuery> queries_;
  // Of write-backs and truncations. An entry stays until its inode's lock has been taken after the
  // last reply.
  absl::flat_hash_map<InodeId, std::size_t> unanswered_counts_;
  absl::flat_hash_map<std::uint64_t, InodeId> inode_ids_by_request_;
  std::list<Change> held_changes_;
  absl::flat_hash_set<InodeId> probed_ids_;
  bool is_refusing_write_ = false;
  bool is_stopped_ = false;
};

}  // namespace ramvol
