// Slows a TCP connection that keeps losing packets below TCP's own minimum of a few segments per
// round trip, which hundreds of connections into one slow link exceed together.
#pragma once

#include "base/time.h"
#include "net/tcp_counters.h"

namespace ramvol::net {

class LossPacer {
 public:
  // Call it for each flush of `byte_count` bytes. It sets the socket's SO_MAX_PACING_RATE.
  void update_rate(int socket, std::size_t byte_count);

 private:
  std::size_t unchecked_bytes_ = 0;
  Time check_time_{};
  Time loss_time_{};
  TcpCounters counters_;
  double bytes_per_second_ = 0;  // 0: unlimited.
};

}  // namespace ramvol::net
