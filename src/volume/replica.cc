#include "volume/replica.h"

#include <algorithm>

#include "base/coverage.h"
#include "raft/latest_renewal.h"
#include "volume/apply.h"
#include "volume/copy/copy_source.h"
#include "wire/replacement_marker.h"
#include "wire/salvage_marker.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kNearlyFullPercent = 90;
// The heartbeats of this time let the followers of a sealed volume apply and release their logs.
constexpr Duration kSealedDormancyDelay = 1s;

bool needs_attachment(RequestType type) {
  return type == RequestType::kRead || type == RequestType::kGrant ||
         type == RequestType::kRenewReader || type == RequestType::kPollSession ||
         type == RequestType::kPollLease;
}

bool is_reader_service_request(RequestType type) {
  return type == RequestType::kPollLease || type == RequestType::kWatch ||
         type == RequestType::kReportFiles || type == RequestType::kPollSession;
}

}  // namespace

Replica::Replica(VolumeContext& context, SlotIndex slot_index)
    : context_(context),
      store_(context.allocator, slot_index, context.log_pages),
      raft_(context.raft, store_),
      responder_(context, raft_),
      page_guard_(context, raft_.get_state()),
      proposer_(context, raft_, responder_, page_guard_, readers_),
      read_queue_(context, raft_, responder_, page_guard_),
      copy_target_(context, raft_) {
  apply_committed_entries();
  load_usage_record();
}

void Replica::handle_request(const Requester& requester, const ClientRequest& request,
                             Bytes trailer, Bytes payload) {
  const Duration now = context_.raft.get_running_time();
  if (requester.connection_id != kNoConnection) {
    context_.write_admission.record_request(store_.tenant_id, now);
  }
  if ((request.flags & ClientRequest::kIsLayerRead) != 0) {  // It needs no other member.
    return handle_layer_request(requester, request, trailer);
  }
  record_activity();
  if (request.writer_term == WriterTerm{} && request.type != RequestType::kProbe) {
    reader_activity_time_ = now;
  }
  // A replaced volume keeps its readers, and gets no more.
  if ((store_.identity->parameters.is_deleted != 0 && needs_attachment(request.type)) ||
      (store_.identity->parameters.ttl == kReplacedVolumeTtl && requester.is_attach())) {
    return responder_.send_response(requester, Verdict::kRetired);
  }
  if (store_.identity->parameters.ttl == kPartialCopyTtl && needs_complete_copy(request)) {
    return responder_.send_response(requester, Verdict::kBusy,
                                    to_bytes(std::string_view("volume salvage")));
  }
  // This replica may lack the seal, so only a confirmed read may refuse a reader.
  if (excludes_readers(store_.identity->parameters, store_.get_volume_state())) {
    if (request.type == RequestType::kRenewReader) {
      return read_queue_.add_read(requester, {.type = request.type}, {});
    }
    if (is_reader_service_request(request.type)) {
      return responder_.send_response(
          requester, raft_.get_leader() != nullptr ? Verdict::kRetry : Verdict::kNotLeader);
    }
  }
  switch (request.type) {
    case RequestType::kProbe:
      if (Leader* leader = raft_.get_leader(); leader != nullptr) {
        if (raft_.get_state().is_quorum_overdue) {
          return;  // An answer could defer the client's timeout.
        }
        leader->record_waiting_call(Duration(static_cast<Duration::rep>(request.argument)),
                                    (request.flags & ClientRequest::kIsReadWaiting) != 0);
      }
      return responder_.send_response(requester, Verdict::kOk);
    case RequestType::kRead:
      return handle_read(read_queue_, requester, request, trailer);
    case RequestType::kWrite:
      return handle_write(requester, request, trailer, payload);
    case RequestType::kGrant:
      return handle_exclusive_request(requester, request, EntryKind::kGrant, trailer);
    case RequestType::kRenew:
      return handle_attachment_request(requester, request, EntryKind::kRenewal, trailer);
    case RequestType::kRelease:
      return handle_attachment_request(requester, request, EntryKind::kRelease, trailer);
    case RequestType::kRenewReader:
      return handle_attachment_request(requester, request, EntryKind::kReaderRenewal, trailer);
    case RequestType::kSeal:
      return handle_exclusive_request(requester, request, EntryKind::kSeal, trailer);
    case RequestType::kSealByHolder:
      return handle_attachment_request(requester, request, EntryKind::kSealByHolder, trailer);
    case RequestType::kRetireByHolder:
      return handle_attachment_request(requester, request, EntryKind::kRetireByHolder, trailer);
    case RequestType::kVerify:
      return handle_attachment_request(requester, request, EntryKind::kVerify, trailer);
    case RequestType::kGetVerifyReport:
      return responder_.send_response(
          requester, Verdict::kOk,
          get_record_bytes(page_guard_.get_verify_report(request.argument)));
    case RequestType::kSalvage:
      return handle_salvage(requester, request, trailer);
    case RequestType::kWatch:
    case RequestType::kReportFiles:
    case RequestType::kAwaitReaders:
    case RequestType::kListRegisteredStreams:
    case RequestType::kPollSession:
    case RequestType::kListHolds:
      return readers_.handle_request(requester, request, trailer);
    case RequestType::kCachedRead:  // Only a node cache serves these two.
    case RequestType::kPollNodeRenewal:
      break;
    case RequestType::kPollLease:
      return leases_.handle_poll(requester, trailer);
  }
  responder_.send_response(requester, Verdict::kInvalid);
}

