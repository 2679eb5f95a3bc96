#include "client/read_cache.h"

#include <algorithm>

#include "base/tuning.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kVolumeStride = 0x9e3779b1;  // Separates the first pages of the volumes.
constexpr std::size_t kMaxPrefetchedPages = 8;       // Of one read.
constexpr std::size_t kCacheLineBytes = 64;

template <typename Visitor>
void visit_all_pieces(Bytes extents, const Visitor& visitor) {
  while (const auto extent = consume_record<Extent>(extents)) {
    visit_pieces(*extent, visitor);
  }
}

}  // namespace

Bytes ReadCache::Copy::get_data(Bytes extents, std::vector<std::byte>& buffer) const {
  Bytes part;
  std::size_t index = 0;
  visit_all_pieces(extents, [&](const Piece& piece) {
    part = Bytes(*pages[index++]).subspan(piece.offset, piece.length);
    if (pages.size() > 1) {
      buffer.insert(buffer.end(), part.begin(), part.end());
    }
  });
  return pages.size() > 1 ? buffer : part;
}

std::size_t ReadCache::get_slot_index(const Key& key) const {
  return (get_value(key.volume_id) * kVolumeStride + key.page_number) % slot_count_;
}

ReadCache::Copy ReadCache::find_pages(VolumeId volume_id, Bytes extents) {
  Copy copy{.log_index = std::numeric_limits<LogIndex>::max()};
  bool is_complete = !slots_.empty();
  visit_all_pieces(extents, [&](const Piece& piece) {
    const Key key{volume_id, piece.key.page_number};
    Slot* slot = is_complete ? &slots_[get_slot_index(key)] : nullptr;
    is_complete = slot != nullptr && slot->page && slot->key == key;
    if (is_complete) {
      slot->last_key = key;
      // A cached page is rarely in the CPU's cache, and the round trip leaves time to load it.
      const std::size_t prefetched_bytes = copy.pages.size() < kMaxPrefetchedPages ? kPageSize : 0;
      for (std::size_t offset = 0; offset < prefetched_bytes; offset += kCacheLineBytes) {
        __builtin_prefetch(&(*slot->page)[offset]);
      }
      copy.pages.push_back(slot->page);
      copy.log_index = std::min(copy.log_index, slot->log_index);
    }
  });
  return is_complete ? copy : Copy();
}

void ReadCache::confirm_pages(VolumeId volume_id, Bytes extents, const Copy& copy,
                              LogIndex log_index) {
  std::size_t index = 0;
  visit_all_pieces(extents, [&](const Piece& piece) {
    Slot& slot = slots_[get_slot_index({volume_id, piece.key.page_number})];
    if (slot.page == copy.pages[index++]) {
      slot.log_index = std::max(slot.log_index, log_index);
    }
  });
}

void ReadCache::offer_pages(VolumeId volume_id, Bytes extents, Bytes data, LogIndex log_index) {
  visit_all_pieces(extents, [&](const Piece& piece) {
    const Bytes part = data.first(piece.length);
    data = data.subspan(piece.length);
    if (piece.length < kPageSize || slot_count_ == 0) {
      return;
    }
    slots_.resize(slot_count_);
    const Key key{volume_id, piece.key.page_number};
    Slot& slot = slots_[get_slot_index(key)];
    if (std::exchange(slot.last_key, key) != key && slot.key != key) {
      return;
    }
    if (slot.page && slot.key != key &&
        ++eviction_request_count_ % client_tuning::kEvictionInterval != 0) {
      return;
    }
    if (slot.page.use_count() != 1) {
      slot.page = std::make_shared_for_overwrite<Page>();
    }
    copy_bytes(part, slot.page->data());
    slot.key = key;
    slot.log_index = log_index;
  });
}

}  // namespace ramvol
