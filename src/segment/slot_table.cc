#include "segment/slot_table.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "segment/access_log.h"

namespace ramvol {
namespace {

constexpr int kLeavesPerStep = 16;
constexpr std::uint64_t kLogEntriesPerStep = 256;
constexpr std::uint64_t kDescriptorsPerStep = 16384;

}  // namespace

SlotTable::SlotTable(PageAllocator& allocator)
    : allocator_(allocator), segment_(allocator.get_segment()) {
  for (SlotIndex slot_index = 0; const ReplicaSlot& slot : get_slots()) {
    if (slot.header_page_id != kNoPage && !load_identity(slot_index)) {
      delete_slot(slot_index);
    }
    if ((slot.flags & (ReplicaSlot::kHasExtendedCells | ReplicaSlot::kIsCorrupt)) == 0 &&
        allocator_.get_reference_count(slot.header_page_id, slot_index) > 0) {
      extend_header(slot_index);
    }
    ++slot_index;
  }
}

void SlotTable::extend_header(SlotIndex slot_index) {
  const ReplicaSlot& slot = get_slots()[slot_index];
  const auto& header =
      ReplicaPages(allocator_, slot_index).get_page_as<ReplicaHeader>(slot.header_page_id);
  segment_.modify(header.extended) = {};
  segment_.modify(slot.flags) |= ReplicaSlot::kHasExtendedCells;
  segment_.commit();
}

std::optional<ReplicaIdentity> SlotTable::load_identity(SlotIndex slot_index) const {
  const ReplicaSlot& slot = get_slots()[slot_index];
  if ((slot.flags & ReplicaSlot::kIsDeleted) != 0 ||
      allocator_.get_reference_count(slot.header_page_id, slot_index) == 0) {
    return std::nullopt;
  }
  const auto& cell =
      ReplicaPages(allocator_, slot_index).get_page_as<ReplicaHeader>(slot.header_page_id).identity;
  return cell.is_intact() ? std::optional(cell.value) : std::nullopt;
}

std::optional<SlotIndex> SlotTable::create_slot(const ReplicaIdentity& identity,
                                                const HardState& hard_state,
                                                const Configuration& configuration,
                                                const LayerIds& layer_ids, Bytes initial_page) {
  const auto slots = get_slots();
  const std::size_t slot_index =
      std::ranges::find(slots, kNoPage, &ReplicaSlot::header_page_id) - slots.begin();
  if (slot_index >= kAccessLogSlotIndex || allocator_.get_available_count() < 4) {
    return std::nullopt;
  }
  segment_.modify(segment_.get_header().slot_count) = std::max(slots.size(), slot_index + 1);
  ReplicaPages pages(allocator_, static_cast<SlotIndex>(slot_index));
  const PageId header_page_id = pages.allocate_page();
  segment_.modify(get_slots()[slot_index].header_page_id) = header_page_id;
  segment_.modify(get_slots()[slot_index].flags) = ReplicaSlot::kHasExtendedCells;

  const LogIndex base_index = configuration.member_count > 0 ? 1 : 0;
  const RaftTerm base_term{base_index};
  const ReplicaHeader header{
      CheckedCell<ReplicaIdentity>::create(identity),
      CheckedCell<HardState>::create(hard_state),
      CheckedCell<ApplyState>::create(
          {{.applied_index = base_index,
            .applied_term = base_term,
            .last_write_index = initial_page.empty() ? 0 : base_index}}),
      CheckedCell<Configuration>::create(configuration),
      CheckedCell<CopyState>::create({}),
      CheckedCell<LogBounds>::create(LogStore::create_bounds(pages, base_index, base_term)),
      CheckedCell<IndexRoot>::create(PageIndex::create_root(pages)),
      CheckedCell<StagedPayload::Root>::create({}),
      CheckedCell<LayerIds>::create(layer_ids),
      CheckedCell<TtlCorrection>::create({}),
      CheckedCell<ReaderDigest>::create({}),
      ExtendedCells{}};
  const auto& stored_header = pages.get_page_as<ReplicaHeader>(header_page_id);
  segment_.get_unpublished(stored_header) = header;
  if (!initial_page.empty()) {
    const PageId page_id = pages.allocate_page();
    const MutableBytes page = segment_.get_unpublished(pages.get_page(page_id));
    std::fill(copy_bytes(initial_page, page.data()), page.data() + page.size(), std::byte{});
    PageIndex(pages, stored_header.index_root)
        .put_page(kFirstPageKey, page_id, base_index, compute_crc32c(page));
  }
  return pages.get_slot_index();
}

void SlotTable::delete_slot(SlotIndex slot_index) {
  segment_.modify(get_slots()[slot_index].flags) |= ReplicaSlot::kIsDeleted;
  segment_.commit();
  deleted_slots_.insert(slot_index);
}

bool SlotTable::reclaim_pages() {
  if (deleted_slots_.empty()) {
    return false;
  }
  if (!reclaimed_slot_) {
    reclaimed_slot_ = *deleted_slots_.begin();
    next_key_ = kFirstPageKey;
    next_page_ = segment_.get_first_page();
  }
  const ReplicaSlot& slot = get_slots()[*reclaimed_slot_];
  const bool is_walkable = (slot.flags & ReplicaSlot::kIsCorrupt) == 0;
  if ((!is_walkable || erase_store(*reclaimed_slot_)) && free_owned_pages(*reclaimed_slot_)) {
    segment_.modify(slot) = {};
    segment_.commit();
    deleted_slots_.erase(*reclaimed_slot_);
    reclaimed_slot_.reset();
  }
  return !deleted_slots_.empty();
}

// Frees the pages by walking the log and the index. Returns whether it is done.
bool SlotTable::erase_store(SlotIndex slot_index) {
  const ReplicaSlot& slot = get_slots()[slot_index];
  if (!deleted_store_) {
    ReplicaPages(allocator_, slot_index).verify_ownership(slot.header_page_id);
    deleted_store_ = std::make_unique<ReplicaStore>(allocator_, slot_index, deleted_log_pages_);
  }
  ReplicaStore& store = *deleted_store_;
  store.log.remove_through(
      std::min(store.log.get_last_index(), store.log.get_base_index() + kLogEntriesPerStep));
  for (int step = 0; step < kLeavesPerStep && next_key_ != kEndPageKey; ++step) {
    next_key_ = store.index.erase_prefix(next_key_, kEndPageKey);
    segment_.commit();
  }
  if (next_key_ != kEndPageKey || store.log.get_base_index() < store.log.get_last_index()) {
    return false;
  }
  store.index.free_root();
  store.log.free_tail();
  store.pages.remove_reference(slot.header_page_id);
  segment_.modify(slot.flags) |= ReplicaSlot::kIsCorrupt;  // Nothing is left to walk.
  segment_.commit();
  deleted_store_.reset();
  return true;
}

// Frees the slot's remaining pages by scanning the descriptors, which needs none of its metadata.
// Returns whether it is done.
bool SlotTable::free_owned_pages(SlotIndex slot_index) {
  const std::uint64_t unused_page = segment_.get_header().allocator.first_unused_page;
  const std::uint64_t end_page = std::min(next_page_ + kDescriptorsPerStep, unused_page);
  const ReplicaSlot& slot = get_slots()[slot_index];
  for (; next_page_ < end_page && slot.page_count > 0; ++next_page_) {
    const PageId page_id{static_cast<std::uint32_t>(next_page_)};
    while (allocator_.get_reference_count(page_id, slot_index) > 0) {
      allocator_.remove_reference(page_id);
      segment_.commit();
    }
  }
  return slot.page_count == 0 || next_page_ == unused_page;
}

Result<void> SlotTable::check_references(const ReplicaStore& store) const {
  const SlotIndex slot_index = store.pages.get_slot_index();
  const ReplicaSlot& slot = get_slots()[slot_index];
  std::map<PageId, int> reference_counts{{slot.header_page_id, 1}};
  const auto count_reference = [&](PageId page_id) { ++reference_counts[page_id]; };
  store.log.visit_references(count_reference);
  store.index.visit_references(count_reference);
  store.staged_payload.visit_references(count_reference);
  store.sessions.visit_references(count_reference);
  for (const auto& [page_id, expected_count] : reference_counts) {
    if (const int count = allocator_.get_reference_count(page_id, slot_index);
        count != expected_count) {
      return make_error(ErrorCode::kSystem,
                        "page={} of slot={} has reference_count={}, expected {}", page_id,
                        slot_index, count, expected_count);
    }
  }
  if (reference_counts.size() != slot.page_count) {
    return make_error(ErrorCode::kSystem, "slot={} owns page_count={} but refers to {} pages",
                      slot_index, slot.page_count, reference_counts.size());
  }
  return {};
}

}  // namespace ramvol
