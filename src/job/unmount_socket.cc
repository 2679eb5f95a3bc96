#include "job/unmount_socket.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <random>

#include "base/error.h"
#include "base/listener.h"
#include "base/terminal_text.h"
#include "job/mount_directory.h"
#include "os/mount_table.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

// A result is one message: the ErrorCode or 0, and then the text of the error or of a warning.
constexpr std::size_t kMaxUnmountResultBytes = 4096;

Result<dev_t> find_mount_device(const std::filesystem::path& directory) {
  const std::optional<struct statx> status = read_cached_status(AT_FDCWD, directory.c_str());
  if (!status) {
    return make_error(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kInvalidArgument,
                      "directory={}: {}", directory.string(),
                      std::generic_category().message(errno));
  }
  if ((status->stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
    return make_error(ErrorCode::kNotFound, "nothing is mounted on directory={}",
                      directory.string());
  }
  return makedev(status->stx_dev_major, status->stx_dev_minor);
}

std::string get_socket_name_prefix(dev_t device, UnmountAction action) {
  return fmt::format("ramvol-{}/{}/", action == UnmountAction::kPublish ? "publish" : "mount",
                     format_device(device));
}

ucred get_peer_credentials(const FileDescriptor& socket) {
  ucred credentials{.uid = static_cast<uid_t>(-1)};
  socklen_t length = sizeof(credentials);
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &length);
  return credentials;
}

// Returns the options of the ramvol file system with that device number. Only root makes a staged
// directory, whose options name no owner. Its dead stub has the device number of /proc.
std::optional<std::vector<std::string>> find_mount_options(const std::filesystem::path& directory,
                                                           dev_t device) {
  const std::string line = find_mount_table_line("/proc/self", device).value_or("");
  const bool is_volume = find_volume_source(line).has_value();
  if (is_volume && absl::StrContains(line, " - fuse")) {
    return absl::StrSplit(line.substr(line.rfind(' ') + 1), ',');
  }
  if (is_volume || (absl::StrContains(line, " - proc ") && is_dead_mount(directory))) {
    return std::vector<std::string>{"user_id=0"};
  }
  return std::nullopt;
}

bool has_mount_option(const std::vector<std::string>& options, const std::string& option) {
  return std::ranges::find(options, option) != options.end();
}

// Any user can bind a name with the prefix, so only the mount's owner counts.
std::vector<FileDescriptor> connect_to_listeners(dev_t device, UnmountAction action,
                                                 const std::vector<std::string>& options) {
  std::vector<FileDescriptor> sockets;
  std::ifstream file("/proc/net/unix");
  const std::string marker = " @" + get_socket_name_prefix(device, action);
  for (std::string line; std::getline(file, line);) {
    const std::size_t position = line.find(marker);
    if (position == std::string::npos) {
      continue;
    }
    const SocketAddress address = to_abstract_socket_address(line.substr(position + 2));
    FileDescriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (connect(socket.get(), address.get(), address.length) == 0 &&
        has_mount_option(options, fmt::format("user_id={}", get_peer_credentials(socket).uid))) {
      sockets.push_back(std::move(socket));
    }
  }
  return sockets;
}

// Returns nothing if every socket is closed without a result.
std::optional<Result<void>> receive_result(const std::vector<FileDescriptor>& sockets) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(sockets.size());
  for (const FileDescriptor& socket : sockets) {
    descriptors.push_back({.fd = socket.get(), .events = POLLIN});
  }
  while (!descriptors.empty()) {
    poll(descriptors.data(), descriptors.size(), /*timeout=*/-1);
    const auto ready = std::ranges::find_if(descriptors, &pollfd::revents);
    if (ready == descriptors.end()) {
      continue;
    }
    std::array<char, kMaxUnmountResultBytes> message{};
    if (const ssize_t length = recv(ready->fd, message.data(), message.size(), 0); length > 0) {
      const std::string_view text(&message[1], length - 1);
      if (message[0] != 0) {
        return make_error(static_cast<ErrorCode>(message[0]), "{}", text);
      }
      if (!text.empty()) {
        print_warning(text);
      }
      return Result<void>();
    }
    descriptors.erase(ready);
  }
  return std::nullopt;
}

}  // namespace

