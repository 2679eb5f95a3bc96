// What a FileSystem needs from its environment, and its tunable limits.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/time.h"
#include "fs/file_types.h"
#include "fs/index/index_format.h"

namespace ramvol {

class ChangeLog;

// What a writer's calls wait for. Each mode gives up one thing more than the mode before it, and
// saves those round trips (journal/design/writer-modes.md). The default gives up nothing.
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

// A clone that is past one of these is flattened, and past twice as much it must be.
struct FlatteningBounds {
  std::uint64_t layer_count = 8;
  // The bound of the dead data in the layers is the size of the live data, and at least this.
  std::uint64_t min_dead_bytes = 64 * kMiB;
  // Of a copy that is not required, from the mount. A shorter job would only waste a partial one.
  Duration start_delay = 1s;
};

struct CloneSummary {
  bool is_changed = false;
  bool is_complete_copy = false;  // The volume has layers, and needs none of them any more.
  // Why a required copy is incomplete. All changes are saved, but must not be published.
  std::optional<Error> copy_error;
  // Of a staged tree: what a writer is charged for it, which can exceed the volume's size.
  std::uint64_t charged_bytes = 0;
};

struct FileSystemOptions {
  [[nodiscard]] bool may_have_readers() const { return !may_publish && !is_private; }

  std::function<Time()> get_time;
  std::function<Timestamp()> get_wall_time;  // For the times of inodes.

  // Lets a sealed reader, or the writer of a clone, read the metadata on demand if there is an
  // index. A mount of a million files then starts in milliseconds instead of seconds
  // (journal/design/metadata-index.md). It is off because FileSystem::get_tree() then holds only a
  // part of the files. Turn it on unless the caller walks that tree itself.
  bool reads_index = false;

  // The remaining options concern only a writer.

  WriterMode mode = WriterMode::kStrict;
  std::size_t cache_bytes = 64 * kMiB;  // For acknowledged file data.
  // Unacknowledged changes beyond this delay the calls of WriterMode::kAsync.
  std::size_t async_buffer_bytes = 128 * kMiB;
  // While this returns false, no deferred change completes before its acknowledgement.
  std::function<bool()> may_defer_changes = [] { return true; };
  // An orphan is kept while it is referenced. The first may report a reference that has ended
  // since the last call of the second.
  std::function<InodeUse(InodeId)> get_inode_use = [](InodeId) { return InodeUse::kUnused; };
  std::function<void()> update_inode_uses = [] {};
  // The owner of the root directory of a volume or clone that was never written.
  std::uint32_t root_uid = 0;
  std::uint32_t root_gid = 0;
  // The first writer of a clone or import does not make its root directory private.
  bool keeps_root_directory = false;
  // See OrphanQueue.
  Duration orphan_grace_period = 30s;
  std::size_t max_old_orphan_count = 50'000;
  // A checkpoint starts once the journal exceeds twice the checkpoint's size by this much.
  std::uint64_t checkpoint_interval_bytes = 1 * kMiB;
  std::uint64_t checkpoint_slice_bytes = 64 * kKiB;  // What one poll() encodes.
  // The volume has no reader before its seal, and no other writer. So its first state need not be
  // read, and the data of a file that is soon removed need not be sent. Needs WriterMode::kAsync.
  bool is_private = false;
  // The volume can become a version of a cache, so the writer keeps the cost of its layers bounded.
  bool may_publish = false;
  std::shared_ptr<ChangeLog> change_log;  // Of a cache's clone. May be null.
  FlatteningBounds flattening_bounds;
  std::uint64_t min_indexed_metadata_bytes = kMinIndexedMetadataBytes;
  std::size_t index_node_bytes = kDefaultIndexNodeBytes;
};

}  // namespace ramvol
