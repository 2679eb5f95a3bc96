// What the kernel of a private mount holds of each inode: references, open files and caches.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <unistd.h>

#include "fs/file_types.h"
#include "fs/tree/page_set.h"
#include "mount/private/attribute_validity.h"

namespace ramvol {

// For the kernel's pages, which can be larger than those of a volume.
inline std::uint64_t round_up_to_page(std::uint64_t offset) {
  return divide_rounding_up(offset, getpagesize()) * getpagesize();
}

inline std::uint64_t round_down_to_page(std::uint64_t offset) {
  return offset - offset % getpagesize();
}

struct PrivateInode {
  // The kernel reports no mapping, but a shared one holds a file that is open with O_RDWR.
  [[nodiscard]] bool may_have_shared_mapping() const { return read_write_count > 0; }

  [[nodiscard]] bool may_cache_byte(std::uint64_t offset) const {
    return filled_pages.contains(offset / kPageSize);
  }

  // Includes the pages that another open file can fill while a change of `range` is queued.
  [[nodiscard]] bool may_cache_pages(const Extent& range) const {
    return open_count > 1 ||
           filled_pages.count_present(get_touched_pages(range.offset, range.length)) > 0;
  }

  void record_read(const Extent& range) {
    add_filled_bytes(range.offset, round_up_to_page(range.offset + range.length));
    has_been_read = true;
  }

  void record_cached_write(const Extent& range) {
    add_filled_bytes(round_up_to_page(range.offset),
                     round_down_to_page(range.offset + range.length));
  }

  void add_filled_bytes(std::uint64_t offset, std::uint64_t end) {
    if (end = std::min(end, kMaxFileBytes); offset < end) {
      filled_pages.add_range(get_touched_pages(offset, end - offset));
    }
  }

  void record_query(pid_t thread_id) {
    if (writable_count > 0) {
      querying_thread_id = querying_thread_id.value_or(thread_id) == thread_id ? thread_id : 0;
    }
  }

  // Returns whether another thread may have asked for the size since the file became writable.
  [[nodiscard]] bool is_queried_beside(pid_t thread_id) const {
    return querying_thread_id && (thread_id == 0 || querying_thread_id != thread_id);
  }

  void record_extension(pid_t thread_id) {
    may_be_extending = has_changed_size = true;
    extending_thread_id = thread_id;
  }

  std::uint64_t reference_count = 0;
  std::uint32_t open_count = 0;
  std::uint32_t writable_count = 0;    // Open files with O_WRONLY or O_RDWR.
  std::uint32_t read_write_count = 0;  // Open files with O_RDWR.

  // Of a regular file.
  AttributeValidity attribute_validity;
  PageSet filled_pages;  // By a read or a whole write. The kernel may have evicted them since.
  std::optional<pid_t> querying_thread_id;  // 0 for several.
  pid_t extending_thread_id = 0;            // Of the last call that raised the size.
  bool may_be_extending = false;            // That call may not have raised the kernel's size yet.
  bool may_be_preloaded = true;             // Until its first open or change of attributes.
  bool has_changed_size = false;
  bool has_been_read = false;    // Since the last change of the data.
  bool has_lost_stores = false;  // The file was incomplete after its last write-back.
  // A write-back has ended inside a page since the last write or fsync.
  bool has_last_page_write_back = false;
  // The kernel has evicted it while a reply with an entry was on its way. That reply creates it
  // again, with a size that can be older than the last change.
  bool may_have_old_attributes = false;

  // Of a directory.
  bool has_cached_listing_reader = false;
  std::uint64_t cached_listing_hash = 0;  // Of the directory's state when that reader opened it.
};

class PrivateInodes {
 public:
  // Every reply that carries an entry adds a reference, until FUSE_FORGET removes it.
  void add_reference(InodeId inode_id) { ++inodes_[inode_id].reference_count; }
  void remove_references(InodeId inode_id, std::uint64_t count);

  void add_open_file(InodeId inode_id, int open_flags);
  void remove_open_file(InodeId inode_id, int open_flags);

  // Returns default values for an inode that has no reference, and discards their changes. The
  // result is valid until the next call of any method.
  PrivateInode& get_inode(InodeId inode_id);
  [[nodiscard]] InodeUse get_use(InodeId inode_id) const;
  [[nodiscard]] bool has_writable_files() const { return writable_count_ > 0; }
  [[nodiscard]] const absl::flat_hash_set<InodeId>& get_read_write_ids() const {
    return read_write_ids_;
  }

 private:
  void erase_if_unused(InodeId inode_id, const PrivateInode& inode);

  absl::flat_hash_map<InodeId, PrivateInode> inodes_{{kRootInodeId, {.reference_count = 1}}};
  PrivateInode absent_inode_;
  std::size_t writable_count_ = 0;
  absl::flat_hash_set<InodeId> read_write_ids_;  // Of the inodes that may have a shared mapping.
};

}  // namespace ramvol
