#include "net/tcp_counters.h"

// glibc's tcp_info lacks these fields, and its header conflicts with this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace ramvol::net {

TcpCounters read_tcp_counters(int descriptor) {
  constexpr int kSynSentState = 2;  // TCP_SYN_SENT of glibc.
  tcp_info info{};
  socklen_t length = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length);
  return {info.tcpi_bytes_received, info.tcpi_bytes_acked, info.tcpi_notsent_bytes > 0,
          info.tcpi_state == kSynSentState,
          info.tcpi_ca_state >= TCP_CA_Recovery || info.tcpi_probes > 0};
}

}  // namespace ramvol::net
