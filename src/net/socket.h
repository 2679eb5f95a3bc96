// Creation and options of connection sockets, and the addresses of this host.
#pragma once

#include <tl/expected.hpp>
#include <vector>

#include "base/bytes.h"
#include "base/listener.h"
#include "base/time.h"

namespace ramvol::net {

// Starts a non-blocking connect. The error is an errno value.
tl::expected<FileDescriptor, int> connect_socket(const SocketAddress& address, bool is_peer_local);

// Sets the options of a connection. `family` is AF_UNIX, AF_INET or AF_INET6.
void configure_socket(int descriptor, int family, bool is_peer_local);

// The kernel probes the peer's kernel after each `idle_time` without a packet from it.
void set_keepalive_time(int descriptor, std::chrono::seconds idle_time);
inline constexpr std::chrono::seconds kKeepaliveTime = 30s;
// Of an outbound connection until its first frame. It may have no unacknowledged byte that could
// tell a path which has just broken from a busy daemon.
inline constexpr std::chrono::seconds kInitialKeepaliveTime = 1s;

// Makes close() discard the unacknowledged bytes, and reset the connection.
void disable_linger(int descriptor);

// Lasts until the next ACK that has waited for output in vain.
void enable_delayed_acks(int descriptor);

// Returns the addresses of this machine's interfaces, except loopback ones.
std::vector<Address> list_interface_addresses();

// Sends a short `message` over a Unix socket. Fails if the receivers of all processes of this user
// have more than `max_in_flight_count` descriptors to read, unless the user is root. Lowers
// RLIMIT_NOFILE meanwhile, so no other thread should be opening a file. A closed peer is no error:
// the next read reports it, as if it had closed just after this call.
Result<void> send_with_descriptor(int socket, Bytes message, const FileDescriptor& descriptor,
                                  std::size_t max_in_flight_count);

// Like recv(), and sets `descriptor` if one came with the bytes. Fails with EMFILE if it was
// dropped.
ssize_t receive_with_descriptor(int socket, MutableBytes space, FileDescriptor& descriptor);

class LocalAddresses {
 public:
  // True for all loopback addresses, and for those that an interface had in the last 10 s.
  bool contains_address(const Address& address);

 private:
  std::vector<Address> addresses_;
  Time expiry_time_{};
};

}  // namespace ramvol::net
