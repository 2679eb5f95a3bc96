// Keeps a reader's kernel current. It holds back a reply with attributes until the kernel has the
// same size, mode, owner and names, and it looks for changes of the open files on a timer. See
// journal/reader-kernel-state.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fs/file_system.h"
#include "mount/fuse_session.h"
#include "mount/helper_thread.h"
#include "mount/inode_probe.h"
#include "mount/kernel_view.h"

namespace ramvol {

class InodeUpdater {
 public:
  InodeUpdater(EventLoop& loop, FileSystem& file_system, FuseSession& session)
      : loop_(loop), file_system_(file_system), session_(session) {}

  // Must succeed before a request is handled.
  Result<void> start(const std::string& directory);
  // Starts no further update. Requests must be handled until this returns true.
  [[nodiscard]] bool stop();

  // Returns when to call again.
  Time poll();

  // Calls `callback` with a confirmed status, once the kernel has that status or a later one.
  void synchronize_inode(InodeId inode_id, FileCallback<FileStatus> callback);

  // Calls `callback` with the status for the reply to a lookup, and counts that reference. Does not
  // confirm the tree.
  void look_up_entry(const EntryName& entry, const FileCallback<FileStatus>& callback,
                     bool may_wait);

  void request_update(InodeId inode_id) { queue_request(inode_id); }

  // The requests of this thread must not wait for an update.
  [[nodiscard]] pid_t get_probe_thread_id() const { return thread_->get_thread_id(); }
  [[nodiscard]] InodeProbe& get_probe() { return probe_; }
  [[nodiscard]] KernelView& get_view() { return view_; }

 private:
  struct Request {
    std::vector<FileCallback<FileStatus>> callbacks;
    int attempt_count = 0;
  };

  [[nodiscard]] FileResult<const Inode*> find_inode(const FileResult<const FileTree*>& tree,
                                                    InodeId inode_id) const;
  Request& queue_request(InodeId inode_id);
  void start_next_update();
  void start_update(InodeId inode_id, const FileResult<const FileTree*>& tree);
  void apply_statuses();
  int run_steps();
  void end_update(int error);
  void complete_request(const FileResult<FileStatus>& status);
  void resume_lookups();
  Time poll_open_files();

  EventLoop& loop_;
  FileSystem& file_system_;
  FuseSession& session_;
  KernelView view_;
  InodeProbe probe_;
  std::deque<InodeId> queued_ids_;  // The keys of queued_requests_, oldest first.
  absl::flat_hash_map<InodeId, Request> queued_requests_;
  std::optional<Request> active_request_;
  InodeUpdate update_;  // Of the active request. Constant while the thread has a task.
  std::vector<std::pair<EntryName, FileCallback<FileStatus>>> waiting_lookups_;
  Time lookup_deadline_ = kNever;
  Time next_refresh_time_{};
  bool is_stopping_ = false;
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
