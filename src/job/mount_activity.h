// What the requests of one mount show about the processes that use it. Unlike /proc, the requests
// cover every user and every namespace.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>

#include "base/time.h"
#include "fuse/request_observer.h"
#include "job/writer_history.h"

namespace ramvol {

class MountActivity : public RequestObserver {
 public:
  // Called before a request that a path walk can cause, while its thread waits for the reply.
  using PathWalkHandler = std::function<void(pid_t thread_id)>;

  MountActivity(PathWalkHandler path_walk_handler, std::function<bool()> has_writable_files,
                WriterHistory& writers)
      : path_walk_handler_(std::move(path_walk_handler)),
        has_writable_files_(std::move(has_writable_files)),
        writers_(writers) {}

  void record_request(const ObservedRequest& request) override;
  void record_reply(std::uint64_t request_id, int error) override;

  [[nodiscard]] bool has_pending_request() const { return !pending_request_ids_.empty(); }
  // A change is a call of another process that modifies the volume. It counts until its reply.
  // Returns the time of the boot clock, or Time() before the first change.
  [[nodiscard]] Time get_last_change_time() const;
  // The same for the last change that failed with ENOSPC.
  [[nodiscard]] Time get_last_refusal_time() const { return last_refusal_time_; }
  // The same for the last release of a file while any was open for writing.
  [[nodiscard]] Time get_last_writable_file_time() const { return last_writable_file_time_; }
  // Returns whether the thread of the last change exists, or is outside this PID namespace.
  [[nodiscard]] bool may_last_writer_exist() const;
  // Returns that thread, or 0 if it is unknown.
  [[nodiscard]] pid_t get_last_writer_id() const { return std::max(last_writer_id_, 0); }

 private:
  PathWalkHandler path_walk_handler_;
  std::function<bool()> has_writable_files_;
  WriterHistory& writers_;
  absl::flat_hash_set<std::uint64_t> pending_request_ids_;
  absl::flat_hash_set<std::uint64_t> pending_change_ids_;
  Time last_change_time_;
  Time last_refusal_time_;
  Time last_writable_file_time_;
  pid_t last_writer_id_ = -1;
};

}  // namespace ramvol
