#include "fs/tree/queries.h"

#include <algorithm>
#include <cerrno>

#include "base/error.h"

namespace ramvol {
namespace {

// The root is its own parent.
FileResult<const Inode*> access_parent(const FileTree& tree, const Inode& inode) {
  return inode.parent_ids.empty() ? &inode : access_inode(tree, inode.parent_ids.front());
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
  if (const std::optional<Directory::Entry> found = tree.find_entry(**parent, entry.name)) {
    const Inode* inode = tree.find_child(**parent, found->inode_id);
    if (inode == nullptr) {
      return tl::unexpected(EIO);
    }
    return ResolvedEntry{*parent, inode, found->cookie};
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
  return entry.name == "." ? inode : access_parent(tree, *inode);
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
    const FileResult<const Inode*> parent = access_parent(tree, *inode);
    RAMVOL_RETURN_IF_ERROR(parent);
    entries.push_back({"..", (*parent)->get_status(), 2});
  }
  // A new name gets the highest cookie, so a listing in descending order never reaches it. It
  // continues after an inode that is not loaded, so that one round trip loads all of them.
  tree.visit_entries(
      *inode, cookie < kFirstEntryCookie ? UINT64_MAX : cookie,
      [&](std::string_view name, const Directory::Entry& entry) {
        const Inode* child = tree.find_child(*inode, entry.inode_id);
        entries.push_back({std::string(name), child != nullptr ? child->get_status() : FileStatus(),
                           entry.cookie});
        return entries.size() < max_count;
      });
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
  for (const Inode* child = &inode; child != nullptr && !child->parent_ids.empty();) {
    const Inode* parent = tree.find_parent(*child);
    const std::optional<std::string> name =
        parent != nullptr ? tree.find_name(*parent, child->get_id()) : std::nullopt;
    path.insert(0, "/" + name.value_or(fmt::format("<inode_id={}>", child->get_id())));
    child = parent;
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
