#include "mount/path_call_tracker.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <utility>

namespace ramvol {
namespace {

// An inspection with its two wake-ups takes about a third of this.
constexpr Duration kMinSharedConfirmationDuration = 200us;
// A score counts the confirmations, because a few long ones on a busy CPU would raise an average.
constexpr int kMinSlownessScore = 8;
constexpr int kMaxSlownessScore = 16;
// A longer inspection waits for a lock of the caller, whose holder may need this request's reply.
constexpr Duration kInspectionTimeout = 10ms;
constexpr std::size_t kMaxTrackedThreadCount = 1024;

struct PathArgument {
  int directory = AT_FDCWD;
  std::uint64_t address = 0;
};

// Returns the path that the call resolves first. openat2() is absent, because its flags can change
// where an absolute path starts.
std::optional<PathArgument> find_path_argument(const SystemCall& call) {
  const auto& arguments = call.arguments;
  switch (call.number) {
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_fchmodat:
    case SYS_fchownat:
    case SYS_linkat:
    case SYS_mkdirat:
    case SYS_newfstatat:
    case SYS_openat:
    case SYS_readlinkat:
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_statx:
    case SYS_unlinkat:
    case SYS_utimensat:
      return PathArgument{static_cast<int>(arguments[0]), arguments[1]};
    case SYS_symlinkat:
      return PathArgument{static_cast<int>(arguments[1]), arguments[2]};
#ifdef SYS_open  // Only older architectures have these.
    case SYS_symlink:
      return PathArgument{.address = arguments[1]};
    case SYS_access:
    case SYS_chmod:
    case SYS_link:
    case SYS_lstat:
    case SYS_mkdir:
    case SYS_open:
    case SYS_readlink:
    case SYS_rename:
    case SYS_rmdir:
    case SYS_stat:
    case SYS_unlink:
#endif
    case SYS_chdir:
    case SYS_execve:
      return PathArgument{.address = arguments[0]};
    default:
      return std::nullopt;
  }
}

// Returns an empty string after a failure. Reads no page beyond the end of the path.
std::string read_remote_path(pid_t thread_id, std::uint64_t address) {
  constexpr std::size_t kChunkBytes = 512;  // Divides the size of a page.
  std::string path;
  while (path.size() < PATH_MAX) {
    std::array<char, kChunkBytes> buffer{};
    const std::uint64_t chunk_address = address + path.size();
    const iovec destination{buffer.data(), kChunkBytes - chunk_address % kChunkBytes};
    const iovec source{std::bit_cast<void*>(chunk_address), destination.iov_len};
    if (process_vm_readv(thread_id, &destination, 1, &source, 1, 0) <= 0) {
      break;
    }
    const std::string_view chunk(buffer.data(), destination.iov_len);
    const std::size_t end = chunk.find('\0');
    path += chunk.substr(0, end);
    if (end != chunk.npos) {
      return path;
    }
  }
  return {};
}

// The directory of tasks has two links, and one more for each thread.
bool is_only_thread(pid_t thread_id) {
  struct stat status{};
  return stat(fmt::format("/proc/{}/task", thread_id).c_str(), &status) == 0 &&
         status.st_nlink == 3;
}

// Returns 0 for a directory on another device, and for a working directory that another thread may
// have changed since the call began. With AT_STATX_DONT_SYNC the kernel sends no request.
InodeId read_directory_id(pid_t thread_id, int descriptor, dev_t device) {
  if (descriptor == AT_FDCWD && !is_only_thread(thread_id)) {
    return 0;
  }
  const std::string link = descriptor == AT_FDCWD
                               ? fmt::format("/proc/{}/cwd", thread_id)
                               : fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
  struct statx status{};
  const bool is_on_device =
      statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
      makedev(status.stx_dev_major, status.stx_dev_minor) == device;
  return is_on_device ? status.stx_ino : 0;
}

}  // namespace

PathCallTracker::~PathCallTracker() {
  if (thread_) {
    affinity_.remove_companion(thread_->get_thread_id());
  }
}

// The kernel searches the root only for a path with a name after the mount point.
// Any other absolute path can enter the mount through a link in /proc, at any directory. A worker
// of io_uring has no stack pointer, and shows the other registers of the thread that created it.
std::optional<PathCallTracker::PathCall> PathCallTracker::read_path_call(pid_t thread_id) const {
  const std::optional<SystemCall> system_call = read_system_call(thread_id);
  const std::optional<PathArgument> argument = system_call && system_call->stack_pointer != 0
                                                   ? find_path_argument(*system_call)
                                                   : std::nullopt;
  if (!argument) {
    return std::nullopt;
  }
  PathCall call{*system_call, read_remote_path(thread_id, argument->address)};
  if (call.path.starts_with(directory_ + '/') &&
      call.path.find_first_not_of('/', directory_.size()) != std::string::npos) {
    call.start_id = kRootInodeId;
  } else if (!call.path.empty() && !call.path.starts_with('/')) {
    call.start_id = read_directory_id(thread_id, argument->directory, device_);
  }
  return call.start_id == 0 ? std::nullopt : std::optional(std::move(call));
}

void PathCallTracker::classify_request(pid_t thread_id, InodeId inode_id, Handler handler) {
  if (slowness_score_ < kMinSlownessScore || thread_id == 0 || is_stopped_ || is_inspection_late_ ||
      !start_thread()) {
    handler(/*has_confirmed=*/false);
    return;
  }
  requests_.push_back(
      {thread_id, inode_id, std::move(handler), loop_.get_time() + kInspectionTimeout});
  inspect_first_request();
}

void PathCallTracker::record_confirmation(Duration duration) {
  const int change = duration >= kMinSharedConfirmationDuration ? 1 : -1;
  slowness_score_ = std::clamp(slowness_score_ + change, 0, kMaxSlownessScore);
}

// It fails at the limit on processes, and each request is then confirmed.
bool PathCallTracker::start_thread() {
  if (!thread_) {
    if (FileResult<std::unique_ptr<HelperThread>> thread = HelperThread::start(loop_, {})) {
      thread_ = std::move(*thread);
      affinity_.add_companion(thread_->get_thread_id());
    }
  }
  return thread_ != nullptr;
}

void PathCallTracker::inspect_first_request() {
  if (requests_.empty() || !thread_->is_idle()) {
    return;
  }
  thread_->submit_task(
      [this, thread_id = requests_.front().thread_id] {
        inspected_call_ = read_path_call(thread_id);
        return 0;
      },
      [this](int /*error*/) {
        if (!std::exchange(is_inspection_late_, false)) {
          complete_first_request(std::move(inspected_call_));
        }
      });
}

void PathCallTracker::complete_first_request(std::optional<PathCall> call) {
  const Request request = std::move(requests_.front());
  requests_.pop_front();
  bool has_confirmed = false;
  const auto entry = calls_.find(request.thread_id);
  if (!call) {
    calls_.erase(request.thread_id);
  } else if (entry != calls_.end() && entry->second.call == *call) {
    has_confirmed = entry->second.has_begun_at_start && request.inode_id != call->start_id;
  } else {
    if (calls_.size() >= kMaxTrackedThreadCount) {
      calls_.clear();  // Most of those threads have exited.
    }
    const bool has_begun_at_start = request.inode_id == call->start_id;
    calls_[request.thread_id] = {std::move(*call), has_begun_at_start};
  }
  request.handler(has_confirmed);
}

Time PathCallTracker::poll() {
  if (!thread_) {
    return kNever;
  }
  thread_->poll();
  if (!requests_.empty() && (is_stopped_ || loop_.get_time() >= requests_.front().deadline)) {
    is_inspection_late_ = !thread_->is_idle();
    for (const Request& request : std::exchange(requests_, {})) {
      request.handler(/*has_confirmed=*/false);
    }
  }
  inspect_first_request();
  return requests_.empty() ? kNever : requests_.front().deadline;
}

bool PathCallTracker::stop() {
  is_stopped_ = true;
  poll();
  return !thread_ || thread_->is_idle();
}

}  // namespace ramvol
