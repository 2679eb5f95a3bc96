#include "segment/page_index.h"

#include <algorithm>
#include <cstddef>

namespace ramvol {
namespace {

constexpr std::size_t kNodeCapacity = kPageSize / sizeof(IndexEntry) - 1;
// Siblings that fit into this many entries are merged. get_reservation_bytes() relies on it.
constexpr std::size_t kMergeThreshold = kNodeCapacity * 3 / 4;

std::uint32_t compute_entry_checksum(const IndexEntry& entry) {
  return compute_crc32c(get_record_bytes(entry).first(offsetof(IndexEntry, entry_checksum)));
}

IndexEntry create_entry(PageKey key, PageId page_id, LogIndex write_index = 0,
                        std::uint32_t page_checksum = 0) {
  IndexEntry entry{key.stream_id, static_cast<std::uint32_t>(key.page_number), page_id, write_index,
                   page_checksum};
  entry.entry_checksum = compute_entry_checksum(entry);
  return entry;
}

// The count is stored with its complement, so that a corrupt one is detected.
struct EntryCount {
  explicit EntryCount(std::size_t count) : value(count), complement(~count) {}

  std::uint64_t value;
  std::uint64_t complement;
};

// Earlier releases leave arbitrary bytes here, and change the count alone. So it is valid only if
// it has the tag of the segment's current checksum epoch.
struct NodeCheck {
  std::uint64_t epoch_tag;
  std::uint32_t node_id;
  std::uint32_t count_checksum;
};

std::uint64_t get_epoch_tag(const ReplicaPages& pages) {
  const SegmentHeader& header = pages.get_segment().get_header();
  return (kSegmentMagic ^ header.incarnation.low) + header.checksum_epoch;
}

// Splits and merges change neither the first key nor the height of a node.
std::uint32_t compute_node_id(const ReplicaPages& pages, PageKey first_key, std::size_t height) {
  return compute_crc32c(get_record_bytes(first_key), pages.get_slot_index() << 8 | height);
}

std::uint32_t compute_count_checksum(std::uint64_t count) {
  return compute_crc32c(get_record_bytes(count));
}

}  // namespace

// The first key of an inner node equals its key in the parent, or kFirstPageKey on the left edge.
// A leaf may be empty.
struct PageIndex::Node {
  EntryCount count;
  NodeCheck check;
  std::array<IndexEntry, kNodeCapacity> entries;

