#include "nbd/socket_file.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <cstring>
#include <random>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxPathBytes = sizeof(sockaddr_un::sun_path) - 1;

// Calls bind() or connect() with the address `path`.
int call_with_address(int (*function)(int, const sockaddr*, socklen_t), int descriptor,
                      const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, kMaxPathBytes);
  return function(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

bool is_stale_socket(const std::filesystem::path& path) {
  const FileDescriptor probe(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  return call_with_address(connect, probe.get(), path) != 0 && errno == ECONNREFUSED;
}

std::filesystem::path get_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

tl::unexpected<Error> make_path_error(const std::filesystem::path& path) {
  const int errno_value = errno;
  return make_error(errno_value == EEXIST ? ErrorCode::kAlreadyExists : ErrorCode::kInvalidArgument,
                    "cannot create socket={:?}: {}", path.string(), std::strerror(errno_value));
}

}  // namespace

Result<void> SocketFile::prepare_path(const std::filesystem::path& path) {
  if (path.empty() || path.native().size() > kMaxPathBytes) {
    return make_error(ErrorCode::kInvalidArgument, "socket={:?} must have 1 to {} bytes",
                      path.string(), kMaxPathBytes);
  }
  if (access((get_directory(path) / ".").c_str(), W_OK | X_OK) != 0) {
    return make_path_error(path);
  }
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) {
    return {};
  }
  if (!S_ISSOCK(status.st_mode) || !is_stale_socket(path)) {
    return make_error(ErrorCode::kAlreadyExists, "socket={:?} {}; choose another path",
                      path.string(), S_ISSOCK(status.st_mode) ? "is in use" : "is not a socket");
  }
  if (unlink(path.c_str()) != 0) {
    return make_path_error(path);
  }
  return {};
}

Result<SocketFile> SocketFile::create(const std::filesystem::path& path) {
  Result<SocketFile> file = SocketFile();
  file->path_ = path;
  file->listener.reset(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int descriptor = file->listener.get();
  if (descriptor < 0 || fchmod(descriptor, S_IRUSR | S_IWUSR) != 0) {  // bind() uses this mode.
    return make_path_error(path);
  }
  // bind() creates the file before listen() can be called, so it gets a temporary name. The
  // descriptor of the directory keeps that name within kMaxPathBytes.
  const FileDescriptor directory(open(get_directory(path).c_str(), O_PATH | O_CLOEXEC));
  const std::string temporary_path =
      fmt::format("/proc/self/fd/{}/.ramvol-{:08x}", directory.get(), std::random_device()());
  if (!directory.is_valid() || call_with_address(bind, descriptor, temporary_path) != 0) {
    return make_path_error(path);
  }
  if (listen(descriptor, SOMAXCONN) != 0 || lstat(temporary_path.c_str(), &file->status_) != 0 ||
      link(temporary_path.c_str(), path.c_str()) != 0) {
    file = make_path_error(path);
  }
  unlink(temporary_path.c_str());
  return file;
}

void SocketFile::remove_path() const {
  struct stat status{};
  if (lstat(path_.c_str(), &status) == 0 && status.st_dev == status_.st_dev &&
      status.st_ino == status_.st_ino) {
    unlink(path_.c_str());
  }
}

}  // namespace ramvol
