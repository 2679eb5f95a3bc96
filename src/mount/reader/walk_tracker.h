// Lets the requests of one path walk on a reader share one confirmation.
//
// The kernel sends FUSE_GETATTR for each directory of a path, and for its last inode. No request
// names its system call, so the tracker reads the call and its path from /proc, and predicts those
// requests. A request continues the walk if it is the next one predicted, and its thread still has
// the same registers and path. docs/design/reader-sessions.md has the argument.
#pragma once

#include <deque>
#include <map>

#include "fs/reader/reader_session.h"
#include "fuse/thread_state.h"
#include "mount/reader/kernel_view.h"

namespace ramvol {

class WalkTracker {
 public:
  struct Thread {
    pid_t thread_id = 0;
    uid_t uid = 0;
  };

  // `device` is that of the mount's inodes.
  WalkTracker(FileSystem& file_system, ReaderSession& session, const KernelView& view, dev_t device)
      : file_system_(file_system), session_(session), view_(view), device_(device) {}

  // For a FUSE_GETATTR. Calls `callback` with a tree that has the inode as it was at some time
  // during the thread's call, and registers it if it is a directory. For a directory that an open
  // only passes, that holds for its mode, owner and subdirectories.
  void confirm_inode(const Thread& thread, InodeId inode_id,
                     FileCallback<const FileTree*> callback);
  // Returns when to call again.
  Time poll();

 private:
  struct PathCall {
    bool operator==(const PathCall&) const = default;

    long number = 0;
    std::array<std::uint64_t, 6> arguments{};
    int directory = 0;  // A descriptor, or AT_FDCWD.
    std::string path;
    bool is_open = false;
  };

  struct Walk {
    PathCall call;
    InodeId start_id = 0;           // See find_start_directory().
    std::deque<InodeId> inode_ids;  // Of the requests that remain.
    InodeId registered_file_id = 0;
    Time expiry_time{};
  };

  static std::optional<PathCall> read_path_call(pid_t thread_id);
  // Returns 0 unless the path is relative to a directory of this mount.
  [[nodiscard]] InodeId find_start_directory(pid_t thread_id, const PathCall& call) const;
  // Returns the inodes of the requests that must follow that for `inode_id`.
  [[nodiscard]] std::deque<InodeId> predict_requests(const Thread& thread, const Walk& walk,
                                                     InodeId inode_id) const;
  void start_walk(const Thread& thread, PathCall call, InodeId inode_id,
                  FileCallback<const FileTree*> callback);
  void confirm_alone(InodeId inode_id, FileCallback<const FileTree*> callback);
  void end_walk(pid_t thread_id);
  [[nodiscard]] bool needs_registration(InodeId inode_id) const;
  [[nodiscard]] Time get_time() const { return file_system_.get_channel().get_time(); }

  FileSystem& file_system_;
  ReaderSession& session_;
  const KernelView& view_;
  dev_t device_;
  std::map<pid_t, Walk> walks_;
  Duration confirmation_duration_{};  // A moving average.
  Time cleanup_time_ = kNever;
};

}  // namespace ramvol