// The size is not in the log, so the client may know a larger one than this replica.
bool Replica::check_extent(const Requester& requester, const Extent& extent) {
  VolumeParameters parameters = store_.identity->parameters;
  if (is_inside_volume(parameters, extent)) {
    return true;
  }
  parameters.size_bytes = kMaxStreamBytes;
  const Verdict retry_verdict =
      raft_.get_leader() != nullptr ? Verdict::kRetry : Verdict::kNotLeader;
  responder_.send_response(
      requester, is_inside_volume(parameters, extent) ? retry_verdict : Verdict::kInvalid);
  return false;
}

void Replica::handle_write(const Requester& requester, const ClientRequest& request, Bytes body,
                           Bytes payload) {
  const BatchView batch(body, request.extent_count);
  if (request.argument == 0 || request.writer_term == WriterTerm{} ||
      !BatchView::is_valid(body, request.extent_count, payload.size())) {
    responder_.send_response(requester, Verdict::kInvalid);
    return;
  }
  for (std::size_t index = 0; index < batch.get_operation_count(); ++index) {
    if (!check_extent(requester, batch.get_operation(index).extent)) {
      return;
    }
  }
  if (!store_.verify_payload(batch, payload)) {
    mark_rare_branch("volume.bad_client_payload");
    responder_.send_response(requester, Verdict::kRetry);
    return;
  }
  const bool is_dependent = (request.flags & ClientRequest::kDependsOnPrevious) != 0;
  const EntryHeader header{.writer_term = request.writer_term,
                           .attachment_id = request.attachment_id,
                           .argument = request.argument,
                           .kind = EntryKind::kWrite,
                           .flags = is_dependent ? EntryHeader::kDependsOnPrevious : std::uint8_t{},
                           .operation_count = request.extent_count};
  proposer_.propose_entry({requester, header, body, payload});
}

void Replica::propose_unfenced_write(const Requester& requester, const WriteBatch& batch,
                                     Bytes body) {
  std::vector<std::byte> payload;
  for (const auto& [extent, data] : batch.get_operations()) {
    payload.insert(payload.end(), data, data == nullptr ? data : data + extent.length);
  }
  const EntryHeader header{
      .kind = EntryKind::kWrite,
      .flags = EntryHeader::kIsUnfenced,
      .operation_count = static_cast<std::uint16_t>(batch.get_operations().size())};
  proposer_.propose_entry({requester, header, body, payload});
}

