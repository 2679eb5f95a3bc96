// Applies the writer's changes to a reader's kernel without waiting for a call, and tells the
// session which orphans that kernel holds.
//
// The kernel keeps an inode for as long as it caches one of its names, even if nothing uses it. So
// the names of an orphan are looked up again. If the kernel then still has the inode, a descriptor,
// a mapping, a working directory or a call in progress refers to it.
#pragma once

#include <absl/container/btree_set.h>

#include "fs/reader/change_follower.h"
#include "fuse/fuse_session.h"
#include "mount/reader/direct_reader.h"
#include "mount/reader/kernel_view.h"

namespace ramvol {

class InodeUpdater;

class ChangeApplier final : public ReaderCache {
 public:
  ChangeApplier(InodeUpdater& updater, FileSystem& file_system, ReaderSession& reader_session,
                FuseSession& session)
      : updater_(updater),
        file_system_(file_system),
        reader_session_(reader_session),
        session_(session) {}

  void apply_changes(const FileTree& tree, const UnlinkedIds& unlinked_ids,
                     const std::function<void(bool has_succeeded)>& completion) override;
  void release_orphans(const std::function<void(bool has_succeeded)>& completion) override;
  bool drop_changed_data(const TreeLease::Changes& changes) override;

  // For a file that the kernel has been given under a probe's private name.
  void record_private_name(InodeId inode_id) { unlinked_ids_.insert(inode_id); }

 private:
  // Calls `callback` once the kernel has none of the directory's unlinked names, or an update
  // fails.
  void drop_unlinked_names(InodeId directory_id, const std::function<void()>& callback);
  void register_orphans(const FileTree& tree, const absl::btree_set<InodeId>& inode_ids);

  InodeUpdater& updater_;
  FileSystem& file_system_;
  ReaderSession& reader_session_;
  FuseSession& session_;
  absl::btree_set<InodeId> unlinked_ids_;  // For the next release_orphans().
};

}  // namespace ramvol
