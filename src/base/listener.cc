#include "base/listener.h"

#include <netinet/in.h>
#include <sys/un.h>

#include <cerrno>
#include <climits>
#include <cstring>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::array<std::uint8_t, 12> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

Result<FileDescriptor> bind_listener(const SocketAddress& address, const std::string& name) {
  FileDescriptor listener(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  // The kernel caps the backlog at net.core.somaxconn. Connections wait there for a new daemon.
  if (listener.is_valid() &&
      setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) == 0 &&
      bind(listener.get(), address.get(), address.length) == 0 &&
      listen(listener.get(), INT_MAX) == 0) {
    return listener;
  }
  if (errno == EADDRINUSE) {
    return make_error(ErrorCode::kAlreadyExists,
                      "cannot listen on address={}: another process uses it", name);
  }
  return make_system_error("cannot listen on address=" + name);
}

}  // namespace

SocketAddress to_tcp_socket_address(const Address& address) {
  SocketAddress result;
  if (std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.ip.begin())) {
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&ipv4.sin_addr, &address.ip[kIpv4Prefix.size()], sizeof(ipv4.sin_addr));
    result.length = sizeof(ipv4);
    std::memcpy(&result.storage, &ipv4, sizeof(ipv4));
  } else {
    sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&ipv6.sin6_addr, address.ip.data(), address.ip.size());
    result.length = sizeof(ipv6);
    std::memcpy(&result.storage, &ipv6, sizeof(ipv6));
  }
  return result;
}

Address to_address(const sockaddr& socket_address) {
  Address address;
  if (socket_address.sa_family == AF_INET) {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, &socket_address, sizeof(ipv4));
    std::memcpy(address.ip.data(), kIpv4Prefix.data(), kIpv4Prefix.size());
    std::memcpy(&address.ip[kIpv4Prefix.size()], &ipv4.sin_addr, sizeof(ipv4.sin_addr));
    address.port = ntohs(ipv4.sin_port);
  } else {
    sockaddr_in6 ipv6{};
    std::memcpy(&ipv6, static_cast<const void*>(&socket_address), sizeof(ipv6));
    std::memcpy(address.ip.data(), &ipv6.sin6_addr, address.ip.size());
    address.port = ntohs(ipv6.sin6_port);
  }
  return address;
}

std::string get_unix_socket_name(const Address& node_address) {
  return "ramvol/" + format_address(node_address);
}

SocketAddress to_unix_socket_address(const Address& node_address) {
  return to_abstract_socket_address(get_unix_socket_name(node_address));
}

SocketAddress to_abstract_socket_address(std::string_view name) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  name = name.substr(0, sizeof(unix_address.sun_path) - 1);
  name.copy(&unix_address.sun_path[1], name.size());
  SocketAddress result;
  result.length = offsetof(sockaddr_un, sun_path) + 1 + name.size();
  std::memcpy(&result.storage, &unix_address, sizeof(unix_address));
  return result;
}

Result<FileDescriptor> bind_tcp_listener(const Address& address) {
  return bind_listener(to_tcp_socket_address(address), format_address(address));
}

Result<FileDescriptor> bind_unix_listener(const Address& node_address) {
  return bind_listener(to_unix_socket_address(node_address),
                       "@" + get_unix_socket_name(node_address));
}

Result<Address> get_bound_address(int descriptor) {
  SocketAddress address;
  if (getsockname(descriptor, address.get(), &address.length) != 0) {
    return make_system_error("getsockname");
  }
  return to_address(*address.get());
}

Result<Address> get_peer_address(int descriptor) {
  SocketAddress address;
  if (getpeername(descriptor, address.get(), &address.length) != 0) {
    return make_system_error("getpeername");
  }
  return to_address(*address.get());
}

}  // namespace ramvol