void Replica::handle_layer_request(const Requester& requester, const ClientRequest& request,
                                   Bytes trailer) {
  if (!layer_read_queue_) {
    layer_read_queue_ = std::make_unique<ReadQueue>(context_, raft_, responder_, page_guard_,
                                                    ReadQueue::Mode::kLayer);
  }
  if (request.type == RequestType::kRead) {
    handle_read(*layer_read_queue_, requester, request, trailer);
  } else if (request.type == RequestType::kProbe) {
    responder_.send_response(requester,
                             layer_read_queue_->can_serve() ? Verdict::kOk : Verdict::kNotLeader);
  } else {
    responder_.send_response(requester, Verdict::kInvalid);
  }
}

void Replica::handle_read(ReadQueue& queue, const Requester& requester,
                          const ClientRequest& request, Bytes extents) {
  bool is_valid = request.extent_count <= kMaxBatchExtents &&
                  extents.size() == request.extent_count * sizeof(Extent);
  std::uint64_t total_bytes = 0;
  for (std::size_t index = 0; is_valid && index < request.extent_count; ++index) {
    const auto extent = load_record<Extent>(extents, index);
    if (!check_extent(requester, extent)) {
      return;
    }
    total_bytes += extent.length;
    is_valid = total_bytes <= kMaxBatchBytes;
  }
  if (is_valid) {
    read_time_ = raft_.get_state().get_group_time();
    // A read without extents may only be an operator's inspection.
    if (&queue == &read_queue_ && request.writer_term == WriterTerm{} &&
        (request.extent_count > 0 || requester.is_attach()) &&
        !excludes_readers(store_.identity->parameters, store_.get_volume_state())) {
      raft_.get_state().record_reader(read_time_);
    }
    queue.add_read(requester, request, extents);
  } else {
    responder_.send_response(requester, Verdict::kInvalid);
  }
}

void Replica::handle_exclusive_request(const Requester& requester, ClientRequest request,
                                       EntryKind kind, Bytes body) {
  const std::uint64_t operation_id = get_value(std::exchange(request.writer_term, {}));
  if (delayed_call_filter_.admit_attempt(operation_id, request.tag.attempt)) {
    handle_attachment_request(requester, request, kind, body);
  } else {
    responder_.send_response(requester, Verdict::kRetry);
  }
}

void Replica::handle_attachment_request(const Requester& requester, const ClientRequest& request,
                                        EntryKind kind, Bytes body) {
  const EntryHeader header{.writer_term = request.writer_term,
                           .attachment_id = request.attachment_id,
                           .argument = request.argument,
                           .kind = kind};
  if (!is_valid_entry(header, body, 0) ||
      (kind == EntryKind::kGrant && request.attachment_id == AttachmentId{})) {
    responder_.send_response(requester, Verdict::kInvalid);
    return;
  }
  if (kind == EntryKind::kRenewal) {
    return renewals_.add_renewal(requester, header, load_record<Duration>(body));
  }
  // One entry in each half renewal interval serves any number of readers.
  const VolumeState& state = store_.get_volume_state();
  if (kind == EntryKind::kReaderRenewal && raft_.get_leader() != nullptr &&
      state.reader_expiry_time - raft_.get_state().get_group_time() >
          kAttachmentDuration - kRenewalInterval / 2) {
    responder_.send_response(requester, Verdict::kOk);
    return;
  }
  proposer_.propose_entry({requester, header, body});
}

void Replica::handle_salvage(const Requester& requester, const ClientRequest& request,
                             Bytes trailer) {
  const auto first_key = consume_record<PageKey>(trailer);
  // The choice of a source asks for kEndPageKey. A client takes its refusal for a missing replica.
  if (!first_key || (store_.identity->parameters.layer_count != 0 && *first_key != kEndPageKey &&
                     request.argument != kSalvageKeepsLayers)) {
    responder_.send_response(requester, Verdict::kInvalid);
    return;
  }
  if (store_.is_partly_applied()) {
    return responder_.send_response(requester, Verdict::kRetry);
  }
  std::vector<Bytes>& parts = context_.raft.payload_parts;
  CopyChunk chunk =
      build_copy_chunk(raft_.get_state(), page_guard_, {.first_key = *first_key}, parts);
  // A salvage copies only pages, so it gets the form of chunk that every level decodes.
  chunk.snapshot.state.feature_level = 0;
  chunk.sessions.clear();
  responder_.send_response(requester, Verdict::kOk, encode_copy_chunk(chunk), parts);
}

