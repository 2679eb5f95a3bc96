#include "fuse/thread_state.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>
#include <string>
#include <thread>

#include "base/error.h"
#include "fuse/helper_thread.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

constexpr int kMaxYieldCount = 100;
constexpr int kYieldCountBeforeSleep = 4;
constexpr int kMaxStateReadCount = kMaxYieldCount + 100;

// Returns the text of /proc/TID/NAME once it contains `marker`, which it does not while the thread
// is still running. Returns an empty string after a failure.
std::string read_thread_file(pid_t thread_id, std::string_view name, std::string_view marker,
                             bool* is_running = nullptr) {
  static const bool is_usable = is_proc_of_own_namespace();
  if (!is_usable) {
    return {};
  }
  const std::string path = fmt::format("/proc/{}/{}", thread_id, name);
  const FileResult<ThreadDescriptor> file =
      ThreadDescriptor::adopt(syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 2048> buffer{};
  for (int count = 0; file && count < kMaxStateReadCount; ++count) {
    const long length = syscall(SYS_pread64, file->get(), buffer.data(), buffer.size(), 0);
    const std::string_view text(buffer.data(), std::max(length, 0L));
    if (is_running != nullptr) {
      *is_running = text.starts_with("running");
    }
    if (length < 0 || text.find(marker) != text.npos) {
      return std::string(text);
    }
    if (count >= kYieldCountBeforeSleep && text.starts_with("running")) {
      // On Linux 6.1, a yield does not give the CPU to a thread of lower priority.
      std::this_thread::sleep_for(std::chrono::microseconds(count));
    } else if (count < kMaxYieldCount) {
      std::this_thread::yield();
    } else {
      break;
    }
  }
  return {};
}

}  // namespace

std::optional<SystemCall> read_system_call(pid_t thread_id, bool* is_running) {
  std::istringstream text(read_thread_file(thread_id, "syscall", " 0x", is_running));
  SystemCall call;
  text >> call.number >> std::hex;
  for (std::uint64_t& argument : call.arguments) {
    text >> argument;
  }
  text >> call.stack_pointer;
  return text ? std::optional(call) : std::nullopt;
}

std::optional<OpenFileState> read_open_file(pid_t thread_id, int descriptor) {
  std::istringstream text(
      read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor), "pos:"));
  OpenFileState file{.has_lease = text.view().find(" LEASE ") != std::string_view::npos};
  std::string label;
  text >> label >> file.position >> label >> std::oct >> file.flags;
  return text ? std::optional(file) : std::nullopt;
}

std::optional<bool> has_stack_frame(pid_t thread_id, std::string_view text) {
  const std::string stack = read_thread_file(thread_id, "stack", "] fuse_");
  return stack.empty() ? std::nullopt : std::optional(stack.find(text) != stack.npos);
}

}  // namespace ramvol
