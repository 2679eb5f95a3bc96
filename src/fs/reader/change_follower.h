// Applies each notice of a ReaderSession in two stages, and reports each stage. The first brings
// the kernel up to date, for which a writer's acknowledgement can wait. The second finds the
// orphans that the kernel still refers to, for which only a writer without space waits. The first
// stage of a notice does not wait for the second stage of an earlier one.
//
// The notices of the TreeLease precede those, because their writes wait for them to commit.
#pragma once

#include "fs/reader/reader_session.h"

namespace ramvol {

// What a reader's front end keeps of the tree. In a mount, the kernel has it.
class ReaderCache {
 public:
  // The inodes that have lost a name since the last call. Nothing: any inode may have.
  using UnlinkedIds = std::optional<std::vector<InodeId>>;

  virtual ~ReaderCache() = default;

  // Completes once no registered inode has a state that is older than `tree`. That is valid only
  // during the call.
  virtual void apply_changes(const FileTree& tree, const UnlinkedIds& unlinked_ids,
                             const std::function<void(bool has_succeeded)>& completion) = 0;
  // Completes once the unlinked inodes of the earlier calls are dropped, or else registered with
  // InodeRegistration::kIsHeldOrphan if they have no name.
  virtual void release_orphans(const std::function<void(bool has_succeeded)>& completion) = 0;
  // Starts to drop the data that `changes` outdate, and returns whether none of it is left.
  virtual bool drop_changed_data(const TreeLease::Changes& changes) = 0;
};

class ChangeFollower {
 public:
  ChangeFollower(FileSystem& file_system, ReaderSession& session, ReaderCache& cache);

  // Call it before ReaderSession::poll(), and again after each completion.
  void poll();
  // The same, for the notices of the lease.
  void poll_lease();

 private:
  using Notice = ReaderSession::Notice;

  bool drop_changed_state(const TreeLease::Changes& changes);
  void apply_changes();
  void release_orphans();

  FileSystem& file_system_;
  ReaderSession& session_;
  ReaderCache& cache_;
  Notice current_notice_;                 // The last one whose first stage has succeeded.
  std::optional<Notice> waiting_notice_;  // For the second stage.
  std::uint64_t answer_count_ = 0;        // At the last start. A failure waits for the next answer.
  bool is_applying_ = false;
  bool has_lease_notice_ = false;  // It is not acknowledged yet.
  bool is_releasing_ = false;
  bool is_final_ = false;  // The cache has the tree of the sealed volume.
};

}  // namespace ramvol
