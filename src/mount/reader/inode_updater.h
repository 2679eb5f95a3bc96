// Keeps a reader's kernel current. It holds back a reply with attributes until the kernel has the
// same size, mode, owner and names, and it runs the updates of a ChangeApplier.
// See journal/design/reader-kernel-state.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fs/file_system.h"
#include "fuse/fuse_session.h"
#include "mount/kernel_workarounds/probe_pool.h"
#include "mount/reader/change_applier.h"
#include "mount/reader/direct_reader.h"
#include "mount/reader/kernel_view.h"
#include "mount/reader/open_predictor.h"
#include "mount/reader/page_reader.h"
#include "mount/reader/walk_tracker.h"

namespace ramvol {

class InodeUpdater {
 public:
  // See MountOptions for the observer.
  InodeUpdater(EventLoop& loop, FileSystem& file_system, ReaderSession& reader_session,
               Prefetcher& prefetcher, FuseSession& session, ProbePool& probes,
               PageWatchdog& watchdog, std::unique_ptr<PageInvalidator> invalidator,
               LeaseObserver lease_observer);

  // Drops all cached pages, and starts no further update. Requests must be handled until this
  // returns true and the probes are idle.
  [[nodiscard]] bool stop();

  // Returns when to call again.
  Time poll();

  // Calls `callback` with a confirmed status, once the kernel has that status or a later one.
  void synchronize_inode(pid_t thread_id, InodeId inode_id, FileCallback<FileStatus> callback);
  // The same for an lseek() to the end of a file.
  void synchronize_seek(pid_t thread_id, InodeId inode_id,
                        const FileCallback<FileStatus>& callback);

  // Calls `callback` once the kernel has the inode as in the known tree, or in a later one.
  void update_inode(InodeId inode_id, FileCallback<FileStatus> callback);
  // The same for a directory that the kernel has, which `tree` may have removed.
  void update_directory(const FileTree& tree, InodeId inode_id, FileCallback<FileStatus> callback);
  // Leaves the pages of the open files that `tree` has deleted, since they cannot be read again.
  void keep_deleted_files(const FileTree& tree);

  // Passes `data` to `callback` once the kernel has no older page or size of the file.
  void complete_read(InodeId inode_id, const FileResult<Bytes>& data,
                     const FileCallback<Bytes>& callback);

  // Calls `callback` with the status for the reply to a lookup, and counts that reference. Does not
  // confirm the tree.
  void look_up_entry(const EntryName& entry, const FileCallback<FileStatus>& callback,
                     bool may_wait);

  // Calls `callback` with 0 once the file is registered and current in the kernel. It then counts
  // as open until release_file(). Otherwise the argument is an errno value.
  void open_file(InodeId inode_id, const std::function<void(int error)>& callback);
  void release_file(InodeId inode_id);

  [[nodiscard]] ChangeApplier& get_change_applier() { return applier_; }
  [[nodiscard]] DirectReader& get_direct_reader() { return direct_reader_; }
  [[nodiscard]] FileExpiry& get_expiry() { return expiry_; }
  [[nodiscard]] WalkTracker& get_walk_tracker() { return walk_tracker_; }
  [[nodiscard]] KernelView& get_view() { return view_; }
  [[nodiscard]] PageReader& get_page_reader() { return page_reader_; }

 private:
  enum class UpdateStep : std::uint8_t { kStartDrop, kAwaitDrop, kOther };

  struct WaitingCall {
    FileCallback<FileStatus> callback;
    Duration start_time{};  // In running time.
  };

  struct Request {
    std::vector<WaitingCall> calls;
    int attempt_count = 0;
    std::optional<Duration> first_lapse_time;  // Of an attempt that has outlasted its lease.
  };

  [[nodiscard]] bool is_walk_leased(pid_t thread_id, InodeId directory_id) const;
  void synchronize_tree_inode(InodeId inode_id, const FileResult<const FileTree*>& tree,
                              const FileCallback<FileStatus>& callback);
  void update_file(InodeId inode_id, const FileResult<const FileTree*>& tree,
                   const FileCallback<FileStatus>& callback);
  void remove_open_file(InodeId inode_id);
  Request& queue_request(InodeId inode_id);
  void requeue_request(InodeId inode_id);
  void start_next_update();
  void start_update(InodeId inode_id, const FileResult<const FileTree*>& tree);
  void continue_update();
  void apply_statuses();
  void end_update(int error);
  void complete_request(const FileResult<FileStatus>& status);
  void fail_late_calls();
  void resume_lookups();
  [[nodiscard]] bool has_timed_out(InodeId inode_id) const {
    return deadlines_.has_timed_out(inode_id) && !reader_session_.has_session_lease();
  }
  [[nodiscard]] bool needs_lease(InodeId inode_id) const;

  EventLoop& loop_;
  FileSystem& file_system_;
  FuseSession& session_;
  ProbePool& probes_;
  PageWatchdog& watchdog_;
  ReaderSession& reader_session_;
  KernelView view_;
  WalkTracker walk_tracker_{view_};
  CallDeadlines deadlines_{file_system_.get_channel(), reader_session_};
  std::unique_ptr<PageInvalidator> invalidator_;
  FileExpiry expiry_;
  PageReader page_reader_;
  DirectReader direct_reader_;
  OpenPredictor open_predictor_{reader_session_, view_};
  ChangeApplier applier_{*this, file_system_, reader_session_, session_};
  ChangeFollower follower_{file_system_, reader_session_, applier_};
  std::deque<InodeId> queued_ids_;  // The keys of queued_requests_, oldest first.
  absl::flat_hash_map<InodeId, Request> queued_requests_;
  std::optional<Request> active_request_;
  InodeUpdate update_;  // Of the active request. Constant while a probe uses it.
  UpdateStep update_step_ = UpdateStep::kOther;
  std::vector<std::pair<EntryName, FileCallback<FileStatus>>> waiting_lookups_;
  Time lookup_deadline_ = kNever;
  std::size_t open_count_ = 0;  // Without the opens that still wait.
  bool needs_forgets_ = false;  // The next update depends on what the kernel has just dropped.
  bool is_stopping_ = false;
};

}  // namespace ramvol
