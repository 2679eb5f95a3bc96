#include "volume/proposer.h"

#include <algorithm>

#include "base/coverage.h"
#include "raft/latest_renewal.h"
#include "volume/fencing/attachment.h"
#include "volume/quota.h"
#include "wire/replacement_marker.h"

namespace ramvol {
namespace {

std::size_t get_heap_bytes(const Proposal& proposal) {
  return sizeof(Proposal) + proposal.body.size() + proposal.payload.size();
}

// Grants and renewals change no page, and waiting clients can keep one in the log at all times.
bool has_unapplied_operations(const ReplicaStore& store) {
  for (LogIndex index = store.log.get_last_index(); index > store.get_applied_index(); --index) {
    if (store.log.get_entry(index).header.operation_count > 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

void Proposer::check_leadership() {
  const Leader* leader = raft_.get_leader();
  const std::uint64_t leadership_id = leader != nullptr ? leader->get_leadership_id() : 0;
  if (std::exchange(leadership_id_, leadership_id) != leadership_id) {
    abort_requests(Verdict::kNotLeader);
  }
}

void Proposer::abort_requests(Verdict verdict) {
  last_proposed_write_ = {};
  for (AppendedRequest& request : std::exchange(appended_requests_, {})) {
    context_.write_admission.return_ticket(request.ticket, std::nullopt);
    responder_.send_response(request.requester, verdict);
  }
  while (!waiting_writes_.empty()) {
    responder_.send_response(waiting_writes_.front().proposal.requester, verdict);
    pop_waiting_write();
  }
}

void Proposer::propose_entry(const Proposal& proposal) {
  check_leadership();
  if (raft_.get_leader() == nullptr) {
    responder_.send_response(proposal.requester, Verdict::kNotLeader);
  } else if (proposal.header.kind != EntryKind::kWrite) {
    if (!append_proposal(proposal)) {
      responder_.send_response(proposal.requester, Verdict::kRetry);
    }
  } else {
    propose_write(proposal);
  }
}

// Apply would refuse a write that follows a gap. If such writes were queued, they could fill the
// queue and keep out the retry that closes the gap. Only apply's own check is needed for safety.
bool Proposer::is_in_sequence(const EntryHeader& header) const {
  const VolumeState& state = store_.get_volume_state();
  const auto [term, sequence] =
      std::max(last_proposed_write_, std::pair(state.writer.term, state.writer.last_sequence));
  return header.writer_term != term || header.argument - 1 <= sequence ||
         !raft_.get_leader()->is_serving() ||
         !is_attachment_live(state, term, header.attachment_id, raft_.get_state().get_group_time());
}

void Proposer::propose_write(const Proposal& proposal) {
  const EntryHeader& header = proposal.header;
  if (!is_in_sequence(header)) {
    mark_rare_branch("volume.write_after_gap");
  } else if ((waiting_writes_.empty() && append_proposal(proposal)) || queue_write(proposal)) {
    last_proposed_write_ = std::max(last_proposed_write_, {header.writer_term, header.argument});
    return;
  }
  responder_.send_response(proposal.requester, Verdict::kRetry);
}

void Proposer::propose_reader_renewal() {
  Leader* leader = raft_.get_leader();
  const VolumeState& state = store_.get_volume_state();
  if (leader != nullptr && store_.identity->parameters.ttl > Duration::zero() &&
      state.is_retired == 0 && state.applied_index == store_.log.get_last_index() &&
      leader->can_append(0) &&
      state.reader_expiry_time < raft_.get_state().get_group_time() + kRenewalInterval &&
      leader->must_restart_ttl()) {
    leader->append_entry({.kind = EntryKind::kReaderRenewal}, {}, {});
  }
}

// A new leader's applied state can be behind its log. Apply then ignores the lapse.
void Proposer::propose_lapse() {
  Leader* leader = raft_.get_leader();
  const VolumeState& state = store_.get_volume_state();
  if (leader == nullptr || state.awaits_lapse == 0) {
    return;
  }
  const GroupTime expiry_time = get_attachment_expiry_time(store_);
  const std::pair lapse(leader->get_leadership_id(), state.writer.term);
  if (appended_lapse_ != lapse && leader->get_next_stamp() >= expiry_time &&
      leader->can_append(0)) {
    appended_lapse_ = lapse;
    leader->append_entry(
        {.writer_term = state.writer.term,
         .argument = static_cast<std::uint64_t>(expiry_time.time_since_epoch().count()),
         .kind = EntryKind::kLapse},
        {}, {});
  }
}

// A restart only makes it wait again. See kReplacedVolumeTtl.
bool Proposer::is_replacement_recent() {
  if (store_.identity->parameters.ttl != kReplacedVolumeTtl) {
    return false;
  }
  const Duration running_time = context_.raft.get_running_time();
  replacement_time_ = replacement_time_.value_or(running_time);
  return running_time - *replacement_time_ < kReplacedVolumeTtl;
}

void Proposer::propose_retirement() {
  Leader* leader = raft_.get_leader();
  const VolumeState& state = store_.get_volume_state();
  if (leader == nullptr || state.is_retired != 0 || is_replacement_recent() ||
      awaits_publication(store_.identity->parameters, state) ||
      !is_ttl_over(state, store_.identity->parameters.ttl, raft_.get_state().get_group_time())) {
    retirement_round_.reset();
  } else if (!retirement_round_) {
    retirement_round_ = raft_.get_state().read_rounds.request_round();
  } else if (state.applied_index == store_.log.get_last_index() && leader->can_append(0) &&
             get_aged_renewal_index() == state.renewal_index &&
             leader->is_ttl_end_confirmed(*retirement_round_)) {
    leader->append_entry({.argument = state.renewal_index, .kind = EntryKind::kRetire}, {}, {});
  }
}

bool Proposer::can_queue_write(const Proposal& proposal) const {
  const ConnectionId connection_id = proposal.requester.connection_id;
  const auto share = context_.waiting_write_bytes.find(connection_id);
  const std::size_t share_bytes = share != context_.waiting_write_bytes.end() ? share->second : 0;
  const std::size_t heap_bytes = get_heap_bytes(proposal);
  return connection_id == kNoConnection ||
         (share_bytes + heap_bytes <= context_.raft.tuning.max_connection_write_bytes &&
          context_.can_hold_request(waiting_bytes_, heap_bytes));
}

bool Proposer::queue_write(const Proposal& proposal) {
  if (!can_queue_write(proposal)) {
    mark_rare_branch("volume.write_overload");
    return false;
  }
  mark_rare_branch("volume.write_waits");
  const std::size_t body_bytes = proposal.body.size();
  auto storage = std::make_unique_for_overwrite<std::byte[]>(body_bytes + proposal.payload.size());
  std::copy(proposal.payload.begin(), proposal.payload.end(),
            std::copy(proposal.body.begin(), proposal.body.end(), storage.get()));
  Proposal stored_proposal = proposal;
  stored_proposal.body = {storage.get(), body_bytes};
  stored_proposal.payload = {storage.get() + body_bytes, proposal.payload.size()};
  stored_proposal.queue_time = context_.raft.runtime.get_time();
  waiting_writes_.push_back({stored_proposal, std::move(storage)});
  context_.add_waiting_bytes(waiting_bytes_, get_heap_bytes(proposal));
  const ConnectionId connection_id = proposal.requester.connection_id;
  set_waiting_write_bytes(connection_id,
                          context_.waiting_write_bytes[connection_id] + get_heap_bytes(proposal));
  return true;
}

void Proposer::pop_waiting_write() {
  WaitingWrite& write = waiting_writes_.front();
  context_.remove_waiting_bytes(waiting_bytes_, get_heap_bytes(write.proposal));
  release_connection_share(write);
  waiting_writes_.pop_front();
}

void Proposer::release_connection_share(WaitingWrite& write) {
  if (std::exchange(write.counts_for_connection, false)) {
    const ConnectionId connection_id = write.proposal.requester.connection_id;
    set_waiting_write_bytes(connection_id, context_.waiting_write_bytes[connection_id] -
                                               get_heap_bytes(write.proposal));
  }
}

// While the node's own link is full, all groups wait alike. Only as much as one attachment sends is
// released, so a connection that exceeds its pipeline is still paused.
void Proposer::release_connection_shares() {
  constexpr std::size_t kMaxReleasedBytes = client_tuning::kMaxInFlightBytes + 2 * kMaxBatchBytes;
  const RaftContext& raft = context_.raft;
  if (waiting_writes_.empty() || raft.flow.is_congested() ||
      raft.runtime.get_time() - waiting_writes_.front().proposal.queue_time <
          raft.tuning.flow.admission_window.target_latency) {
    return;
  }
  std::size_t released_bytes = 0;
  for (WaitingWrite& write : waiting_writes_) {
    released_bytes += get_heap_bytes(write.proposal);
    if (released_bytes > kMaxReleasedBytes) {
      break;
    }
    release_connection_share(write);
  }
}

// Well before its limit a connection gets no more credit, so that it need not send a write twice.
void Proposer::set_waiting_write_bytes(ConnectionId connection_id, std::size_t share_bytes) {
  const Tuning& tuning = context_.raft.tuning;
  const std::size_t free_bytes =
      tuning.max_waiting_bytes - std::min(context_.waiting_bytes, tuning.max_waiting_bytes);
  context_.raft.flow.set_paused(
      connection_id, share_bytes > std::min(tuning.max_connection_write_bytes, free_bytes) / 2);
  if (share_bytes == 0) {
    context_.waiting_write_bytes.erase(connection_id);
  } else {
    context_.waiting_write_bytes[connection_id] = share_bytes;
  }
}

void Proposer::return_stalled_tickets() {
  const Leader* leader = raft_.get_leader();
  if (appended_requests_.empty() || leader == nullptr) {
    return;
  }
  const bool can_commit = leader->can_commit();
  const FollowerSet followers = leader->get_usable_followers();
  const Time now = context_.raft.runtime.get_time();
  for (AppendedRequest& request : appended_requests_) {
    if (!can_commit) {
      context_.write_admission.return_ticket(request.ticket, std::nullopt);
    } else if (request.index > store_.log.get_base_index()) {
      context_.write_admission.move_stalled_ticket(
          request.ticket, followers, now - store_.log.get_entry(request.index).local_time);
    }
  }
}

void Proposer::return_all_tickets() {
  for (AppendedRequest& request : appended_requests_) {
    context_.write_admission.return_ticket(request.ticket, std::nullopt);
  }
}

bool Proposer::append_waiting_writes() {
  is_waiting_for_admission_ = false;
  while (!waiting_writes_.empty() && append_proposal(waiting_writes_.front().proposal)) {
    pop_waiting_write();
  }
  return !waiting_writes_.empty();
}

// Far from the limit an upper bound decides. Near it, the batch waits until the batches before it
// are applied, and its exact effect decides. A block volume cannot exceed its size.
Proposer::QuotaVerdict Proposer::check_quota(const Proposal& proposal) const {
  const VolumeParameters& parameters = store_.identity->parameters;
  const BatchView batch(proposal.body, proposal.header.operation_count);
  if (batch.get_piece_count() == 0 || parameters.kind == VolumeKind::kBlock ||
      (proposal.header.flags & EntryHeader::kIsUnfenced) != 0) {
    return QuotaVerdict::kFits;
  }
  const std::uint64_t limit_pages = parameters.size_bytes / kPageSize;
  const std::uint64_t used_pages = store_.index.get_page_count();
  const std::uint64_t pending_pages =
      store_.log.count_pages(store_.get_applied_index(), store_.log.get_last_index());
  if (used_pages + pending_pages + batch.get_piece_count() <= limit_pages) {
    return QuotaVerdict::kFits;
  }
  if (has_unapplied_operations(store_)) {
    return QuotaVerdict::kUndecided;
  }
  mark_rare_branch("volume.exact_quota");
  return count_pages_after(store_.index, batch) <= std::max(limit_pages, used_pages)
             ? QuotaVerdict::kFits
             : QuotaVerdict::kExceeds;
}

LogIndex Proposer::get_aged_renewal_index() const {
  const Duration age = context_.raft.runtime.get_time() - get_renewal_send_time(store_);
  return age >= kAttachmentDuration ? store_.get_volume_state().renewal_index : 0;
}

// A short log may always grow, so groups that fill the pool cannot starve the others. The wait is
// bounded, because a client that times out loses its attachment, while a copy pass loses nothing.
bool Proposer::is_throttled(const Proposal& proposal) const {
  const Tuning& tuning = context_.raft.tuning;
  const LogStore& log = store_.log;
  const bool exceeds_pool =
      context_.is_log_pool_full() &&
      log.count_pages(log.get_base_index(), log.get_last_index()) > tuning.min_retained_pages;
  // Every job waits for the root group, and a copy of its state is small.
  const bool is_root = proposal.requester.connection_id == kNoConnection;
  if (!exceeds_pool && (is_root || !raft_.get_leader()->is_throttled())) {
    return false;
  }
  // Uncommitted entries cannot be released, so they must not grow past a full pool.
  if (context_.raft.runtime.get_time() - tuning.max_throttle_time < proposal.queue_time ||
      (exceeds_pool && store_.get_applied_index() < log.get_last_index())) {
    return true;
  }
  mark_rare_branch("volume.throttle_timeout");
  return false;
}

bool Proposer::append_proposal(Proposal proposal) {
  Leader& leader = *raft_.get_leader();
  EntryHeader& header = proposal.header;
  const BatchView batch(proposal.body, header.operation_count);
  const std::size_t piece_count = batch.get_piece_count();
  propose_lapse();
  // Only entries with a payload are throttled, so renewals pass a slow follower.
  if (!leader.can_append(piece_count) ||
      (piece_count > 0 && (is_throttled(proposal) || page_guard_.delays_repair(batch)))) {
    return false;
  }
  const QuotaVerdict quota_verdict = check_quota(proposal);
  if (quota_verdict == QuotaVerdict::kUndecided) {
    return false;
  }
  if (quota_verdict == QuotaVerdict::kExceeds) {
    header.flags |= EntryHeader::kExceedsQuota;
    header.operation_count = 0;
    proposal.body = proposal.payload = {};
  }
  // The root group's entries need no ticket, and neither do the first few pages of a group.
  std::optional ticket = WriteAdmission::Ticket{};
  if (proposal.requester.connection_id != kNoConnection && !proposal.payload.empty() &&
      store_.log.count_pages(store_.get_applied_index(), store_.log.get_last_index()) +
              piece_count >
          (context_.raft.flow.is_congested() ? 0
                                             : context_.raft.tuning.flow.max_unadmitted_pages)) {
    if (!leader.can_commit()) {
      return false;
    }
    flow_.tenant_id = store_.tenant_id;
    ticket = context_.write_admission.admit_write(flow_, leader.get_usable_followers(),
                                                  proposal.payload.size(),
                                                  context_.get_spare_log_bytes());
  }
  if (!ticket) {
    is_waiting_for_admission_ = true;
    return false;
  }
  if (header.kind == EntryKind::kGrant) {
    leader.record_writer(proposal.requester.connection_id);
  }
  const auto writer_replica_id =
      header.kind == EntryKind::kGrant ? static_cast<ReplicaId>(header.argument) : kNoReplica;
  if (header.kind == EntryKind::kGrant || header.kind == EntryKind::kSeal) {
    header.argument = get_aged_renewal_index();
  }
  appended_requests_.push_back({leader.append_entry(header, proposal.body, proposal.payload),
                                proposal.requester, proposal.payload.size(), proposal.queue_time,
                                writer_replica_id, *ticket});
  return true;
}

void Proposer::handle_applied_entry(LogIndex index, const LogEntry& entry, Verdict verdict,
                                    bool may_follow_writer) {
  if (Leader* leader = raft_.get_leader();
      leader != nullptr && entry.header.kind == EntryKind::kWrite && verdict != Verdict::kRetry) {
    leader->end_client_wait();
  }
  if (appended_requests_.empty() || appended_requests_.front().index != index) {
    return;
  }
  AppendedRequest& request = appended_requests_.front();
  const Time now = context_.raft.runtime.get_time();
  context_.write_admission.return_ticket(request.ticket, now - entry.local_time);
  if (verdict == Verdict::kRetry) {  // A gap that this leader could not yet see.
    last_proposed_write_ = {};
  }
  if (entry.header.kind == EntryKind::kWrite && verdict == Verdict::kOk) {
    ++context_.counters.write_count;
    context_.counters.write_bytes += request.payload_bytes;
    context_.counters.write_latency.add_sample(now -
                                               std::min(request.queue_time, entry.local_time));
  }
  // A repeated grant leaves renewal_index unchanged, so an attachment causes at most one transfer.
  if (may_follow_writer && request.writer_replica_id != kNoReplica &&
      store_.get_volume_state().renewal_index == index) {
    raft_.get_leader()->follow_writer(request.writer_replica_id);
  }
  responder_.send_response(
      request.requester, verdict,
      verdict == Verdict::kBusy ? to_bytes(store_.get_volume_state().holder_name.data()) : Bytes(),
      {}, /*flags=*/0, readers_.handle_applied_batch(entry.get_batch()));
  appended_requests_.pop_front();
}

}  // namespace ramvol
