#include "sim/cluster/simulated_kernel.h"

#include <cerrno>

namespace ramvol::sim {

Time SimulatedKernel::poll() {
  if (!is_stuck) {
    follower_.poll();
    follower_.poll_lease();
  }
  return session_.poll();
}

void SimulatedKernel::forget_inode(InodeId inode_id) {
  referenced_ids_.erase(inode_id);
  open_files_.erase(inode_id);
  session_.remove_registration(inode_id, UINT64_MAX);
}

void SimulatedKernel::open_file(InodeId inode_id, const FileCallback<void>& callback) {
  session_.add_registration(inode_id, InodeRegistration::kIsOpen);
  session_.get_leased_tree(inode_id, [=, this](const FileResult<const FileTree*>& tree) {
    const Inode* inode = tree ? (*tree)->find_inode(inode_id) : nullptr;
    if (inode == nullptr) {
      callback(tl::unexpected(tree ? ESTALE : tree.error()));
      return;
    }
    open_files_[inode_id] = {inode->get_status(), file_system_.get_known_log_index()};
    callback({});
  });
}

std::optional<FileStatus> SimulatedKernel::find_cached_status(InodeId inode_id) const {
  const auto file = open_files_.find(inode_id);
  const bool is_usable =
      file != open_files_.end() &&
      file_system_.get_channel().get_time() < session_.get_expiry_time(file->second.log_index);
  return is_usable ? std::optional(file->second.status) : std::nullopt;
}

// Like a mount, it finds its orphans only among the inodes that the tree reports as unlinked.
void SimulatedKernel::apply_changes(const FileTree& tree, const UnlinkedIds& unlinked_ids,
                                    const std::function<void(bool has_succeeded)>& completion) {
  std::erase_if(open_files_, [&](const auto& entry) { return !tree.find_inode(entry.first); });
  for (auto& [inode_id, file] : open_files_) {
    file = {tree.get_inode(inode_id).get_status(), file_system_.get_known_log_index()};
  }
  for (const InodeId inode_id :
       unlinked_ids.value_or(std::vector(referenced_ids_.begin(), referenced_ids_.end()))) {
    if (referenced_ids_.contains(inode_id) && tree.get_orphan_ids().contains(inode_id)) {
      session_.add_registration(inode_id, InodeRegistration::kIsHeldOrphan);
    }
  }
  completion(/*has_succeeded=*/true);
}

void SimulatedKernel::release_orphans(const std::function<void(bool has_succeeded)>& completion) {
  completion(/*has_succeeded=*/true);
}

}  // namespace ramvol::sim
