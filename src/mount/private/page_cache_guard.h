// Keeps the kernel's pages of a private mount equal to the volume in the rare cases in which the
// kernel does not: a write that is refused or killed after its bytes are in those pages, and a
// change of a file beside a shared mapping. docs/design/private-mounts.md has the kernel's rules.
//
// Test: test_private_page_cache.py.
// Removable once the kernel's write-back cache can refuse a write for lack of space.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "fs/file_system.h"
#include "mount/private/page_notifier.h"
#include "mount/private/private_inodes.h"

namespace ramvol {

class PageCacheGuard {
 public:
  using Handler = std::function<void()>;

  // Starts its threads now, because the job may later reach the limit on processes.
  static FileResult<std::unique_ptr<PageCacheGuard>> create(EventLoop& loop, FuseSession& session,
                                                            FileSystem& file_system,
                                                            PrivateInodes& inodes);

  // Defined in guarded_writes.cc.

  // Returns whether a write of `range` that the volume has accepted as far as `status` shows needs
  // repair_written_pages() before its reply.
  [[nodiscard]] bool needs_repair(const Extent& range, const FileResult<FileStatus>& status) const;
  // Drops the refused pages. `callback` gets the count of the accepted bytes.
  void repair_written_pages(const Extent& range, const FileResult<FileStatus>& status,
                            const FileCallback<std::size_t>& callback);
  // Calls `handler` once no page has the bytes of a killed write. That is inside this call, unless
  // a request has just been withdrawn.
  void await_killed_writes(const Handler& handler);
  // Must precede the release of a writable file.
  void check_killed_writes();

  // Defined in guarded_mappings.cc.

  // Returns whether a write-back can zero a part of the write of `range`, which then needs
  // append_to_mapped_file() in place of FileSystem::write_file().
  [[nodiscard]] bool is_mapped_append(const Extent& range) const;
  void append_to_mapped_file(const Caller& caller, const Extent& range, Bytes data,
                             FileSystem::ChangeCallback callback);
  // Returns whether a FUSE_READ needs raise_size() first, since a write-back of one of its
  // pages could zero an append.
  [[nodiscard]] bool may_zero_append(InodeId inode_id, pid_t thread_id) const;
  // Like FileSystem::write_file(), for a write that has bypassed pages which may be cached.
  void write_cached_file(const Caller& caller, const Extent& range, Bytes data,
                         const FileSystem::ChangeCallback& callback);
  // Like FileSystem::allocate_range() with AllocateMode::kPunchHole.
  void punch_mapped_file(const Caller& caller, const Extent& range,
                         const FileSystem::ChangeCallback& callback);
  // For a truncation that has raised the size. Without this, the kernel would drop all pages, also
  // those that a direct read is filling, and zero stores that have followed the new size.
  void extend_mapped_file(InodeId inode_id, std::uint64_t old_size, pid_t thread_id,
                          const Handler& handler);
  // Calls `handler` once the mount has received the stores so far.
  void write_back_stores(InodeId inode_id, const Handler& handler);
  // Returns `data` of a write-back, or a copy with the append or the hole that is in progress,
  // which is valid until the next call.
  Bytes correct_write_back(const Extent& range, Bytes data);

  // The kernel raises its size only at the end of the call that extends a file. The first returns
  // whether a request of `thread_id` can precede that, and the second raises the size at once.
  [[nodiscard]] bool may_lack_size(InodeId inode_id, pid_t thread_id) const;
  void raise_size(InodeId inode_id, const Handler& handler);
  // Calls `handler` once no such notification can undo a truncation of the file.
  void prepare_truncation(InodeId inode_id, const Handler& handler);

  // Returns when to call again.
  Time poll();
  // Requests must be handled until this returns true; only then may the object be destroyed.
  bool stop();

 private:
  // Bytes that the volume has, and that the kernel's pages may lack until the current call ends.
  struct PendingChange {
    Extent range;
    std::vector<std::byte> data;  // Empty for zeros.
  };

  struct SizeUpdate {
    std::uint32_t task_count = 0;
    Handler truncation_handler = [] {};
  };

  using Threads = std::array<std::unique_ptr<HelperThread>, 3>;
  PageCacheGuard(EventLoop& loop, FuseSession& session, FileSystem& file_system,
                 PrivateInodes& inodes, Threads threads);

  [[nodiscard]] std::uint64_t get_file_size(InodeId inode_id) const;
  void drop_pages(const Extent& range, const HelperThread::Completion& completion);
  void drop_written_pages(const Extent& range, std::uint64_t first_offset,
                          const HelperThread::Completion& completion);
  void compare_pages(InodeId inode_id, std::uint64_t offset,
                     const std::shared_ptr<PageSet>& equal_pages);
  void drop_other_pages(InodeId inode_id, const PageSet& kept_pages);
  void commit_append(const Caller& caller, const Extent& range, Bytes data, bool is_page_unlocked,
                     const FileSystem::ChangeCallback& callback);
  // Runs `task`, which brings the kernel's pages up to date with `change`, and then `handler`.
  void apply_change(PendingChange change, HelperThread::Task task, const Handler& handler);

  FuseSession& session_;
  FileSystem& file_system_;
  PrivateInodes& inodes_;
  absl::node_hash_map<InodeId, PendingChange> pending_changes_;
  std::vector<std::byte> corrected_data_;
  absl::flat_hash_map<InodeId, SizeUpdate> size_updates_;

  std::uint64_t checked_withdrawal_count_ = 0;
  // For each file that was writable at a withdrawal, the drops that have not ended. An entry stays
  // until the first write after them.
  absl::flat_hash_map<InodeId, std::uint32_t> killed_write_drop_counts_;
  std::size_t total_drop_count_ = 0;
  std::vector<Handler> killed_write_handlers_;

  // A task of each can wait for a page that is locked until a task of the next has ended.
  PageNotifier killed_write_notifier_;
  PageNotifier change_notifier_;  // For calls that hold the inode's lock.
  PageNotifier size_notifier_;
};

}  // namespace ramvol
