// Compares the cached pages of a mapped file with the volume, and removes each difference.
//
// A difference can be a killed write, a store, or the data of a direct read that has pinned the
// page, and dropping the page would lose the last. So the kernel is only asked to evict it, which
// it refuses for a mapped, dirty or pinned page. If it refuses, the cached bytes are written to the
// volume, which is correct for all three. See journal/bugs/killed-write-stayed-cached.md.
//
// Test: test_file_killed_calls.py.
// Removable once KilledWrites is.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "fs/tree/page_set.h"
#include "fuse/fuse_session.h"
#include "mount/kernel_workarounds/probe_pool.h"

namespace ramvol {

class WriterMount;

class PageReconciler : public std::enable_shared_from_this<PageReconciler> {
 public:
  // The kernel must hold the inode's lock until `completion`, which gets 0 or an errno value.
  PageReconciler(WriterMount& mount, InodeId inode_id, HelperThread::Completion completion)
      : mount_(mount), inode_id_(inode_id), completion_(std::move(completion)) {}

  void start_comparison();

  // For each FUSE_WRITE of the file.
  void record_write(std::uint64_t offset, Bytes data);
  // For each FUSE_READ that fills pages of the file. `handler` reads the volume.
  void schedule_read(const Extent& range, std::function<void()> handler);
  // For a FUSE_READ that has failed because its page is dirty (DirtyPageGuard).
  void record_dirty_page(std::uint64_t offset) { dirty_page_offset_ = offset; }

 private:
  using Step = void (PageReconciler::*)();

  // Returns a completion that continues with `step` after a success.
  HelperThread::Completion bind_step(Step step);
  void start_retrievals();
  void drop_unlisted_pages(std::uint64_t first_page);
  void read_cached_window();
  void retrieve_window();
  void read_stored_window();
  void compare_window(Bytes stored_data);
  void check_next_eviction();
  void save_window();
  void release_reads();
  void zero_bytes_beyond_size();
  void drop_bytes_beyond_size();

  WriterMount& mount_;
  InodeId inode_id_;
  HelperThread::Completion completion_;
  std::uint64_t file_size_ = 0;
  PageSet remaining_pages_;
  bool uses_retrievals_ = false;               // A probe cannot open or map the file.
  std::uint64_t saved_end_page_ = UINT64_MAX;  // Of the last window that was saved.
  // The window is the part of the file that is being compared. A probe fills cached_data_.
  std::uint64_t window_offset_ = 0;
  std::vector<std::byte> cached_data_;
  PageSet transferred_pages_;  // Read or written by the kernel since the window was selected.
  std::vector<std::uint64_t> differing_pages_;
  std::optional<std::uint64_t> dirty_page_offset_;
  std::map<std::uint64_t, int> failure_counts_;  // By that offset.
  // From the eviction until it is known what an evicted page must be filled with.
  bool is_evicting_ = false;
  std::vector<std::function<void()>> held_reads_;
  bool has_bytes_beyond_size_ = false;
};

}  // namespace ramvol
