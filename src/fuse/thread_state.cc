#include "fuse/thread_state.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <charconv>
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

// Removes `prefix` and the number after it from the start of `text`. Returns false if either is
// missing.
template <typename Integer>
bool consume_number(std::string_view& text, std::string_view prefix, int base, Integer& value) {
  if (!text.starts_with(prefix)) {
    return false;
  }
  const auto [end, error] = std::from_chars(text.begin() + prefix.size(), text.end(), value, base);
  text = {end, text.end()};
  return error == std::errc();
}

}  // namespace

std::optional<SystemCall> read_system_call(pid_t thread_id, bool* is_running) {
  const std::string contents = read_thread_file(thread_id, "syscall", " 0x", is_running);
  std::string_view text = contents;
  const auto consume_register = [&text](std::uint64_t& value) {
    return consume_number(text, " 0x", /*base=*/16, value);
  };
  SystemCall call;
  return consume_number(text, "", /*base=*/10, call.number) &&
                 std::ranges::all_of(call.arguments, consume_register) &&
                 consume_register(call.stack_pointer)
             ? std::optional(call)
             : std::nullopt;
}

std::vector<iovec> read_write_buffers(pid_t thread_id, const SystemCall& call) {
  const iovec argument{std::bit_cast<void*>(call.arguments[1]), call.arguments[2]};
  std::vector<iovec> buffers;
  if (call.number == SYS_write || call.number == SYS_pwrite64) {
    buffers = {argument};
  } else if (call.number == SYS_writev || call.number == SYS_pwritev ||
             call.number == SYS_pwritev2) {
    buffers.resize(std::min<std::size_t>(argument.iov_len, UIO_MAXIOV));
    const iovec destination{buffers.data(), buffers.size() * sizeof(iovec)};
    const iovec source{argument.iov_base, destination.iov_len};
    process_vm_readv(thread_id, &destination, 1, &source, 1, 0);  // Else they stay empty.
  }
  return buffers;
}

std::optional<OpenFileState> read_open_file(pid_t thread_id, int descriptor) {
  const std::string contents =
      read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor), "pos:");
  std::string_view text = contents;
  OpenFileState file{.has_lease = text.find(" LEASE ") != std::string_view::npos};
  return consume_number(text, "pos:\t", /*base=*/10, file.position) &&
                 consume_number(text, "\nflags:\t", /*base=*/8, file.flags)
             ? std::optional(file)
             : std::nullopt;
}

std::optional<bool> has_stack_frame(pid_t thread_id, std::string_view text) {
  const std::string stack = read_thread_file(thread_id, "stack", "] fuse_");
  return stack.empty() ? std::nullopt : std::optional(stack.find(text) != stack.npos);
}

}  // namespace ramvol
