#include "raft/standby_selector.h"

#include "base/coverage.h"

namespace ramvol {
namespace {

// After this many quorums all followers get the next message, and the fastest stay off standby.
constexpr int kQuorumsPerSelection = 256;

}  // namespace

const Replicator* StandbySelector::find_active_member() const {
  const auto member = std::ranges::find_if(
      replicators_, [&](const Replicator& replicator) { return !is_standby(replicator); });
  return member != replicators_.end() ? &*member : nullptr;
}

void StandbySelector::clear_selection() {
  standby_ids_.clear();
  remaining_quorum_count_ = 0;
}

void StandbySelector::record_quorum(std::uint64_t Progress::* field, std::uint64_t value,
                                    Time now) {
  hedge_time_ = kNever;
  if (const Time start_time = std::exchange(wait_start_time_, kNever); start_time != kNever) {
    hedge_delay_.record_quorum(now - start_time);
  }
  if (has_selection()) {
    if (--remaining_quorum_count_ == 0) {
      clear_selection();
    }
    return;
  }
  remaining_quorum_count_ = kQuorumsPerSelection;
  for (const Replicator& replicator : replicators_) {
    if (replicator.get_progress().*field < value) {
      standby_ids_.push_back(replicator.get_member().replica_id);
    }
  }
  // More than a quorum may have answered in one poll.
  for (const Replicator& replicator : replicators_) {
    if (!is_standby(replicator) && replicators_.has_quorum([&](const Replicator& other) {
          return &other != &replicator && !is_standby(other);
        })) {
      standby_ids_.push_back(replicator.get_member().replica_id);
    }
  }
}

void StandbySelector::update_hedge_timer(bool is_quorum_awaited, Time now) {
  if (!is_quorum_awaited) {
    hedge_time_ = wait_start_time_ = kNever;
    return;
  }
  wait_start_time_ = std::min(wait_start_time_, now);
  hedge_time_ = wait_start_time_ + hedge_delay_.get_delay();
  if (now >= hedge_time_) {
    mark_rare_branch("raft.hedge");
    clear_selection();
  }
}

}  // namespace ramvol
