// Which followers a Leader leaves on standby (journal/standby-follower.md).
//
// A commit or a read round needs only a quorum, and at a low rate each message costs its receiver a
// wake-up. So the voters that a quorum does not need get small entries with the next heartbeat, and
// acknowledge them with their own. They get a large entry once it is committed, so that the writer
// waits for one copy and not two. This only delays messages, so safety does not depend on it.
#include <algorithm>

#include "base/coverage.h"
#include "raft/leader.h"

namespace ramvol {
namespace {

// After this many quorums all followers get the next message, and the fastest stay off standby.
constexpr int kQuorumsPerSelection = 256;

// Hedges add load, so on a busy node or a slow network they wait for this many mean quorum times.
constexpr int kHedgeFactor = 4;
constexpr int kQuorumTimeSampleCount = 16;

}  // namespace

void Leader::clear_standbys() {
  for (Progress& progress : progresses_) {
    progress.is_standby = false;
  }
  quorums_until_selection_ = 0;
}

void Leader::record_quorum(std::uint64_t Progress::* field, std::uint64_t value) {
  hedge_time_ = kNever;
  if (const Time start_time = std::exchange(wait_start_time_, kNever); start_time != kNever) {
    RaftContext& context = state_.context;
    const Duration sample =
        std::min(context.runtime.get_time() - start_time, context.tuning.max_hedge_delay);
    context.mean_quorum_time += (sample - context.mean_quorum_time) / kQuorumTimeSampleCount;
  }
  if (quorums_until_selection_ > 0) {
    if (--quorums_until_selection_ == 0) {
      clear_standbys();
    }
    return;
  }
  quorums_until_selection_ = kQuorumsPerSelection;
  for (Progress& progress : progresses_) {
    progress.is_standby = progress.*field < value;
  }
  for (Progress& progress : progresses_) {  // More than a quorum may have answered in one poll.
    if (!std::exchange(progress.is_standby, true)) {
      progress.is_standby = has_quorum([](const Progress& other) { return !other.is_standby; });
    }
  }
}

bool Leader::is_group_steady() const {
  return successor_id_ == kNoReplica && state_.is_configuration_applied() &&
         std::ranges::all_of(progresses_, [&](const Progress& progress) {
           return progress.member.is_voter() && progress.mode == Progress::Mode::kStream &&
                  !progress.is_paused && progress.is_current(state_);
         });
}

bool Leader::is_hedge_due() {
  if (state_.get_commit_index() == state_.store.log.get_last_index() &&
      !state_.read_rounds.has_unconfirmed_round()) {
    hedge_time_ = wait_start_time_ = kNever;
    return false;
  }
  const RaftContext& context = state_.context;
  const Time now = context.runtime.get_time();
  wait_start_time_ = std::min(wait_start_time_, now);
  hedge_time_ =
      wait_start_time_ + std::clamp(kHedgeFactor * context.mean_quorum_time,
                                    context.tuning.min_hedge_delay, context.tuning.max_hedge_delay);
  return now >= hedge_time_;
}

void Leader::update_deferrals(bool is_memory_short) {
  const LogStore& log = state_.store.log;
  bool may_defer = quorums_until_selection_ > 0 && !is_memory_short && is_group_steady();
  if (may_defer && is_hedge_due()) {
    mark_rare_branch("raft.hedge");
    clear_standbys();
    may_defer = false;
  }
  bool has_deferred_progress = false;
  for (Progress& progress : progresses_) {
    const bool is_behind = progress.match_index < log.get_last_index() ||
                           progress.acknowledged_round < state_.read_rounds.get_started_round();
    const std::uint64_t committed_lag_pages = log.count_pages(
        progress.match_index, std::max(progress.match_index, state_.get_commit_index()));
    const bool was_deferred = progress.is_deferred;
    progress.is_deferred =
        may_defer && progress.is_standby && is_behind && !progress.flow.is_waiting &&
        progress.match_index >= progress.read_index && !progress.is_far_behind(state_) &&
        committed_lag_pages < state_.context.tuning.max_standby_lag_pages;
    // What it got with a heartbeat, it would otherwise acknowledge only with its own.
    progress.is_heartbeat_due |= was_deferred && !progress.is_deferred && is_behind;
    update_relay(progress, may_defer);
    has_deferred_progress |= progress.is_deferred || progress.may_use_relay;
  }
  if (!has_deferred_progress) {
    hedge_time_ = kNever;
  }
}

}  // namespace ramvol
