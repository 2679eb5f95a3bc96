// Limits the chunks that one node has requested and not received. Those beyond what a link carries
// wait in the network's queues, and foreground writes wait behind them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace ramvol {

class CopyWindow {
 public:
  // Returns the earliest time for another request.
  [[nodiscard]] Time get_open_time() const {
    return requests_.size() < size_ ? Time{}
                                    : requests_[requests_.size() - size_].send_time + kTimeout;
  }

  void add_request(std::uint64_t request_id, Time now) {
    std::erase_if(requests_,
                  [&](const Request& request) { return now >= request.send_time + kTimeout; });
    requests_.push_back({request_id, now});
  }

  // Grows the window by one after a chunk within kTargetLatency, and otherwise shrinks it by one.
  void complete_request(std::uint64_t request_id, std::size_t chunk_bytes, Time now) {
    const auto request = std::ranges::find(requests_, request_id, &Request::request_id);
    if (request != requests_.end()) {
      const std::size_t max_size =
          kMaxBytes / std::clamp(chunk_bytes, kMaxBytes / kMaxSize, kMaxBytes);
      size_ = now - request->send_time <= kTargetLatency ? std::min(size_ + 1, max_size)
                                                         : std::max<std::size_t>(size_ - 1, 1);
      requests_.erase(request);
    }
  }

 private:
  static constexpr Duration kTargetLatency = 10ms;
  // An older request does not count, so a silent source does not stop the other copies.
  static constexpr Duration kTimeout = 50ms;
  static constexpr std::size_t kMaxSize = 16;
  // All requested chunks can arrive in one poll, and a write then waits until they are stored.
  static constexpr std::size_t kMaxBytes = 1 * kMiB;

  struct Request {
    std::uint64_t request_id;
    Time send_time;
  };

  std::vector<Request> requests_;  // The oldest first.
  std::size_t size_ = 1;
};

}  // namespace ramvol
