// Lets a writer save dirty mapped pages while they fill its own memory cgroup
// (journal/design/memory-cgroups.md).
//
// A page fault of the mount then starts a reclaim that can free only pages that the mount has yet
// to save. Since Linux 6.16 that is a deadlock with version 1 of the memory controller, and an OOM
// kill with version 2. So the mount faults its memory in while no page is dirty, and later takes no
// more pages from the kernel than fit into that memory.
#pragma once

#include <functional>
#include <optional>

#include "base/time.h"
#include "fs/file_system.h"
#include "net/event_loop.h"
#include "os/cgroup_usage.h"

namespace ramvol {

class MemoryReserve {
 public:
  // If a reclaim blocks the mount nevertheless, the kernel ends the mount after this time.
  static constexpr std::chrono::seconds kRequestTimeout = 120s;

  // Returns the size of the file system's caches, which are part of the reserve. Returns nothing if
  // no cgroup limits the memory of this process, which then needs no reserve.
  static std::optional<std::size_t> select_cache_bytes();

  // Changes the settings of malloc and of the calling thread for good.
  MemoryReserve(FileSystem& file_system, std::function<bool()> may_have_dirty_pages,
                std::size_t cache_bytes);
  ~MemoryReserve();
  MemoryReserve(const MemoryReserve&) = delete;
  MemoryReserve& operator=(const MemoryReserve&) = delete;

  // Call it after passing mapped pages to the file system.
  void record_write_back(std::size_t length);
  // While this holds, the mount must leave the requests in the kernel's queue.
  [[nodiscard]] bool is_exhausted() const;

  // Replaces what the heap's growth has consumed, and covers new connections. Needs no timer.
  void refill_reserve(EventLoop& loop);

 private:
  FileSystem& file_system_;
  std::function<bool()> may_have_dirty_pages_;
  CgroupUsage cgroup_usage_;
  std::size_t heap_bytes_;
  std::size_t unawaited_bytes_ = 0;
  std::size_t awaited_bytes_ = 0;  // Not yet acknowledged.
};

}  // namespace ramvol
