#include "os/process_exit.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "os/process_status.h"

namespace ramvol {
namespace {

// Since Linux 6.15, PIDFD_GET_INFO has the wait status of a process that has been reaped.
bool was_reaped_after_sigkill(const FileDescriptor& pidfd) {
  constexpr std::uint64_t kExitMask = 1U << 3;
  struct {
    std::uint64_t mask = kExitMask;
    std::array<std::uint32_t, 13> other_fields{};
    std::int32_t wait_status = 0;
  } info;
  return ioctl(pidfd.get(), _IOWR(0xFF, 11, info), &info) == 0 && (info.mask & kExitMask) != 0 &&
         info.wait_status == SIGKILL;
}

}  // namespace

FileDescriptor open_pidfd(pid_t process_id) {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
}

bool has_process_exited(const FileDescriptor& pidfd) {
  pollfd descriptor{pidfd.get(), POLLIN};
  return poll(&descriptor, 1, /*timeout=*/0) > 0;
}

bool was_process_killed(pid_t thread_id, const FileDescriptor& pidfd) {
  const std::optional<ProcessStatus> status = read_process_status(thread_id);
  return (status && (status->pending_signals & get_signal_mask(SIGKILL)) != 0) ||
         was_reaped_after_sigkill(pidfd);
}

}  // namespace ramvol
