// What a writer's kernel holds of each inode: references, open files, and pages that can differ
// from the volume. A reader has a KernelView instead.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "fs/file_types.h"
#include "fs/tree/page_set.h"
#include "mount/writer/active_writers.h"

namespace ramvol {

// Whether a write-back has ended inside a page since a write() began with its query of
// capabilities. Other threads can send that query during the call.
class LastPageWriteBack {
 public:
  void record_write_back() { later_thread_ids_.emplace().fill(-1); }
  void record_query(pid_t thread_id) {
    if (follows_query(thread_id)) {
      std::shift_right(later_thread_ids_->begin(), later_thread_ids_->end(), 1);
      later_thread_ids_->front() = thread_id;
    }
  }

  // Can also be true if many other threads have sent a query since.
  [[nodiscard]] bool follows_query(pid_t thread_id) const {
    return later_thread_ids_ && std::ranges::count(*later_thread_ids_, thread_id) == 0;
  }

 private:
  // The last threads that have sent a query since the write-back. Empty without a write-back.
  std::optional<std::array<pid_t, 4>> later_thread_ids_;
};

struct KernelInode {
  // The kernel reports no mapping, and a shared mapping holds its open file. So an inode with an
  // O_RDWR file counts as mapped: any of its pages can hold stores that the mount has not seen.
  [[nodiscard]] bool is_mapped() const { return read_write_count > 0; }

  void mark_modified() {
    is_modified = true;
    applying_thread_id = 0;
  }

  // For a request that the thread cannot send during a call that extends the file.
  void end_extension(pid_t thread_id) {
    extended_size = thread_id != 0 && thread_id == extending_thread_id ? 0 : extended_size;
  }

  // The kernel is replacing the contents of these whole pages.
  void add_filled_pages(const PageRange& pages) {
    if (pages.first < pages.end && pages.first < count_pages(kMaxFileBytes)) {
      filled_pages.add_range(pages);
      punched_pages.remove_range(pages);
    }
  }

  bool is_directory = false;
  std::uint64_t reference_count = 0;
  std::uint32_t open_count = 0;
  std::uint32_t writable_count = 0;    // Open files with O_WRONLY or O_RDWR.
  std::uint32_t read_write_count = 0;  // Open files with O_RDWR.
  // The thread that created it, until the permission check of that same open().
  pid_t creating_thread_id = 0;
  // Of the first reply, or of the last one to FUSE_SETATTR or to a probe that drops the pages.
  Timestamp modification_time;
  // The kernel may have another modification time than that, or the volume has.
  bool is_modified = false;
  // The kernel has evicted it while a reply to FUSE_LOOKUP was on its way. That reply creates it
  // again, with attributes that can be older than the last change.
  bool may_have_old_attributes = false;
  bool has_bytes_beyond_size = false;  // In its last page, as a FileExtender has found.
  // The receiver of the last reply to FUSE_SETATTR, unless the time has changed since.
  pid_t applying_thread_id = 0;
  // It has read the file since the last change of the data. Only an estimate.
  bool has_pages = false;
  bool has_lost_stores = false;  // The file was incomplete after its last write-back.
  ActiveWriters writers;
  // For write_back_mapped_files().
  std::uint32_t requested_invalidation_count = 0;
  std::uint32_t completed_invalidation_count = 0;
  PageSet filled_pages;  // The kernel may have evicted them since.
  // For a PageReconciler: the pages whose write-backs may have saved a part of a killed write.
  PageSet written_back_pages;
  // For a HolePuncher: the pages whose cached contents can only be from before their hole, unless a
  // write() has been withdrawn since the count had this value.
  PageSet punched_pages;
  std::uint64_t punch_withdrawal_count = 0;
  // The size that the last extension asked for, or 0 once that call is known to have returned.
  std::uint64_t extended_size = 0;
  std::uint32_t extension_count = 0;
  pid_t extending_thread_id = 0;
  bool is_extended_by_path = false;
  // For an AppendGuard. The first is the size that stat() may show while it restores an append.
  std::uint64_t size_limit = kMaxFileBytes;
  LastPageWriteBack last_page_write_back;
  std::uint32_t short_write_count = 0;  // Of the last write(). See buffer_populator.h.
  // The end of the last append within its first page. 0 after FUSE_SETATTR, whose sender holds the
  // inode's lock and may shrink the file: a read must not wait for a later extension to that size.
  std::uint64_t appended_tail_end = 0;
  // No write() among this many withdrawn requests has left bytes in its pages. Empty if no later
  // one can have either.
  std::optional<std::uint64_t> reverted_withdrawal_count;
};

// The inode of each thread's last FUSE_SETATTR, or 0 (writer_pages.h).
struct AppliedStatuses {
  // Threads share these slots. A collision only causes more discarded replies.
  InodeId& get_inode_id(pid_t thread_id) { return inode_ids[thread_id % inode_ids.size()]; }

  std::array<InodeId, 256> inode_ids{};
};

class KernelInodes {
 public:
  // Every reply that carries an entry adds a reference, until FUSE_FORGET removes it.
  void add_reference(const FileStatus& status);
  void remove_references(InodeId inode_id, std::uint64_t count);

  void add_open_file(InodeId inode_id, int open_flags, std::uint64_t withdrawal_count);
  void remove_open_file(InodeId inode_id, int open_flags);

  // Returns default values for an inode that has no reference, and discards their changes. The
  // result is valid until the next call of any method.
  KernelInode& get_inode(InodeId inode_id);
  [[nodiscard]] InodeUse get_use(InodeId inode_id) const;
  [[nodiscard]] std::size_t get_mapped_inode_count() const { return mapped_inode_count_; }
  [[nodiscard]] bool has_writable_files() const { return writable_file_count_ > 0; }

  [[nodiscard]] std::vector<InodeId> list_inode_ids() const;

 private:
  void erase_if_unused(InodeId inode_id, const KernelInode& inode);

  absl::flat_hash_map<InodeId, KernelInode> inodes_;
  KernelInode absent_inode_;
  std::size_t mapped_inode_count_ = 0;
  std::size_t writable_file_count_ = 0;
};

}  // namespace ramvol
