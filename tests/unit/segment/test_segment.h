// A segment on the heap with one replica, which a test can crash at any store.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <optional>

#include "base/segment_limits.h"
#include "segment/slot_table.h"

namespace ramvol {

struct SimulatedCrash {};

class TestSegment {
 public:
  explicit TestSegment(std::size_t segment_bytes = kMinSegmentBytes)
      : memory_(static_cast<std::byte*>(mmap(nullptr, segment_bytes, PROT_READ | PROT_WRITE,
                                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)),
                segment_bytes) {
    recover_segment();
    Configuration configuration{.version = 1};
    configuration.add_member({.flags = Member::kVoter, .replica_id = ReplicaId{1}});
    slots->create_slot({.volume_id = VolumeId{7}, .replica_id = ReplicaId{1}}, {}, configuration);
    segment->commit();
    recover_segment();
  }

  ~TestSegment() {
    store.reset();
    slots.reset();
    munmap(memory_.data(), memory_.size());
  }

  [[nodiscard]] MutableBytes get_memory() const { return memory_; }

  [[nodiscard]] SegmentHeader& get_header() const {
    return *reinterpret_cast<SegmentHeader*>(memory_.data());
  }

  // Discards the heap state, as a restart does. `store` is empty if the replica is not usable.
  void recover_segment() {
    store.reset();
    slots.reset();
    const auto throw_crash = [] { throw SimulatedCrash(); };
    const auto count_store = [this, throw_crash] {
      if (stores_until_crash && (*stores_until_crash)-- == 0) {
        stores_until_crash.reset();
        throw_crash();
      }
    };
    segment = Segment::open(memory_, kIncarnation, {count_store, throw_crash}).value();
    allocator.emplace(*segment);
    slots.emplace(*allocator);
    if (!slots->get_slots().empty() &&
        slots->get_slots()[0].flags == ReplicaSlot::kHasExtendedCells && slots->load_identity(0)) {
      store.emplace(*allocator, 0, log_pages_);
    }
  }

  [[nodiscard]] bool are_pages_accounted() const {
    return allocator->check_free_pages() && slots->check_references(*store) &&
           slots->get_slots()[0].page_count == allocator->get_allocated_count();
  }

  static constexpr Incarnation kIncarnation{1, 2};

 private:
  MutableBytes memory_;
  std::uint64_t log_pages_ = 0;

 public:
  std::optional<int> stores_until_crash;
  std::unique_ptr<Segment> segment;
  std::optional<PageAllocator> allocator;
  std::optional<SlotTable> slots;
  std::optional<ReplicaStore> store;
};

}  // namespace ramvol
