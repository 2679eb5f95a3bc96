#include "raft/leadership_transfer.h"

#include "base/coverage.h"

namespace ramvol {
namespace {

// After one daemon's restart, that of another is likely: a rolling upgrade may be under way.
constexpr Duration kSettleTime = 3s;

// Returns for how long the root leader stays although it is slow. A burst of jobs makes a healthy
// one slow too, and a failover adds to that load. A starved CPU or a link that drops packets can
// fail jobs within seconds, while a queue only delays them.
Duration get_min_root_slow_time(const RaftContext& context) {
  constexpr Duration kMaxCpuDelay = 90ms;     // The controller's time slices stay below it.
  constexpr Duration kMaxQueueDelay = 400ms;  // A handshake then exceeds the timeout of a probe.
  constexpr Duration kBurstTime = 10s;
  constexpr Duration kSaturationTime = 60s;
  const Duration delay = context.delay_meter.get_delay().median;
  if (context.delay_meter.get_tick_delay() < delay / 2) {
    // Only losses lower a budget this far, and they do so seconds before the link is saturated.
    const bool has_losses =
        context.flow.is_congested() &&
        context.flow.get_limit_bytes() <= context.tuning.flow.initial_budget_bytes;
    const bool is_link_failing =
        has_losses || context.flow.is_saturated() || delay >= kMaxQueueDelay;
    return context.root_load == RootLoad::kAfterSilence ? kSaturationTime
           : is_link_failing                            ? 0s
                                                        : kBurstTime;
  }
  return delay >= kMaxCpuDelay                       ? 0s
         : context.root_load == RootLoad::kSaturated ? kSaturationTime
                                                     : kBurstTime;
}

}  // namespace

LeadershipTransfer::LeadershipTransfer(RaftState& state, const ReplicatorSet& replicators)
    : state_(state),
      replicators_(replicators),
      settle_time_(state.context.generation > 1 ? kSettleTime : Duration::zero()) {}

void LeadershipTransfer::start_transfer(ReplicaId successor_id) {
  const Progress* best = nullptr;
  for (const Replicator& replicator : replicators_) {
    const Progress& progress = replicator.get_progress();
    const bool is_candidate = successor_id == kNoReplica
                                  ? (progress.member.flags & Member::kTarget) != 0
                                  : progress.member.replica_id == successor_id;
    if (is_candidate && (progress.member.flags & Member::kVoter) != 0 &&
        progress.is_current(state_) &&
        (best == nullptr || progress.match_index > best->match_index)) {
      best = &progress;
    }
  }
  // After a failed attempt, writes get an election timeout without another one.
  const Duration now = state_.context.get_running_time();
  const Tuning& tuning = state_.context.tuning;
  if (best != nullptr && !is_running() &&
      (deadline_ == Duration::zero() || now >= deadline_ + tuning.election_timeout)) {
    successor_id_ = best->member.replica_id;
    deadline_ = now + tuning.heartbeat_interval;
    has_sent_timeout_now_ = false;
    is_resignation_ = false;
  }
}

void LeadershipTransfer::follow_writer(ReplicaId successor_id) {
  const RaftContext& context = state_.context;
  const auto prevents_transfer = [&](const Progress& progress) {
    return progress.member.replica_id == successor_id
               ? is_much_slower(progress.node_delay, context.delay_meter.get_delay().upper_quartile)
               : progress.is_advancing(context) &&
                     progress.get_lag_pages(state_.store.log) > context.tuning.min_retained_pages;
  };
  if (context.get_running_time() >= settle_time_ &&
      std::ranges::none_of(replicators_, prevents_transfer, &Replicator::get_progress)) {
    start_transfer(successor_id);
  }
}

void LeadershipTransfer::resign_leadership() {
  const Progress* best = nullptr;
  const bool can_elect = state_.get_configuration().has_quorum([&](const Member& member) {
    const auto replicator = std::ranges::find(replicators_, member, &Replicator::get_member);
    if (replicator == replicators_.end() || !member.is_voter() ||
        !replicator->get_progress().is_current(state_)) {
      return false;
    }
    if (best == nullptr || replicator->get_progress().match_index > best->match_index) {
      best = &replicator->get_progress();
    }
    return true;
  });
  const Duration now = state_.context.get_running_time();
  // A voter that is silent here may still reach `best`. If it is down, the campaign can fail.
  const bool may_elect =
      can_elect || (best != nullptr && now >= state_.min_uncertain_resignation_time);
  if (may_elect && now >= state_.min_resignation_time) {
    mark_rare_branch("raft.resign_leadership");

    RaftMessage request = state_.create_message(RaftMessageType::kTimeoutNow, best->member);
    request.flags = RaftMessage::kIsResignation;
    if (state_.send_message(best->member, request) && !can_elect) {
      state_.min_uncertain_resignation_time = now + RaftState::kMinResignationInterval;
    }
  }
}

void LeadershipTransfer::transfer_if_slow(bool has_overdue_write) {
  RaftContext& context = state_.context;
  const Duration delay = context.delay_meter.get_delay().median;
  if (delay < kMinSlowNodeDelay) {
    slow_start_time_.reset();
    return;
  }
  const Duration now = context.get_running_time();
  slow_start_time_ = slow_start_time_.value_or(now);
  if (now < state_.min_resignation_time) {  // The load has made two leaders slow.
    state_.min_resignation_time = now + RaftState::kMinResignationInterval;
    return;
  }
  if (is_root_volume(state_.store.identity->volume_id) &&
      now - *slow_start_time_ < get_min_root_slow_time(context)) {
    return;
  }
  // The writes of this machine would still cross its link, and then come back to this replica.
  // Live readers need the leader too, and may be anywhere.
  if (state_.store.sessions.get_records().empty() &&
      context.delay_meter.get_tick_delay() < std::max(kMinSlowNodeDelay, delay / 2) &&
      context.flow.get_state(writer_connection_id_).is_local) {
    return;
  }
  const Progress* best = nullptr;
  // Otherwise one voter would get all leaderships of this node.
  const auto get_rank = [seed = context.runtime.generate_random()](const Progress& progress) {
    return std::pair(progress.match_index, seed ^ get_value(progress.member.replica_id));
  };
  int faster_count = 0;
  int slow_count = 0;
  for (const Replicator& replicator : replicators_) {
    const Progress& progress = replicator.get_progress();
    if (!progress.member.is_voter() || !progress.is_current(state_)) {
      continue;
    }
    const bool is_faster = is_much_slower(delay, progress.node_delay);
    ++(is_faster ? faster_count : slow_count);
    if (is_faster && (progress.member.flags & Member::kTarget) != 0 &&
        !progress.is_far_behind(state_) &&
        (best == nullptr || get_rank(progress) > get_rank(*best))) {
      best = &progress;
    }
  }
  // One idle voter of the root group is no evidence that its leader is slower than the fleet.
  if (faster_count < std::max(slow_count, 1)) {
    return;
  }
  if (has_overdue_write && slow_count == 0) {
    return resign_leadership();
  }
  if (best == nullptr || is_running()) {
    return;
  }
  start_transfer(best->member.replica_id);
  if (is_running()) {
    mark_rare_branch("raft.slow_leader_transfers");
    is_resignation_ = true;
    // The request can be late, and an entry that overtakes it would make the campaign fail.
    deadline_ = now + 2 * context.tuning.election_timeout;
  }
}

void LeadershipTransfer::record_restart() {
  settle_time_ = state_.context.get_running_time() + kSettleTime;
}

void LeadershipTransfer::check_timeout() {
  if (state_.context.get_running_time() >= deadline_) {
    successor_id_ = kNoReplica;
  }
}

void LeadershipTransfer::send_messages() {
  for (const Replicator& replicator : replicators_) {
    const Member& member = replicator.get_member();
    if (member.replica_id == successor_id_ && !has_sent_timeout_now_ &&
        replicator.get_progress().match_index == state_.store.log.get_last_index()) {
      mark_rare_branch("raft.transfer_leadership");
      RaftMessage request = state_.create_message(RaftMessageType::kTimeoutNow, member);
      request.flags = is_resignation_ ? RaftMessage::kIsResignation : 0;
      has_sent_timeout_now_ = state_.send_message(member, request);
    }
  }
}

}  // namespace ramvol
