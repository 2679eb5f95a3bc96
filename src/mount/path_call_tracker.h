// Finds the FUSE_GETATTR requests whose system call has already had a confirmation.
//
// The kernel sends one for each directory of a path, and one confirmation that starts during a call
// is enough for all of them. No request names its call, so a helper thread reads the call, its path
// and its start directory from /proc. Equal calls all begin with a request for that directory,
// which is therefore always confirmed. docs/design/path-calls.md has the argument and its limits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "fs/file_types.h"
#include "fuse/caller_affinity.h"
#include "fuse/helper_thread.h"
#include "fuse/thread_state.h"

namespace ramvol {

class PathCallTracker {
 public:
  // Unless `has_confirmed`, the request must be confirmed before its reply, or fail.
  using Handler = std::function<void(bool has_confirmed)>;

  // `directory` is the mount point, and `device` that of the mount's inodes.
  PathCallTracker(EventLoop& loop, CallerAffinity& affinity, std::string directory, dev_t device)
      : loop_(loop), affinity_(affinity), directory_(std::move(directory)), device_(device) {}
  ~PathCallTracker();

  // For a FUSE_GETATTR that names no open file. Calls `handler` inside this call, or from poll().
  void classify_request(pid_t thread_id, InodeId inode_id, Handler handler);
  // Call it with the time that each confirmation took. Callers are inspected only while most
  // take longer than an inspection.
  void record_confirmation(Duration duration);

  // Returns when to call again.
  Time poll();
  // Ends all inspections. Requests must be handled until this returns true; only then may the
  // object be destroyed.
  bool stop();

 private:
  struct PathCall {
    bool operator==(const PathCall&) const = default;

    SystemCall system_call;
    std::string path;      // The first one that the kernel resolves.
    InodeId start_id = 0;  // The directory at which that path enters the mount.
  };

  struct TrackedCall {
    PathCall call;
    // Its first request was for `start_id`. It is not if another directory covers the mount point.
    bool has_begun_at_start = false;
  };

  struct Request {
    pid_t thread_id = 0;
    InodeId inode_id = 0;
    Handler handler;
    Time deadline;
  };

  // Runs on the helper thread. Returns nothing unless the start directory is certain.
  [[nodiscard]] std::optional<PathCall> read_path_call(pid_t thread_id) const;
  bool start_thread();
  void inspect_first_request();
  void complete_first_request(std::optional<PathCall> call);

  EventLoop& loop_;
  CallerAffinity& affinity_;
  const std::string directory_;
  const dev_t device_;
  absl::flat_hash_map<pid_t, TrackedCall> calls_;  // The last one of each thread.
  std::deque<Request> requests_;            // The helper thread inspects the sender of the first.
  std::optional<PathCall> inspected_call_;  // Belongs to the helper thread while that has a task.
  int slowness_score_ = 0;  // Rises with each slow confirmation, and falls with each other.
  bool is_inspection_late_ = false;  // Its request is gone, so its result is discarded.
  bool is_stopped_ = false;
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
