#include "raft/leader.h"

#include <algorithm>

#include "base/coverage.h"
#include "raft/latest_renewal.h"
#include "raft/membership.h"

namespace ramvol {

Leader::Leader(RaftState& state)
    : state_(state),
      leadership_id_(state.context.get_generation_base() + ++state.context.leadership_count) {
  state_.is_quorum_overdue = false;
}

bool Leader::can_append(std::size_t piece_count) const {
  const LogStore& log = state_.store.log;
  const std::uint64_t max_pages = state_.context.tuning.max_uncommitted_pages;
  const std::uint64_t pages = log.count_pages(state_.get_commit_index(), log.get_last_index());
  if (no_op_index_ == 0 || transfer_.is_running() || !log.has_space(piece_count) ||
      (state_.store.is_log_pinned() && !state_.can_hold_payload(piece_count))) {
    return false;
  }
  if (piece_count == 0) {
    return pages < max_pages + kMaxBatchBytes / kPageSize * 4;
  }
  // After an election, a follower must store the whole uncommitted log before any of it commits.
  // Leaders on nearly full nodes therefore keep it short, and leave space for each other's entries.
  return pages < std::min(max_pages, state_.store.pages.get_available_count() / 8) &&
         log.has_space(piece_count + kMaxBatchBytes / kPageSize);
}

bool Leader::can_commit() const {
  return replicators_.has_quorum([&](const Replicator& replicator) {
    return replicator.get_progress().takes_entries(state_.context);
  });
}

FollowerSet Leader::get_usable_followers() const {
  FollowerSet followers;
  for (const Replicator& replicator : replicators_) {
    if (replicator.get_member().is_voter() &&
        replicator.get_progress().takes_entries(state_.context)) {
      followers.add_node(replicator.get_member().incarnation);
    }
  }
  return followers;
}

bool Leader::is_quorum_waiting() const {
  return state_.get_commit_index() < state_.store.log.get_last_index() && can_commit() &&
         !replicators_.has_quorum([&](const Replicator& replicator) {
           return replicator.get_progress().is_responsive(state_.context) &&
                  !state_.context.peers.is_backlog_moving(replicator.get_member().incarnation);
         });
}

bool Leader::is_throttled() const {
  return std::ranges::any_of(replicators_, &Replicator::is_throttle_exhausted);
}

bool Leader::must_restart_ttl() const {
  const auto is_reported = [&](bool Progress::* flag) {
    return std::ranges::any_of(replicators_, [&](const Replicator& replicator) {
      return replicator.get_progress().*flag &&
             replicator.get_progress().is_responsive(state_.context);
    });
  };
  return state_.has_unrenewed_reader() || is_reported(&Progress::has_unrenewed_reader) ||
         ((state_.has_time_gap() || is_reported(&Progress::has_time_gap)) &&
          !has_responsive_quorum(!state_.has_time_gap(), std::not_fn(&Progress::has_time_gap)));
}

// A member that kept the gap of its own fault would restart the ttl at the next fault of another.
// Responses from before the round may predate an outage, so they refute nothing.
void Leader::refute_time_gaps() {
  if (gap_round_) {
    const auto is_free_of_gaps = [&](const Progress& progress) {
      return progress.acknowledged_round >= gap_round_->first && !progress.has_time_gap;
    };
    if (has_responsive_quorum(!state_.has_time_gap(), is_free_of_gaps)) {
      mark_rare_branch("raft.refute_time_gap");
      state_.gap_free_time = std::exchange(gap_round_, std::nullopt)->second;
      state_.clear_time_gap(*state_.gap_free_time);
    }
    return;
  }
  const auto reports_gap = [&](const Progress& progress) {
    return progress.has_time_gap && progress.is_responsive(state_.context);
  };
  if (state_.get_log_feature_level() >= kGroupFeatureLevel &&
      (state_.has_time_gap() ||
       std::ranges::any_of(replicators_, reports_gap, &Replicator::get_progress))) {
    gap_round_ = {state_.read_rounds.request_round(), state_.get_group_time()};
  }
}

bool Leader::is_ttl_end_confirmed(std::uint64_t round) const {
  return has_responsive_quorum(!state_.has_time_gap() && !state_.has_ttl_left(),
                               [&](const Progress& progress) {
                                 return progress.acknowledged_round >= round &&
                                        !progress.has_time_gap && !progress.has_ttl_left;
                               });
}

bool Leader::has_responsive_quorum(bool counts_self,
                                   absl::FunctionRef<bool(const Progress&)> predicate) const {
  return state_.get_configuration().has_quorum([&](const Member& member) {
    const auto is_counted = [&](const Progress& progress) {
      return progress.member.replica_id == member.replica_id &&
             progress.is_responsive(state_.context) && predicate(progress);
    };
    return member.replica_id == state_.get_own_id()
               ? counts_self
               : std::ranges::any_of(replicators_, is_counted, &Replicator::get_progress);
  });
}

GroupTime Leader::get_next_stamp() const {
  const LogStore& log = state_.store.log;
  const GroupTime previous_stamp = log.get_last_index() > log.get_base_index()
                                       ? log.get_entry(log.get_last_index()).header.stamp
                                       : state_.store.get_volume_state().applied_stamp;
  return std::max(state_.get_group_time(), previous_stamp);
}

LogIndex Leader::append_entry(EntryHeader header, Bytes body, Bytes payload) {
  header.term = state_.get_term();
  header.stamp = get_next_stamp();
  state_.advance_group_time(header.stamp);  // This node's clock may have stepped back.
  if (is_renewed_at(state_.store, header.writer_term, header.stamp)) {
    header.flags |= EntryHeader::kIsRenewed;
  }
  state_.append_entry(header, body, payload, state_.context.runtime.get_time());
  if (header.kind == EntryKind::kConfiguration) {
    standbys_.clear_selection();
    replicators_.load_members();
    renewals_.record_configuration_change();
  }
  std::ranges::for_each(replicators_, &Replicator::record_append);
  return state_.store.log.get_last_index();
}

bool Leader::is_feature_level_due() const {
  const std::uint32_t feature_level = state_.context.cluster_feature_level;
  return feature_level >= kGroupFeatureLevel && feature_level > state_.get_log_feature_level();
}

// As the no-op of a new group, this entry precedes every entry of a client.
LogIndex Leader::append_feature_level() {
  return append_entry(
      {.argument = state_.context.cluster_feature_level, .kind = EntryKind::kFeatureLevel}, {}, {});
}

// No change starts before this leader's no-op and the previous change are committed.
bool Leader::can_change_configuration() const {
  return is_serving() && state_.is_configuration_applied() && can_append(0);
}

void Leader::reconfigure(std::uint64_t intent_id, std::span<const Member> target) {
  const Configuration& current = state_.get_configuration();
  if (!can_change_configuration() || current.is_joint() || intent_id <= current.intent_id) {
    return;
  }
  if (const auto plan = plan_configuration(current, intent_id, target)) {
    append_entry({.kind = EntryKind::kConfiguration}, get_record_bytes(*plan), {});
  }
}

void Leader::advance_membership() {
  const Configuration& current = state_.get_configuration();
  const bool is_member = current.find_member(state_.get_own_id()) != nullptr;
  if ((is_member && is_target_reached(current)) || !can_change_configuration()) {
    return;
  }
  if (!is_member) {
    transfer_.start_transfer(kNoReplica);
    return;
  }
  if (current.is_joint() && !renewals_.has_informed_voters()) {
    mark_rare_branch("raft.joint_awaits_renewal");
    return;
  }
  const Tuning& tuning = state_.context.tuning;
  const auto is_ready = [&](const Member& member) {
    const Replicator* replicator = replicators_.find_replicator(member.replica_id);
    return replicator == nullptr ||
           (replicator->get_progress().is_current(state_) &&
            replicator->get_progress().get_lag_pages(state_.store.log) <=
                tuning.max_follower_lag_pages + tuning.max_uncommitted_pages);
  };
  // If a voter fails in the joint phase, that lasts until the learner has stored its lag. A rebuild
  // cannot wait for a short one, which a busy writer might never allow.
  const auto is_lagging_learner = [&](const Progress& progress) {
    return !progress.member.is_voter() && progress.is_far_behind(state_);
  };
  if (is_ready_voter_leaving(current, is_ready) &&
      std::ranges::any_of(replicators_, is_lagging_learner, &Replicator::get_progress)) {
    return;
  }
  // No copy log counts in a joint configuration.
  if (!state_.store.is_log_pinned() && can_advance_configuration(current, is_ready)) {
    mark_rare_branch("raft.advance_configuration");
    append_entry({.kind = EntryKind::kConfiguration},
                 get_record_bytes(advance_configuration(current)), {});
  }
}

void Leader::handle_append_response(const RaftMessage& message) {
  Replicator* replicator = replicators_.find_replicator(message.sender_id);
  if (replicator == nullptr) {
    return;
  }
  // A source has applied the member's copy floor, so it is committed. Without this, a leader whose
  // only live follower is copying could never commit, nor become a source for that follower.
  const LogIndex floor_index = get_floor_index(message);
  RAMVOL_CHECK(floor_index <= state_.store.log.get_last_index(), "floor_index={}", floor_index);
  state_.advance_commit_index(floor_index);
  if (const std::optional<LogIndex> unstored_index = replicator->handle_response(message)) {
    check_payload(*unstored_index);
  }
}

void Leader::check_payload(LogIndex index) {
  const LogStore& log = state_.store.log;
  if (index <= log.get_base_index() || log.is_payload_intact(log.get_entry(index))) {
    return;
  }
  mark_rare_branch("raft.corrupt_log_payload");
  const auto can_supply = [&](const Progress& progress) {
    return progress.match_index >= index && progress.is_responsive(state_.context);
  };
  if (index > state_.get_commit_index()) {
    must_step_down_ = has_corrupt_tail_ = true;
  } else if (index > state_.store.copy_log->pinned_index &&
             std::ranges::any_of(replicators_, can_supply, &Replicator::get_progress)) {
    // Only a copy log has that entry, and its voter supplies it only while there is no leader.
    mark_rare_branch("raft.corrupt_pinned_payload");
    must_step_down_ = true;
  } else {
    corrupt_index_ = std::max(corrupt_index_, index);
  }
}

// An entry before the no-op may have been committed by an earlier leader or daemon.
LogIndex Leader::get_last_kept_index() const {
  return no_op_index_ != 0 && (has_corrupt_tail_ || is_memory_short_)
             ? std::max({no_op_index_, quorum_index_, state_.get_commit_index()})
             : state_.store.log.get_last_index();
}

void Leader::handle_renewal_response(const RaftMessage& message) {
  if (Replicator* replicator = replicators_.find_replicator(message.sender_id)) {
    replicator->record_renewal(message.get_body<RenewalMessage>().version);
  }
}

void Leader::handle_read_request(const RaftMessage& message) {
  if (replicators_.find_replicator(message.sender_id) != nullptr) {
    follower_reads_.add_request(message.sender_id, message.read_round);
  }
}

void Leader::handle_relay_refusal() {
  std::ranges::for_each(replicators_, &Replicator::handle_relay_refusal);
}

void Leader::handle_link_event(Incarnation node, LinkEvent event) {
  for (Replicator& replicator : replicators_) {
    if (replicator.get_member().incarnation == node) {
      replicator.handle_link_event(event);
      if (event == LinkEvent::kClosed) {
        transfer_.record_restart();
      } else if (event == LinkEvent::kOpened) {
        renewals_.schedule_broadcast();
      }
    }
  }
}

void Leader::tick(bool is_heartbeat_due) {
  const RaftContext& context = state_.context;
  const Duration now = context.get_running_time();
  for (Replicator& replicator : replicators_) {
    replicator.tick(is_heartbeat_due);
  }
  if (is_heartbeat_due) {
    refute_time_gaps();
    renewals_.schedule_broadcast();
    copy_logs_.schedule_handover_retry();
    if (!can_commit()) {
      copy_logs_.request_copy_logs();
    }
  }
  transfer_.check_timeout();
  if (stall_detector_.check_stall()) {
    transfer_.resign_leadership();
  } else {
    transfer_.transfer_if_slow(stall_detector_.has_overdue_write());
  }
  if (replicators_.has_quorum([&](const Replicator& replicator) {
        return replicator.get_progress().is_responsive(context);
      })) {
    state_.record_contact();
  }
  // The followers of a restarted daemon wait this long for it to reconnect.
  const bool is_reconnecting = context.generation > 1 && now < 2 * context.tuning.election_timeout;
  const auto has_quorum_within = [&](Duration timeout) {
    return is_reconnecting || replicators_.has_quorum([&](const Replicator& replicator) {
      return now - replicator.get_progress().response_time < timeout;
    });
  };
  state_.is_quorum_overdue = !has_quorum_within(context.get_quorum_timeout());
  must_step_down_ |=
      state_.is_quorum_overdue && !has_quorum_within(context.get_step_down_timeout());
}

bool Leader::is_quiet() const {
  return !transfer_.is_running() && !must_step_down_ && !stall_detector_.is_active() &&
         std::ranges::all_of(replicators_, &Replicator::is_quiet);
}

bool Leader::may_become_dormant() const {
  const auto is_settled = [&](const Replicator& replicator) {
    const Progress& progress = replicator.get_progress();
    return replicator.is_steady() && !progress.has_time_gap &&
           progress.match_index == state_.store.log.get_last_index() &&
           state_.context.peers.is_ordered(progress.member.incarnation);
  };
  return is_serving() && is_quiet() && !gap_round_ && !state_.has_time_gap() &&
         !state_.read_rounds.has_unconfirmed_round() &&
         replicators_.begin() != replicators_.end() &&
         is_target_reached(state_.get_configuration()) &&
         std::ranges::all_of(replicators_, is_settled);
}

void Leader::set_response_times(Duration time) {
  for (Replicator& replicator : replicators_) {
    replicator.set_response_time(time);
  }
}

void Leader::schedule_heartbeats() {
  for (Replicator& replicator : replicators_) {
    replicator.tick(/*is_heartbeat_due=*/true);
  }
}

void Leader::advance_commit_index(LogIndex max_index) {
  const LogStore& log = state_.store.log;
  if (state_.store.is_log_pinned()) {
    copy_logs_.update_pin(state_.get_commit_index());
  }
  if (state_.get_commit_index() == log.get_last_index()) {
    return;
  }
  const LogIndex index = copy_logs_.get_quorum_index();
  if (index > state_.get_commit_index() && log.get_term(index) == state_.get_term()) {
    copy_logs_.update_pin(index);
    state_.advance_commit_index(std::min(index, max_index));
    if (std::exchange(quorum_index_, index) < index) {
      standbys_.record_quorum(&Progress::match_index, index, state_.context.runtime.get_time());
    }
  }
}

void Leader::confirm_reads() {
  ReadRounds& rounds = state_.read_rounds;
  // The commit index covers every acknowledged write only once the no-op has committed.
  const LogIndex read_index = state_.get_commit_index();
  if (no_op_index_ == 0 || read_index < no_op_index_) {
    return;
  }
  if (rounds.has_unconfirmed_round()) {
    const std::uint64_t round =
        replicators_.get_quorum_value(&Progress::acknowledged_round, rounds.get_started_round());
    if (rounds.confirm_round(round, read_index)) {
      standbys_.record_quorum(&Progress::acknowledged_round, round,
                              state_.context.runtime.get_time());
    }
  }
  follower_reads_.confirm_requests(state_, replicators_, rounds);
}

void Leader::update_deferrals(bool is_memory_short) {
  const RaftContext& context = state_.context;
  const bool is_steady = standbys_.has_selection() && !is_memory_short && !transfer_.is_running() &&
                         state_.is_configuration_applied() &&
                         std::ranges::all_of(replicators_, &Replicator::is_steady);
  if (is_steady) {
    standbys_.update_hedge_timer(
        std::max(state_.get_commit_index(), quorum_index_) < state_.store.log.get_last_index() ||
            state_.read_rounds.has_unconfirmed_round(),
        context.runtime.get_time());
  }
  // On a congested network a relay would time out, and its entries would be sent twice.
  const bool may_relay = !context.hedge_delay.is_network_slow();
  bool has_deferral = false;
  for (Replicator& replicator : replicators_) {
    has_deferral |=
        replicator.update_deferral(is_steady && standbys_.is_standby(replicator), may_relay);
  }
  if (!has_deferral) {
    standbys_.cancel_hedge();
  }
}

bool Leader::send_messages(bool is_memory_short) {
  is_memory_short_ = is_memory_short;
  if (state_.store.is_copying()) {  // It appends no entry, and so neither commits nor serves.
    copy_logs_.hand_over_leadership();
  } else if (no_op_index_ == 0 && state_.store.log.has_space(0)) {
    no_op_index_ = is_feature_level_due() ? append_feature_level()
                                          : append_entry({.kind = EntryKind::kNoOp}, {}, {});
  } else if (is_feature_level_due() && can_append(0)) {
    mark_rare_branch("raft.raise_feature_level");
    append_feature_level();
  }
  advance_membership();
  confirm_reads();
  state_.read_rounds.start_requested_round();
  update_deferrals(is_memory_short);
  const Replicator* relay = standbys_.find_active_member();
  bool has_sent_all = true;
  // A commit waits for the member that is furthest ahead, even for its committed entries.
  LogIndex urgent_index = state_.get_commit_index() < state_.store.log.get_last_index()
                              ? 0
                              : state_.get_commit_index() + 1;
  for (const Replicator& replicator : replicators_) {
    urgent_index = std::max(urgent_index, replicator.get_streamed_index() + 1);
  }
  for (const bool is_standby : {false, true}) {  // Connections are written in this order.
    for (Replicator& replicator : replicators_) {
      if (standbys_.is_standby(replicator) == is_standby) {
        has_sent_all &= replicator.send_messages(
            relay, urgent_index, [&] { return replicators_.select_copy_source(replicator); });
        urgent_index = std::max(urgent_index, replicator.get_streamed_index() + 1);
      }
    }
  }
  renewals_.send_messages();
  transfer_.send_messages();
  return has_sent_all;
}

LogIndex Leader::get_releasable_index(bool is_memory_short) const {
  LogIndex index = state_.store.get_applied_index();
  for (const Replicator& replicator : replicators_) {
    index = std::min(index, replicator.get_retained_index(is_memory_short).value_or(index));
  }
  return std::max(index, corrupt_index_);
}

}  // namespace ramvol
