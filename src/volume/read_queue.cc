#include "volume/read_queue.h"

#include <array>

#include "volume/attachment.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxPendingReads = 16384;
constexpr Duration kReadTimeout = 5s;
constexpr std::array<std::byte, kPageSize> kZeroPage{};

}  // namespace

bool ReadQueue::can_serve() const {
  return store_.is_whole() && raft_.get_live_leader_id() != kNoReplica;
}

bool ReadQueue::is_connection_full(const Requester& requester) const {
  return context_.raft.runtime.get_queued_bytes(requester.connection_id) >=
         context_.raft.tuning.max_client_queue_bytes;
}

// The client counts the quorum, so it must do so in the latest configuration. See ReadWitness.
bool ReadQueue::can_serve_witnessed(const Requester& requester,
                                    const ClientRequest& request) const {
  const Leader* leader = raft_.get_leader();
  const RaftState& state = raft_.get_state();
  return (request.flags & ClientRequest::kIsWitnessed) != 0 && leader != nullptr &&
         leader->is_serving() && store_.get_applied_index() == state.get_commit_index() &&
         state.is_configuration_applied() &&
         state.get_configuration().version == request.configuration_version &&
         !is_connection_full(requester);
}

void ReadQueue::add_read(const Requester& requester, const ClientRequest& request, Bytes extents) {
  const std::size_t heap_bytes = sizeof(PendingRead) + extents.size();
  if (!can_serve()) {
    responder_.send_response(requester, Verdict::kNotLeader);
  } else if (can_serve_witnessed(requester, request)) {
    serve_read(requester, request, extents, ClientResponse::kIsWitnessed);
  } else if (requester.connection_id != kNoConnection &&
             (reads_.size() >= kMaxPendingReads ||
              !context_.can_hold_request(waiting_bytes_, heap_bytes))) {
    responder_.send_response(requester, Verdict::kRetry);
  } else {
    reads_.push_back({requester, request, BodyBuffer(extents.begin(), extents.end()),
                      raft_.get_state().read_rounds.request_round(),
                      context_.raft.get_running_time() + kReadTimeout});
    context_.add_waiting_bytes(waiting_bytes_, heap_bytes);
  }
}

void ReadQueue::pop_read() {
  context_.remove_waiting_bytes(waiting_bytes_,
                                sizeof(PendingRead) + reads_.front().extents.size());
  reads_.pop_front();
}

bool ReadQueue::serve_reads() {
  const std::uint64_t ready_round =
      raft_.get_state().read_rounds.get_ready_round(store_.get_applied_index());
  if (reads_.empty() || !store_.is_whole()) {
    return false;
  }
  std::vector<PendingRead> blocked_reads;
  absl::flat_hash_map<ConnectionId, std::size_t> blocked_counts;
  while (!reads_.empty() && reads_.front().round <= ready_round) {
    PendingRead& read = reads_.front();
    if (read.extents.empty() || !is_connection_full(read.requester)) {
      serve_read(read.requester, read.request, read.extents, 0);
      pop_read();
    } else if (++blocked_counts[read.requester.connection_id] >
               context_.raft.tuning.max_connection_blocked_reads) {
      responder_.send_response(read.requester, Verdict::kRetry);
      pop_read();
    } else {
      blocked_reads.push_back(std::move(read));
      reads_.pop_front();
    }
  }
  reads_.insert(reads_.begin(), std::make_move_iterator(blocked_reads.begin()),
                std::make_move_iterator(blocked_reads.end()));
  return !blocked_reads.empty();
}

void ReadQueue::serve_read(const Requester& requester, const ClientRequest& request, Bytes extents,
                           std::uint8_t flags) {
  const VolumeState& state = store_.get_volume_state();
  if (state.is_retired != 0) {
    responder_.send_response(requester, Verdict::kRetired);
    return;
  }
  if (request.writer_term != WriterTerm{} &&
      !is_attachment_live(state, request.writer_term, request.attachment_id, state.applied_stamp)) {
    // This needs the confirmation too: a deposed leader may not know the grant.
    responder_.send_response(requester, Verdict::kExpired, {}, {}, flags);
    return;
  }
  ++context_.counters.read_count;
  if ((request.flags & ClientRequest::kIsConditional) != 0 &&
      state.last_write_index <= request.argument) {
    responder_.send_response(requester, Verdict::kOk, {}, {}, flags | ClientResponse::kIsUnchanged);
    return;
  }
  BodyBuffer checksums;
  std::vector<Bytes>& parts = context_.raft.payload_parts;
  parts.clear();
  for (std::size_t index = 0; index < request.extent_count; ++index) {
    if (!gather_pieces(load_record<Extent>(extents, index), checksums, parts)) {
      page_guard_.request_repairs();
      responder_.send_response(requester, Verdict::kRetry);
      return;
    }
  }
  responder_.send_response(requester, Verdict::kOk, checksums, parts, flags);
}

// Returns false if a page is corrupt.
bool ReadQueue::gather_pieces(const Extent& extent, BodyBuffer& checksums,
                              std::vector<Bytes>& parts) {
  bool is_intact = true;
  visit_pieces(extent, [&](const Piece& piece) {
    const IndexEntry* entry = store_.index.find_entry(piece.key);
    const auto page = entry != nullptr ? page_guard_.load_page(*entry) : Bytes(kZeroPage);
    if (!page) {
      is_intact = false;
      return;
    }
    const Bytes part = parts.emplace_back(page->subspan(piece.offset, piece.length));
    const bool is_stored_page = entry != nullptr && piece.length == kPageSize;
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
  while (!reads_.empty()) {
    responder_.send_response(reads_.front().requester, verdict);
    pop_read();
  }
}

}  // namespace ramvol
