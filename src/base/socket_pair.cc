#include "base/socket_pair.h"

#include <sys/socket.h>

#include <array>

#include "base/error.h"

namespace ramvol {

Result<std::pair<FileDescriptor, FileDescriptor>> create_socket_pair() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error("socketpair");
  }
  return std::pair(FileDescriptor(sockets[0]), FileDescriptor(sockets[1]));
}

}  // namespace ramvol
