#include "os/process_exit.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/perf_event.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>

#include "os/process_stat.h"
#include "os/process_status.h"

namespace ramvol {
namespace {

// Since Linux 6.15, PIDFD_GET_INFO has the wait status of a process that has been reaped.
std::optional<int> find_reaped_status(const FileDescriptor& pidfd) {
  constexpr std::uint64_t kExitMask = 1U << 3;
  struct {
    std::uint64_t mask = kExitMask;
    std::array<std::uint32_t, 13> other_fields{};
    std::int32_t wait_status = 0;
  } info;
  return ioctl(pidfd.get(), _IOWR(0xFF, 11, info), &info) == 0 && (info.mask & kExitMask) != 0
             ? std::optional(info.wait_status)
             : std::nullopt;
}

}  // namespace

// The kernel assigns the lowest free number.
std::optional<FileDescriptor> open_pidfd(pid_t process_id) {
  FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  if (pidfd.is_valid() ? pidfd.get() >= sysconf(_SC_OPEN_MAX) / 4 * 3
                       : errno == EMFILE || errno == ENFILE || errno == ENOMEM) {
    return std::nullopt;
  }
  return pidfd;
}

std::unique_ptr<ExitStartEvent> ExitStartEvent::create(pid_t thread_id) {
  perf_event_attr attributes{.type = PERF_TYPE_SOFTWARE,
                             .size = sizeof(perf_event_attr),
                             .config = PERF_COUNT_SW_DUMMY,
                             .exclude_kernel = 1};
  FileDescriptor event(static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread_id,
                                                /*cpu=*/-1, /*group=*/-1, PERF_FLAG_FD_CLOEXEC)));
  void* page = mmap(nullptr, getpagesize(), PROT_READ, MAP_SHARED, event.get(), 0);
  return page != MAP_FAILED ? std::make_unique<ExitStartEvent>(std::move(event), page) : nullptr;
}

ExitStartEvent::~ExitStartEvent() { munmap(page_, getpagesize()); }

bool has_process_exited(const FileDescriptor& pidfd) {
  pollfd descriptor{pidfd.get(), POLLIN};
  return poll(&descriptor, 1, /*timeout=*/0) > 0;
}

bool was_process_killed(pid_t thread_id, const FileDescriptor& pidfd) {
  const std::optional<ProcessStatus> status = read_process_status(thread_id);
  return (status && status->is_killed) || find_reaped_status(pidfd) == SIGKILL;
}

// The zombie is read first, because it can be reaped meanwhile.
int read_wait_status(pid_t process_id, const FileDescriptor& pidfd) {
  const std::optional<std::int64_t> zombie_status =
      parse_stat_field(read_stat_file(fmt::format("/proc/{}", process_id)), StatField::kExitStatus);
  return find_reaped_status(pidfd).value_or(static_cast<int>(zombie_status.value_or(0)));
}

pid_t find_namespace_init_id(pid_t process_id) {
  const FileDescriptor pid_namespace(
      open(fmt::format("/proc/{}/ns/pid", process_id).c_str(), O_RDONLY | O_CLOEXEC));
  return std::max(ioctl(pid_namespace.get(), _IOR(0xB7, 6, int), 1), 0);  // NS_GET_PID_FROM_PIDNS
}

}  // namespace ramvol