void Replica::update_parameters(const VolumeParameters& parameters) {
  record_activity();
  if (store_.identity->parameters.is_unpublished_output() && !parameters.is_unpublished_output()) {
    raft_.get_state().restart_local_ttl();  // The ttl of an output counts from its publication.
  }
  store_.identity.update([&](ReplicaIdentity& identity) { identity.parameters = parameters; });
  store_.commit();
}

void Replica::tick(bool is_heartbeat_due) {
  raft_.tick(is_heartbeat_due);
  leases_.tick(is_heartbeat_due);
  if (leases_.is_write_stalled()) {
    proposer_.return_all_tickets();
  }
  read_queue_.expire_reads();
  if (layer_read_queue_) {
    layer_read_queue_->expire_reads();
  }
  if (is_heartbeat_due) {
    page_guard_.request_repairs();
    proposer_.propose_lapse();
    proposer_.propose_reader_renewal();
    proposer_.propose_retirement();
    proposer_.return_stalled_tickets();
    proposer_.release_connection_shares();
    is_quorum_waiting_ = raft_.get_leader() != nullptr && raft_.get_leader()->is_quorum_waiting();
    readers_.handle_heartbeat();
    load_usage_record();
  }
}

bool Replica::process() {
  proposer_.check_leadership();
  if (Leader* leader = raft_.get_leader(); leader != nullptr) {
    leader->advance_commit_index(leases_.find_commit_limit());
  }
  bool is_blocked = apply_committed_entries();
  if (store_.get_volume_state().renewal_index ==
      0) {  // Else each heartbeat does, off the hot path.
    load_usage_record();
  }
  release_log();
  is_blocked |= readers_.append_entries();
  is_blocked |= leases_.append_entries();
  renewals_.process_renewals();
  is_blocked |= proposer_.append_waiting_writes();
  const bool has_unsent_entries = !raft_.send_messages(context_.is_memory_short());
  leases_.send_notices();
  bool has_unsent_reads = read_queue_.serve_reads();
  has_unsent_reads |= layer_read_queue_ && layer_read_queue_->serve_reads();
  is_blocked |= has_unsent_entries || has_unsent_reads;
  responder_.set_congested(proposer_.is_waiting_for_admission() || has_unsent_reads ||
                           is_quorum_waiting_);
  readers_.send_responses();
  copy_target_.request_chunk();
  if (page_guard_.advance_verification()) {
    context_.raft.runtime.request_poll();
    is_blocked = true;
  }
  raft_.update_dormancy(!is_blocked && is_idle());
  return is_blocked;
}

void Replica::record_activity() {
  activity_time_ = context_.raft.get_running_time();
  raft_.end_dormancy();
}

// Only the ticks end an attachment or a ttl, and repeat the requests of a repair.
bool Replica::is_idle() const {
  const VolumeState& state = store_.get_volume_state();
  const Duration now = context_.raft.get_running_time();
  const Duration delay = context_.raft.tuning.dormancy_delay;
  // A follower applies the seal later than its leader, whose first offer it would then refuse.
  const Duration sealed_delay =
      raft_.get_leader() != nullptr ? std::min(delay, kSealedDormancyDelay) : Duration::zero();
  if (now - activity_time_ < (state.is_sealed != 0 ? sealed_delay : delay) ||
      now - delay < reader_activity_time_) {
    return false;
  }
  return store_.identity->parameters.ttl == Duration::zero() && state.awaits_lapse == 0 &&
         (state.renewal_index == 0 ||
          raft_.get_state().get_group_time() >= get_attachment_expiry_time(store_)) &&
         store_.is_complete() && store_.log.get_base_index() == store_.log.get_last_index() &&
         !page_guard_.has_repairs() && !is_root_volume(store_.identity->volume_id);
}

