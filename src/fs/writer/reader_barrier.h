// Delays a writer's acknowledgements until no reader's kernel has the previous data or size of a
// changed file, or the previous name of a directory. See wire/reader_session.h.
//
// A change that the volume has stored waits for the readers that have registered its inode, and at
// most kReaderLeaseDuration: a reader that has not applied it by then has dropped its pages. So
// no reader can fail a change, and other batches continue meanwhile.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "fs/tree/file_tree.h"
#include "fs/volume_channel.h"

namespace ramvol {

class ReaderBarrier {
 public:
  static constexpr InodeId kAllInodes = UINT64_MAX;

  ReaderBarrier(VolumeChannel& channel, const FileTree& tree) : channel_(channel), tree_(tree) {}

  // The batch `sequence` changes the data or size of a file, or moves or removes a directory.
  // `is_visible_to_leader` says that it has an operation on the inode's stream.
  void add_change(std::uint64_t sequence, InodeId inode_id, bool is_visible_to_leader,
                  bool is_deferred);
  // Must precede the callbacks of that batch.
  void handle_stored_batch(std::uint64_t sequence, LogIndex log_index);
  // Waits for the stored changes to `inode_id`, which may be 0, and for all stored changes that
  // were deferred, since every later acknowledgement includes those.
  void await_readers(InodeId inode_id, Callback<void> callback) {
    check_waiter({stored_sequence_, inode_id, std::move(callback)});
  }
  [[nodiscard]] bool is_idle() const { return unstored_changes_.empty() && files_.empty(); }
  // Returns when to call again.
  Time poll();

 private:
  struct Change {
    std::uint64_t sequence = 0;
    InodeId inode_id = 0;
    bool is_visible_to_leader = false;
    bool is_deferred = false;
    LogIndex log_index = 0;
    Time deadline{};
  };

  struct File {
    std::deque<Change> changes;  // Stored, and oldest first.
    bool has_query = false;
  };

  struct Waiter {
    std::uint64_t sequence;
    InodeId inode_id;
    Callback<void> callback;
  };

  [[nodiscard]] bool must_wait(std::uint64_t sequence, InodeId inode_id) const;
  void check_waiter(Waiter waiter);
  void send_query(InodeId inode_id, File& file);
  // Removes the changes up to `log_index`, and those past their deadline.
  void remove_changes(File& file, LogIndex log_index);
  void release_waiters();

  VolumeChannel& channel_;
  const FileTree& tree_;
  std::deque<Change> unstored_changes_;
  absl::btree_map<InodeId, File> files_;
  absl::btree_multiset<std::uint64_t> deferred_sequences_;  // Of the changes in files_.
  std::vector<Waiter> waiters_;
  std::uint64_t stored_sequence_ = 0;
  Time poll_time_ = kNever;

  // While the leader misses readers: no inode from this id on existed at this index.
  InodeId first_new_inode_id_ = 0;
  LogIndex min_creation_index_ = 0;
};

}  // namespace ramvol
