#include "raft/follower.h"

#include "base/coverage.h"
#include "raft/append_sender.h"
#include "raft/copy_log.h"

namespace ramvol {
namespace {

// A rolling upgrade restarts a daemon once, and a rollback twice.
constexpr int kMinCrashLoopRestarts = 3;
constexpr Duration kMaxCrashLoopInterval = 3s;

}  // namespace

// A round starts with the generation of its daemon.
void Follower::record_leader_round(std::uint64_t round) {
  if (leader_round_ != 0 &&
      round >> RaftContext::kGenerationShift > leader_round_ >> RaftContext::kGenerationShift) {
    leader_restart_count_ = count_leader_restarts() + 1;
    leader_restart_time_ = state_.context.get_running_time();
  }
  leader_round_ = std::max(leader_round_, round);
}

int Follower::count_leader_restarts() const {
  return state_.context.get_running_time() - leader_restart_time_ < kMaxCrashLoopInterval
             ? leader_restart_count_
             : 0;
}

void Follower::handle_append(const RaftMessage& message, Bytes trailer, Bytes payload) {
  record_leader_round(message.read_round);
  if (message.has_flag(RaftMessage::kHasCopySource)) {
    copy_source_ = consume_record<Member>(trailer);
    leader_.address = consume_record<Address>(trailer).value_or(leader_.address);
    proxy_address_ = consume_record<Address>(trailer);
  }
  if (message.has_flag(RaftMessage::kIsComplete)) {
    unpin_log(state_);
  }
  const auto append = message.get_body<Append>();
  if (message.has_flag(RaftMessage::kHasCopySource)) {
    drop_outdated_copy_log(state_, append.previous_index, append.previous_term);
  }
  if (!state_.store.takes_entries()) {
    is_response_due_ = true;
    return;
  }
  if (!state_.has_entry(append.previous_index, append.previous_term)) {
    handle_mismatch(append.previous_index, message.has_flag(RaftMessage::kHasCopySource));
    return;
  }
  matched_index_ = std::max(matched_index_, append.previous_index);
  leader_commit_index_ = append.commit_index;
  const bool has_stored_all = !message.has_flag(RaftMessage::kHasEntry) ||
                              store_entries(append.previous_index, trailer, payload);
  commit_matched_entries(append.commit_index);
  if (!has_stored_all) {
    return;
  }
  is_response_due_ |= !message.has_flag(RaftMessage::kIsIdle);
  idle_response_count_ = 2;
}

void Follower::handle_copy_log_start(const RaftMessage& message, Bytes trailer) {
  if (const std::optional<Configuration> configuration = consume_configuration(trailer)) {
    start_copy_log(state_, message.get_body<Append>(), *configuration);
    is_response_due_ = true;
  }
}

// One append permits two responses, so that drift between the two timers leaves no gap.
void Follower::handle_heartbeat_tick() {
  is_read_retry_due_ = true;
  if (idle_response_count_ > 0) {
    --idle_response_count_;
    is_response_due_ = true;
  }
}

void Follower::handle_mismatch(LogIndex previous_index, bool has_copy_source) {
  ReplicaStore& store = state_.store;
  if (!has_copy_source) {
    const LogIndex last_index = store.log.get_last_index();
    reject_append(previous_index,
                  previous_index > last_index ? last_index : state_.get_commit_index(), 0);
    return;
  }
  // The leader's log starts at a committed entry that this log lacks. So nothing that this replica
  // has acknowledged at or after that index can commit, and a copy from there on loses nothing.
  mark_rare_branch("raft.start_copy");
  store.copy_state.update([&](CopyState& copy) {
    copy = {.floor_index = std::max(copy.floor_index, previous_index), .is_copying = 1};
  });
  // The copy also replaces the effects of a partly applied entry.
  store.apply_state.update([](ApplyState& state) { state.operation_cursor = 0; });
  store.commit();
  is_response_due_ = true;
}

// Rejects the first entry that it cannot store, and then returns false.
bool Follower::store_entries(LogIndex previous_index, Bytes trailer, Bytes payload) {
  const Time now = state_.context.runtime.get_time();
  for (LogIndex index = previous_index + 1; !trailer.empty(); ++index) {
    const auto entry = consume_record<AppendedEntry>(trailer);
    if (!entry || entry->body_bytes > trailer.size() || entry->payload_bytes > payload.size() ||
        !store_entry(index, entry->header, trailer.first(entry->body_bytes),
                     payload.first(entry->payload_bytes), now - entry->age)) {
      is_response_due_ |= index > previous_index + 1;
      reject_append(index, index - 1, RaftMessage::kCannotStore);
      return false;
    }
    trailer = trailer.subspan(entry->body_bytes);
    payload = payload.subspan(entry->payload_bytes);
    matched_index_ = std::max(matched_index_, index);
  }
  return true;
}

bool Follower::store_entry(LogIndex index, const EntryHeader& header, Bytes body, Bytes payload,
                           Time local_time) {
  if (!is_valid_entry(header, body, payload.size())) {
    return false;
  }
  if (state_.has_entry(index, header.term)) {
    return true;
  }
  const BatchView batch(body, header.operation_count);
  if (!state_.store.verify_payload(batch, payload)) {
    mark_rare_branch("raft.bad_payload");
    return false;
  }
  if (index <= state_.store.log.get_last_index()) {
    mark_rare_branch("raft.truncate_conflict");
    state_.truncate_after(index - 1);
  }
  if (!state_.store.log.has_space(batch.get_piece_count()) ||
      (state_.store.has_copy_log() && !state_.can_hold_payload(batch.get_piece_count())) ||
      !acquire_backlog_turn(index, header.term, batch.get_piece_count())) {
    mark_rare_branch("raft.follower_full");
    return false;
  }
  state_.append_entry(header, body, payload, local_time);
  return true;
}

bool Follower::acquire_backlog_turn(LogIndex index, RaftTerm term, std::size_t piece_count) const {
  RaftContext& context = state_.context;
  const ReplicaStore& store = state_.store;
  if (term == state_.get_term() || index <= leader_commit_index_) {
    context.backlog_gate.release_turn(store.identity->volume_id);
    return true;
  }
  const Tuning& tuning = context.tuning;
  return store.pages.get_available_count() > 2 * tuning.max_uncommitted_pages ||
         store.log.count_pages(state_.get_commit_index(), index - 1) + piece_count <=
             tuning.min_retained_pages ||
         context.backlog_gate.acquire_turn(store.identity->volume_id, context.get_running_time());
}

// The copy floor was applied by a source, so it is committed even if the leader does not know yet.
void Follower::commit_matched_entries(LogIndex leader_commit_index) {
  const LogIndex floor_index = state_.store.copy_state->floor_index;
  state_.advance_commit_index(std::min(std::max(leader_commit_index, floor_index), matched_index_));
}

// The target answers only the leader, so an open link must not be made to expect a frame.
ConnectionId Follower::find_relay_connection(const Member& target) const {
  RaftContext& context = state_.context;
  const ConnectionId connection_id = context.peers.find_connection(target.incarnation);
  if (connection_id == kNoConnection) {
    return context.peers.acquire_connection(target);
  }
  // Relayed entries take no turn, so they must not queue on a slow link.
  const FlowController::State state = context.flow.get_state(connection_id);
  const FlowTuning& tuning = context.tuning.flow;
  return state.queued_bytes < tuning.max_queued_bytes &&
                 std::max(state.round_trip_time, state.ping_age) <
                     tuning.connection_window.target_latency
             ? connection_id
             : kNoConnection;
}

// Only entries that are known to match the leader's log may be sent in its name.
bool Follower::relay_entries(const RelayTarget& target, LogIndex last_index) const {
  const LogStore& log = state_.store.log;
  RaftMessage message = target.append;
  auto append = message.get_body<Append>();
  if (state_.store.is_copying() || append.previous_index < log.get_base_index() ||
      last_index > std::min(matched_index_, log.get_last_index())) {
    return false;
  }
  message.flags |= RaftMessage::kIsRelayed;
  while (append.previous_index < last_index) {
    const ConnectionId connection_id = find_relay_connection(target.member);
    if (connection_id == kNoConnection) {
      return false;
    }
    append.previous_term = log.get_term(append.previous_index);
    message.set_body(append);
    append.previous_index = send_append(state_, connection_id, message, last_index);
  }
  return true;
}

void Follower::handle_relay_request(const RaftMessage& request, Bytes trailer) const {
  const auto target = consume_record<RelayTarget>(trailer);
  if (!target || !relay_entries(*target, request.get_body<RelayRequest>().last_index)) {
    mark_rare_branch("raft.refuse_relay");
    state_.send_message(leader_, state_.create_message(RaftMessageType::kRelayRefusal, leader_));
  }
}

void Follower::handle_read_index(const RaftMessage& message) {
  const LogIndex read_index = message.get_body<ReadIndex>().read_index;
  state_.read_rounds.confirm_round(message.read_round, read_index);
  if (!state_.store.is_copying()) {
    commit_matched_entries(read_index);
  }
}

void Follower::add_copied_pages(std::uint32_t page_count) {
  copied_page_count_ += page_count;
  is_response_due_ = true;
}

template <typename Body>
void Follower::send_response(Body body, std::uint16_t flags) const {
  const ReplicaStore& store = state_.store;
  RaftMessage response = state_.create_message(RaftMessageType::kAppendResponse, leader_);
  body.floor_index = store.copy_state->floor_index;
  body.node_delay = state_.context.delay_meter.get_delay().upper_quartile;
  response.set_body(body);
  response.read_round = leader_round_;
  response.copied_page_count = copied_page_count_;
  response.flags = flags | (store.is_complete() ? RaftMessage::kIsComplete : 0);
  response.flags |= store.has_copy_log() ? RaftMessage::kHasCopyLog : 0;
  response.flags |= state_.has_unrenewed_reader() ? RaftMessage::kHasUnrenewedReader : 0;
  response.flags |= state_.has_time_gap() ? RaftMessage::kHasTimeGap : 0;
  response.flags |= state_.has_ttl_left() ? RaftMessage::kHasTtlLeft : 0;
  response.flags |=
      count_leader_restarts() >= kMinCrashLoopRestarts ? RaftMessage::kHasSeenCrashLoop : 0;
  state_.send_message(leader_, response);
}

void Follower::reject_append(LogIndex rejected_index, LogIndex probe_index, std::uint16_t flags) {
  if (!std::exchange(has_rejected_, true)) {
    send_response(AppendRejection{.probe_index = probe_index, .rejected_index = rejected_index},
                  RaftMessage::kIsRejected | flags);
  }
}

void Follower::send_messages() {
  has_rejected_ = false;
  const ReplicaStore& store = state_.store;
  if (is_response_due_ && !store.takes_entries()) {
    send_response(
        CopyReport{.pass_base_index = store.copy_state->pending_state.volume.applied_index},
        RaftMessage::kIsCopying);
  } else if (is_response_due_) {
    send_response(AppendMatch{std::max(matched_index_, state_.get_commit_index())}, 0);
  }
  is_response_due_ = false;
  // One request is outstanding at a time, so that reads which arrive meanwhile share the next.
  ReadRounds& rounds = state_.read_rounds;
  const bool is_retry_due = std::exchange(is_read_retry_due_, false);
  if (rounds.has_unconfirmed_round() ? is_retry_due : rounds.start_requested_round()) {
    RaftMessage request = state_.create_message(RaftMessageType::kReadIndexRequest, leader_);
    request.read_round = rounds.get_started_round();
    state_.send_message(leader_, request);
  }
}

}  // namespace ramvol
