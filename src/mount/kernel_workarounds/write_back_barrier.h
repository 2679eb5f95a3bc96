// Keeps a change behind the write-backs of the pages that were unmapped before it.
//
// Before Linux 6.16, munmap() only queues them, as background requests. The kernel holds back those
// beyond its limit of unanswered ones, and other requests pass them. Without root that limit is
// about 300 for each GiB of RAM. So whenever it may have been reached, changes wait until a probe's
// own background request has arrived.
//
// Test: test_marker_follows_more_unmapped_pages_than_the_kernel_sends_at_once.
// Removable once Linux 6.16 is the oldest supported kernel.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <vector>

#include "fuse/fuse_session.h"
#include "mount/kernel_workarounds/file_probes.h"
#include "mount/writer/kernel_inodes.h"

namespace ramvol {

bool is_write_back_request(const fuse_in_header& header, Bytes body);
bool changes_or_acknowledges(std::uint32_t opcode);

class WriteBackBarrier final : public FuseSession::RequestFilter {
 public:
  WriteBackBarrier(FuseSession& session, const KernelInodes& kernel_inodes, FileProbes& probes)
      : session_(session), kernel_inodes_(kernel_inodes), probes_(probes) {}

  bool hold_request(Bytes request) override;
  void record_reply(std::uint64_t request_id) override { unanswered_ids_.erase(request_id); }

  // Handles the changes whose barrier has arrived, or has failed. Returns when to call again.
  Time poll();
  // The caller then drains the queue. No later change is held.
  void stop();

 private:
  void submit_barrier();
  void release_requests(std::size_t request_count);

  FuseSession& session_;
  const KernelInodes& kernel_inodes_;
  FileProbes& probes_;
  absl::flat_hash_set<std::uint64_t> unanswered_ids_;  // Of background requests.
  // Bounds the background requests that were unanswered at any time since the last barrier began.
  std::size_t background_count_ = 0;
  std::deque<std::vector<std::byte>> held_requests_;
  std::size_t covered_count_ = 0;  // The first held requests, which precede the running barrier.
  // Of the private subdirectory. The barrier is the release of an open that followed its start.
  std::uint64_t open_count_ = 0;
  std::uint64_t release_count_ = 0;
  std::optional<std::uint64_t> awaited_release_count_;
  bool has_failed_barrier_ = false;
  bool is_stopped_ = false;
};

}  // namespace ramvol
