#include "net/loss_pacer.h"

#include <sys/socket.h>

#include <limits>
#include <utility>

#include "base/bytes.h"
#include "net/boot_clock.h"

namespace ramvol::net {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr std::size_t kMinCheckedBytes = 16 * kKiB;  // An idle connection is rarely checked.
constexpr double kMaxLossFraction = 0.1;
constexpr double kDecreaseFactor = 0.6;
constexpr double kIncreaseFactor = 1.1;
constexpr double kMinBytesPerSecond = 16 * kKiB;
constexpr Duration kRecoveryTime = 5s;  // Without loss for this long, the limit ends.

}  // namespace

void LossPacer::update_rate(int socket, std::size_t byte_count) {
  unchecked_bytes_ += byte_count;
  if (bytes_per_second_ == 0 && unchecked_bytes_ < kMinCheckedBytes) {
    return;
  }
  const Time now = read_boot_clock();
  if (now - check_time_ < kCheckInterval) {
    return;
  }
  unchecked_bytes_ = 0;
  const double seconds = to_seconds(now - std::exchange(check_time_, now));
  const TcpCounters previous = std::exchange(counters_, read_tcp_counters(socket));
  const auto sent_bytes = static_cast<double>(counters_.sent_bytes - previous.sent_bytes);
  const auto lost_bytes =
      static_cast<double>(counters_.retransmitted_bytes - previous.retransmitted_bytes);
  if (lost_bytes > kMaxLossFraction * sent_bytes && previous.sent_bytes > 0) {
    loss_time_ = now;
    const double rate = bytes_per_second_ > 0 ? bytes_per_second_ : sent_bytes / seconds;
    bytes_per_second_ = std::max(kMinBytesPerSecond, kDecreaseFactor * rate);
  } else if (bytes_per_second_ == 0) {
    return;
  } else {
    bytes_per_second_ *= now - loss_time_ < kRecoveryTime ? kIncreaseFactor : 0;
  }
  const std::uint64_t rate = bytes_per_second_ > 0 ? static_cast<std::uint64_t>(bytes_per_second_)
                                                   : std::numeric_limits<std::uint64_t>::max();
  setsockopt(socket, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof(rate));
}

}  // namespace ramvol::net
