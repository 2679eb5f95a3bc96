// The members of FileTree that combine what is in memory with an IndexBase.
//
// The items of an index can contradict each other. Each access checks what its callers rely on: an
// entry's inode names that directory as a parent, and the ancestors of a directory end at the root.
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "fs/tree/file_tree.h"
#include "fs/writer/space_budget.h"

namespace ramvol {
namespace {

// Of the unchanged inodes in memory. A dropped one is decoded again without I/O.
constexpr std::size_t kMaxCachedInodeBytes = 4 * kMiB;
constexpr std::size_t kMinCachedInodeCount = 64;

std::size_t estimate_memory_bytes(const Inode& inode) {
  return sizeof(Inode) + (inode.directory ? sizeof(Directory) : 0) +
         inode.get_link_target().size() + inode.extended_attributes.get_record_bytes() +
         inode.parent_ids.size() * sizeof(InodeId) +
         inode.pages.get_range_count() * sizeof(PageRange);
}

}  // namespace

FileTree::FileTree(const IndexHeader& header, RecordOrigin origin,
                   IndexReader::ReadFunction read_extents)
    : next_inode_id_(header.next_inode_id),
      next_cookie_(header.next_cookie),
      min_new_cookie_(header.min_new_cookie),
      named_size_{.inode_count = header.inode_count,
                  .page_count = header.page_count,
                  .inherited_page_count =
                      origin.depth == kOwnDepth ? header.inherited_page_count : header.page_count,
                  .metadata_bytes = header.metadata_bytes,
                  .split_bytes = header.split_bytes} {
  NodeLocation root = header.root;
  root.depth += origin.depth;
  base_ = std::make_unique<IndexBase>(
      IndexBase{.reader = std::make_shared<IndexReader>(root, std::move(read_extents)),
                .header = header,
                .depth = origin.depth,
                .version = origin.version});
}

void FileTree::await_index(Callback<void> callback) const {
  base_->reader->await_nodes(std::move(callback));
}

void FileTree::retry_access(std::function<void()> access, Callback<void> callback) const {
  if (try_access(access)) {
    callback({});
    return;
  }
  await_index([this, access = std::move(access),
               callback = std::move(callback)](const Result<void>& result) mutable {
    result ? retry_access(std::move(access), std::move(callback)) : callback(result);
  });
}

void FileTree::poll_index() const {
  if (is_whole()) {
    return;
  }
  while (base_->cached_bytes > kMaxCachedInodeBytes &&
         base_->cached_inodes.size() > kMinCachedInodeCount && !base_->next_item_key) {
    const auto [inode_id, byte_count] = base_->cached_inodes.front();
    base_->cached_inodes.pop_front();
    base_->cached_bytes -= byte_count;
    if (!base_->changed_ids.contains(inode_id)) {
      inodes_.erase(inode_id);
    }
  }
  base_->reader->load_missed_nodes();
}

// A directory is loaded together with its ancestors, so is_within() needs no I/O and ends.
const Inode* FileTree::load_inode(InodeId inode_id) const {
  if (base_->changed_ids.contains(inode_id)) {
    return nullptr;  // It was deleted.
  }
  absl::InlinedVector<std::unique_ptr<Inode>, 1> path;
  path.push_back(base_->read_inode(inode_id));
  const Inode* result = path.front().get();
  if (result == nullptr) {
    return nullptr;
  }
  for (absl::flat_hash_set<InodeId> ancestor_ids;
       result->directory && !path.back()->parent_ids.empty();) {
    const InodeId parent_id = path.back()->parent_ids.front();
    const auto known = inodes_.find(parent_id);
    if (known != inodes_.end() && known->second->directory && base_->has_id(parent_id)) {
      break;
    }
    if (known == inodes_.end() && base_->has_id(parent_id) &&
        !base_->changed_ids.contains(parent_id) && ancestor_ids.insert(parent_id).second) {
      path.push_back(base_->read_inode(parent_id));
      if (path.back() && path.back()->directory) {
        continue;
      }
    }
    base_->reader->report_corruption("no path from the root", inode_id);
    return nullptr;
  }
  for (std::unique_ptr<Inode>& inode : path) {
    const InodeId loaded_id = inode->get_id();
    if (!base_->next_item_key) {
      base_->cached_inodes.emplace_back(loaded_id, estimate_memory_bytes(*inode));
      base_->cached_bytes += base_->cached_inodes.back().second;
    }
    inodes_.emplace(loaded_id, std::move(inode));
  }
  return result;
}

bool FileTree::is_inode_loaded(InodeId inode_id) const {
  if (!needs_index(inode_id)) {
    return true;
  }
  const std::uint64_t failure_count = base_->reader->get_failure_count();
  return find_inode(inode_id) != nullptr || base_->reader->get_failure_count() == failure_count;
}

std::optional<Directory::Entry> FileTree::find_entry(const Inode& directory,
                                                     std::string_view name) const {
  if (const Directory::Entry* entry = directory.directory->find_entry(name)) {
    return *entry;
  }
  return needs_index(directory.get_id()) && !base_->is_name_changed(directory.get_id(), name)
             ? base_->read_entry(directory, name)
             : std::nullopt;
}

const Inode* FileTree::find_child(const Inode& directory, InodeId inode_id) const {
  const Inode* inode = find_inode(inode_id);
  if (base_ && (inode == nullptr || std::ranges::find(inode->parent_ids, directory.get_id()) ==
                                        inode->parent_ids.end())) {
    base_->reader->report_corruption("an entry without a matching inode", directory.get_id());
    return nullptr;
  }
  return inode;
}

// The kernel can use a listed name without a lookup, so the leaf of that name is loaded too.
void FileTree::visit_entries(const Inode& directory, std::uint64_t end_cookie,
                             const EntryVisitor& visit) const {
  const InodeId directory_id = directory.get_id();
  const Directory& loaded = *directory.directory;
  auto next = loaded.names_by_cookie.lower_bound(end_cookie);
  bool continues = true;
  const auto visit_loaded_entries = [&](std::uint64_t min_cookie) {
    while (continues && next != loaded.names_by_cookie.begin() &&
           std::prev(next)->first >= min_cookie) {
      --next;
      continues = visit(next->second, *loaded.find_entry(next->second));
    }
    return continues;
  };
  const auto visit_item = [&](std::string_view key, std::string_view value) {
    const std::optional<DecodedKey> decoded = decode_key(key);
    FieldDecoder decoder(value);
    const InodeId inode_id = decoder.read_number(base_->header.next_inode_id - 1);
    const std::string_view name = decoder.get_remainder();
    if (!decoded || decoded->number < kFirstEntryCookie || decoded->number >= loaded.next_cookie ||
        !decoder.is_valid() || !is_valid_name(name)) {
      base_->reader->report_corruption("a malformed entry", directory_id);
      return false;
    }
    if (loaded.find_entry(name) == nullptr && !base_->is_name_changed(directory_id, name) &&
        visit_loaded_entries(decoded->number)) {
      base_->reader->require_key(make_name_key(directory_id, name));
      continues = visit(name, {inode_id, decoded->number});
    }
    return continues;
  };
  if (needs_index(directory_id)) {
    base_->reader->scan_items(make_key_prefix(directory_id, IndexKeyKind::kCookie),
                              make_cookie_key(directory_id, end_cookie - 1), visit_item);
  }
  visit_loaded_entries(/*min_cookie=*/0);
}

std::optional<std::vector<InodeId>> FileTree::list_child_ids(const Inode& directory) const {
  const auto get_failure_count = [&] { return base_ ? base_->reader->get_failure_count() : 0; };
  const std::uint64_t failure_count = get_failure_count();
  if (needs_index(directory.get_id())) {
    for (const IndexKeyKind kind : {IndexKeyKind::kName, IndexKeyKind::kCookie}) {
      base_->reader->require_prefix(make_key_prefix(directory.get_id(), kind));
    }
  }
  std::vector<InodeId> inode_ids;
  if (get_failure_count() == failure_count) {
    visit_entries(directory, UINT64_MAX, [&](std::string_view, const Directory::Entry& entry) {
      inode_ids.push_back(entry.inode_id);
      return true;
    });
  }
  std::ranges::reverse(inode_ids);
  return get_failure_count() == failure_count ? std::optional(std::move(inode_ids)) : std::nullopt;
}

std::optional<std::string> FileTree::find_name(const Inode& directory, InodeId inode_id) const {
  for (const auto& [name, entry] : directory.directory->entries) {
    if (entry.inode_id == inode_id) {
      return name;
    }
  }
  std::optional<std::string> result;
  if (needs_index(directory.get_id())) {
    const std::string prefix = make_key_prefix(directory.get_id(), IndexKeyKind::kName);
    const auto visit_item = [&](std::string_view key, std::string_view value) {
      const std::string_view name = key.substr(prefix.size());
      if (FieldDecoder(value).read_number() == inode_id &&
          !base_->is_name_changed(directory.get_id(), name)) {
        result = name;
      }
      return !result;
    };
    base_->reader->scan_items(prefix, prefix, visit_item, /*skips_misses=*/true);
  }
  return result;
}

// An inode or a name that an earlier one of the frames changes is in memory from then on. So this
// need only access each of them as it is now.
void FileTree::prepare_frames(Bytes frames) const {
  for (DecodedFrame frame{DecodedFrame::Status::kComplete};
       !is_whole() && frame.status == DecodedFrame::Status::kComplete;) {
    frame = consume_frame(frames);
    while (const std::optional<DecodedRecord> record = consume_journal_record(frame.records)) {
      Bytes body = record->body;
      const InodeId inode_id = consume_record<InodeId>(body).value_or(0);
      const Inode* inode = find_inode(inode_id);
      if (record->type == RecordType::kAddEntry) {
        std::ignore = find_inode(consume_record<InodeId>(body).value_or(0));
        std::ignore = consume_record<std::uint64_t>(body);
      } else if (record->type != RecordType::kRemoveEntry) {
        continue;
      }
      if (inode != nullptr && inode->directory) {
        const std::optional<Directory::Entry> entry = find_entry(*inode, to_string_view(body));
        std::ignore = entry ? find_inode(entry->inode_id) : nullptr;
      }
    }
  }
}

void FileTree::load_items(std::size_t item_count) {
  if (is_whole()) {
    return;
  }
  IndexReader& reader = *base_->reader;
  const std::uint64_t failure_count = reader.get_failure_count();
  const std::string first_key = base_->next_item_key.value_or("");
  base_->next_item_key = first_key;
  base_->cached_inodes.clear();
  reader.scan_items("", first_key, [&](std::string_view key, std::string_view value) {
    base_->next_item_key = key;
    const std::optional<DecodedKey> decoded = decode_key(key);
    if (--item_count == 0) {
      return false;
    }
    // That is less than the item's share of a checkpoint.
    const std::uint64_t item_bytes = sizeof(InodeId) + key.size() + value.size();
    if (!decoded || base_->loaded_item_bytes > 2 * kMaxMetadataBytes) {
      reader.report_corruption("a malformed key, or too many items", kRootInodeId);
    } else if (decoded->kind == IndexKeyKind::kName) {
      load_entry(decoded->inode_id, decoded->name, value);
    } else if (decoded->kind == IndexKeyKind::kInodeChunk) {
      std::ignore = find_inode(decoded->inode_id);
    }
    base_->loaded_item_bytes += reader.get_failure_count() == failure_count ? item_bytes : 0;
    return reader.get_failure_count() == failure_count;
  });
  base_->is_whole = item_count > 0 && reader.get_failure_count() == failure_count;
}

void FileTree::load_entry(InodeId directory_id, std::string_view name, std::string_view value) {
  if (!base_->has_id(directory_id) || base_->is_name_changed(directory_id, name)) {
    return;
  }
  const Inode* directory = find_inode(directory_id);
  if (directory == nullptr || !directory->directory || !is_valid_name(name)) {
    base_->reader->report_corruption("a malformed entry", directory_id);
  } else if (const std::optional<Directory::Entry> entry = base_->decode_entry(*directory, value)) {
    Directory& loaded = *directory->directory;
    if (loaded.entries.emplace(name, *entry).second) {
      loaded.names_by_cookie.emplace(entry->cookie, name);
    }
  }
}

}  // namespace ramvol
