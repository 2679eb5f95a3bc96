#include "net/output_budget.h"

#include <algorithm>
#include <utility>

namespace ramvol::net {

void OutputBudget::record_queue(ConnectionId connection_id, AccountId account_id,
                                std::size_t queued_bytes) {
  const Queue previous = std::exchange(queues_[connection_id], {account_id, queued_bytes});
  total_bytes_ = total_bytes_ - previous.queued_bytes + queued_bytes;
}

void OutputBudget::refresh_queues() {
  total_bytes_ = 0;
  for (auto& [connection_id, queue] : queues_) {
    queue.queued_bytes = read_queued_bytes_(connection_id);
    total_bytes_ += queue.queued_bytes;
  }
  absl::erase_if(queues_, [](const auto& entry) { return entry.second.queued_bytes == 0; });
}

std::optional<ConnectionId> OutputBudget::find_excess_connection() {
  if (total_bytes_ > max_bytes_) {
    refresh_queues();
  }
  if (total_bytes_ <= max_bytes_) {
    return std::nullopt;
  }
  absl::flat_hash_map<AccountId, std::size_t> account_bytes;
  for (const auto& [connection_id, queue] : queues_) {
    account_bytes[queue.account_id] += queue.queued_bytes;
  }
  const auto get_rank = [&](const auto& entry) {
    return std::pair(account_bytes[entry.second.account_id], entry.second.queued_bytes);
  };
  return std::ranges::max_element(queues_, {}, get_rank)->first;
}

}  // namespace ramvol::net
