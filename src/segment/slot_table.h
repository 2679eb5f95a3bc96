// Creation and deletion of replicas in the segment's slots.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>

#include "segment/replica_store.h"

namespace ramvol {

class SlotTable {
 public:
  // Resumes the deletions that a previous daemon left unfinished, and migrates the headers of
  // replicas that an older release has created.
  explicit SlotTable(PageAllocator& allocator);

  [[nodiscard]] std::span<const ReplicaSlot> get_slots() const {
    return std::span(segment_.get_regions().slots).first(segment_.get_header().slot_count);
  }

  // Returns nothing for a free or deleted slot, or if the identity itself is corrupt.
  [[nodiscard]] std::optional<ReplicaIdentity> load_identity(SlotIndex slot_index) const;

  // Joins the open transaction. An initial member starts at log index 1 of term 1, so that a
  // replica that joins later, at index 0, always starts with a copy. `initial_page` starts stream 0
  // at that index. Returns nothing if no slot or page is free.
  std::optional<SlotIndex> create_slot(const ReplicaIdentity& identity, const HardState& hard_state,
                                       const Configuration& configuration,
                                       const LayerIds& layer_ids = {}, Bytes initial_page = {});

  // Commits. No ReplicaStore may be open on the slot.
  void delete_slot(SlotIndex slot_index);

  // Frees a bounded number of pages of deleted slots. Returns whether more remain.
  bool reclaim_pages();

  // Fails unless the reference counts of the slot's pages are exactly those that `store` holds.
  [[nodiscard]] Result<void> check_references(const ReplicaStore& store) const;

 private:
  // Initializes the cells that the older release which created the replica did not have.
  void extend_header(SlotIndex slot_index);
  bool erase_store(SlotIndex slot_index);
  bool free_owned_pages(SlotIndex slot_index);

  PageAllocator& allocator_;
  Segment& segment_;
  std::set<SlotIndex> deleted_slots_;

  // The progress of the deletion of the first of deleted_slots_.
  std::optional<SlotIndex> reclaimed_slot_;
  std::uint64_t deleted_log_pages_ = 0;
  std::unique_ptr<ReplicaStore> deleted_store_;
  PageKey next_key_;
  std::uint64_t next_page_ = 0;
};

}  // namespace ramvol
