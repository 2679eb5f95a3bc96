// Counts the system calls from which one thread has returned, through the tracepoint
// raw_syscalls:sys_exit. That needs root on the host. While any counter exists, every system call
// on the machine takes about 0.1 µs longer; opening the first and closing the last take up to 0.2
// s.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>

#include "base/file_descriptor.h"

namespace ramvol {

class SystemCallCounter {
 public:
  // Each returns nothing if the kernel refuses. So does the second for a thread that works without
  // system calls, such as a worker of io_uring.
  static std::optional<std::uint64_t> read_tracepoint_id();
  static std::optional<SystemCallCounter> open(std::uint64_t tracepoint_id, pid_t thread_id);

  // Returns nothing once the kernel has stopped counting: the thread has exited, so that its id may
  // be another's, or it has executed a program that may not be traced.
  [[nodiscard]] std::optional<std::uint64_t> read_count() const;

 private:
  struct Unmapper {
    void operator()(void* address) const;
  };

  FileDescriptor event_;
  std::unique_ptr<void, Unmapper> header_page_;  // Without it, poll() always reports a hang-up.
};

}  // namespace ramvol
