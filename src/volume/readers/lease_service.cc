#include "volume/readers/lease_service.h"

#include "base/coverage.h"
#include "base/feature_level.h"

namespace ramvol {
namespace {

// Under a busy writer a holder polls after each notice, and not each poll needs a read round.
constexpr Duration kMinGrantInterval = 100ms;
// A notice with at most this payload needs no turn on the link.
constexpr std::size_t kMaxInlinePayloadBytes = 8 * kKiB;

bool is_valid_poll(const LeasePoll& poll) {
  return poll.sequence > 0 && poll.send_time > Time(Duration::min() / 4) &&
         poll.send_time < Time(Duration::max() / 4);
}

// A poll without kMayWait is answered as soon as the answer covers its streams, with a recent
// grant.
bool is_answer_due(const LeaseHolder& holder, LogIndex applied_index) {
  const LeasePoll& poll = holder.pending_poll->poll;
  return holder.wait || poll.has_flag(LeasePoll::kEndsLease) ||
         (!poll.has_flag(LeasePoll::kMayWait) && holder.is_logged(applied_index) &&
          holder.granted_send_time &&
          poll.send_time - *holder.granted_send_time < kHolderLeaseDuration / 3);
}

}  // namespace

bool LeaseService::check_leadership() {
  const Leader* leader = raft_.get_leader();
  const std::uint64_t leadership_id = leader != nullptr ? leader->get_leadership_id() : 0;
  if (leadership_id != leadership_id_) {
    abort_requests(Verdict::kNotLeader);
    leadership_id_ = leadership_id;
    if (leader != nullptr) {
      load_records();
    }
  }
  return table_ != nullptr;
}

// The record of a lease can be committed although this leader has not applied it.
void LeaseService::load_records() {
  const ReplicaStore& store = raft_.get_state().store;
  LeaseTable::LoggedRecords records;
  const auto apply_record = [&](const SessionRecord& record, LogIndex index = 0) {
    if (record.has_flag(SessionRecord::kHasEnded)) {
      records.erase(record.reader_id);
    } else if (record.has_flag(SessionRecord::kIsReadLease)) {
      records[record.reader_id] = {record, index};
    }
  };
  std::ranges::for_each(store.sessions.get_records(), apply_record);
  for (LogIndex index = std::max(store.get_applied_index(), store.log.get_base_index()) + 1;
       index <= store.log.get_last_index(); ++index) {
    if (const LogEntry& entry = store.log.get_entry(index);
        entry.header.kind == EntryKind::kReaderSession) {
      apply_record(load_record<SessionRecord>(entry.body), index);
    }
  }
  if (!records.empty()) {
    mark_rare_branch("volume.inherit_read_leases");
    table_ = std::make_unique<LeaseTable>(store.log, context_.counters, records,
                                          context_.raft.get_running_time());
  }
}

void LeaseService::abort_requests(Verdict verdict) {
  if (const std::unique_ptr<LeaseTable> table = std::move(table_)) {
    for (const auto& [holder_id, holder] : table->get_holders()) {
      if (holder.pending_poll) {
        responder_.send_response(holder.pending_poll->requester, verdict);
      }
    }
  }
  leadership_id_ = 0;
  set_write_waiting(false);
  update_charged_bytes();
}

void LeaseService::update_charged_bytes() {
  context_.set_reader_bytes(charged_bytes_, table_ ? table_->get_heap_bytes() : 0);
}

void LeaseService::handle_poll(const Requester& requester, Bytes trailer) {
  check_leadership();
  const RaftState& state = raft_.get_state();
  const auto poll = consume_record<LeasePoll>(trailer);
  auto stream_ids = decode_records<std::uint64_t>(trailer, kMaxLeasedStreamCount);
  const bool is_acknowledgement = poll && poll->raft_term == state.get_term();
  if (raft_.get_leader() == nullptr) {
    return responder_.send_response(requester, Verdict::kNotLeader);
  }
  if (!poll || !stream_ids || !is_valid_poll(*poll) ||
      (is_acknowledgement && poll->dropped_index > state.store.log.get_last_index())) {
    return responder_.send_response(requester, Verdict::kInvalid);
  }
  if (state.store.get_volume_state().is_retired != 0) {
    return responder_.send_response(requester, Verdict::kRetired);
  }
  if (state.get_log_feature_level() < kReadLeaseFeatureLevel || state.store.is_copying() ||
      !context_.can_hold_reader(charged_bytes_, sizeof(LeaseHolder) + trailer.size())) {
    return responder_.send_response(requester, Verdict::kRetry);
  }
  const Duration now = context_.raft.get_running_time();
  if (!table_) {
    table_ = std::make_unique<LeaseTable>(state.store.log, context_.counters,
                                          LeaseTable::LoggedRecords(), now);
  }
  LeaseHolder* holder = table_->find_or_add_holder(poll->holder_id, requester);
  if (holder == nullptr) {
    return send_notice(requester, *poll, {.flags = LeaseNotice::kIsRefused});
  }
  if (poll->sequence < holder->sequence) {  // It has been overtaken.
    return send_notice(requester, *poll, {});
  }
  if (holder->pending_poll) {
    answer_poll(*holder);
  }
  holder->connection_id = requester.connection_id;
  holder->pending_poll = {requester, *poll};
  if (poll->sequence == holder->sequence) {  // The answer to the first copy is late, or lost.
    holder->pending_poll->poll.flags &= ~LeasePoll::kMayWait;
    holder->pending_poll->poll.followed_streams = {};  // The control connection takes no payload.
  } else if (table_->record_poll(*holder, *poll, is_acknowledgement, std::move(*stream_ids), now)) {
    request_renewal(*holder, *poll);
  }
}

void LeaseService::request_renewal(LeaseHolder& holder, const LeasePoll& poll) {
  if (!holder.renewal && (!holder.granted_send_time ||
                          poll.send_time - kMinGrantInterval >= *holder.granted_send_time)) {
    holder.renewal = {poll.send_time, raft_.get_state().read_rounds.request_round()};
  }
}

LogIndex LeaseService::find_commit_limit() {
  const RaftState& state = raft_.get_state();
  const LogIndex last_index = state.store.log.get_last_index();
  if (!check_leadership() || state.store.is_copying()) {
    return last_index;
  }
  const LogIndex limit =
      table_->find_commit_limit(state.get_commit_index(), context_.raft.get_running_time());
  set_write_waiting(limit < last_index);
  return limit;
}

void LeaseService::set_write_waiting(bool is_waiting) {
  if (wait_start_time_ || is_waiting) {
    const Duration now = context_.raft.get_running_time();
    context_.counters.lease_wait_time += now - wait_start_time_.value_or(now);
    wait_start_time_ = is_waiting ? std::optional(now) : std::nullopt;
  }
  is_write_stalled_ &= is_waiting;
}

bool LeaseService::append_entries() {
  if (!check_leadership()) {
    return false;
  }
  Leader& leader = *raft_.get_leader();
  return !table_->append_records([&](const SessionRecord& record) {
    return leader.can_append(0)
               ? std::optional(leader.append_entry({.kind = EntryKind::kReaderSession},
                                                   get_record_bytes(record), {}))
               : std::nullopt;
  });
}

void LeaseService::send_notices() {
  if (!check_leadership()) {
    return;
  }
  find_commit_limit();  // Entries may have been appended since the last call.
  RaftState& state = raft_.get_state();
  const LogIndex applied_index = state.store.get_applied_index();
  const std::uint64_t ready_round = state.read_rounds.get_ready_round(applied_index);
  for (auto& [holder_id, holder] : table_->get_holders()) {
    if (holder.renewal && holder.renewal->round <= ready_round && holder.is_logged(applied_index)) {
      holder.granted_send_time = std::exchange(holder.renewal, std::nullopt)->send_time;
    }
    if (holder.pending_poll && is_answer_due(holder, applied_index)) {
      answer_poll(holder);
    }
  }
}

void LeaseService::answer_poll(LeaseHolder& holder) {
  const auto [requester, poll] = *std::exchange(holder.pending_poll, std::nullopt);
  LeaseNotice notice;
  if (holder.granted_send_time) {
    notice = {LeaseNotice::kGrantsLease, *holder.granted_send_time};
  }
  if (holder.is_logged(raft_.get_state().store.get_applied_index())) {
    notice.flags |= LeaseNotice::kCoversStreams;
  }
  if (context_.raft.get_running_time() < holder.revocation_end_time) {
    notice.flags |= LeaseNotice::kIsRevoked;
  }
  send_notice(requester, poll, notice);
}

// A holder of single streams has acknowledged every committed entry that changes them, unless its
// lease has lapsed. A notice that would wait for its turn on the link names no change instead.
void LeaseService::send_notice(const Requester& requester, const LeasePoll& poll,
                               LeaseNotice notice) {
  const RaftState& state = raft_.get_state();
  const LogStore& log = state.store.log;
  const bool is_continued =
      poll.raft_term == state.get_term() &&
      poll.dropped_index >= (poll.has_flag(LeasePoll::kCoversVolume) ? log.get_base_index()
                                                                     : state.get_commit_index());
  notice.base_index = is_continued ? poll.dropped_index : state.get_commit_index();
  notice.last_index = log.get_last_index();
  BodyBuffer changes;
  std::vector<Bytes>& payload = context_.raft.payload_parts;
  payload.clear();
  bool has_names = collect_changes(poll, notice.base_index, changes, payload);
  std::size_t payload_bytes = 0;
  for (const Bytes part : payload) {
    payload_bytes += part.size();
  }
  if (has_names && payload_bytes > kMaxInlinePayloadBytes) {
    Flow flow;
    has_names = payload_bytes <= kMaxNoticePayloadBytes &&
                context_.raft.flow.acquire_turn(requester.connection_id, flow, payload_bytes);
  }
  if (!has_names) {
    mark_rare_branch("volume.notice_has_unnamed_changes");
    notice.flags |= LeaseNotice::kHasUnnamedChanges;
    changes.clear();
    payload.clear();
  }
  notice.change_count = changes.size() / sizeof(LeasedChange);
  BodyBuffer trailer;
  append_bytes(trailer, get_record_bytes(notice));
  append_bytes(trailer, changes);
  if (payload_bytes <= kMaxInlinePayloadBytes) {
    for (const Bytes part : payload) {
      append_bytes(trailer, part);
    }
    payload.clear();
  }
  ++context_.counters.lease_notice_count;
  responder_.send_response(requester, Verdict::kOk, trailer, payload);
}

bool LeaseService::collect_changes(const LeasePoll& poll, LogIndex base_index, BodyBuffer& trailer,
                                   std::vector<Bytes>& payload) const {
  const ReplicaStore& store = raft_.get_state().store;
  for (LogIndex index = base_index + 1; index <= store.log.get_last_index(); ++index) {
    const LogEntry& entry = store.log.get_entry(index);
    const BatchView batch = entry.get_batch();
    if (trailer.size() / sizeof(LeasedChange) + batch.get_operation_count() >
        kMaxNoticeChangeCount) {
      return false;
    }
    std::size_t piece_index = 0;
    for (std::size_t cursor = 0; cursor < batch.get_operation_count(); ++cursor) {
      const auto [extent, is_discard] = batch.get_operation(cursor);
      const bool has_payload = !is_discard && poll.followed_streams.contains(extent.stream_id);
      const LeasedChange change{index, extent,
                                has_payload ? static_cast<std::uint32_t>(extent.length) : 0,
                                is_discard ? 1U : 0U};
      append_bytes(trailer, get_record_bytes(change));
      if (has_payload) {
        visit_pieces(extent, [&](const Piece& piece) {
          payload.push_back(store.pages.get_page(entry.page_ids[piece_index++])
                                .subspan(piece.offset, piece.length));
        });
      } else if (!is_discard) {
        piece_index += count_pieces(extent);
      }
    }
  }
  return true;
}

void LeaseService::tick(bool is_heartbeat_due) {
  if (!check_leadership()) {
    return;
  }
  const Duration now = context_.raft.get_running_time();
  table_->expire_leases(now);
  is_write_stalled_ = false;
  for (auto& [holder_id, holder] : table_->get_holders()) {
    is_write_stalled_ |= holder.wait && now - holder.wait->start_time >= LeaseTable::kMaxRenewalLag;
    if (is_heartbeat_due && holder.pending_poll) {
      answer_poll(holder);
    }
  }
  if (table_->get_holders().empty()) {
    table_.reset();
    set_write_waiting(false);
  }
  update_charged_bytes();
}

}  // namespace ramvol
