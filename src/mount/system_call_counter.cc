#include "mount/system_call_counter.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/perf_event.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <array>
#include <string>

#include "base/process_stat.h"
#include "mount/mount_users.h"

namespace ramvol {
namespace {

// PF_IO_WORKER, PF_USER_WORKER and PF_KTHREAD.
constexpr std::int64_t kWorkerFlags = 0x10 | 0x4000 | 0x200000;

// Returns an empty string after an error.
std::string read_short_text(int directory, const std::string& path) {
  const FileDescriptor file(openat(directory, path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text{};
  return {text.data(), static_cast<std::size_t>(
                           std::max<ssize_t>(read(file.get(), text.data(), text.size()), 0))};
}

bool is_user_thread(pid_t thread_id) {
  const std::string status =
      read_short_text(AT_FDCWD, fmt::format("/proc/{0}/task/{0}/stat", thread_id));
  return (parse_stat_field(status, StatField::kFlags).value_or(kWorkerFlags) & kWorkerFlags) == 0;
}

}  // namespace

// tracefs need not be mounted anywhere.
std::optional<std::uint64_t> SystemCallCounter::read_tracepoint_id() {
  const FileDescriptor context(fsopen("tracefs", FSOPEN_CLOEXEC));
  fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  const FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  std::uint64_t id = 0;
  return absl::SimpleAtoi(read_short_text(root.get(), "events/raw_syscalls/sys_exit/id"), &id)
             ? std::optional(id)
             : std::nullopt;
}

std::optional<SystemCallCounter> SystemCallCounter::open(std::uint64_t tracepoint_id,
                                                         pid_t thread_id) {
  if (!is_proc_of_own_namespace() || !is_user_thread(thread_id)) {
    return std::nullopt;
  }
  perf_event_attr attributes{
      .type = PERF_TYPE_TRACEPOINT, .size = sizeof(attributes), .config = tracepoint_id};
  SystemCallCounter counter;
  counter.event_.reset(
      static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread_id,
                               /*cpu=*/-1, /*group_fd=*/-1, PERF_FLAG_FD_CLOEXEC)));
  void* page = mmap(nullptr, getpagesize(), PROT_READ, MAP_SHARED, counter.event_.get(), 0);
  if (page == MAP_FAILED) {
    return std::nullopt;
  }
  counter.header_page_.reset(page);
  return counter;
}

std::optional<std::uint64_t> SystemCallCounter::read_count() const {
  pollfd state{.fd = event_.get()};
  std::uint64_t count = 0;
  return poll(&state, 1, /*timeout=*/0) == 0 && read(event_.get(), &count, sizeof(count)) > 0
             ? std::optional(count)
             : std::nullopt;
}

void SystemCallCounter::Unmapper::operator()(void* address) const {
  munmap(address, getpagesize());
}

}  // namespace ramvol
