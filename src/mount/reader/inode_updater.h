// Keeps a reader's kernel current. It holds back a reply with attributes until the kernel has the
// same size, mode, owner and names, and it updates the open files when a replica reports a write.
// See journal/design/reader-kernel-state.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fs/file_system.h"
#include "fs/reader/speculative_reader.h"
#include "fuse/fuse_session.h"
#include "mount/kernel_workarounds/probe_pool.h"
#include "mount/reader/change_watcher.h"
#include "mount/reader/direct_reader.h"
#include "mount/reader/kernel_view.h"
#include "mount/reader/page_reader.h"
#include "mount/reader/read_interceptor.h"

namespace ramvol {

class InodeUpdater {
 public:
  // `notification_thread` has the descriptor of `session`.
  InodeUpdater(EventLoop& loop, FileSystem& file_system, Prefetcher& prefetcher,
               FuseSession& session, ProbePool& probes, PageWatchdog& watchdog,
               std::unique_ptr<HelperThread> notification_thread);

  // Drops all cached pages, and starts no further update. Requests must be handled until this
  // returns true and the probes are idle.
  [[nodiscard]] bool stop();

  // Returns when to call again.
  Time poll();

  // Calls `callback` with a confirmed status, once the kernel has that status or a later one.
  // `has_confirmed` says that an earlier request of the same system call has confirmed the tree.
  void synchronize_inode(InodeId inode_id, bool has_confirmed, FileCallback<FileStatus> callback);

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
  // For the interceptor's descriptor of a file that is open already.
  void reopen_file(InodeId inode_id);
  void release_file(InodeId inode_id);
  // Call it once stop() has dropped the pages. Returns whether the leader has answered.
  [[nodiscard]] bool end_registration();

  // Returns null if the kernel has refused one.
  [[nodiscard]] ReadInterceptor* get_interceptor() { return interceptor_.get(); }
  [[nodiscard]] SpeculativeReader& get_speculative_reader() { return speculative_reader_; }
  [[nodiscard]] DirectReader& get_direct_reader() { return direct_reader_; }
  [[nodiscard]] KernelView& get_view() { return view_; }
  [[nodiscard]] PageReader& get_page_reader() { return page_reader_; }

 private:
  struct Request {
    std::vector<FileCallback<FileStatus>> callbacks;
    int attempt_count = 0;
  };

  [[nodiscard]] FileResult<const Inode*> find_inode(const FileResult<const FileTree*>& tree,
                                                    InodeId inode_id) const;
  void synchronize_removed_directory(const FileTree& tree, const FileStatus& status,
                                     const FileCallback<FileStatus>& callback);
  void synchronize_pages(InodeId inode_id, const std::function<void(bool)>& respond);
  void update_file(InodeId inode_id, const FileResult<const FileTree*>& tree,
                   const FileCallback<FileStatus>& callback);
  void update_open_files(const FileTree& tree, const ChangeWatcher::Completion& completion);
  void remove_open_file(InodeId inode_id);
  Request& queue_request(InodeId inode_id);
  void requeue_request(InodeId inode_id);
  void start_next_update();
  void start_update(InodeId inode_id, const FileResult<const FileTree*>& tree);
  void apply_statuses();
  void end_update(int error);
  void complete_request(const FileResult<FileStatus>& status);
  void resume_lookups();

  EventLoop& loop_;
  FileSystem& file_system_;
  FuseSession& session_;
  ProbePool& probes_;
  PageWatchdog& watchdog_;
  KernelView view_;
  FileRegistration registration_{file_system_};
  PageInvalidator invalidator_;
  PageReader page_reader_;
  SpeculativeReader speculative_reader_;
  DirectReader direct_reader_{speculative_reader_};
  ChangeWatcher watcher_;
  std::unique_ptr<ReadInterceptor> interceptor_;
  std::deque<InodeId> queued_ids_;  // The keys of queued_requests_, oldest first.
  absl::flat_hash_map<InodeId, Request> queued_requests_;
  std::optional<Request> active_request_;
  InodeUpdate update_;  // Of the active request. Constant while a probe uses it.
  std::vector<std::pair<EntryName, FileCallback<FileStatus>>> waiting_lookups_;
  std::vector<std::function<void()>> early_lookups_;  // They wait for the interceptor.
  Time lookup_deadline_ = kNever;
  std::size_t open_count_ = 0;  // Without the opens that still wait.
  bool is_stopping_ = false;
};

}  // namespace ramvol
