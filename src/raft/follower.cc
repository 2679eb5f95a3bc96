#include "raft/follower.h"

#include "base/coverage.h"
#include "raft/append_sender.h"

namespace ramvol {

// Every committed entry is in the log of every leader that this replica can still follow.
bool Follower::has_entry(LogIndex index, RaftTerm term) const {
  const LogStore& log = state_.store.log;
  return index <= state_.get_commit_index() ||
         (index <= log.get_last_index() && log.get_term(index) == term);
}

void Follower::handle_append(const RaftMessage& message, Bytes trailer, Bytes payload) {
  leader_round_ = std::max(leader_round_, message.read_round);
  if (message.has_flag(RaftMessage::kHasCopySource)) {
    copy_source_ = consume_record<Member>(trailer);
    leader_.address = consume_record<Address>(trailer).value_or(leader_.address);
  }
  if (state_.store.is_copying()) {
    is_response_due_ = true;
    return;
  }
  if (!has_entry(message.index, message.index_term)) {
    handle_mismatch(message);
    return;
  }
  matched_index_ = std::max(matched_index_, message.index);
  const bool has_stored_all =
      !message.has_flag(RaftMessage::kHasEntry) || store_entries(message.index, trailer, payload);
  commit_matched_entries(message.commit_index);
  if (!has_stored_all) {
    return;
  }
  is_response_due_ |= !message.has_flag(RaftMessage::kIsIdle);
  idle_response_count_ = 2;
}

// One append permits two responses, so that drift between the two timers leaves no gap.
void Follower::handle_heartbeat_tick() {
  is_read_retry_due_ = true;
  if (idle_response_count_ > 0) {
    --idle_response_count_;
    is_response_due_ = true;
  }
}

void Follower::handle_mismatch(const RaftMessage& message) {
  ReplicaStore& store = state_.store;
  if (!message.has_flag(RaftMessage::kHasCopySource)) {
    const LogIndex last_index = store.log.get_last_index();
    reject_append(message.index,
                  message.index > last_index ? last_index : state_.get_commit_index(), 0);
    return;
  }
  // The leader's log starts at a committed entry that this log lacks. So nothing that this replica
  // has acknowledged at or after that index can commit, and a copy from there on loses nothing.
  mark_rare_branch("raft.start_copy");
  store.copy_state.update([&](CopyState& copy) {
    copy = {.floor_index = std::max(copy.floor_index, message.index), .is_copying = 1};
  });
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
  if (has_entry(index, header.term)) {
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
  if (!state_.store.log.has_space(batch.get_piece_count())) {
    mark_rare_branch("raft.follower_full");
    return false;
  }
  state_.append_entry(header, body, payload, local_time);
  return true;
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
  RaftMessage append = target.append;
  if (state_.store.is_copying() || append.index < log.get_base_index() ||
      last_index > std::min(matched_index_, log.get_last_index())) {
    return false;
  }
  append.flags |= RaftMessage::kIsRelayed;
  while (append.index < last_index) {
    const ConnectionId connection_id = find_relay_connection(target.member);
    if (connection_id == kNoConnection) {
      return false;
    }
    append.index_term = log.get_term(append.index);
    append.index = send_append(state_, connection_id, append, last_index);
  }
  return true;
}

void Follower::handle_relay_request(const RaftMessage& request, Bytes trailer) const {
  const auto target = consume_record<RelayTarget>(trailer);
  if (!target || !relay_entries(*target, request.index)) {
    mark_rare_branch("raft.refuse_relay");
    state_.send_message(leader_, state_.create_message(RaftMessageType::kRelayRefusal, leader_));
  }
}

void Follower::handle_read_index(const RaftMessage& message) {
  state_.read_rounds.confirm_round(message.read_round, message.commit_index);
  if (!state_.store.is_copying()) {
    commit_matched_entries(message.commit_index);
  }
}

void Follower::add_copied_pages(std::uint32_t page_count) {
  copied_page_count_ += page_count;
  is_response_due_ = true;
}

RaftMessage Follower::create_response() const {
  const ReplicaStore& store = state_.store;
  RaftMessage response = state_.create_message(RaftMessageType::kAppendResponse, leader_);
  response.read_round = leader_round_;
  response.commit_index = store.copy_state->floor_index;
  response.flags = store.is_complete() ? RaftMessage::kIsComplete : 0;
  return response;
}

void Follower::reject_append(LogIndex rejected_index, LogIndex probe_index, std::uint16_t flags) {
  if (std::exchange(has_rejected_, true)) {
    return;
  }
  RaftMessage response = create_response();
  response.index = probe_index;
  response.second_index = rejected_index;
  response.flags |= RaftMessage::kIsRejected | flags;
  state_.send_message(leader_, response);
}

void Follower::send_messages() {
  has_rejected_ = false;
  if (std::exchange(is_response_due_, false)) {
    const ReplicaStore& store = state_.store;
    RaftMessage response = create_response();
    if (store.is_copying()) {
      response.flags |= RaftMessage::kIsCopying;
      response.second_index = store.copy_state->pending_state.volume.applied_index;
      response.copied_page_count = copied_page_count_;
    } else {
      response.index = std::max(matched_index_, state_.get_commit_index());
    }
    state_.send_message(leader_, response);
  }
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
