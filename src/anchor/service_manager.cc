#include "anchor/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstdlib>

#include "base/file_descriptor.h"

namespace ramvol {

Result<void> notify_service_manager(std::string_view state) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) {
    return {};
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t path_bytes =
      std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == '@') {  // An abstract socket.
    address.sun_path[0] = '\0';
  }
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (sendto(sender.get(), state.data(), state.size(), 0, reinterpret_cast<sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + path_bytes) < 0) {
    return make_system_error(fmt::format("cannot send {} to NOTIFY_SOCKET=\"{}\"", state, path));
  }
  return {};
}

}  // namespace ramvol
