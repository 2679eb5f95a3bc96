// The messages that a Leader sends to each member.
#include "base/coverage.h"
#include "raft/append_sender.h"
#include "raft/leader.h"

namespace ramvol {

RaftMessage Leader::create_leader_message(RaftMessageType type, const Member& receiver) const {
  RaftMessage message = state_.create_message(type, receiver);
  message.second_index = state_.store.log.get_base_index();
  // Followers keep waiting only for a leader that can still commit.
  if (state_.get_time_since_contact() < state_.context.get_quorum_timeout()) {
    message.flags = RaftMessage::kHasQuorum;
  }
  message.flags |= state_.context.flow.is_lossy() ? RaftMessage::kIsLossy : 0;
  return message;
}

RaftMessage Leader::create_append(const Progress& progress) const {
  const LogStore& log = state_.store.log;
  RaftMessage message = create_leader_message(RaftMessageType::kAppend, progress.member);
  message.index = progress.next_index - 1;
  message.index_term = log.get_term(message.index);
  message.commit_index = state_.get_commit_index();
  message.read_round = state_.read_rounds.get_started_round();
  message.flags |= progress.is_deferred ? RaftMessage::kIsIdle : 0;
  return message;
}

// Entries without a payload take no turn. They have a limit too, because each rejection sends the
// rest of the log again.
bool Leader::acquire_turn(Progress& progress, ConnectionId connection_id) const {
  RaftContext& context = state_.context;
  const std::size_t page_count = state_.store.log.get_entry(progress.next_index).page_ids.size();
  return page_count > 0
             ? context.flow.acquire_turn(connection_id, progress.flow, page_count * kPageSize)
             : context.flow.get_state(connection_id).queued_bytes <
                   2 * context.tuning.flow.max_queued_bytes;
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
    if (!acquire_turn(progress, connection_id)) {
      return false;
    }
    progress.next_index =
        send_append(state_, connection_id, create_append(progress), log.get_last_index()) + 1;
    if (context.peers.is_ordered(progress.member.incarnation)) {  // It serves as the heartbeat.
      progress.is_heartbeat_due = false;
      progress.sent_round = state_.read_rounds.get_started_round();
    }
  }
  return true;
}

void Leader::send_heartbeat(Progress& progress) {
  const LogIndex base_index = state_.store.log.get_base_index();
  if (progress.mode == Progress::Mode::kCopy || progress.next_index <= base_index) {
    progress.next_index = base_index + 1;
  }
  RaftMessage message = create_append(progress);
  progress.is_heartbeat_due = false;
  progress.sent_round = message.read_round;
  BodyBuffer trailer;
  if (progress.mode == Progress::Mode::kStream && message.index > progress.match_index &&
      (progress.has_relayed_entries() ||
       !state_.context.peers.is_ordered(progress.member.incarnation))) {
    message.index = 0;  // It may overtake entries, and every log matches at its start.
    message.index_term = {};
  } else if (message.index == base_index &&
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
