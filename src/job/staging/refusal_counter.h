// Counts the system calls of some processes that fail with ENOSPC, on any file system.
// A tmpfs keeps no trace of a refused fallocate, or of a full file that has been removed since.
#pragma once

#include <cstdint>
#include <vector>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

class RefusalCounter {
 public:
  // Fails if the kernel does not offer the tracepoint for the end of a system call. Needs
  // CAP_SYS_ADMIN.
  static Result<RefusalCounter> create();

  // Returns one that watches no process yet.
  [[nodiscard]] RefusalCounter make_idle_copy() const;

  // Starts counting for the current descendants and for those that they start. While a counter is
  // open, each system call of the machine passes that tracepoint, so call this as late as possible.
  void watch_descendants();
  // The same for the current threads of any process.
  void watch_process(pid_t process_id);
  [[nodiscard]] bool has_counted_refusal() const;

  // Closing the last of them waits for an RCU grace period.
  std::vector<FileDescriptor> take_descriptors() { return std::exchange(counters_, {}); }

 private:
  void watch_thread(pid_t thread_id);

  std::uint64_t tracepoint_id_ = 0;
  std::vector<FileDescriptor> counters_;
};

}  // namespace ramvol
