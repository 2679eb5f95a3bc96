#include "raft/leader.h"

#include <algorithm>

#include "base/coverage.h"
#include "raft/membership.h"

namespace ramvol {
namespace {

// The log is not kept for a member that was silent for longer. It catches up by copy passes.
constexpr Duration kMaxRetentionTime = 15s;

// After one daemon's restart, that of another is likely: a rolling upgrade may be under way.
constexpr Duration kSettleTime = 3s;

constexpr std::uint64_t kFairSharePages = 64;
constexpr std::size_t kFairQueueFactor =
    8;  // Stays below the transport's limit for one connection.

}  // namespace

Leader::Leader(RaftState& state)
    : state_(state),
      leadership_id_(state.context.get_generation_base() + ++state.context.leadership_count),
      settle_time_(state.context.generation > 1 ? kSettleTime : Duration::zero()) {
  update_progresses();
}

void Leader::update_progresses() {
  const Configuration& configuration = state_.get_configuration();
  std::erase_if(progresses_, [&](const Progress& progress) {
    return configuration.find_member(progress.member.replica_id) == nullptr;
  });
  for (const Member& member : configuration.get_members()) {
    if (member.replica_id == state_.get_own_id()) {
      own_member_ = member;
    } else if (Progress* progress = find_progress(member.replica_id); progress != nullptr) {
      progress->member = member;
    } else {
      progresses_.push_back({.member = member,
                             .next_index = state_.store.log.get_last_index() + 1,
                             .response_time = state_.context.get_running_time(),
                             .append_response_time = state_.context.get_running_time()});
    }
  }
}

Progress* Leader::find_progress(ReplicaId replica_id) {
  const auto progress = std::ranges::find(
      progresses_, replica_id, [](const Progress& other) { return other.member.replica_id; });
  return progress == progresses_.end() ? nullptr : &*progress;
}

// This replica satisfies every predicate, but counts only while it is a voter.
template <typename Predicate>
bool Leader::has_quorum(const Predicate& predicate) const {
  return state_.get_configuration().has_quorum([&](const Member& member) {
    return member.replica_id == state_.get_own_id() ||
           std::ranges::any_of(progresses_, [&](const Progress& progress) {
             return progress.member.replica_id == member.replica_id && predicate(progress);
           });
  });
}

std::uint64_t Leader::get_quorum_value(std::uint64_t Progress::* field,
                                       std::uint64_t own_value) const {
  std::uint64_t quorum_value = 0;
  const auto consider_value = [&](std::uint64_t value) {
    if (value > quorum_value &&
        has_quorum([&](const Progress& progress) { return progress.*field >= value; })) {
      quorum_value = value;
    }
  };
  consider_value(own_value);
  for (const Progress& progress : progresses_) {
    consider_value(std::min(progress.*field, own_value));
  }
  return quorum_value;
}

bool Leader::can_append(std::size_t piece_count) const {
  const LogStore& log = state_.store.log;
  const std::uint64_t max_pages = state_.context.tuning.max_uncommitted_pages;
  const std::uint64_t pages = log.get_weight(state_.get_commit_index(), log.get_last_index());
  if (no_op_index_ == 0 || successor_id_ != kNoReplica || !log.has_space(piece_count)) {
    return false;
  }
  if (piece_count == 0) {
    return pages < max_pages + kMaxBatchBytes / kPageSize * 4;
  }
  // After an election, a follower must store the whole uncommitted log before any of it commits.
  // Leaders on nearly full nodes therefore keep it short, and leave room for each other's entries.
  if (pages >= state_.store.pages.get_available_count() / 8 ||
      !log.has_space(piece_count + kMaxBatchBytes / kPageSize)) {
    return false;
  }
  return pages < max_pages && std::ranges::none_of(
                                  progresses_,
                                  [&](const Progress& progress) {
                                    return progress.credit_pages < 0 &&
                                           progress.is_throttling(state_);
                                  });
}

LogIndex Leader::append_entry(EntryHeader header, Bytes body, Bytes payload) {
  const LogStore& log = state_.store.log;
  // Every message that carries an entry or a snapshot has advanced the group time past its stamp.
  header.term = state_.get_term();
  header.stamp = state_.get_group_time();
  state_.append_entry(header, body, payload, state_.context.runtime.get_time());
  const LogIndex index = log.get_last_index();
  if (header.kind == EntryKind::kConfiguration) {
    update_progresses();
  }
  const auto weight = static_cast<std::int64_t>(log.get_weight(index - 1, index));
  for (Progress& progress : progresses_) {
    progress.credit_pages = progress.is_throttling(state_) ? progress.credit_pages - weight : 0;
  }
  return index;
}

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
  if (state_.context.get_running_time() >= settle_time_) {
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

void Leader::handle_append_response(const RaftMessage& message) {
  Progress* progress = find_progress(message.sender_id);
  if (progress == nullptr) {
    return;
  }
  progress->has_responded = true;
  progress->response_time = progress->append_response_time = state_.context.get_running_time();
  progress->is_whole = message.has_flag(RaftMessage::kIsWhole);
  progress->acknowledged_round = std::max(progress->acknowledged_round, message.read_round);
  // A source has applied the member's copy floor, so it is committed. Without this, a leader whose
  // only live follower is copying could never commit, nor become a source for that follower.
  RAMVOL_CHECK(message.commit_index <= state_.store.log.get_last_index());
  state_.advance_commit_index(message.commit_index);

  if (message.has_flag(RaftMessage::kIsCopying)) {
    handle_copy_progress(*progress, message);
  } else if (message.has_flag(RaftMessage::kIsRejected)) {
    handle_rejection(*progress, message);
  } else {
    handle_match(*progress, message.index);
  }
}

void Leader::handle_keepalive_response(const RaftMessage& message) {
  if (Progress* progress = find_progress(message.sender_id); progress != nullptr) {
    progress->has_responded = true;
    progress->response_time = state_.context.get_running_time();
  }
}

void Leader::handle_copy_progress(Progress& progress, const RaftMessage& message) {
  // A member that has restarted needs the name of a source again.
  progress.is_heartbeat_due |= progress.mode != Progress::Mode::kCopy;
  progress.mode = Progress::Mode::kCopy;
  if (message.second_index > progress.pass_base_index) {
    progress.pass_base_index = message.second_index;
    ++progress.pass_count;
  }
  const std::uint32_t previous_count =
      std::exchange(progress.copied_page_count, message.copied_page_count);
  if (message.copied_page_count > previous_count) {
    add_credit(progress, message.copied_page_count - previous_count);
  }
}

void Leader::handle_rejection(Progress& progress, const RaftMessage& message) {
  const LogStore& log = state_.store.log;
  const LogIndex rejected_index = message.second_index;
  if (rejected_index <= progress.match_index || rejected_index > log.get_last_index()) {
    return;
  }
  progress.mode = Progress::Mode::kProbe;
  progress.next_index = std::max(message.index, progress.match_index) + 1;
  progress.is_paused |= message.has_flag(RaftMessage::kCannotStore);
  progress.is_heartbeat_due = true;
  if (progress.is_paused && rejected_index > log.get_base_index() &&
      !log.is_payload_intact(log.get_entry(rejected_index))) {
    mark_rare_branch("raft.corrupt_log_payload");
    if (rejected_index <= state_.get_commit_index()) {
      corrupt_index_ = std::max(corrupt_index_, rejected_index);
    } else {
      must_step_down_ = true;
    }
  }
}

void Leader::handle_match(Progress& progress, LogIndex match_index) {
  const LogStore& log = state_.store.log;
  RAMVOL_CHECK(match_index <= log.get_last_index(), "match_index={}", match_index);
  if (match_index > progress.match_index) {
    add_credit(progress, log.get_weight(progress.match_index, match_index));
    progress.match_index = match_index;
  }
  if (progress.mode == Progress::Mode::kStream) {
    progress.next_index = std::max(progress.next_index, progress.match_index + 1);
  } else if (progress.match_index >= log.get_base_index()) {
    progress.mode = Progress::Mode::kStream;
    progress.next_index = progress.match_index + 1;
    progress.is_heartbeat_due = true;  // It may have missed a read round or a commit index.
  } else {
    progress.mode = Progress::Mode::kProbe;
    progress.next_index = progress.match_index + 1;
    progress.is_heartbeat_due = true;
  }
  if (progress.is_whole && progress.match_index >= state_.get_commit_index()) {
    progress.pass_count = 0;
  }
}

void Leader::add_credit(Progress& progress, std::uint64_t stored_pages) {
  progress.advance_time = state_.context.get_running_time();
  progress.credit_pages = std::min<std::int64_t>(
      progress.credit_pages + static_cast<std::int64_t>(stored_pages + 1) / 2,
      static_cast<std::int64_t>(state_.context.tuning.max_uncommitted_pages));
}

void Leader::handle_read_request(const RaftMessage& message) {
  Progress* progress = find_progress(message.sender_id);
  if (progress != nullptr &&
      (!progress->pending_read || progress->pending_read->follower_round < message.read_round)) {
    progress->pending_read = {message.read_round, 0};
  }
}

void Leader::handle_link_event(Incarnation node, LinkEvent event) {
  for (Progress& progress : progresses_) {
    if (progress.member.incarnation == node) {
      progress.mode =
          progress.mode == Progress::Mode::kCopy ? progress.mode : Progress::Mode::kProbe;
      progress.has_responded = false;
      if (event == LinkEvent::kClosed) {
        settle_time_ = state_.context.get_running_time() + kSettleTime;
      }
      progress.is_heartbeat_due = event == LinkEvent::kOpened;
    }
  }
}

void Leader::tick(bool is_heartbeat_due) {
  const RaftContext& context = state_.context;
  const Duration now = context.get_running_time();
  for (Progress& progress : progresses_) {
    progress.is_heartbeat_due |= is_heartbeat_due;
    progress.is_paused = false;
    send_keepalive(progress);
  }
  if (now >= transfer_deadline_) {
    successor_id_ = kNoReplica;
  }
  if (has_quorum([&](const Progress& progress) { return progress.is_responsive(context); })) {
    state_.record_contact();
  }
  must_step_down_ |= !has_quorum([&](const Progress& progress) {
    return now - progress.response_time < context.tuning.election_timeout;
  });
}

bool Leader::is_quiet() const {
  return successor_id_ == kNoReplica && !must_step_down_ &&
         std::ranges::all_of(progresses_, [&](const Progress& progress) {
           return progress.has_responded &&
                  progress.match_index == state_.store.log.get_last_index();
         });
}

void Leader::advance_commit_index() {
  const LogStore& log = state_.store.log;
  if (state_.get_commit_index() == log.get_last_index()) {
    return;
  }
  const LogIndex index = get_quorum_value(&Progress::match_index, log.get_last_index());
  if (index > state_.get_commit_index() && log.get_term(index) == state_.get_term()) {
    state_.advance_commit_index(index);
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
    rounds.confirm_round(
        get_quorum_value(&Progress::acknowledged_round, rounds.get_started_round()), read_index);
  }
  for (Progress& requester : progresses_) {
    if (!requester.pending_read) {
      continue;
    }
    // The request itself shows that its sender was in this term after the read began.
    auto& [follower_round, leader_round] = *requester.pending_read;
    if (has_quorum([&](const Progress& progress) {
          return &progress == &requester ||
                 (leader_round != 0 && progress.acknowledged_round >= leader_round);
        })) {
      RaftMessage response =
          state_.create_message(RaftMessageType::kReadIndexResponse, requester.member);
      response.read_round = follower_round;
      response.commit_index = read_index;
      state_.send_message(requester.member, response);
      requester.pending_read.reset();
    } else if (leader_round == 0) {
      leader_round = rounds.request_round();
    }
  }
}

bool Leader::send_messages() {
  const LogStore& log = state_.store.log;
  if (no_op_index_ == 0 && log.has_space(0)) {
    no_op_index_ = append_entry({.kind = EntryKind::kNoOp}, {}, {});
  }
  advance_membership();
  confirm_reads();
  state_.read_rounds.start_requested_round();
  bool has_sent_all = true;
  for (Progress& progress : progresses_) {
    has_sent_all &= send_entries(progress);
    const bool is_round_due =
        progress.member.is_voter() && progress.sent_round < state_.read_rounds.get_started_round();
    if ((progress.is_heartbeat_due || is_round_due) && !progress.is_paused) {
      send_heartbeat(progress);
    }
  }
  advance_transfer();
  return has_sent_all;
}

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
  message.index = progress.next_index - 1;
  message.index_term = log.get_term(message.index);
  message.commit_index = state_.get_commit_index();
  message.read_round = progress.sent_round = state_.read_rounds.get_started_round();
  progress.is_heartbeat_due = false;
  return message;
}

// Past the link's limit, a group may still send while little of its own is unacknowledged.
// Otherwise the groups that run first would take all room, and starve the others.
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

bool Leader::send_entries(Progress& progress) {
  const LogStore& log = state_.store.log;
  RaftContext& context = state_.context;
  if (progress.mode == Progress::Mode::kStream && progress.next_index <= log.get_base_index()) {
    progress.mode = Progress::Mode::kProbe;
    progress.is_heartbeat_due = true;
  }
  if (progress.mode != Progress::Mode::kStream || progress.is_paused ||
      progress.next_index > log.get_last_index()) {
    return true;
  }
  const ConnectionId connection_id = context.peers.acquire_connection(progress.member);
  if (connection_id == kNoConnection) {
    return true;
  }
  const Time now = context.runtime.get_time();
  std::optional<RaftMessage> message;  // Built once, because that reads the clock.
  for (; progress.next_index <= log.get_last_index(); ++progress.next_index) {
    const LogEntry& entry = log.get_entry(progress.next_index);
    if (entry.page_ids.empty() ? !can_queue_header(connection_id)
                               : !can_queue_payload(progress, connection_id)) {
      return false;
    }
    if (!message) {
      message = create_append(progress);
      message->flags |= RaftMessage::kHasEntry;
    }
    message->index = progress.next_index - 1;
    message->index_term = log.get_term(message->index);
    message->entry_age = now - entry.local_time;
    log.get_payload(entry, context.payload_parts);
    context.runtime.send(connection_id, FrameType::kRaftMessage,
                         {get_record_bytes(*message), get_record_bytes(entry.header), entry.body},
                         context.payload_parts);
  }
  return true;
}

void Leader::send_heartbeat(Progress& progress) {
  const LogIndex base_index = state_.store.log.get_base_index();
  if (progress.mode == Progress::Mode::kCopy || progress.next_index <= base_index) {
    progress.next_index = base_index + 1;
  }
  RaftMessage message = create_append(progress);
  Bytes trailer;
  if (message.index == base_index &&
      (progress.match_index < base_index || progress.mode == Progress::Mode::kCopy)) {
    message.flags |= RaftMessage::kHasCopySource;
    trailer = get_record_bytes(select_copy_source(progress));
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
    const RaftMessage message = create_leader_message(RaftMessageType::kKeepalive, progress.member);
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

LogIndex Leader::get_releasable_index(bool is_memory_short) const {
  const RaftContext& context = state_.context;
  LogIndex index = state_.store.get_applied_index();
  for (const Progress& progress : progresses_) {
    const bool is_copying = progress.mode == Progress::Mode::kCopy;
    const Duration silence = context.get_running_time() - progress.response_time;
    if (is_memory_short ? !is_copying && progress.is_advancing(context)
                        : silence < kMaxRetentionTime) {
      index = std::min(index, is_copying ? progress.pass_base_index : progress.match_index);
    }
  }
  return std::max(index, corrupt_index_);
}

}  // namespace ramvol
