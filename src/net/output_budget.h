// Bounds the sum of the output that waits for token holders. The limit of one connection does not
// suffice, because a token allows many connections.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "auth/resource_account.h"
#include "base/runtime.h"

namespace ramvol::net {

class OutputBudget {
 public:
  // Shorter queues need not be recorded.
  static constexpr std::size_t kMinRecordedBytes = 64 * kKiB;

  // Returns the current length of a connection's output queue, or 0 if it is closed.
  using QueueReader = std::function<std::size_t(ConnectionId)>;

  OutputBudget(std::size_t max_bytes, QueueReader read_queued_bytes)
      : max_bytes_(max_bytes), read_queued_bytes_(std::move(read_queued_bytes)) {}

  // Call it whenever a queue has grown.
  void record_queue(ConnectionId connection_id, AccountId account_id, std::size_t queued_bytes);

  // If the queues exceed max_bytes, returns the connection to close: that with the longest queue,
  // of the account with the largest sum.
  std::optional<ConnectionId> find_excess_connection();

 private:
  struct Queue {
    AccountId account_id{};
    std::size_t queued_bytes = 0;
  };

  void refresh_queues();

  std::size_t max_bytes_;
  QueueReader read_queued_bytes_;
  // Upper bounds: a queue that shrinks or closes is noticed only when the total exceeds max_bytes_.
  absl::flat_hash_map<ConnectionId, Queue> queues_;
  std::size_t total_bytes_ = 0;
};

}  // namespace ramvol::net
