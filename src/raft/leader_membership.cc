// How a Leader changes the configuration, and hands over its leadership.
#include <algorithm>

#include "base/coverage.h"
#include "raft/leader.h"
#include "raft/membership.h"

namespace ramvol {

void Leader::reconfigure(std::uint64_t intent_id, std::span<const Member> target) {
  const Configuration& current = state_.get_configuration();
  if (!is_serving() || !state_.is_configuration_applied() || current.is_joint() ||
      intent_id <= current.intent_id || !can_append(0)) {
    return;
  }
  if (const auto plan = plan_configuration(current, intent_id, target)) {
    append_entry({.kind = EntryKind::kConfiguration}, get_record_bytes(*plan), {});
  }
}

// No change starts before this leader's no-op and the previous change are committed.
void Leader::advance_membership() {
  const Configuration& current = state_.get_configuration();
  if (!is_serving() || !state_.is_configuration_applied() || !can_append(0)) {
    return;
  }
  const Member* own_member = current.find_member(state_.get_own_id());
  if (own_member == nullptr) {
    transfer_leadership(kNoReplica);
    return;
  }
  if (is_target_reached(current)) {
    return;
  }
  if (!current.is_joint()) {
    const auto is_ready = [&](const Progress& progress) {
      return progress.is_current(state_) && progress.get_lag_pages(state_.store.log) <=
                                                state_.context.tuning.max_follower_lag_pages +
                                                    state_.context.tuning.max_uncommitted_pages;
    };
    const bool are_learners_ready = std::ranges::all_of(progresses_, [&](const Progress& progress) {
      return progress.member.is_voter() || is_ready(progress);
    });
    // The joint configuration must be able to commit with the members that answer now.
    const bool can_commit = advance_configuration(current).has_quorum([&](const Member& member) {
      const Progress* progress = find_progress(member.replica_id);
      return progress == nullptr || is_ready(*progress);
    });
    if (!are_learners_ready || !can_commit) {
      return;
    }
  }
  mark_rare_branch("raft.advance_configuration");
  append_entry({.kind = EntryKind::kConfiguration},
               get_record_bytes(advance_configuration(current)), {});
}

void Leader::transfer_leadership(ReplicaId successor) {
  const Progress* best = nullptr;
  for (const Progress& progress : progresses_) {
    const bool is_candidate = successor == kNoReplica
                                  ? (progress.member.flags & Member::kTarget) != 0
                                  : progress.member.replica_id == successor;
    if (is_candidate && (progress.member.flags & Member::kVoter) != 0 &&
        progress.is_current(state_) &&
        (best == nullptr || progress.match_index > best->match_index)) {
      best = &progress;
    }
  }
  // After a failed attempt, writes get an election timeout without another one.
  const Duration now = state_.context.get_running_time();
  const Tuning& tuning = state_.context.tuning;
  if (best != nullptr && successor_id_ == kNoReplica &&
      (transfer_deadline_ == Duration::zero() ||
       now >= transfer_deadline_ + tuning.election_timeout)) {
    successor_id_ = best->member.replica_id;
    transfer_deadline_ = now + tuning.heartbeat_interval;
    has_sent_timeout_now_ = false;
  }
}

void Leader::follow_writer(ReplicaId successor) {
  const RaftContext& context = state_.context;
  const bool has_lagging_member = std::ranges::any_of(progresses_, [&](const Progress& progress) {
    return progress.member.replica_id != successor && progress.is_advancing(context) &&
           progress.get_lag_pages(state_.store.log) > context.tuning.min_retained_pages;
  });
  if (context.get_running_time() >= settle_time_ && !has_lagging_member) {
    transfer_leadership(successor);
  }
}

void Leader::advance_transfer() {
  const Progress* successor = find_progress(successor_id_);
  if (successor != nullptr && !has_sent_timeout_now_ &&
      successor->match_index == state_.store.log.get_last_index()) {
    mark_rare_branch("raft.transfer_leadership");
    has_sent_timeout_now_ = state_.send_message(
        successor->member, state_.create_message(RaftMessageType::kTimeoutNow, successor->member));
  }
}

}  // namespace ramvol
