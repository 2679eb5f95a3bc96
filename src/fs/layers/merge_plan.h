// The paths that a job has changed in its clone, in a form that applies to any other version.
// docs/design/cache-merges.md has the rules.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/error.h"
#include "fs/layers/change_log.h"

namespace ramvol {

// Runs the event loop, and polls the file systems, until the condition holds. Fails if the merge is
// cancelled first.
using MergeWaiter = std::function<Result<void>(const std::function<bool()>& condition)>;

// Calls start(callback), and returns the result that the callback gets.
template <typename Value, typename Start>
Result<Value> wait_for_value(const MergeWaiter& wait_until, const Start& start) {
  const auto value = std::make_shared<std::optional<Value>>();
  start([value](Value result) { *value = std::move(result); });
  return wait_until([&] { return value->has_value(); }).map([&] { return std::move(**value); });
}

// Repeats `access` until the tree has loaded what it needs. No inode that it finds outlives it.
inline Result<void> wait_for_access(const FileTree& tree, const MergeWaiter& wait_until,
                                    const std::function<void()>& access) {
  return wait_for_value<Result<void>>(
             wait_until, [&](const auto& callback) { tree.retry_access(access, callback); })
      .and_then([](const Result<void>& result) { return result; });
}

struct PathChange {
  enum class Kind : std::uint8_t {
    kRemoveFile,       // Of any type but a directory.
    kRemoveDirectory,  // Unless it still has entries after the changes below it.
    kEnterDirectory,   // Only has removals and new times below it, so it is not created.
    kKeepDirectory,    // Is created if it is absent.
    kWriteDirectory,   // Also gets the job's attributes if it exists.
    kWriteFile,
    kSetTimes,  // Unless another job has changed the file.
  };

  Kind kind = Kind::kEnterDirectory;
  std::size_t parent_index = 0;
  std::string name;
  InodeId source_id = 0;  // In the job's clone. 0 for a removal.
};

struct MergedInode {
  InodeAttributes attributes;
  std::string link_target;
  ExtendedAttributes::Values extended_attributes;
  ChangeLog::InodeChange change;
};

struct MergePlan {
  std::vector<PathChange>
      changes;  // The root directory is first, and a parent precedes its entries.
  absl::flat_hash_map<InodeId, MergedInode> inodes;  // By source_id.
  // The data of the files, in the order of each one's first kWriteFile. Each is one read.
  std::vector<Extent> extents;
};

// `tree` is that of the sealed clone. Loads only the changed inodes, their ancestors, and the
// entries of a directory up to its last inherited one that has changed.
Result<MergePlan> plan_merge(const FileTree& tree, const ChangeLog& log,
                             const MergeWaiter& wait_until);

}  // namespace ramvol
