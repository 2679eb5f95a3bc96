// Chooses which orphans a writer deletes. An orphan that no reader holds still stays until its
// space is needed, because a reader may have lost its session, or may have none.
//
// Every mount loads the metadata of all orphans, so their number is bounded too: of those that are
// older than the grace period, only the largest max_old_orphan_count stay. Programs and libraries,
// which stay mapped for longest, are larger than most files.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "fs/file_system_options.h"
#include "fs/writer/orphan_readers.h"

namespace ramvol {

class OrphanQueue {
 public:
  // Adopts the orphans of `tree`. `volume_time` is the present time on the volume's clock.
  OrphanQueue(const FileTree& tree, const FileSystemOptions& options, OrphanReaders& readers,
              Duration volume_time);

  // An orphan is private if no reader can have seen a name of it.
  void add_orphan(InodeId inode_id, bool is_private = false);

  // A file that was created without a name stays private until it gets one.
  void add_unnamed_file(InodeId inode_id);
  void remove_unnamed_file(InodeId inode_id);
  // See FileSystem::record_use_change().
  void record_use_change(InodeId inode_id);

  // Each of these removes an orphan from the queue, and the caller must delete it.

  // Returns an unused private orphan. Those that it finds in use count as public from then on.
  std::optional<InodeId> take_private_orphan();
  // Returns the oldest unused orphan other than `excluded_id`. The kernel sends no request when it
  // opens a FIFO or a device, or for O_PATH, so a reference counts as a use.
  std::optional<InodeId> take_oldest_orphan(InodeId excluded_id);
  // For when that has found none. Returns the youngest with ReaderUse::kRevocable, which a silent
  // reader is least likely to have open.
  std::optional<InodeId> take_revocable_orphan(InodeId excluded_id);
  // Returns an orphan beyond max_old_orphan_count. Call it only once get_excess_time() has passed.
  // It examines one orphan, which may leave none to delete.
  std::optional<InodeId> take_excess_orphan();

  // Returns all orphans that are not open. `keeps_recent_orphans` excepts those within their grace
  // period.
  std::vector<InodeId> take_closed_orphans(bool keeps_recent_orphans);

  // Returns when take_excess_orphan() has work to do.
  [[nodiscard]] Time get_excess_time() const;

 private:
  using AgeKey = std::pair<Time, InodeId>;           // The time is the end of the grace period.
  using SizeKey = std::pair<std::uint64_t, AgeKey>;  // Starts with the page count.

  [[nodiscard]] bool is_in_use(InodeId inode_id) const;
  std::optional<InodeId> take_unnamed_file(InodeId excluded_id = 0);

  const FileTree& tree_;
  const FileSystemOptions& options_;
  OrphanReaders& readers_;
  absl::btree_set<AgeKey> recent_orphans_;
  // Those that a search has found in use. They return to recent_orphans_ once their use changes.
  absl::btree_map<InodeId, Time> used_grace_end_times_;
  std::vector<AgeKey> private_orphans_;
  absl::btree_set<InodeId> unnamed_ids_;
  absl::btree_set<InodeId> unchecked_unnamed_ids_;          // The others are in use.
  absl::btree_map<AgeKey, std::uint64_t> old_page_counts_;  // The kernel does not use these.
  absl::btree_set<SizeKey> old_orphans_by_size_;
};

}  // namespace ramvol