Result<UnmountListener> UnmountListener::create(dev_t device, UnmountAction action) {
  std::random_device random;
  const SocketAddress address = to_abstract_socket_address(
      fmt::format("{}{:08x}{:08x}", get_socket_name_prefix(device, action), random(), random()));
  UnmountListener self;
  self.listener_.reset(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (bind(self.listener_.get(), address.get(), address.length) != 0 ||
      listen(self.listener_.get(), SOMAXCONN) != 0) {
    return make_system_error("listen for `ramvol unmount`");
  }
  return self;
}

bool UnmountListener::accept_request(bool is_mount_connected) {
  FileDescriptor connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  const ucred peer = get_peer_credentials(connection);
  if (!is_mount_connected || (peer.uid != 0 && peer.uid != geteuid())) {
    return false;
  }
  requester_pid_ = peer.pid;
  connections_.push_back(std::move(connection));
  return true;
}

bool UnmountListener::has_waiting_requester() const {
  return std::ranges::any_of(connections_, [](const FileDescriptor& connection) {
    pollfd descriptor{.fd = connection.get()};  // poll() always reports POLLHUP.
    return poll(&descriptor, 1, /*timeout=*/0) == 0;
  });
}

void UnmountListener::send_result(const Result<void>& result, const std::string& warning) {
  const std::string message = result
                                  ? std::string(1, 0) + warning
                                  : static_cast<char>(result.error().code) + result.error().message;
  for (const FileDescriptor& connection : std::exchange(connections_, {})) {
    send(connection.get(), message.data(), message.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  }
}

Result<void> request_unmount(const std::filesystem::path& directory, UnmountAction action) {
  // Keeps the kernel from giving the device number to a later mount meanwhile.
  const FileDescriptor reference(open(directory.c_str(), O_PATH | O_CLOEXEC));
  const Result<dev_t> device = find_mount_device(directory);
  RAMVOL_RETURN_IF_ERROR(device);
  const std::optional<std::vector<std::string>> options = find_mount_options(directory, *device);
  if (!options) {
    return make_error(ErrorCode::kInvalidArgument, "directory={} is not a mount of a volume",
                      directory.string());
  }
  if (geteuid() != 0 && !has_mount_option(*options, fmt::format("user_id={}", geteuid()))) {
    return make_error(ErrorCode::kPermissionDenied, "another user has mounted directory={}",
                      directory.string());
  }
  // A mount listens before it answers its first request.
  if (!is_dead_mount(directory)) {
    if (std::optional<Result<void>> result =
            receive_result(connect_to_listeners(*device, action, *options))) {
      return std::move(*result);
    }
    if (!is_dead_mount(directory)) {
      RAMVOL_RETURN_IF_ERROR(find_mount_device(directory));  // It may have ended by itself.
      if (action == UnmountAction::kPublish) {
        return make_error(ErrorCode::kInvalidArgument,
                          "directory={} stays mounted: --publish needs a `ramvol mount --cache` or "
                          "`--output` in this network namespace",
                          directory.string());
      }
      return make_error(ErrorCode::kInvalidArgument,
                        "directory={} belongs to `ramvol run` or to a mount "
                        "in another network namespace; send SIGTERM to that process",
                        directory.string());
    }
  }
  RAMVOL_RETURN_IF_ERROR(MountDirectory::open(directory, /*creates_missing=*/false));
  if (action == UnmountAction::kPublish) {
    return make_error(
        ErrorCode::kUnknownOutcome,
        "the process of the mount on directory={} has died, and has published nothing "
        "unless it was publishing then; the mount was removed",
        directory.string());
  }
  if (has_mount_option(*options, "ro")) {
    return {};
  }
  return make_error(ErrorCode::kUnknownOutcome,
                    "the process of the mount on directory={} has died, so changes that it had not "
                    "acknowledged may be missing; the mount was removed",
                    directory.string());
}

}  // namespace ramvol
