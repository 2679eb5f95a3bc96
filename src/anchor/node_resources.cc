#include "anchor/node_resources.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>
#include <thread>

#include "anchor/other_anchors.h"
#include "base/error.h"
#include "base/listener.h"
#include "base/time.h"

namespace ramvol {
namespace {

constexpr Duration kPredecessorTimeout = 2s;
constexpr Duration kRetryInterval = 5ms;

template <typename Acquire>
Result<void> acquire_when_free(FileDescriptor& target, Acquire acquire) {
  for (Duration waited{};; waited += kRetryInterval) {
    Result<FileDescriptor> result = acquire();
    if (result) {
      target = std::move(*result);
      return {};
    }
    if (result.error().code != ErrorCode::kAlreadyExists || waited >= kPredecessorTimeout) {
      return tl::unexpected(result.error());
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// A POSIX record lock, because F_GETLK reports its holder and a child does not inherit it.
Result<FileDescriptor> lock_pid_file(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0644));
  const struct flock lock{.l_type = F_WRLCK};
  if (file.is_valid() && fcntl(file.get(), F_SETLK, &lock) != 0 && errno == EAGAIN) {
    return make_error(ErrorCode::kAlreadyExists, "the anchor with pid={} holds pid_file=\"{}\"",
                      find_anchor_pid(path), path.string());
  }
  if (!file.is_valid() || ftruncate(file.get(), 0) != 0 ||
      dprintf(file.get(), "%d\n", getpid()) < 0) {
    return make_system_error(fmt::format("cannot write pid_file=\"{}\"", path.string()));
  }
  return file;
}

Result<FileDescriptor> create_segment(std::uint64_t size_bytes) {
  FileDescriptor segment(memfd_create(kSegmentFileName, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!segment.is_valid() || ftruncate(segment.get(), static_cast<off_t>(size_bytes)) != 0 ||
      fcntl(segment.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_system_error(fmt::format("cannot create a segment of size_bytes={}", size_bytes));
  }
  return segment;
}

// The segment exists before the check, so of two anchors that start together at least one counts
// the other. Both may then refuse, so each tries again after a random delay. That also waits for a
// predecessor that is exiting.
Result<FileDescriptor> create_segment_within_limits(const AnchorOptions& options,
                                                    const HostSettings& host) {
  constexpr std::uint32_t kMaxDelayMs = 200;
  const auto deadline = std::chrono::steady_clock::now() + kPredecessorTimeout;
  while (true) {
    Result<FileDescriptor> segment = create_segment(options.segment_bytes);
    if (!segment || options.allows_overcommit) {
      return segment;
    }
    const Result<void> check =
        check_shared_limits(host.memory_limits, list_other_anchors(), options.segment_bytes);
    if (check) {
      return segment;
    }
    segment->reset();
    if (std::chrono::steady_clock::now() >= deadline) {
      return tl::unexpected(check.error());
    }
    std::this_thread::sleep_for(1ms * arc4random_uniform(kMaxDelayMs));
  }
}

}  // namespace

Result<NodeResources> create_node_resources(const AnchorOptions& options,
                                            const HostSettings& host) {
  NodeResources resources{.address = options.advertised_address};
  arc4random_buf(&resources.incarnation, sizeof(resources.incarnation));
  if (!options.pid_file.empty()) {
    RAMVOL_RETURN_IF_ERROR(
        acquire_when_free(resources.pid_file, [&] { return lock_pid_file(options.pid_file); }));
  }
  RAMVOL_RETURN_IF_ERROR(acquire_when_free(
      resources.tcp_listener, [&] { return bind_tcp_listener(options.listen_address); }));
  if (resources.address.port == 0) {
    const Result<Address> bound_address = get_bound_address(resources.tcp_listener.get());
    RAMVOL_RETURN_IF_ERROR(bound_address);
    resources.address.port = bound_address->port;
  }
  RAMVOL_RETURN_IF_ERROR(acquire_when_free(resources.unix_listener,
                                           [&] { return bind_unix_listener(resources.address); }));
  Result<FileDescriptor> segment = create_segment_within_limits(options, host);
  RAMVOL_RETURN_IF_ERROR(segment);
  resources.segment = std::move(*segment);
  return resources;
}

pid_t find_anchor_pid(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_RDLCK};
  return fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
}

}  // namespace ramvol
