#include "fs/writer/used_orphans.h"

#include <functional>
#include <utility>

namespace ramvol {
namespace {

void combine_tree_sizes(TreeSize& total, const TreeSize& size, auto operation) {
  for (const auto field :
       {&TreeSize::inode_count, &TreeSize::page_count, &TreeSize::inherited_page_count,
        &TreeSize::metadata_bytes, &TreeSize::split_bytes}) {
    total.*field = operation(total.*field, size.*field);
  }
}

}  // namespace

void UsedOrphans::add_orphan(InodeId inode_id) {
  orphans_.try_emplace(inode_id);
  changed_ids_.insert(inode_id);
}

void UsedOrphans::record_change(InodeId inode_id) {
  if (orphans_.contains(inode_id)) {
    changed_ids_.insert(inode_id);
  }
}

TreeSize UsedOrphans::add_sizes(TreeSize size, InodeUse min_use) {
  for (const InodeId inode_id : std::exchange(changed_ids_, {})) {
    update_orphan(inode_id);
  }
  combine_tree_sizes(size, min_use == InodeUse::kOpen ? total_.open_size : total_.referenced_size,
                     std::plus());
  return size;
}

void UsedOrphans::update_orphan(InodeId inode_id) {
  const auto update_total = [this](const Orphan& orphan, auto operation) {
    combine_tree_sizes(total_.referenced_size, orphan.referenced_size, operation);
    combine_tree_sizes(total_.open_size, orphan.open_size, operation);
  };
  update_total(orphans_.extract(inode_id).mapped(), std::minus());
  const InodeUse use = options_.get_inode_use(inode_id);
  const Inode* inode = use == InodeUse::kUnused ? nullptr : tree_.find_inode(inode_id);
  if (inode == nullptr || !inode->is_orphan()) {
    return;
  }
  Orphan& orphan = orphans_[inode_id];
  orphan.referenced_size.add_inode(*inode);
  if (use == InodeUse::kOpen) {
    orphan.open_size = orphan.referenced_size;
  }
  update_total(orphan, std::plus());
}

}  // namespace ramvol
