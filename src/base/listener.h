// The two listening sockets of a node: TCP, and an abstract Unix socket for clients on its host.
#pragma once

#include <sys/socket.h>

#include <string>

#include "base/address.h"
#include "base/file_descriptor.h"

namespace ramvol {

// An address in the form that bind() and connect() take.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(sockaddr_storage);

  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// An IPv4-mapped address becomes AF_INET, so hosts without IPv6 work.
SocketAddress to_tcp_socket_address(const Address& address);

// `socket_address` must be AF_INET or AF_INET6.
Address to_address(const sockaddr& socket_address);

// `name` has no leading zero byte. One that is too long is cut.
SocketAddress to_abstract_socket_address(std::string_view name);

// Returns the abstract socket name of the node at `node_address`, without the leading zero byte.
std::string get_unix_socket_name(const Address& node_address);
SocketAddress to_unix_socket_address(const Address& node_address);

// Both return a non-blocking, close-on-exec socket. They fail with kAlreadyExists if the address
// is in use. Port 0 selects a free TCP port, which get_bound_address() reports.
Result<FileDescriptor> bind_tcp_listener(const Address& address);
Result<FileDescriptor> bind_unix_listener(const Address& node_address);

// Returns the local address of a TCP socket.
Result<Address> get_bound_address(int descriptor);
Result<Address> get_peer_address(int descriptor);

}  // namespace ramvol