  [[nodiscard]] std::span<const IndexEntry> get_entries() const {
    return std::span(entries).first(count.value);
  }
};

IndexRoot PageIndex::create_root(ReplicaPages& pages) {
  return {.page_id = create_node(pages, kFirstPageKey, 1, {})};
}

PageIndex::PageIndex(ReplicaPages& pages, const CheckedCell<IndexRoot>& root)
    : pages_(pages), root_(pages, root) {}

PageIndex::Step PageIndex::load_step(PageId page_id, PageKey first_key, std::size_t height) const {
  return {&pages_.get_page_as<Node>(page_id), compute_node_id(pages_, first_key, height)};
}

const PageIndex::Node& PageIndex::load_child(const IndexEntry& entry, std::size_t height) const {
  return verify_node(load_step(verify_entry(entry).page_id, entry.get_key(), height));
}

const PageIndex::Node& PageIndex::load_root() const {
  return verify_node(load_step(root_->page_id, kFirstPageKey, root_->height));
}

const PageIndex::Node& PageIndex::verify_node(const Step& step) const {
  const Node& node = *step.node;
  pages_.verify_metadata(
      node.count.value == ~node.count.complement && node.count.value <= kNodeCapacity &&
          (node.check.epoch_tag != get_epoch_tag(pages_) ||
           (node.check.node_id == step.node_id &&
            node.check.count_checksum == compute_count_checksum(node.count.value))),
      "index node");
  return node;
}

// NOLINTBEGIN(bugprone-return-const-ref-from-parameter): the argument is in the segment.
const IndexEntry& PageIndex::verify_entry(const IndexEntry& entry) const {
  pages_.verify_metadata(entry.entry_checksum == compute_entry_checksum(entry), "index entry");
  return entry;
}
// NOLINTEND(bugprone-return-const-ref-from-parameter)

std::size_t PageIndex::search_node(const Node& node, PageKey key) const {
  const auto entries = node.get_entries();
  // In a densely written stream the position follows from the first key, which saves cache misses.
  const std::size_t guess = key.page_number - node.entries[0].page_number;
  if (guess < entries.size() && entries[guess].get_key() == key) {
    return guess + 1;
  }
  // The children of an inner node are evenly spaced if the stream was written in order.
  if (entries.size() > 2 && entries.back().page_number > entries[0].page_number) {
    const std::size_t position =
        1 + guess * (entries.size() - 1) / (entries.back().page_number - entries[0].page_number);
    if (position < entries.size() && position > 0 && entries[position - 1].get_key() <= key &&
        key < entries[position].get_key()) {
      return position;
    }
  }
  const auto get_key = [](const IndexEntry& entry) { return entry.get_key(); };
  return std::ranges::upper_bound(entries, key, {}, get_key) - entries.begin();
}

const IndexEntry* PageIndex::locate_key(PageKey key) {
  if (key < leaf_first_key_ || key >= leaf_end_key_) {
    leaf_first_key_ = kFirstPageKey;
    leaf_end_key_ = kEndPageKey;
    path_[0] = load_step(root_->page_id, kFirstPageKey, root_->height);
    for (std::size_t depth = 0; depth + 1 < root_->height; ++depth) {
      const Node* node = &verify_node(path_[depth]);
      const std::size_t position = search_node(*node, key);
      pages_.verify_metadata(position > 0, "index order");
      path_[depth].position = position;
      if (position < node->count.value) {
        leaf_end_key_ = verify_entry(node->entries[position]).get_key();
      }
      const IndexEntry& child = verify_entry(node->entries[position - 1]);
      leaf_first_key_ = child.get_key();
      path_[depth + 1] = load_step(child.page_id, leaf_first_key_, root_->height - depth - 1);
    }
  }
  auto& [leaf, node_id, position] = get_leaf_step();
  position = search_node(verify_node(get_leaf_step()), key);
  if (position > 0 && verify_entry(leaf->entries[position - 1]).get_key() == key) {
    return &leaf->entries[position - 1];
  }
  if (position < leaf->count.value) {
    std::ignore = verify_entry(leaf->entries[position]);
  }
  return nullptr;
}

const IndexEntry* PageIndex::find_entry(PageKey key) { return locate_key(key); }

const IndexEntry* PageIndex::prefetch_entry(PageKey key) const {
  const Node* node = &pages_.get_page_as<Node>(root_->page_id);
  std::size_t guess = key.page_number;
  for (std::size_t depth = 0; depth + 1 < root_->height; ++depth) {
    const std::size_t position = node->count.value <= kNodeCapacity ? search_node(*node, key) : 0;
    if (position == 0 ||
        get_value(node->entries[position - 1].page_id) >= pages_.get_segment().get_end_page()) {
      return nullptr;
    }
    guess = key.page_number - node->entries[position - 1].page_number;
    node = &pages_.get_page_as<Node>(node->entries[position - 1].page_id);
  }
  const IndexEntry* entry = &node->entries[std::min(guess, kNodeCapacity - 1)];
  __builtin_prefetch(node);
  __builtin_prefetch(entry, 1);
  return entry;
}

void PageIndex::put_page(PageKey key, PageId page_id, LogIndex write_index,
                         std::uint32_t page_checksum) {
  const IndexEntry entry = create_entry(key, page_id, write_index, page_checksum);
  if (const IndexEntry* displaced_entry = locate_key(key); displaced_entry != nullptr) {
    if (displacement_observer_ && displaced_entry->write_index != write_index) [[unlikely]] {
      displacement_observer_(*displaced_entry);
    }
    pages_.remove_reference(displaced_entry->page_id);
    pages_.get_segment().modify(*displaced_entry) = entry;
    return;
  }
  insert_entry(root_->height - 1, get_leaf_step().position, entry);
  root_.update([](IndexRoot& root) { ++root.entry_count; });
}

void PageIndex::insert_entry(std::size_t depth, std::size_t position, const IndexEntry& entry) {
  const Node& node = verify_node(path_[depth]);
  if (node.count.value < kNodeCapacity) {
    splice_entries(node, position, 0, {&entry, 1});
    return;
  }
  // Appending to the whole index leaves full leaves behind; any other split is even.
  const bool is_append = position == kNodeCapacity && leaf_end_key_ == kEndPageKey;
  const std::size_t kept_count = is_append ? kNodeCapacity : kNodeCapacity / 2 + 1;
  leaf_end_key_ = kFirstPageKey;
  const PageKey right_key =
      (position == kept_count ? entry : verify_entry(node.entries[kept_count])).get_key();
  const PageId right_page_id =
      create_node(pages_, right_key, root_->height - depth, node.get_entries().subspan(kept_count));
  const Node& right_node = pages_.get_page_as<Node>(right_page_id);
  splice_entries(node, kept_count, kNodeCapacity - kept_count, {});
  if (position < kept_count) {
    splice_entries(node, position, 0, {&entry, 1});
  } else {
    splice_entries(right_node, position - kept_count, 0, {&entry, 1});
  }
  const IndexEntry separator = create_entry(right_key, right_page_id);
  if (depth > 0) {
    insert_entry(depth - 1, path_[depth - 1].position, separator);
    return;
  }
  RAMVOL_CHECK(root_->height < kMaxHeight);
  const PageId root_page_id =
      create_node(pages_, kFirstPageKey, root_->height + 1,
                  std::array{create_entry(kFirstPageKey, root_->page_id), separator});
  root_.store({root_page_id, root_->height + 1, root_->entry_count});
}

void PageIndex::splice_entries(const Node& node, std::size_t position, std::size_t erased_count,
                               std::span<const IndexEntry> inserted_entries) {
  Segment& segment = pages_.get_segment();
  const auto moved_entries = node.get_entries().subspan(position + erased_count);
  const std::size_t changed_count = inserted_entries.size() + moved_entries.size();
  const auto changed_entries =
      segment.modify(std::span<const IndexEntry>(node.entries).subspan(position, changed_count));
  std::memmove(changed_entries.data() + inserted_entries.size(), moved_entries.data(),
               moved_entries.size_bytes());
  std::ranges::copy(inserted_entries, changed_entries.begin());
  segment.modify(node.count) = EntryCount(position + changed_count);
  segment.modify(node.check.count_checksum) = compute_count_checksum(position + changed_count);
}

PageId PageIndex::create_node(ReplicaPages& pages, PageKey first_key, std::size_t height,
                              std::span<const IndexEntry> entries) {
  const PageId page_id = pages.allocate_page();
  Node& node = pages.get_segment().get_unpublished(pages.get_page_as<Node>(page_id));
  node.count = EntryCount(entries.size());
  node.check = {get_epoch_tag(pages), compute_node_id(pages, first_key, height),
                compute_count_checksum(entries.size())};
  std::ranges::copy(entries, node.entries.begin());
  return page_id;
}

PageKey PageIndex::erase_prefix(PageKey first_key, PageKey end_key) {
  const bool is_first_present = locate_key(first_key) != nullptr;
  const PageKey next_key = std::min(end_key, leaf_end_key_);
  const Node& leaf = *get_leaf_step().node;
  const std::size_t position = get_leaf_step().position - (is_first_present ? 1 : 0);
  std::size_t erased_count = 0;
  for (const IndexEntry& entry : leaf.get_entries().subspan(position)) {
    if (verify_entry(entry).get_key() >= end_key) {
      break;
    }
    if (displacement_observer_) [[unlikely]] {
      displacement_observer_(entry);
    }
    pages_.remove_reference(entry.page_id);
    ++erased_count;
  }
  if (erased_count > 0) {
    splice_entries(leaf, position, erased_count, {});
    root_.update([&](IndexRoot& root) { root.entry_count -= erased_count; });
  }
  if (erased_count > 0 || leaf.count.value == 0) {
    rebalance_path();
  }
  return next_key;
}

bool PageIndex::merge_children(const Node& parent, std::size_t left_position,
                               std::size_t child_height) {
  const Node& left_node = load_child(parent.entries[left_position], child_height);
  const Node& right_node = load_child(parent.entries[left_position + 1], child_height);
  const PageId right_page_id = parent.entries[left_position + 1].page_id;
  const std::size_t left_count = left_node.count.value;
  const std::size_t right_count = right_node.count.value;
  if (left_count > 0 && right_count > 0 && left_count + right_count > kMergeThreshold) {
    return false;
  }
  splice_entries(left_node, left_count, 0, right_node.get_entries());
  splice_entries(parent, left_position + 1, 1, {});
  pages_.remove_reference(right_page_id);
  return true;
}

void PageIndex::rebalance_path() {
  leaf_end_key_ = kFirstPageKey;
  for (std::size_t depth = root_->height - 1; depth > 0; --depth) {
    const Node& parent = verify_node(path_[depth - 1]);
    const std::size_t height = root_->height - depth;
    const std::size_t position = path_[depth - 1].position;
    const bool has_merged_right =
        position < parent.count.value && merge_children(parent, position - 1, height);
    const bool has_merged_left = position > 1 && merge_children(parent, position - 2, height);
    if (!has_merged_right && !has_merged_left && parent.count.value > 1) {
      break;
    }
  }
  while (root_->height > 1 && load_root().count.value == 1) {
    const PageId child_page_id = verify_entry(load_root().entries[0]).page_id;
    pages_.remove_reference(root_->page_id);
    root_.store({child_page_id, root_->height - 1, root_->entry_count});
  }
}

void PageIndex::scan_entries(PageKey first_key,
                             absl::FunctionRef<bool(const IndexEntry&)> visitor) {
  for (PageKey key = first_key; key < kEndPageKey;) {
    const bool is_present = locate_key(key) != nullptr;
    const auto [leaf, node_id, position] = get_leaf_step();
    key = leaf_end_key_;
    for (const IndexEntry& entry : leaf->get_entries().subspan(position - (is_present ? 1 : 0))) {
      if (!visitor(verify_entry(entry))) {
        return;
      }
    }
  }
}

void PageIndex::visit_references(absl::FunctionRef<void(PageId)> visitor) const {
  visit_subtree(root_->page_id, kFirstPageKey, root_->height, visitor);
}

void PageIndex::visit_subtree(PageId page_id, PageKey first_key, std::size_t height,
                              absl::FunctionRef<void(PageId)> visitor) const {
  visitor(page_id);
  if (height > 0) {
    for (const IndexEntry& entry :
         verify_node(load_step(page_id, first_key, height)).get_entries()) {
      visit_subtree(verify_entry(entry).page_id, entry.get_key(), height - 1, visitor);
    }
  }
}

}  // namespace ramvol
