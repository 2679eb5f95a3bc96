// What a FileSystem needs from its environment, and its tunable limits.
#pragma once

#include <functional>

#include "base/time.h"
#include "fs/file_types.h"

namespace ramvol {

// What a writer's calls wait for. Each mode gives up one thing more than the mode before it, and
// saves those round trips (journal/writer-modes.md). The default gives up nothing.
enum class WriterMode : std::uint8_t {
  kStrict,
  // Answers queries from memory while the attachment's local deadline holds. Assumes a clock that
  // counts the pauses of this process.
  kLeaseReads,
  // A change through a descriptor completes before it is acknowledged. Tools often ignore the error
  // of close.
  kWriteBack,
  // Every change does. For a job whose result counts only if it exits with code 0.
  kAsync,
};

struct FileSystemOptions {
  std::function<Time()> get_time;
  std::function<Timestamp()> get_wall_time;  // For the times of inodes.

  // The remaining options concern only a writer.

  WriterMode mode = WriterMode::kStrict;
  std::size_t cache_bytes = 64 * kMiB;  // For acknowledged file data.
  // Unacknowledged changes beyond this delay the calls of WriterMode::kAsync.
  std::size_t async_buffer_bytes = 128 * kMiB;
  // The data of an orphan is kept while it is open, and its inode while it is referenced.
  std::function<InodeUse(InodeId)> get_inode_use = [](InodeId) { return InodeUse::kUnused; };
  // The owner of the root directory of a volume that was never written.
  std::uint32_t root_uid = 0;
  std::uint32_t root_gid = 0;
  // See OrphanQueue.
  Duration orphan_grace_period = 30s;
  std::size_t max_old_orphan_count = 50'000;
  // A checkpoint starts once the journal exceeds twice the checkpoint's size by this much.
  std::uint64_t checkpoint_interval_bytes = 1 * kMiB;
  std::uint64_t checkpoint_slice_bytes = 64 * kKiB;  // What one poll() encodes.
};

}  // namespace ramvol
