// What /proc shows of a caller's thread while it waits for the mount. No FUSE request names its
// system call. These functions may run on a HelperThread.
//
// They wait for a lock that execve() holds while it closes files and releases mappings. So the
// thread of the loop may call them only for the sender of an unanswered request that is neither
// FUSE_FLUSH nor a release or write-back. It must never read a caller's memory or mappings, because
// the holder of the mmap lock can be waiting for any reply.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace ramvol {

struct SystemCall {
  bool operator==(const SystemCall&) const = default;

  long number = -1;
  std::array<std::uint64_t, 6> arguments{};
  std::uint64_t stack_pointer = 0;
};

// Returns nothing without the permission to trace the thread. The registers do not prove what the
// thread waits for: a worker of io_uring has those of its creator, and io_uring also runs requests
// while a thread returns from another call. `is_running` is set if the thread got no CPU to begin
// its wait.
std::optional<SystemCall> read_system_call(pid_t thread_id, bool* is_running = nullptr);

// Returns the buffers of `call` if that is a write() or one of its other forms. Reads the caller's
// memory.
std::vector<iovec> read_write_buffers(pid_t thread_id, const SystemCall& call);

struct OpenFileState {
  std::uint64_t position = 0;
  int flags = 0;
  bool has_lease = false;
};

std::optional<OpenFileState> read_open_file(pid_t thread_id, int descriptor);

// Returns whether the kernel stack of a thread that waits for a FUSE reply contains `text`, or
// nothing without CAP_SYS_ADMIN.
std::optional<bool> has_stack_frame(pid_t thread_id, std::string_view text);

}  // namespace ramvol
