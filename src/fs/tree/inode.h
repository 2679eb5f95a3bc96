// An inode of a FileTree, and the entries of a directory.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <sys/stat.h>

#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "fs/file_types.h"
#include "fs/tree/extended_attributes.h"
#include "fs/tree/page_set.h"

namespace ramvol {

inline constexpr std::uint64_t kFirstEntryCookie = 3;  // "." has cookie 1 and ".." has cookie 2.
// Inode ids and cookies are below it, so they do not overflow as signed values.
inline constexpr std::uint64_t kMaxCounterValue = INT64_MAX;
inline constexpr Duration kNoUnlinkTime = Duration::max();

struct Directory {
  struct Entry {
    InodeId inode_id;
    std::uint64_t cookie;
  };

  [[nodiscard]] const Entry* find_entry(std::string_view name) const;

  // These two have all entry_count entries only if FileTree::is_whole().
  absl::btree_map<std::string, Entry> entries;
  absl::btree_map<std::uint64_t, std::string> names_by_cookie;
  std::uint64_t entry_count = 0;
  std::uint64_t next_cookie = kFirstEntryCookie;
  std::uint64_t subdirectory_count = 0;
  std::uint64_t subdirectory_version = 0;  // Of the last record that added or removed one.
  // The version and name of the latest removals of subdirectories, oldest first. They include all
  // after removal_log_version, so a reader need not check each name that its kernel has.
  std::vector<std::pair<std::uint64_t, std::string>> removed_subdirectories;
  std::uint64_t removal_log_version = UINT64_MAX;
  InodeId last_parent_id = 0;  // Of an orphan, or 0 if it is not known.
};

struct Inode {
  [[nodiscard]] InodeId get_id() const { return attributes.inode_id; }
  [[nodiscard]] bool is_regular_file() const { return S_ISREG(attributes.mode); }
  // An orphan has no name, and keeps its data until the writer deletes it.
  [[nodiscard]] bool is_orphan() const { return parent_ids.empty() && get_id() != kRootInodeId; }
  // Returns whether it was created without a name, and has had none since.
  [[nodiscard]] bool is_unnamed() const { return is_orphan() && unlink_time == kNoUnlinkTime; }
  [[nodiscard]] std::string_view get_link_target() const {
    return link_target ? *link_target : std::string_view();
  }
  [[nodiscard]] FileStatus get_status() const;
  // Returns how many of the bytes [offset, offset + length) are before the end of the file.
  [[nodiscard]] std::uint64_t clamp_length(std::uint64_t offset, std::uint64_t length) const;
  // Returns whether one of those bytes is in a hole of an incomplete file.
  [[nodiscard]] bool has_lost_bytes(std::uint64_t offset, std::uint64_t length) const;

  InodeAttributes attributes;
  absl::InlinedVector<InodeId, 2> parent_ids;      // One for each name.
  PageSet pages;                                   // Written, or reserved by fallocate.
  std::unique_ptr<const std::string> link_target;  // Null unless the inode is a symbolic link.
  ExtendedAttributes extended_attributes;
  std::unique_ptr<Directory> directory;  // Null unless the inode is a directory.
  std::uint64_t version = 0;             // Of the last record that changed the attributes.
  std::uint64_t page_version = 0;        // Of the last record that changed `pages`.
  Duration unlink_time = kNoUnlinkTime;  // Of an orphan, on the volume's clock.
};

// Returns whether `name` can be the name of a directory entry.
bool is_valid_name(std::string_view name);

// Returns whether the file type, size and times are possible.
bool are_attributes_valid(const InodeAttributes& attributes);

}  // namespace ramvol
