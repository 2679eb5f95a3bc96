#include "raft/leader.h"

#include <algorithm>

#include "base/coverage.h"

namespace ramvol {
namespace {

// The log is not kept for a member that was silent for longer. It catches up by copy passes.
constexpr Duration kMaxRetentionTime = 15s;

constexpr int kMaxRejectedStreamsPerTick = 3;
// After one daemon's restart, that of another is likely: a rolling upgrade may be under way.
constexpr Duration kSettleTime = 3s;

}  // namespace

Leader::Leader(RaftState& state)
    : state_(state),
      leadership_id_(state.context.get_generation_base() + ++state.context.leadership_count),
      settle_time_(state.context.generation > 1 ? kSettleTime : Duration::zero()) {
  update_progresses();
}

void Leader::update_progresses() {
  clear_standbys();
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
                             .response_time = state_.context.get_running_time()});
    }
  }
}

Progress* Leader::find_progress(ReplicaId replica_id) {
  const auto progress = std::ranges::find(
      progresses_, replica_id, [](const Progress& other) { return other.member.replica_id; });
  return progress == progresses_.end() ? nullptr : &*progress;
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
  const std::uint64_t pages = log.count_pages(state_.get_commit_index(), log.get_last_index());
  if (no_op_index_ == 0 || successor_id_ != kNoReplica || !log.has_space(piece_count)) {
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
  return has_quorum([&](const Progress& progress) {
    return progress.mode == Progress::Mode::kStream && progress.is_responsive(state_.context);
  });
}

bool Leader::is_quorum_waiting() const {
  return state_.get_commit_index() < state_.store.log.get_last_index() && can_commit() &&
         !has_quorum([](const Progress& progress) { return !progress.flow.is_waiting; });
}

bool Leader::is_throttled() const {
  return std::ranges::any_of(progresses_, [&](const Progress& progress) {
    return progress.credit_pages < 0 && progress.is_throttling(state_);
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
  const auto page_count = static_cast<std::int64_t>(log.count_pages(index - 1, index));
  for (Progress& progress : progresses_) {
    if (progress.match_index + 1 == index) {  // Until now it had nothing to store.
      progress.advance_time = state_.context.get_running_time();
    }
    progress.credit_pages = progress.is_throttling(state_) ? progress.credit_pages - page_count : 0;
  }
  return index;
}

void Leader::handle_append_response(const RaftMessage& message) {
  Progress* progress = find_progress(message.sender_id);
  if (progress == nullptr) {
    return;
  }
  progress->has_responded = true;
  progress->response_time = state_.context.get_running_time();
  progress->is_complete = message.has_flag(RaftMessage::kIsComplete);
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
  // Each resumed stream sends the rest of the log again, and can cause many more rejections.
  if (std::exchange(progress.mode, Progress::Mode::kProbe) == Progress::Mode::kStream &&
      ++progress.rejected_stream_count > kMaxRejectedStreamsPerTick) {
    mark_rare_branch("raft.pause_after_rejections");
    progress.is_paused = true;
  }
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
    add_credit(progress, log.count_pages(progress.match_index, match_index));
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
  if (progress.is_complete && progress.match_index >= state_.get_commit_index()) {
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
    progress.rejected_stream_count = 0;
  }
  if (now >= transfer_deadline_) {
    successor_id_ = kNoReplica;
  }
  if (has_quorum([&](const Progress& progress) { return progress.is_responsive(context); })) {
    state_.record_contact();
  }
  // The followers of a restarted daemon wait this long for it to reconnect.
  const bool is_reconnecting = context.generation > 1 && now < 2 * context.tuning.election_timeout;
  must_step_down_ |= !is_reconnecting && !has_quorum([&](const Progress& progress) {
    return now - progress.response_time < context.get_quorum_timeout();
  });
}

bool Leader::is_quiet() const {
  return successor_id_ == kNoReplica && !must_step_down_ &&
         std::ranges::all_of(progresses_, [&](const Progress& progress) {
           return progress.has_responded &&
                  (progress.is_deferred ||
                   progress.match_index == state_.store.log.get_last_index());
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
    record_quorum(&Progress::match_index, index);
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
        get_quorum_value(&Progress::acknowledged_round, rounds.get_started_round());
    if (rounds.confirm_round(round, read_index)) {
      record_quorum(&Progress::acknowledged_round, round);
    }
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
      requester.read_index = read_index;
    } else if (leader_round == 0) {
      leader_round = rounds.request_round();
    }
  }
}

bool Leader::send_messages(bool is_memory_short) {
  const LogStore& log = state_.store.log;
  if (no_op_index_ == 0 && log.has_space(0)) {
    no_op_index_ = append_entry({.kind = EntryKind::kNoOp}, {}, {});
  }
  advance_membership();
  confirm_reads();
  state_.read_rounds.start_requested_round();
  update_deferrals(is_memory_short);
  bool has_sent_all = true;
  for (const bool is_standby : {false, true}) {  // Connections are written in this order.
    for (Progress& progress : progresses_) {
      has_sent_all &= progress.is_standby != is_standby || send_to_member(progress);
    }
  }
  advance_transfer();
  return has_sent_all;
}

LogIndex Leader::get_releasable_index(bool is_memory_short) const {
  const RaftContext& context = state_.context;
  LogIndex index = state_.store.get_applied_index();
  for (const Progress& progress : progresses_) {
    const bool is_copying = progress.mode == Progress::Mode::kCopy;
    const Duration silence = context.get_running_time() - progress.response_time;
    if (is_memory_short ? progress.is_deferred || (!is_copying && progress.is_advancing(context))
                        : silence < kMaxRetentionTime) {
      index = std::min(index, is_copying ? progress.pass_base_index : progress.match_index);
    }
  }
  return std::max(index, corrupt_index_);
}

}  // namespace ramvol
