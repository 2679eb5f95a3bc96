#include "fs/index/index_encoder.h"

#include <algorithm>
#include <ranges>

#include "fs/index/index_builder.h"
#include "fs/index/inode_encoding.h"
#include "wire/layers.h"

namespace ramvol {
namespace {

// Turns inodes into changes of items, in the order of their keys.
class ItemEncoder {
 public:
  using ChangeItem = std::function<void(std::string_view, std::optional<std::string_view>)>;

  ItemEncoder(const FileTree& tree, std::uint64_t own_height, ChangeItem change_item)
      : tree_(tree), own_height_(own_height), change_item_(std::move(change_item)) {}

  // These two return false if an inode is too large for an index.
  bool encode_changed_inodes(const IndexBase& base) {
    for (const InodeId inode_id : base.changed_ids) {
      const Inode* inode = tree_.find_inode(inode_id);
      if (inode == nullptr || inode->is_orphan()) {
        change_item_(make_chunk_key(inode_id, 0), std::nullopt);
      } else if (!encode_chunks(*inode)) {
        return false;
      }
      if (const auto names = base.changed_names.find(inode_id); names != base.changed_names.end()) {
        encode_changed_names(inode_id, inode, names->second);
      }
    }
    return true;
  }

  bool encode_new_inodes(InodeId first_id) {
    const FileTree::Inodes& inodes = tree_.get_inodes();
    for (auto entry = inodes.lower_bound(first_id); entry != inodes.end(); ++entry) {
      const Inode& inode = *entry->second;
      if (!inode.is_orphan() && !encode_chunks(inode)) {
        return false;
      }
      if (inode.directory) {
        encode_entries(inode.get_id(), *inode.directory);
      }
    }
    return true;
  }

 private:
  bool encode_chunks(const Inode& inode) {
    inode_bytes_.clear();
    encode_inode(inode, own_height_, inode_bytes_);
    const std::uint64_t chunk_count = divide_rounding_up(inode_bytes_.size(), kInodeChunkBytes);
    for (std::uint64_t index = 0; index < chunk_count; ++index) {
      value_.clear();
      if (index == 0) {
        append_number(value_, chunk_count);
      }
      value_.append(inode_bytes_, index * kInodeChunkBytes, kInodeChunkBytes);
      change_item_(make_chunk_key(inode.get_id(), index), value_);
    }
    return chunk_count <= kMaxInodeChunkCount;
  }

  std::string_view encode_name_value(const Directory::Entry& entry) {
    value_.clear();
    append_number(value_, entry.inode_id);
    append_number(value_, entry.cookie);
    return value_;
  }

  std::string_view encode_cookie_value(InodeId inode_id, std::string_view name) {
    value_.clear();
    append_number(value_, inode_id);
    return value_.append(name);
  }

  // Sorting is faster than a search by name for each of Directory::names_by_cookie.
  void encode_entries(InodeId directory_id, const Directory& directory) {
    struct NamedEntry {
      Directory::Entry entry;
      std::string_view name;
    };
    std::vector<NamedEntry> entries;
    entries.reserve(directory.entries.size());
    for (const auto& [name, entry] : directory.entries) {
      change_item_(make_name_key(directory_id, name), encode_name_value(entry));
      entries.push_back({entry, name});
    }
    std::ranges::sort(entries, std::greater(),
                      [](const NamedEntry& named) { return named.entry.cookie; });
    for (const auto& [entry, name] : entries) {
      change_item_(make_cookie_key(directory_id, entry.cookie),
                   encode_cookie_value(entry.inode_id, name));
    }
  }

  // `inode` is null for a directory that was deleted.
  void encode_changed_names(InodeId directory_id, const Inode* inode,
                            const IndexBase::ChangedNames& names) {
    absl::btree_map<std::uint64_t, std::optional<std::string>, std::greater<>> values_by_cookie;
    for (const auto& [name, old_cookie] : names) {
      if (old_cookie != 0) {
        values_by_cookie.try_emplace(old_cookie);
      }
      const Directory::Entry* entry =
          inode != nullptr ? inode->directory->find_entry(name) : nullptr;
      change_item_(make_name_key(directory_id, name),
                   entry != nullptr ? std::optional(encode_name_value(*entry)) : std::nullopt);
      if (entry != nullptr) {
        values_by_cookie[entry->cookie] = encode_cookie_value(entry->inode_id, name);
      }
    }
    for (const auto& [cookie, value] : values_by_cookie) {
      change_item_(make_cookie_key(directory_id, cookie), value);
    }
  }

  const FileTree& tree_;
  std::uint64_t own_height_;
  ChangeItem change_item_;
  std::string inode_bytes_;
  std::string value_;
};

// Only a journal that another program wrote has an orphan with entries.
bool is_indexable(const FileTree& tree) {
  return std::ranges::all_of(tree.get_incomplete_ids(),
                             [&](InodeId id) { return tree.get_inode(id).is_orphan(); }) &&
         std::ranges::none_of(tree.get_orphan_ids(), [&](InodeId id) {
           const Directory* directory = tree.get_inode(id).directory.get();
           return directory != nullptr && directory->entry_count > 0;
         });
}

// Returns whether all leaves that the changes rewrite are loaded. It misses the others at once.
bool require_changed_leaves(const FileTree& tree, const IndexBase& base) {
  IndexReader& reader = *base.reader;
  const std::uint64_t failure_count = reader.get_failure_count();
  ItemEncoder(tree, /*own_height=*/kMaxLayerCount, [&](std::string_view key, auto /*value*/) {
    reader.require_key(key);
  }).encode_changed_inodes(base);
  if (tree.get_next_inode_id() > base.header.next_inode_id) {
    reader.require_key(make_chunk_key(base.header.next_inode_id, 0));
  }
  return reader.get_failure_count() == failure_count;
}

}  // namespace

std::vector<std::byte> encode_index(const FileTree& tree, const IndexParameters& parameters) {
  const IndexBase* base = parameters.extends_base ? tree.get_index_base() : nullptr;
  if (!is_indexable(tree) || (base != nullptr && !require_changed_leaves(tree, *base))) {
    return {};
  }
  const TreeSize& size = tree.get_named_size();
  const IndexHeader header{
      .epoch = parameters.epoch,
      .journal_bytes = parameters.journal_bytes,
      .own_height = base != nullptr ? base->header.own_height + base->depth : kMaxLayerCount,
      .next_inode_id = tree.get_next_inode_id(),
      .next_cookie = tree.get_next_cookie(),
      .min_new_cookie = tree.get_min_new_cookie(),
      .inode_count = size.inode_count,
      .page_count = size.page_count,
      .inherited_page_count = size.inherited_page_count,
      .metadata_bytes = size.metadata_bytes,
      .split_bytes = size.split_bytes};
  IndexBuilder builder(base != nullptr ? base->reader.get() : nullptr,
                       get_index_stream_id(parameters.epoch), parameters.node_bytes);
  ItemEncoder encoder(tree, header.own_height,
                      std::bind_front(&IndexBuilder::change_item, &builder));
  const bool is_encoded = base != nullptr
                              ? encoder.encode_changed_inodes(*base) &&
                                    encoder.encode_new_inodes(base->header.next_inode_id)
                              : encoder.encode_new_inodes(kRootInodeId);
  return is_encoded ? builder.finish_stream(header) : std::vector<std::byte>();
}

}  // namespace ramvol