bool Replica::apply_committed_entries() {
  const LogIndex commit_index = raft_.get_state().get_commit_index();
  LogIndex prefetched_index = 0;
  std::int64_t page_budget = context_.raft.tuning.max_discarded_pages_per_poll;
  while (!store_.is_copying() && store_.get_applied_index() < commit_index) {
    const LogIndex index = store_.get_applied_index() + 1;
    if (index > prefetched_index) {
      prefetched_index = prefetch_entries(store_, commit_index);
    }
    const LogEntry& entry = store_.log.get_entry(index);
    if (!can_apply_entry(store_, entry)) {
      mark_rare_branch("volume.apply_waits");
      return true;
    }
    // A new leader restarts every read lease, so its first write can wait for a whole one. So can
    // that of a replica which has just been copied, for the leases of release 0.4.0. A takeover has
    // already spent its time on the predecessor's attachment.
    const VolumeState& state = store_.get_volume_state();
    const bool may_follow_writer =
        entry.header.kind == EntryKind::kGrant &&
        (state.renewal_index == 0 ||
         (!leases_.has_holders() &&
          create_unknown_digest(state).expiry_time <= entry.header.stamp));
    const std::optional<Verdict> verdict = apply_next_entry(store_, page_guard_, page_budget);
    if (!verdict) {
      context_.raft.runtime.request_poll();
      return true;
    }
    activity_time_ = context_.raft.get_running_time();
    page_guard_.install_pending_repairs();
    if (entry.header.kind == EntryKind::kWrite) {
      context_.record_applied_write(entry.page_ids.size());
    }
    if (entry.header.kind == EntryKind::kVerify && store_.is_complete()) {
      page_guard_.start_verification();
    }
    proposer_.handle_applied_entry(index, entry, *verdict, may_follow_writer);
  }
  return false;
}

void Replica::release_log() {
  LogStore& log = store_.log;
  // A copying replica never applies its old log, and needs the memory. It keeps the last position.
  // It will apply a copy log.
  if (store_.is_copying()) {
    log.remove_through(store_.has_copy_log() ? log.get_base_index() : log.get_last_index());
    return;
  }
  const LogIndex applied_index = store_.get_applied_index();
  if (log.get_base_index() >= applied_index) {
    return;
  }
  const Leader* leader = raft_.get_leader();
  LogIndex index = leader != nullptr ? leader->get_releasable_index(/*is_memory_short=*/false)
                                     : raft_.get_leader_base_index();
  index = std::clamp(index, log.get_base_index(), applied_index);
  const auto shorten_log = [&](std::uint64_t max_pages, LogIndex max_index) {
    while (index < std::min(max_index, applied_index) &&
           log.count_pages(index, log.get_last_index()) > max_pages) {
      ++index;
    }
  };
  const Tuning& tuning = context_.raft.tuning;
  shorten_log(context_.is_memory_exhausted() ? 0 : tuning.max_retained_pages, applied_index);
  if (context_.is_memory_short()) {
    shorten_log(
        tuning.min_retained_pages,
        leader != nullptr ? leader->get_releasable_index(/*is_memory_short=*/true) : applied_index);
  }
  log.remove_through(std::min(index, store_.copy_log->pinned_index));
}

void Replica::abort_requests() {
  proposer_.abort_requests(Verdict::kNoReplica);
  renewals_.abort_requests(Verdict::kNoReplica);
  read_queue_.abort_reads(Verdict::kNoReplica);
  if (layer_read_queue_) {
    layer_read_queue_->abort_reads(Verdict::kNoReplica);
  }
  readers_.abort_requests(Verdict::kNoReplica);
  leases_.abort_requests(Verdict::kNoReplica);
}

