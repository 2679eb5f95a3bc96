// The one deadline of a call on a reader. A call can wait for a poll, a commit, a page's lock and
// the kernel's retry, one after another. It fails once the volume's leader has been silent for
// kCallTimeout of its wait, whichever of those it is waiting for then.
//
// All times are running time, so that a pause of the mount fails no call.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/reader/reader_session.h"

namespace ramvol {

class CallDeadlines {
 public:
  static constexpr Duration kCallTimeout = 8s;

  CallDeadlines(const VolumeChannel& channel, const ReaderSession& reader_session)
      : channel_(channel), reader_session_(reader_session) {}

  // Call it first in each poll of the mount. Returns when to call again.
  Time poll();

  Duration read_running_time() {
    clock_.advance(channel_.get_time());
    return clock_.get_elapsed();
  }
  // Returns whether the deadline of any call can have passed.
  [[nodiscard]] bool is_leader_silent() const { return has_passed(answer_time_); }
  [[nodiscard]] bool has_passed(Duration start_time) const {
    return clock_.get_elapsed() - std::max(start_time, answer_time_) >= kCallTimeout;
  }

  // The kernel repeats a failed read of pages, and the calls that have waited for their locks
  // continue with requests of their own. For a short time after a timeout of the file, the second
  // returns true, and such a request must fail at once.
  void record_timeout(InodeId inode_id) { timeout_times_[inode_id] = read_running_time(); }
  [[nodiscard]] bool has_timed_out(InodeId inode_id) const {
    return timeout_times_.contains(inode_id);
  }

 private:
  const VolumeChannel& channel_;
  const ReaderSession& reader_session_;
  RunningClock clock_{2 * kReaderPollDuration};
  std::uint64_t answer_count_ = 0;
  Duration answer_time_{};
  absl::flat_hash_map<InodeId, Duration> timeout_times_;
};

}  // namespace ramvol
