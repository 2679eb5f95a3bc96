#include "mount/reader/shared_file_table.h"

#include <sys/mman.h>

#include <thread>

namespace ramvol {
namespace {

// A raise takes microseconds. It takes longer only if the watchdog is paused or killed inside it.
constexpr int kMaxRaiseWaitCount = 1000;
constexpr auto kRaiseWaitInterval = std::chrono::microseconds(100);

}  // namespace

Result<std::unique_ptr<SharedFileTable>> SharedFileTable::create() {
  void* memory = mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    return make_system_error("map the table of a reader's open files");
  }
  return std::unique_ptr<SharedFileTable>(new SharedFileTable(*static_cast<Memory*>(memory)));
}

SharedFileTable::~SharedFileTable() { munmap(&memory_, sizeof(Memory)); }

std::size_t SharedFileTable::find_slot_index(InodeId inode_id) const {
  const auto entry = slot_indexes_.find(inode_id);
  return entry == slot_indexes_.end() ? kSlotCount : entry->second;
}

void SharedFileTable::set_size(InodeId inode_id, std::uint64_t size) {
  if (const std::size_t index = find_slot_index(inode_id); index < kSlotCount) {
    memory_.slots[index].size = size;
    return;
  }
  if (free_indexes_.empty() && memory_.slot_count < kSlotCount) {
    free_indexes_.push_back(memory_.slot_count++);
  }
  if (!free_indexes_.empty()) {
    Slot& slot = memory_.slots[slot_indexes_[inode_id] = free_indexes_.back()];
    free_indexes_.pop_back();
    slot.inode_id = inode_id;
    slot.size = size;
    slot.state = State::kUncached;
  }
}

bool SharedFileTable::remove_file(InodeId inode_id) {
  const auto entry = slot_indexes_.extract(inode_id);
  if (!entry) {
    return false;
  }
  free_indexes_.push_back(entry.mapped());
  return replace_state(memory_.slots[entry.mapped()], State::kFree);
}

bool SharedFileTable::replace_state(Slot& slot, State state) {
  for (int count = 0;; ++count) {
    State previous = slot.state;
    if (previous == State::kRaising && count < kMaxRaiseWaitCount) {
      std::this_thread::sleep_for(kRaiseWaitInterval);
    } else if (slot.state.compare_exchange_strong(previous, state)) {
      return previous >= State::kRaising;
    }
  }
}

bool SharedFileTable::record_page(InodeId inode_id) {
  const std::size_t index = find_slot_index(inode_id);
  return index < kSlotCount && replace_state(memory_.slots[index], State::kCached);
}

void SharedFileTable::record_dropped_pages(InodeId inode_id) {
  if (const std::size_t index = find_slot_index(inode_id); index < kSlotCount) {
    for (State expected : {State::kCached, State::kDropping}) {
      memory_.slots[index].state.compare_exchange_strong(expected, State::kUncached);
    }
  }
}

std::vector<InodeId> SharedFileTable::take_raised_files() {
  std::vector<InodeId> inode_ids;
  if (memory_.has_raised_files && memory_.has_raised_files.exchange(false)) {
    for (const auto& [inode_id, index] : slot_indexes_) {
      if (Slot& slot = memory_.slots[index];
          slot.state >= State::kRaising && replace_state(slot, State::kUncached)) {
        inode_ids.push_back(inode_id);
      }
    }
  }
  return inode_ids;
}

// A reply that the mount prepares meanwhile restores State::kCached. One that it had prepared
// earlier is for a locked page, for which the drop waits.
void SharedFileTable::drop_pages(std::size_t slot_index, InodeId inode_id,
                                 absl::FunctionRef<void()> drop) {
  Slot* slot = slot_index < kSlotCount ? &memory_.slots[slot_index] : nullptr;
  State expected = State::kCached;
  const bool is_marked = slot != nullptr && slot->inode_id == inode_id &&
                         slot->state.compare_exchange_strong(expected, State::kDropping);
  drop();
  if (expected = State::kDropping; is_marked && slot->inode_id == inode_id) {
    slot->state.compare_exchange_strong(expected, State::kUncached);
  }
}

void SharedFileTable::raise_sizes(absl::FunctionRef<bool(InodeId, std::uint64_t size)> raise) {
  for (Slot& slot : std::span(memory_.slots).first(memory_.slot_count)) {
    if (State expected = State::kUncached;
        slot.state.compare_exchange_strong(expected, State::kRaising)) {
      memory_.has_raised_files = true;
      const State result = raise(slot.inode_id, slot.size) ? State::kRaised : State::kUncached;
      expected = State::kRaising;
      slot.state.compare_exchange_strong(expected, result);
    }
  }
}

void SharedFileTable::visit_files(
    absl::FunctionRef<void(InodeId, std::uint64_t size)> visitor) const {
  for (const Slot& slot : std::span(memory_.slots).first(memory_.slot_count)) {
    if (slot.state != State::kFree) {
      visitor(slot.inode_id, slot.size);
    }
  }
}

}  // namespace ramvol
