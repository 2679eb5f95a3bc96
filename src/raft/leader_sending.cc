// The messages that a Leader sends to each member.
#include "base/coverage.h"
#include "raft/append_sender.h"
#include "raft/leader.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kFairSharePages = 64;
// Keeps the queue below the transport's limit for one connection.
constexpr std::size_t kFairQueueFactor = 8;

}  // namespace

RaftMessage Leader::create_leader_message(RaftMessageType type, const Member& receiver) const {
  RaftMessage message = state_.create_message(type, receiver);
  message.second_index = state_.store.log.get_base_index();
  // Followers keep waiting only for a leader that can still commit.
  if (state_.get_time_since_contact() < state_.context.tuning.election_timeout) {
    message.flags = RaftMessage::kHasQuorum;
  }
  return message;
}

RaftMessage Leader::create_append(Progress& progress) const {
  const LogStore& log = state_.store.log;
  RaftMessage message = create_leader_message(RaftMessageType::kAppend, progress.member);
  // A heartbeat can overtake relayed entries, and must not be rejected for that.
  message.index = progress.has_relayed_entries() ? progress.match_index : progress.next_index - 1;
  message.index_term = log.get_term(message.index);
  message.commit_index = state_.get_commit_index();
  message.read_round = progress.sent_round = state_.read_rounds.get_started_round();
  message.flags |= progress.is_deferred ? RaftMessage::kIsIdle : 0;
  progress.is_heartbeat_due = false;
  return message;
}

// Past the link's limit, a group may still send while little of its own is unacknowledged.
// Otherwise the groups that run first would take the whole queue, and starve the others.
bool Leader::can_queue_payload(const Progress& progress, ConnectionId connection_id) const {
  const std::size_t limit_bytes = state_.context.tuning.max_peer_queue_bytes;
  const std::size_t queued_bytes = state_.context.runtime.get_queued_bytes(connection_id);
  return queued_bytes < limit_bytes ||
         (queued_bytes < limit_bytes * kFairQueueFactor &&
          state_.store.log.get_weight(progress.match_index, progress.next_index - 1) <
              kFairSharePages);
}

// Entries without a payload pass a queue that is full of payloads. They have a limit too, because
// each rejection sends the rest of the log again.
bool Leader::can_queue_header(ConnectionId connection_id) const {
  return state_.context.runtime.get_queued_bytes(connection_id) <
         state_.context.tuning.max_peer_queue_bytes * kFairQueueFactor + 2 * kMaxBatchBytes;
}

bool Leader::send_to_member(Progress& progress) {
  if (progress.is_deferred && !progress.is_heartbeat_due) {
    return true;
  }
  const bool has_sent_all = send_entries(progress);
  const bool is_round_due =
      progress.member.is_voter() && progress.sent_round < state_.read_rounds.get_started_round();
  if ((progress.is_heartbeat_due || is_round_due) && !progress.is_paused) {
    send_heartbeat(progress);
  }
  return has_sent_all;
}

bool Leader::send_entries(Progress& progress) {
  const LogStore& log = state_.store.log;
  RaftContext& context = state_.context;
  if (progress.mode == Progress::Mode::kStream && progress.next_index <= log.get_base_index()) {
    progress.mode = Progress::Mode::kProbe;
    progress.is_heartbeat_due = true;
  }
  if (progress.mode != Progress::Mode::kStream || progress.is_paused ||
      progress.next_index > log.get_last_index() || relay_entries(progress)) {
    return true;
  }
  const ConnectionId connection_id = context.peers.acquire_connection(progress.member);
  if (connection_id == kNoConnection) {
    return true;
  }
  while (progress.next_index <= log.get_last_index()) {
    if (log.get_entry(progress.next_index).page_ids.empty()
            ? !can_queue_header(connection_id)
            : !can_queue_payload(progress, connection_id)) {
      return false;
    }
    progress.next_index =
        send_append(state_, connection_id, create_append(progress), log.get_last_index()) + 1;
  }
  return true;
}

void Leader::send_heartbeat(Progress& progress) {
  const LogIndex base_index = state_.store.log.get_base_index();
  if (progress.mode == Progress::Mode::kCopy || progress.next_index <= base_index) {
    progress.next_index = base_index + 1;
  }
  RaftMessage message = create_append(progress);
  BodyBuffer trailer;
  if (message.index == base_index &&
      (progress.match_index < base_index || progress.mode == Progress::Mode::kCopy)) {
    message.flags |= RaftMessage::kHasCopySource;
    append_bytes(trailer, get_record_bytes(select_copy_source(progress)));
    append_bytes(trailer, get_record_bytes(own_member_.address));
  } else if (progress.is_current(state_) && progress.mode == Progress::Mode::kStream &&
             progress.match_index == state_.store.log.get_last_index() &&
             !state_.read_rounds.has_unconfirmed_round()) {
    message.flags |= RaftMessage::kIsIdle;
  }
  state_.send_message(progress.member, message, trailer);
}

// A link that is open is moving bytes, or it would be closed. Its heartbeats may still wait behind
// entries for longer than an election timeout.
void Leader::send_keepalive(Progress& progress) {
  RaftContext& context = state_.context;
  const Duration now = context.get_running_time();
  const Duration interval = context.tuning.heartbeat_interval;
  const ConnectionId entry_connection_id =
      context.peers.find_connection(progress.member.incarnation);
  const bool has_payload_in_flight =
      progress.mode == Progress::Mode::kStream &&
      state_.store.log.get_weight(progress.match_index, progress.next_index - 1) >= kFairSharePages;
  if (entry_connection_id == kNoConnection || now < progress.keepalive_time ||
      (now - progress.append_response_time <
           (has_payload_in_flight ? interval / 2 : interval * 3 / 2) &&
       context.runtime.get_queued_bytes(entry_connection_id) == 0)) {
    return;
  }
  const ConnectionId connection_id = context.priority_peers.acquire_connection(progress.member);
  if (connection_id != kNoConnection) {
    mark_rare_branch("raft.send_keepalive");
    progress.keepalive_time = now + interval / 2;
    RaftMessage message = create_leader_message(RaftMessageType::kKeepalive, progress.member);
    message.read_round = state_.read_rounds.get_started_round();
    context.runtime.send(connection_id, FrameType::kRaftMessage, {get_record_bytes(message)}, {});
  }
}

// A follower is preferred, because the leader also serves the writer.
const Member& Leader::select_copy_source(const Progress& target) const {
  for (const Progress& progress : progresses_) {
    if (&progress != &target && progress.is_current(state_) && !progress.is_throttling(state_)) {
      return progress.member;
    }
  }
  return own_member_;
}

}  // namespace ramvol
