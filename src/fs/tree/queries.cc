#include "fs/tree/queries.h"

#include <algorithm>
#include <cerrno>

#include "base/error.h"

namespace ramvol {
namespace {

// The root is its own parent.
const Inode& get_parent(const FileTree& tree, const Inode& directory) {
  return directory.parent_ids.empty() ? directory : tree.get_inode(directory.parent_ids.front());
}

}  // namespace

FileResult<const Inode*> access_inode(const FileTree& tree, InodeId inode_id) {
  const Inode* inode = tree.find_inode(inode_id);
  return inode != nullptr ? FileResult<const Inode*>(inode) : tl::unexpected(ESTALE);
}

FileResult<ResolvedEntry> resolve_entry(const FileTree& tree, const EntryName& entry) {
  const FileResult<const Inode*> parent = access_inode(tree, entry.parent_id);
  RAMVOL_RETURN_IF_ERROR(parent);
  const Directory* directory = (*parent)->directory.get();
  if (directory == nullptr) {
    return tl::unexpected(ENOTDIR);
  }
  if (!is_valid_name(entry.name)) {
    return tl::unexpected(entry.name.size() > kMaxNameBytes ? ENAMETOOLONG : EINVAL);
  }
  if (const Directory::Entry* found = directory->find_entry(entry.name)) {
    return ResolvedEntry{*parent, &tree.get_inode(found->inode_id), found->cookie};
  }
  return ResolvedEntry{*parent, nullptr, tree.get_next_cookie(*directory)};
}

FileResult<const Inode*> look_up_inode(const FileTree& tree, const EntryName& entry) {
  if (!is_handle_lookup(entry.name)) {
    const FileResult<ResolvedEntry> resolved = resolve_entry(tree, entry);
    RAMVOL_RETURN_IF_ERROR(resolved);
    return resolved->inode != nullptr ? FileResult<const Inode*>(resolved->inode)
                                      : tl::unexpected(ENOENT);
  }
  const Inode* inode = tree.find_inode(entry.parent_id);
  if (inode == nullptr || inode->is_orphan()) {
    return tl::unexpected(ENOENT);
  }
  return entry.name == "." ? inode : &get_parent(tree, *inode);
}

FileResult<std::vector<DirectoryEntry>> list_entries(const FileTree& tree, InodeId inode_id,
                                                     std::uint64_t cookie, std::size_t max_count) {
  const Inode* inode = tree.find_inode(inode_id);
  if (inode == nullptr || !inode->directory) {
    return tl::unexpected(inode == nullptr ? ENOENT : ENOTDIR);
  }
  if (inode->is_orphan()) {
    return tl::unexpected(ENOENT);
  }
  std::vector<DirectoryEntry> entries;
  if (cookie < 1) {
    entries.push_back({".", inode->get_status(), 1});
  }
  if (cookie < 2) {
    entries.push_back({"..", get_parent(tree, *inode).get_status(), 2});
  }
  const auto& names = inode->directory->names_by_cookie;
  // A new name gets the highest cookie, so a listing in descending order never reaches it.
  for (auto iterator = cookie < kFirstEntryCookie ? names.end() : names.lower_bound(cookie);
       iterator != names.begin() && entries.size() < max_count;) {
    const auto& [entry_cookie, name] = *--iterator;
    const InodeId child_id = inode->directory->find_entry(name)->inode_id;
    entries.push_back({name, tree.get_inode(child_id).get_status(), entry_cookie});
  }
  entries.resize(std::min(entries.size(), max_count));
  return entries;
}

FileResult<ExtendedAttributes::Values> copy_extended_attributes(
    const FileTree& tree, InodeId inode_id, const std::optional<std::string>& name) {
  return access_inode(tree, inode_id).map([&](const Inode* inode) {
    const ExtendedAttributes::Values& values = inode->extended_attributes.get_values();
    const auto [first, end] =
        name ? values.equal_range(*name) : std::pair(values.begin(), values.end());
    return ExtendedAttributes::Values(first, end);
  });
}

std::string find_path(const FileTree& tree, const Inode& inode) {
  std::string path;
  for (const Inode* child = &inode; !child->parent_ids.empty(); child = &get_parent(tree, *child)) {
    const auto entry =
        std::ranges::find(get_parent(tree, *child).directory->entries, child->get_id(),
                          [](const auto& candidate) { return candidate.second.inode_id; });
    path.insert(0, "/" + entry->first);
  }
  return path;
}

FileResult<std::uint64_t> find_hole_or_data(const Inode& inode, std::uint64_t offset,
                                            bool is_hole) {
  const std::uint64_t size = inode.attributes.size;
  if (offset < size && inode.attributes.is_incomplete()) {  // A copy must not skip the lost pages.
    return is_hole ? size : offset;
  }
  const PageRange range = inode.pages.find_next_range(offset / kPageSize);
  const std::uint64_t data_offset =
      range.end == 0 ? size : std::max(offset, range.first * kPageSize);
  if (offset >= size || (!is_hole && data_offset >= size)) {
    return tl::unexpected(ENXIO);
  }
  if (!is_hole) {
    return data_offset;
  }
  if (data_offset > offset) {
    return offset;
  }
  std::uint64_t end_page = range.end;
  while (inode.pages.contains(end_page)) {  // The range continues in another layer.
    end_page = inode.pages.find_next_range(end_page).end;
  }
  return std::min(size, end_page * kPageSize);
}

}  // namespace ramvol
