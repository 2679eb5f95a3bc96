// The base class of WriterMount and PrivateMount: the file system of a write attachment, and the
// memory with which it saves mapped pages.
#pragma once

#include <optional>

#include "mount/mount_backend.h"
#include "mount/writable/active_reads.h"
#include "mount/writable/file_clock.h"
#include "mount/writable/memory_reserve.h"

namespace ramvol {

class WritableMount : public MountBackend {
 public:
  [[nodiscard]] bool is_incomplete(InodeId inode_id) const;
  // Copies a small file from `offset` on into the kernel's pages if that needs no I/O, and returns
  // whether it did. The file must not be open yet, or the holder of a page's lock could be waiting
  // for this thread.
  bool store_small_file(const FileStatus& status, std::uint64_t offset);

  ActiveReads active_reads;
  std::optional<MemoryReserve> memory_reserve;  // Only under the memory limit of a cgroup.

 protected:
  WritableMount(const MountContext& context, CacheTimeouts timeouts, FileClock clock);

  // Runs the loop until the metadata is read.
  Result<void> load_metadata();
  void handle_request() override;
  // Must be part of poll().
  void poll_memory_reserve();
  // Like drain_requests(), also if the MemoryReserve has paused the queue.
  Result<void> drain_all_requests();
  // Passes the error of check_complete_files() to the mount's error handler.
  void report_incomplete_files() const;
  [[nodiscard]] std::chrono::seconds get_request_timeout() const {
    return memory_reserve ? MemoryReserve::kRequestTimeout : 0s;
  }

 private:
  [[nodiscard]] virtual InodeUse get_inode_use(InodeId inode_id) const = 0;
  [[nodiscard]] virtual bool may_defer_changes() = 0;
  // Returns whether any file is open with O_RDWR, and so can have dirty pages.
  [[nodiscard]] virtual bool may_have_dirty_pages() const = 0;

  const std::function<void(const Error&)>& error_handler_;
  FileClock clock_;
  bool is_queue_paused_ = false;  // By the MemoryReserve.
};

}  // namespace ramvol
