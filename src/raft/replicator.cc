#include "raft/replicator.h"

#include <algorithm>

#include "base/coverage.h"
#include "raft/append_sender.h"

namespace ramvol {
namespace {

using Mode = Progress::Mode;

// The log is not kept for a member that was silent for longer. It catches up by copy passes.
constexpr Duration kMaxRetentionTime = 15s;

constexpr int kMaxRejectedStreamsPerTick = 3;

}  // namespace

Replicator::Replicator(const RaftState& state, const Member& member)
    : state_(&state),
      progress_{.member = member, .response_time = state.context.get_running_time()},
      next_index_(state.store.log.get_last_index() + 1),
      link_lag_(state.context.acquire_link_lag_pages(member.incarnation)) {}

bool Replicator::is_throttling() const {
  const Tuning& tuning = state_->context.tuning;
  return throttle_.is_active(progress_, *state_) ||
         (link_lag_.get_total_pages() > tuning.max_link_lag_pages &&
          link_lag_.get_pages() > tuning.max_standby_lag_pages &&
          progress_.is_advancing(state_->context));
}

void Replicator::update_link_lag() {
  const LogIndex match_index = progress_.match_index;
  link_lag_.set_pages(progress_.mode == Mode::kStream
                          ? state_->store.log.count_pages(
                                match_index, std::max(match_index, state_->get_commit_index()))
                          : 0);
}

bool Replicator::is_steady() const {
  return progress_.member.is_voter() && progress_.mode == Mode::kStream && !is_paused_ &&
         progress_.is_current(*state_);
}

bool Replicator::is_quiet() const {
  return progress_.has_responded &&
         (is_deferred_ || progress_.match_index == state_->store.log.get_last_index());
}

std::optional<LogIndex> Replicator::get_retained_index(bool is_memory_short) const {
  const RaftContext& context = state_->context;
  const bool is_copying = progress_.mode == Mode::kCopy;
  const Duration silence = context.get_running_time() - progress_.response_time;
  if (is_memory_short ? is_deferred_ || (!is_copying && progress_.is_advancing(context))
                      : silence < kMaxRetentionTime) {
    return is_copying ? throttle_.get_pass_base_index() : progress_.match_index;
  }
  return std::nullopt;
}

void Replicator::record_append() {
  const LogStore& log = state_->store.log;
  const LogIndex index = log.get_last_index();
  if (progress_.match_index + 1 == index) {  // Until now it had nothing to store.
    progress_.advance_time = state_->context.get_running_time();
  }
  update_link_lag();
  throttle_.record_append(log.count_pages(index - 1, index), is_throttling());
}

std::optional<LogIndex> Replicator::handle_response(const RaftMessage& message) {
  progress_.has_responded = true;
  progress_.response_time = state_->context.get_running_time();
  progress_.is_complete = message.has_flag(RaftMessage::kIsComplete);
  progress_.has_unrenewed_reader = message.has_flag(RaftMessage::kHasUnrenewedReader);
  progress_.has_time_gap = message.has_flag(RaftMessage::kHasTimeGap);
  progress_.has_ttl_left = message.has_flag(RaftMessage::kHasTtlLeft);
  progress_.has_seen_crash_loop = message.has_flag(RaftMessage::kHasSeenCrashLoop);
  progress_.node_delay = get_node_delay(message);
  progress_.acknowledged_round = std::max(progress_.acknowledged_round, message.read_round);
  if (message.has_flag(RaftMessage::kIsCopying)) {
    handle_copy_report(message.get_body<CopyReport>(), message.copied_page_count);
  } else if (message.has_flag(RaftMessage::kIsRejected)) {
    return handle_rejection(message.get_body<AppendRejection>(),
                            message.has_flag(RaftMessage::kCannotStore));
  } else {
    const LogIndex match_index = message.get_body<AppendMatch>().match_index;
    handle_match(match_index);
    if (!message.has_flag(RaftMessage::kHasCopyLog)) {
      progress_.applicable_index = std::max(progress_.applicable_index, match_index);
    }
  }
  update_link_lag();
  return std::nullopt;
}

void Replicator::handle_copy_report(const CopyReport& report, std::uint32_t copied_page_count) {
  // A member that has restarted needs the name of a source again.
  is_heartbeat_due_ |= progress_.mode != Mode::kCopy;
  progress_.mode = Mode::kCopy;
  if (const std::uint32_t page_count =
          throttle_.record_copy_report(report.pass_base_index, copied_page_count)) {
    record_advance(page_count);
  }
}

std::optional<LogIndex> Replicator::handle_rejection(const AppendRejection& rejection,
                                                     bool cannot_store) {
  if (rejection.rejected_index <= progress_.match_index ||
      rejection.rejected_index > state_->store.log.get_last_index()) {
    return std::nullopt;
  }
  // Each resumed stream sends the rest of the log again, and can cause many more rejections.
  if (std::exchange(progress_.mode, Mode::kProbe) == Mode::kStream &&
      ++rejected_stream_count_ > kMaxRejectedStreamsPerTick) {
    mark_rare_branch("raft.pause_after_rejections");
    is_paused_ = true;
  }
  next_index_ = std::max(rejection.probe_index, progress_.match_index) + 1;
  is_paused_ |= cannot_store;
  is_heartbeat_due_ = true;
  return is_paused_ ? std::optional(rejection.rejected_index) : std::nullopt;
}

void Replicator::handle_match(LogIndex match_index) {
  const LogStore& log = state_->store.log;
  RAMVOL_CHECK(match_index <= log.get_last_index(), "match_index={}", match_index);
  if (match_index > progress_.match_index) {
    record_advance(log.count_pages(progress_.match_index, match_index));
    progress_.match_index = match_index;
  }
  if (progress_.mode == Mode::kStream) {
    next_index_ = std::max(next_index_, progress_.match_index + 1);
  } else {
    progress_.mode = progress_.match_index >= log.get_base_index() ? Mode::kStream : Mode::kProbe;
    next_index_ = progress_.match_index + 1;
    is_heartbeat_due_ = true;  // It may have missed a read round or a commit index.
  }
  if (progress_.is_complete && progress_.match_index >= state_->get_commit_index()) {
    throttle_.reset_pass_count();
  }
}

void Replicator::record_advance(std::uint64_t stored_pages) {
  progress_.advance_time = state_->context.get_running_time();
  throttle_.record_stored_pages(stored_pages, state_->context.tuning);
}

void Replicator::handle_link_event(LinkEvent event) {
  progress_.mode = progress_.mode == Mode::kCopy ? Mode::kCopy : Mode::kProbe;
  progress_.has_responded = false;
  is_heartbeat_due_ = event == LinkEvent::kOpened;
}

void Replicator::tick(bool is_heartbeat_due) {
  is_heartbeat_due_ |= is_heartbeat_due;
  is_paused_ = false;
  rejected_stream_count_ = 0;
}

bool Replicator::update_deferral(bool is_standby, bool may_relay) {
  const LogStore& log = state_->store.log;
  const LogIndex match_index = progress_.match_index;
  const bool is_behind = match_index < log.get_last_index() ||
                         progress_.acknowledged_round < state_->read_rounds.get_started_round();
  const bool was_deferred = is_deferred_;
  is_deferred_ = is_standby && is_behind && !flow_.is_waiting && match_index >= read_index_ &&
                 !progress_.is_far_behind(*state_) &&
                 log.count_pages(match_index, std::max(match_index, state_->get_commit_index())) <
                     state_->context.tuning.max_standby_lag_pages;
  // What it got with a heartbeat, it would otherwise acknowledge only with its own.
  is_heartbeat_due_ |= was_deferred && !is_deferred_ && is_behind;
  if (relay_.update_state(progress_, *state_, is_standby && may_relay)) {
    next_index_ = match_index + 1;
  }
  return is_deferred_ || relay_.is_open();
}

Append Replicator::describe_position() const {
  const LogStore& log = state_->store.log;
  return {next_index_ - 1, log.get_term(next_index_ - 1), state_->get_commit_index(),
          log.get_base_index()};
}

RaftMessage Replicator::create_append(const Append& append) const {
  const RaftContext& context = state_->context;
  RaftMessage message = state_->create_message(RaftMessageType::kAppend, progress_.member);
  message.set_body(append);
  message.read_round = state_->read_rounds.get_started_round();
  // Followers keep waiting only for a leader that can still commit.
  if (!state_->is_quorum_overdue &&
      state_->get_time_since_contact() < context.get_quorum_timeout()) {
    message.flags = RaftMessage::kHasQuorum;
  }
  message.flags |= state_->store.is_complete() ? RaftMessage::kIsComplete : 0;
  // A leader that is about to step down must not delay the next election.
  if (context.flow.was_lossy() &&
      (context.flow.is_saturated() ||
       state_->get_time_since_contact() < context.tuning.heartbeat_interval * 3 / 2)) {
    message.flags |= RaftMessage::kIsLossy;
  }
  message.flags |= is_deferred_ ? RaftMessage::kIsIdle : 0;
  if (progress_.has_time_gap && state_->gap_free_time &&
      message.group_time < *state_->gap_free_time + context.tuning.election_timeout) {
    message.flags |= RaftMessage::kRefutesTimeGap;
  }
  return message;
}

// Entries without a payload take no turn. They have a limit too, because each rejection sends the
// rest of the log again.
bool Replicator::acquire_turn(ConnectionId connection_id) {
  const RaftContext& context = state_->context;
  const LogEntry& entry = state_->store.log.get_entry(next_index_);
  if (entry.page_ids.empty()) {
    return context.flow.get_state(connection_id).queued_bytes <
           2 * context.tuning.flow.max_queued_bytes;
  }
  return context.flow.acquire_turn(connection_id, flow_, entry.page_ids.size() * kPageSize);
}

// The larger budget of overdue entries makes a full link drop more packets. That is justified only
// where renewals, or all jobs, wait for the commit. Rounds of renewals wait for the first commit of
// a term, and so for the lag that this member had under the previous leader.
bool Replicator::is_commit_overdue() const {
  const Duration overdue_time = state_->context.tuning.flow.overdue_commit_time;
  if (state_->store.get_volume_state().applied_term != state_->get_term() &&
      progress_.get_lag_age(*state_) > overdue_time) {
    return true;
  }
  return (state_->get_log_feature_level() < kRenewalRoundFeatureLevel ||
          is_root_volume(state_->store.identity->volume_id)) &&
         state_->get_uncommitted_age() > overdue_time;
}

TrafficClass Replicator::select_traffic_class(LogIndex urgent_index) const {
  if (next_index_ < urgent_index) {
    // Every job waits for the root group, whose quorum needs more than one follower. A group's
    // writes also wait for a member that throttles them.
    return is_root_volume(state_->store.identity->volume_id) ||
                   throttle_.is_active(progress_, *state_)
               ? TrafficClass::kFirstReplica
               : TrafficClass::kFurtherReplica;
  }
  return is_commit_overdue() ? TrafficClass::kOverdue : TrafficClass::kFirstReplica;
}

bool Replicator::send_messages(const Replicator* relay, LogIndex urgent_index,
                               CopySourceFinder find_copy_source) {
  if (is_deferred_ && !is_heartbeat_due_) {
    return true;
  }
  flow_.tenant_id = state_->store.tenant_id;
  flow_.traffic_class = select_traffic_class(urgent_index);
  const bool has_sent_all = send_entries(relay);
  if (is_commit_overdue() && progress_.match_index >= state_->get_commit_index()) {
    const RaftContext& context = state_->context;
    context.flow.mark_frames_overdue(context.peers.find_connection(progress_.member.incarnation));
  }
  const bool is_round_due =
      progress_.member.is_voter() && sent_round_ < state_->read_rounds.get_started_round();
  if ((is_heartbeat_due_ || is_round_due) && !is_paused_) {
    send_heartbeat(find_copy_source);
  }
  return has_sent_all;
}

bool Replicator::send_entries(const Replicator* relay) {
  const LogStore& log = state_->store.log;
  LinkTable& peers = state_->context.peers;
  if (progress_.mode == Mode::kStream && next_index_ <= log.get_base_index()) {
    progress_.mode = Mode::kProbe;
    is_heartbeat_due_ = true;
  }
  if (progress_.mode != Mode::kStream || is_paused_ || next_index_ > log.get_last_index() ||
      (relay_.is_open() && relay != nullptr && relay_entries(*relay))) {
    return true;
  }
  const ConnectionId connection_id = peers.acquire_connection(progress_.member);
  if (connection_id == kNoConnection) {
    return true;
  }
  while (next_index_ <= log.get_last_index()) {
    if (!acquire_turn(connection_id)) {
      return false;
    }
    const RaftMessage message = create_append(describe_position());
    next_index_ =
        send_append(*state_, connection_id, message, log.get_last_index(),
                    progress_.match_index + 1 == next_index_ ? &progress_.member : nullptr) +
        1;
    if (peers.is_ordered(progress_.member.incarnation)) {  // It serves as the heartbeat.
      is_heartbeat_due_ = false;
      sent_round_ = message.read_round;
    }
  }
  return true;
}

// Returns false if the next entries are to be sent directly. Entries on the two routes could
// overtake each other, so only one route has any in flight.
bool Replicator::relay_entries(const Replicator& relay) {
  const LogStore& log = state_->store.log;
  const RaftContext& context = state_->context;
  if (!relay_.has_entries_in_flight(progress_)) {
    if (log.count_pages(next_index_ - 1, log.get_last_index()) < context.tuning.min_relay_pages) {
      return false;
    }
    if (progress_.match_index < next_index_ - 1) {
      return true;
    }
    relay_.start_transfer(context.get_running_time());
  }
  if (relay.next_index_ > next_index_) {
    mark_rare_branch("raft.request_relay");
    RelayTarget target{progress_.member, create_append(describe_position())};
    target.append.read_round = 0;
    target.append.flags &= ~RaftMessage::kIsIdle;
    RaftMessage request =
        state_->create_message(RaftMessageType::kRelayRequest, relay.get_member());
    request.set_body(RelayRequest{relay.next_index_ - 1});
    context.flow.send_frame(context.peers.acquire_connection(relay.get_member()),
                            FrameType::kRaftMessage,
                            {get_record_bytes(request), get_record_bytes(target)});
    relay_.record_request(relay.next_index_ - 1);
    next_index_ = relay.next_index_;
  }
  return true;
}

void Replicator::send_heartbeat(CopySourceFinder find_copy_source) {
  const LogStore& log = state_->store.log;
  const LogIndex base_index = log.get_base_index();
  const bool is_streaming = progress_.mode == Mode::kStream;
  if (progress_.mode == Mode::kCopy || next_index_ <= base_index) {
    next_index_ = base_index + 1;
  }
  Append append = describe_position();
  std::uint16_t flags = 0;
  BodyBuffer trailer;
  if (is_streaming && append.previous_index > progress_.match_index &&
      (relay_.has_entries_in_flight(progress_) ||
       !state_->context.peers.is_ordered(progress_.member.incarnation))) {
    append.previous_index = 0;  // It may overtake entries, and every log matches at its start.
    append.previous_term = {};
  } else if (append.previous_index == base_index &&
             (progress_.match_index < base_index || progress_.mode == Mode::kCopy)) {
    const CopySource source = find_copy_source();
    flags = RaftMessage::kHasCopySource;
    append_bytes(trailer, get_record_bytes(source.member));
    append_bytes(trailer, get_record_bytes(source.leader_address));
    if (const auto proxy_address =
            state_->context.peers.find_proxy_address(progress_.member.incarnation)) {
      append_bytes(trailer, get_record_bytes(*proxy_address));
    }
  } else if (is_streaming && progress_.is_current(*state_) &&
             progress_.match_index == log.get_last_index() &&
             !state_->read_rounds.has_unconfirmed_round()) {
    flags = RaftMessage::kIsIdle;
  }
  RaftMessage message = create_append(append);
  message.flags |= flags;
  is_heartbeat_due_ = false;
  sent_round_ = message.read_round;
  state_->send_message(progress_.member, message, trailer);
}

}  // namespace ramvol
