// Stands in for the kernel of a reader's mount, above the production session. It refers to inodes,
// and caches the status of each open file as the page cache does its data. Use it only inside the
// process of its FileSystem, which must be destroyed with it.
#pragma once

#include <map>
#include <set>

#include "fs/reader/change_follower.h"

namespace ramvol::sim {

class SimulatedKernel final : private ReaderCache {
 public:
  explicit SimulatedKernel(FileSystem& file_system) : file_system_(file_system) {}

  [[nodiscard]] ReaderSession& get_session() { return session_; }
  // Returns when to call again.
  Time poll();

  // Call the first inside the callback of a lookup.
  void add_reference(InodeId inode_id) { referenced_ids_.insert(inode_id); }
  void forget_inode(InodeId inode_id);
  // For an inode with a reference. It stays open until it is forgotten.
  void open_file(InodeId inode_id, const FileCallback<void>& callback);
  // Returns what the kernel would use without a request, or nothing once the lease has expired.
  [[nodiscard]] std::optional<FileStatus> find_cached_status(InodeId inode_id) const;

  // While set, the kernel applies no change, but the session continues to poll.
  bool is_stuck = false;

 private:
  struct OpenFile {
    FileStatus status;
    LogIndex log_index = 0;
  };

  void apply_changes(const FileTree& tree, const UnlinkedIds& unlinked_ids,
                     const std::function<void(bool has_succeeded)>& completion) override;
  void release_orphans(const std::function<void(bool has_succeeded)>& completion) override;
  bool drop_changed_data(const TreeLease::Changes& /*changes*/) override { return !is_stuck; }

  FileSystem& file_system_;
  ReaderSession session_{file_system_};
  ChangeFollower follower_{file_system_, session_, *this};
  std::set<InodeId> referenced_ids_;
  std::map<InodeId, OpenFile> open_files_;
};

}  // namespace ramvol::sim
