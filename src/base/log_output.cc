#include "base/log_output.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

#include "base/file_descriptor.h"

namespace ramvol {
namespace {

ssize_t write_available(std::string_view text) {
  struct stat status{};
  if (fstat(STDERR_FILENO, &status) != 0 || S_ISREG(status.st_mode)) {
    return write(STDERR_FILENO, text.data(), text.size());
  }
  if (S_ISSOCK(status.st_mode)) {
    return send(STDERR_FILENO, text.data(), text.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  }
  const FileDescriptor output(
      open("/proc/self/fd/2", O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  if (output.is_valid()) {
    return write(output.get(), text.data(), text.size());
  }
  // Another user's pipe cannot be opened. It has this much space unless another writer comes first.
  pollfd descriptor{.fd = STDERR_FILENO, .events = POLLOUT};
  return poll(&descriptor, 1, /*timeout=*/0) == 1
             ? write(STDERR_FILENO, text.data(), std::min<std::size_t>(text.size(), PIPE_BUF))
             : 0;
}

}  // namespace

std::size_t write_stderr_nonblocking(std::string_view text) {
  const int errno_value = errno;
  const ssize_t length = write_available(text);
  errno = errno_value;
  return std::max<ssize_t>(length, 0);
}

}  // namespace ramvol
