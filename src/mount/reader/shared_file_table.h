// The open files of a reader, in memory that its mount shares with the PageWatchdog.
//
// sendfile and asynchronous reads end at the kernel's size without a request. So if the mount is
// paused beyond its lease, the watchdog raises those sizes, as the mount does at an expiry. The
// calls then send a request, and wait for the mount. A larger size would expose the zeros at the
// end of a cached last page, so each file has a state that orders the raise and the mount's
// replies.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <vector>

#include "base/error.h"
#include "fs/file_types.h"

namespace ramvol {

class SharedFileTable {
 public:
  // Call it before the fork.
  static Result<std::unique_ptr<SharedFileTable>> create();
  ~SharedFileTable();

  // For the mount. The first also adds the file.
  void set_size(InodeId inode_id, std::uint64_t size);
  // These two return whether the size has been raised. The second precedes each short reply.
  bool remove_file(InodeId inode_id);
  bool record_page(InodeId inode_id);
  // For a file that has no page of a short reply any more.
  void record_dropped_pages(InodeId inode_id);
  // Returns the other files whose sizes have been raised since the last call.
  std::vector<InodeId> take_raised_files();
  // Returns the argument for drop_pages().
  [[nodiscard]] std::size_t find_slot_index(InodeId inode_id) const;

  // For the watchdog. `drop` must wait for the reads of the file's pages.
  void drop_pages(std::size_t slot_index, InodeId inode_id, absl::FunctionRef<void()> drop);
  // Calls `raise` for each file without a cached last page that has not been raised.
  void raise_sizes(absl::FunctionRef<bool(InodeId, std::uint64_t size)> raise);
  // For the watchdog of a mount that has ended.
  void visit_files(absl::FunctionRef<void(InodeId, std::uint64_t size)> visitor) const;

 private:
  // Exceeds the default limit of descriptors of a process. Further files keep their size.
  static constexpr std::size_t kSlotCount = 1 << 20;

  enum class State : std::uint8_t { kFree, kUncached, kCached, kDropping, kRaising, kRaised };

  struct Slot {
    std::atomic<InodeId> inode_id;
    std::atomic<std::uint64_t> size;
    std::atomic<State> state;
  };

  // Its initial bytes are zeros, and only the pages of used slots take memory.
  struct Memory {
    std::atomic<std::size_t> slot_count;  // No later slot has been used.
    std::atomic<bool> has_raised_files;
    std::array<Slot, kSlotCount> slots;
  };

  explicit SharedFileTable(Memory& memory) : memory_(memory) {}

  // Waits for a raise in progress. Returns whether the size has been raised.
  static bool replace_state(Slot& slot, State state);

  Memory& memory_;
  absl::flat_hash_map<InodeId, std::size_t> slot_indexes_;  // Only in the mount.
  std::vector<std::size_t> free_indexes_;                   // Only in the mount.
};

}  // namespace ramvol