// The record is only displayed, so its page is not verified.
void Replica::load_usage_record() {
  const LogIndex write_index = store_.get_volume_state().last_write_index;
  if (store_.identity->parameters.kind == VolumeKind::kFiles &&
      !is_root_volume(store_.identity->volume_id) &&
      std::exchange(usage_record_index_, write_index) != write_index) {
    const IndexEntry* entry = store_.index.find_entry(kFirstPageKey);
    usage_record_ = entry == nullptr
                        ? UsageRecord{}
                        : load_record<UsageRecord>(
                              store_.pages.get_page(entry->page_id).subspan(kUsageRecordOffset));
    const VolumeState& state = store_.get_volume_state();
    const WriterRecord& writer =
        state.writer.last_sequence > 0 ? state.writer : state.previous_writer;
    if (usage_record_.writer_term != WriterTerm{} && writer.last_sequence > 0 &&
        usage_record_.writer_term < writer.term &&
        usage_record_.reclaimable_bytes == usage_record_.reclaimable_bytes_copy) {
      usage_record_.reclaimable_bytes = 0;
    }
  }
}

std::uint64_t Replica::get_live_bytes() const {
  const std::uint64_t size_bytes = store_.identity->parameters.size_bytes;
  const std::uint64_t stored_bytes = store_.index.get_page_count() * kPageSize;
  const std::uint64_t all_bytes =
      stored_bytes + std::min(usage_record_.inherited_bytes, size_bytes);
  const std::uint64_t live_bytes = all_bytes - std::min(usage_record_.reclaimable_bytes, all_bytes);
  return std::min(std::max(live_bytes, usage_record_.min_used_bytes),
                  std::max(size_bytes, stored_bytes));
}

Duration Replica::get_idle_time() const {
  const VolumeState& state = store_.get_volume_state();
  const GroupTime use_time = std::max({get_attachment_expiry_time(store_),
                                       state.reader_expiry_time - kAttachmentDuration, read_time_});
  return std::max(raft_.get_state().get_group_time() - use_time, Duration::zero());
}

ReplicaStatus Replica::get_status() const {
  const VolumeParameters& parameters = store_.identity->parameters;
  const RaftState& raft_state = raft_.get_state();
  const VolumeState& state = store_.get_volume_state();
  const Leader* leader = raft_.get_leader();
  ReplicaStatus status{
      .volume_id = store_.identity->volume_id,
      .replica_id = raft_state.get_own_id(),
      .raft_term = raft_state.get_term(),
      .leader_id = raft_.get_live_leader_id(),
      .is_serving = leader != nullptr && leader->is_serving(),
      .is_complete = store_.is_complete(),
      .has_unrepaired_page = page_guard_.has_unrepaired_page(),
      .is_sealed = state.is_sealed != 0,
      .has_dropped_layers = state.has_dropped_layers != 0,
      .is_nearly_full = leader != nullptr && parameters.kind == VolumeKind::kFiles &&
                        state.is_sealed == 0 && parameters.size_bytes != 0 &&
                        get_live_bytes() * 100 >= parameters.size_bytes * kNearlyFullPercent,
      .parameters = parameters,
      .is_retired = state.is_retired != 0,
      .writer_term = state.writer.term,
      .is_attached = state.renewal_index != 0 &&
                     raft_state.get_group_time() < get_attachment_expiry_time(store_),
      .configuration = *store_.configuration};
  if (const Configuration& latest = raft_state.get_configuration(); latest.is_joint()) {
    status.joint_version = latest.version;
  }
  if (leader != nullptr) {
    status.members.push_back({status.replica_id, true, true});
    for (const Replicator& replicator : leader->get_replicators()) {
      const Progress& progress = replicator.get_progress();
      status.members.push_back({progress.member.replica_id, progress.is_responsive(context_.raft),
                                progress.is_current(raft_state)});
    }
  }
  return status;
}

}  // namespace ramvol
