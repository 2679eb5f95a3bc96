#include "net/socket.h"

#include <ifaddrs.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>

#include "base/bytes.h"
#include "base/error.h"
#include "base/loopback.h"
#include "net/boot_clock.h"

namespace ramvol::net {
namespace {

// A message with one part and space for one descriptor.
struct DescriptorMessage {
  DescriptorMessage(void* data, std::size_t size) : part{data, size} {}

  iovec part;
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

void set_socket_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

}  // namespace

tl::expected<FileDescriptor, int> connect_socket(const SocketAddress& address, bool is_peer_local) {
  const int family = address.storage.ss_family;
  FileDescriptor descriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) {
    return tl::unexpected(errno);
  }
  configure_socket(descriptor.get(), family, is_peer_local);
  if (family != AF_UNIX) {
    set_keepalive_time(descriptor.get(), kInitialKeepaliveTime);
  }
  if (connect(descriptor.get(), address.get(), address.length) != 0 && errno != EINPROGRESS) {
    return tl::unexpected(errno);
  }
  return descriptor;
}

void configure_socket(int descriptor, int family, bool is_peer_local) {
  if (family == AF_UNIX) {
    // Bytes that the socket does not take cost one more copy. The first call is capped at
    // net.core.wmem_max; the second needs CAP_NET_ADMIN.
    constexpr int kSendBufferBytes = 4 * kMiB;
    set_socket_option(descriptor, SOL_SOCKET, SO_SNDBUF, kSendBufferBytes);
    set_socket_option(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, kSendBufferBytes);
    set_socket_option(descriptor, SOL_SOCKET, SO_OOBINLINE, 1);  // See untrusted_socket.h.
    return;
  }
  // TCP sizes its buffers itself, which setting them would disable.
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  // With few packets in flight, a few losses in a row would otherwise exceed an election timeout.
  set_socket_option(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  if (is_peer_local) {
    // There is no network to protect, and pacing by BBR is slow (journal/design/transport.md).
    constexpr std::string_view kAlgorithm = "reno";  // Every user may select this one.
    setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
  }
  // Frees an idle connection 60 s after its peer has lost power.
  set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_keepalive_time(descriptor, kKeepaliveTime);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, 3);
}

void set_keepalive_time(int descriptor, std::chrono::seconds idle_time) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(idle_time.count()));
}

void disable_linger(int descriptor) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

void enable_delayed_acks(int descriptor) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_QUICKACK, 0);
}

std::vector<Address> list_interface_addresses() {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) {
    return {};  // An address that is wrongly taken as remote only costs speed.
  }
  std::vector<Address> addresses;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* address = entry->ifa_addr;
    if (address != nullptr && (address->sa_family == AF_INET || address->sa_family == AF_INET6)) {
      addresses.push_back(to_address(*address));
    }
  }
  freeifaddrs(interfaces);
  std::erase_if(addresses, is_loopback);
  return addresses;
}

// The kernel compares the user's count with the sender's soft limit. Only it knows that count,
// which includes the descriptors of closed connections and of earlier daemons.
Result<void> send_with_descriptor(int socket, Bytes message, const FileDescriptor& descriptor,
                                  std::size_t max_in_flight_count) {
  DescriptorMessage header(const_cast<std::byte*>(message.data()), message.size());
  cmsghdr* control = CMSG_FIRSTHDR(&header.message);
  control->cmsg_len = CMSG_LEN(sizeof(int));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  const int value = descriptor.get();
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit lower_limit{std::min<rlim_t>(limit.rlim_cur, max_in_flight_count), limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &lower_limit);
  const bool is_sent = sendmsg(socket, &header.message, MSG_NOSIGNAL) > 0;
  setrlimit(RLIMIT_NOFILE, &limit);
  if (is_sent || errno == EPIPE || errno == ECONNRESET) {
    return {};
  }
  if (errno == ETOOMANYREFS) {
    return make_error(ErrorCode::kBusy, "more than max_descriptors_in_flight={} are unread",
                      lower_limit.rlim_cur);
  }
  return make_system_error("cannot send a descriptor");
}

ssize_t receive_with_descriptor(int socket, MutableBytes space, FileDescriptor& descriptor) {
  DescriptorMessage header(space.data(), space.size());
  header.message.msg_controllen = CMSG_LEN(sizeof(int));  // The kernel drops any second one.
  const ssize_t byte_count = recvmsg(socket, &header.message, MSG_CMSG_CLOEXEC);
  const cmsghdr* control = byte_count > 0 ? CMSG_FIRSTHDR(&header.message) : nullptr;
  if (control != nullptr && control->cmsg_type == SCM_RIGHTS) {
    int value = -1;
    std::memcpy(&value, CMSG_DATA(control), sizeof(value));
    descriptor = FileDescriptor(value);
  } else if (byte_count > 0 && (header.message.msg_flags & MSG_CTRUNC) != 0) {
    errno = EMFILE;
    return -1;
  }
  return byte_count;
}

bool LocalAddresses::contains_address(const Address& address) {
  if (is_loopback(address)) {
    return true;
  }
  if (const Time now = read_boot_clock(); now >= expiry_time_) {
    addresses_ = list_interface_addresses();
    expiry_time_ = now + 10s;
  }
  return std::ranges::find(addresses_, address.ip, &Address::ip) != addresses_.end();
}

}  // namespace ramvol::net
