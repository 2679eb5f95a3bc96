// Drops a reader's cached pages while the reads of other pages of the same file wait for the
// volume.
//
// A drop of the whole file would block at the first page that such a read has locked, and failing
// that read would raise SIGBUS. So a thread sends a notification for each range that was filled.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "fs/file_types.h"
#include "fs/tree/page_set.h"
#include "fuse/fuse_session.h"
#include "fuse/helper_thread.h"

namespace ramvol {

class PageInvalidator {
 public:
  // `thread` has the descriptor of `session`.
  PageInvalidator(const FuseSession& session, std::unique_ptr<HelperThread> thread)
      : session_(session), thread_(std::move(thread)) {}

  // The kernel has locked these pages for a read, so none of them is cached.
  void remove_pages(const Extent& range);
  void add_pages(const Extent& range);
  // For a closed file, whose next open drops its pages.
  void remove_file(InodeId inode_id) { filled_pages_.erase(inode_id); }

  // Starts to drop all pages that have been added so far.
  void drop_pages();
  // The same for the files that `predicate` selects.
  void drop_pages(absl::FunctionRef<bool(InodeId)> predicate);
  void poll() { thread_->poll(); }

  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle() const { return thread_->is_idle(); }
  // Increases with each task of the thread.
  [[nodiscard]] std::uint64_t get_batch_count() const { return batch_count_; }
  // Returns whether the thread is dropping a page of `range`.
  [[nodiscard]] bool is_dropping(const Extent& range) const;
  // Returns whether the thread may be waiting for the read of `range`. That happens if the kernel
  // has evicted a page, and locks it again just before its notification.
  [[nodiscard]] bool is_blocked_by(const Extent& range) const;

 private:
  using PagesByInode = absl::btree_map<InodeId, PageSet>;

  void start_batch();

  const FuseSession& session_;
  PagesByInode filled_pages_;
  PagesByInode expired_pages_;  // For later batches.
  std::vector<Extent> batch_;   // Constant while the thread uses it.
  std::uint64_t batch_count_ = 0;
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
