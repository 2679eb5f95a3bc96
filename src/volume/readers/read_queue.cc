#include "volume/readers/read_queue.h"

#include <array>

#include "base/coverage.h"
#include "base/tuning.h"
#include "raft/latest_renewal.h"
#include "volume/fencing/attachment.h"

namespace ramvol {
namespace {

constexpr std::size_t kRetainedReadCount = 512;  // A larger burst gives its memory back.
// A replica holds this many even if the requests of other volumes have filled the node's heap.
constexpr std::size_t kReservedReadCount = 4;
constexpr std::array<std::byte, kPageSize> kZeroPage{};

}  // namespace

bool ReadQueue::can_serve() const {
  return store_.is_complete() && (is_layer_ ? store_.get_volume_state().is_sealed != 0
                                            : raft_.get_live_leader_id() != kNoReplica);
}

bool ReadQueue::acquire_turn(PendingRead& read) const {
  std::size_t payload_bytes = 0;
  for (std::size_t index = 0; index < read.request.extent_count; ++index) {
    payload_bytes += load_record<Extent>(read.extents, index).length;
  }
  return context_.raft.flow.acquire_turn(read.requester.connection_id, read.flow, payload_bytes);
}

// The client counts the quorum, so it must do so in the latest configuration. See
// client/read_witness.h.
bool ReadQueue::can_serve_witnessed(const ClientRequest& request) const {
  const Leader* leader = raft_.get_leader();
  const RaftState& state = raft_.get_state();
  const LogIndex applied_index = store_.get_applied_index();
  return (request.flags & ClientRequest::kIsWitnessed) != 0 && store_.is_complete() &&
         (leader != nullptr ? leader->is_serving() && applied_index == state.get_commit_index()
                            : applied_index == store_.log.get_last_index()) &&
         state.is_configuration_applied() &&
         state.get_configuration().version == request.configuration_version;
}

// The cache misses of the reads that arrive together then overlap.
void ReadQueue::prefetch_entry(Bytes extents) const {
  if (const auto extent = consume_record<Extent>(extents)) {
    std::ignore = store_.index.prefetch_entry({extent->stream_id, extent->offset / kPageSize});
  }
}

void ReadQueue::add_read(const Requester& requester, const ClientRequest& request, Bytes extents) {
  if (!can_serve()) {
    // After kNotLeader, a client would find a copying leader again, and resend without a delay.
    const bool is_leader = !is_layer_ && raft_.get_leader() != nullptr;
    responder_.send_response(requester, is_leader ? Verdict::kRetry : Verdict::kNotLeader);
    return;
  }
  prefetch_entry(extents);
  PendingRead read{requester, request, BodyBuffer(extents.begin(), extents.end())};
  if ((request.flags & ClientRequest::kIsBulk) != 0) {
    read.flow.traffic_class = TrafficClass::kBulk;
  }
  if (!is_layer_ && can_serve_witnessed(request)) {
    witnessed_reads_.push_back(std::move(read));
  } else {
    wait_for_round(std::move(read));
  }
}

void ReadQueue::wait_for_round(PendingRead read) {
  const std::size_t heap_bytes = sizeof(PendingRead) + read.extents.size();
  if (read.requester.connection_id != kNoConnection && reads_.size() >= kReservedReadCount &&
      (reads_.size() >= volume_tuning::kMaxPendingReads ||
       !context_.can_hold_request(waiting_bytes_, heap_bytes))) {
    responder_.send_response(read.requester, Verdict::kRetry);
    return;
  }
  read.round = is_layer_ ? 0 : raft_.get_state().read_rounds.request_round();
  read.deadline = context_.raft.get_running_time() + volume_tuning::kReadTimeout;
  reads_.push_back(std::move(read));
  context_.add_waiting_bytes(waiting_bytes_, heap_bytes);
}

void ReadQueue::pop_read() {
  context_.remove_waiting_bytes(waiting_bytes_,
                                sizeof(PendingRead) + reads_.front().extents.size());
  reads_.pop_front();
}

bool ReadQueue::serve_reads() {
  const bool has_requested_round = serve_witnessed_reads();
  return serve_confirmed_reads() || has_requested_round;
}

// The response states the term and the index of this moment, so the condition is checked again.
bool ReadQueue::serve_witnessed_reads() {
  bool has_requested_round = false;
  for (PendingRead& read : witnessed_reads_) {
    if (can_serve_witnessed(read.request) && acquire_turn(read)) {
      serve_read(read, ClientResponse::kIsWitnessed);
    } else {
      mark_rare_branch("volume.witnessed_read_needs_round");
      wait_for_round(std::move(read));
      context_.raft.runtime.request_poll();
      has_requested_round = true;
    }
  }
  witnessed_reads_.clear();
  if (witnessed_reads_.capacity() > kRetainedReadCount) {
    witnessed_reads_.shrink_to_fit();
  }
  return has_requested_round;
}

bool ReadQueue::serve_confirmed_reads() {
  const std::uint64_t ready_round =
      raft_.get_state().read_rounds.get_ready_round(store_.get_applied_index());
  if (reads_.empty() || !store_.is_complete() || store_.is_partly_applied()) {
    return false;
  }
  std::vector<PendingRead> blocked_reads;
  absl::flat_hash_map<ConnectionId, std::size_t> blocked_counts;
  while (!reads_.empty() && reads_.front().round <= ready_round) {
    PendingRead& read = reads_.front();
    if (acquire_turn(read)) {
      serve_read(read, 0);
      pop_read();
    } else if (++blocked_counts[read.requester.connection_id] >
               context_.raft.tuning.max_connection_blocked_reads) {
      responder_.send_response(read.requester, Verdict::kRetry);
      pop_read();
    } else {
      if (context_.raft.flow.is_backlog_moving(read.requester.connection_id)) {
        read.deadline = context_.raft.get_running_time() + volume_tuning::kReadTimeout;
      }
      blocked_reads.push_back(std::move(read));
      reads_.pop_front();
    }
  }
  reads_.insert(reads_.begin(), std::make_move_iterator(blocked_reads.begin()),
                std::make_move_iterator(blocked_reads.end()));
  return !blocked_reads.empty();
}

void ReadQueue::serve_read(const PendingRead& read, std::uint8_t flags) {
  const Requester& requester = read.requester;
  const ClientRequest& request = read.request;
  const VolumeState& state = store_.get_volume_state();
  if (state.is_retired != 0 && !is_layer_) {
    responder_.send_response(requester, Verdict::kRetired);
    return;
  }
  // An inspection of the group has no extents, and does not ask for the parameters as an attach
  // does.
  if (request.writer_term == WriterTerm{} && excludes_readers(store_.identity->parameters, state) &&
      (request.extent_count > 0 || requester.is_attach() || request.type != RequestType::kRead)) {
    mark_rare_branch("volume.private_read");
    responder_.send_response(requester, Verdict::kBusy, {}, {}, flags);
    return;
  }
  if (request.writer_term != WriterTerm{} &&
      !is_attachment_live(state, request.writer_term, request.attachment_id, state.applied_stamp)) {
    // This needs the confirmation too: a deposed leader may not know the grant.
    responder_.send_response(requester, Verdict::kExpired, {}, {}, flags);
    return;
  }
  if (request.writer_term != WriterTerm{} &&
      raft_.get_state().get_group_time() >= get_attachment_expiry_time(store_)) {
    // Only the log may refuse. The writer's next renewal makes it decide.
    mark_rare_branch("volume.read_at_expiry");
    responder_.send_response(requester, Verdict::kRetry);
    return;
  }
  ++context_.counters.read_count;
  if ((request.flags & ClientRequest::kIsConditional) != 0 && is_unchanged(read)) {
    responder_.send_response(requester, Verdict::kOk, {}, {}, flags | ClientResponse::kIsUnchanged);
    return;
  }
  const bool trusts_pages = (request.flags & ClientRequest::kSkipsPageCheck) != 0;
  BodyBuffer checksums;
  std::vector<Bytes>& parts = context_.raft.payload_parts;
  parts.clear();
  for (std::size_t index = 0; index < request.extent_count; ++index) {
    if (!gather_pieces(load_record<Extent>(read.extents, index), trusts_pages, checksums, parts)) {
      page_guard_.request_repairs();
      responder_.send_response(requester, Verdict::kRetry);
      return;
    }
  }
  responder_.send_response(requester, Verdict::kOk, checksums, parts, flags);
}

bool ReadQueue::is_unchanged(const PendingRead& read) {
  const LogIndex since_index = read.request.argument;
  if (store_.get_volume_state().last_write_index <= since_index) {
    return true;
  }
  bool are_pages_unchanged = (read.request.flags & ClientRequest::kComparesPages) != 0;
  for (std::size_t index = 0; index < read.request.extent_count && are_pages_unchanged; ++index) {
    visit_pieces(load_record<Extent>(read.extents, index), [&](const Piece& piece) {
      const IndexEntry* entry = store_.index.find_entry(piece.key);
      are_pages_unchanged &= entry != nullptr && entry->write_index <= since_index;
    });
  }
  return are_pages_unchanged;
}

// Returns false if a page is corrupt.
bool ReadQueue::gather_pieces(const Extent& extent, bool trusts_pages, BodyBuffer& checksums,
                              std::vector<Bytes>& parts) {
  bool is_intact = true;
  visit_pieces(extent, [&](const Piece& piece) {
    const IndexEntry* entry = store_.index.find_entry(piece.key);
    const bool is_stored_page = entry != nullptr && piece.length == kPageSize;
    std::optional<Bytes> page = kZeroPage;
    if (entry != nullptr) {
      page = is_stored_page && trusts_pages ? store_.pages.get_page(entry->page_id)
                                            : page_guard_.load_page(*entry);
    }
    if (!page) {
      is_intact = false;
      return;
    }
    const Bytes part = parts.emplace_back(page->subspan(piece.offset, piece.length));
    append_bytes(checksums,
                 get_record_bytes(is_stored_page ? entry->page_checksum : compute_crc32c(part)));
  });
  context_.counters.read_bytes += extent.length;
  return is_intact;
}

void ReadQueue::expire_reads() {
  if (!reads_.empty() && !can_serve()) {
    abort_reads(Verdict::kNotLeader);
  }
  while (!reads_.empty() && reads_.front().deadline <= context_.raft.get_running_time()) {
    responder_.send_response(reads_.front().requester, Verdict::kRetry);
    pop_read();
  }
}

void ReadQueue::abort_reads(Verdict verdict) {
  for (const PendingRead& read : std::exchange(witnessed_reads_, {})) {
    responder_.send_response(read.requester, verdict);
  }
  while (!reads_.empty()) {
    responder_.send_response(reads_.front().requester, verdict);
    pop_read();
  }
}

}  // namespace ramvol
