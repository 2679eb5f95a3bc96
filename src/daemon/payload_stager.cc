#include "daemon/payload_stager.h"

#include <algorithm>

#include "base/coverage.h"
#include "daemon/request_access.h"

namespace ramvol {
namespace {

// Both bound the pages that senders can hold by leaving their frames incomplete.
constexpr Duration kStagingTimeout = 100ms;
constexpr std::size_t kMaxStagingCount = 16;

}  // namespace

PayloadStager::PayloadStager(VolumeContext& context, ReplicaSet& replicas)
    : context_(context), replicas_(replicas) {
  context_.raft.runtime.set_payload_observer(this);
}

PayloadStager::~PayloadStager() { context_.raft.runtime.set_payload_observer(nullptr); }

PayloadStager::Target PayloadStager::find_write_target(const PartialFrame& frame) const {
  Bytes body = frame.body;
  const auto request = consume_record<ClientRequest>(body);
  if (!request || request->type != RequestType::kWrite ||
      !authorize_request(frame.principal, *request, body)) {
    return {};
  }
  Replica* replica = replicas_.find_replica(request->volume_id);
  if (replica == nullptr || replica->get_raft().get_leader() == nullptr) {
    return {};
  }
  return {replica, body, request->extent_count};
}

PayloadStager::Target PayloadStager::find_append_target(const PartialFrame& frame) const {
  Bytes body = frame.body;
  const auto message = consume_record<RaftMessage>(body);
  const auto entry = consume_record<AppendedEntry>(body);
  if (!message || !entry || entry->body_bytes != body.size() ||
      !frame.principal.has_cluster_secret() || message->has_flag(RaftMessage::kHasCopySource)) {
    return {};
  }
  Replica* replica = replicas_.find_replica(message->volume_id);
  if (replica == nullptr || replica->get_store().identity->replica_id != message->receiver_id) {
    return {};
  }
  return {replica, body, entry->header.operation_count};
}

bool PayloadStager::start_staging(ConnectionId connection_id, const Target& target,
                                  std::size_t payload_bytes) {
  ReplicaStore& store = target.replica->get_store();
  const VolumeId volume_id = store.identity->volume_id;
  if (stagings_.size() == kMaxStagingCount || context_.is_memory_short() ||
      std::ranges::find(stagings_, volume_id, &Staging::volume_id) != stagings_.end() ||
      !BatchView::is_valid(target.body, target.operation_count, payload_bytes)) {
    return false;
  }
  const BatchView batch(target.body, target.operation_count);
  const std::size_t piece_count = batch.get_piece_count();
  const Leader* leader = target.replica->get_raft().get_leader();
  if (piece_count > StagedPayload::kMaxPieceCount || !store.log.has_space(piece_count + 1) ||
      (leader != nullptr && !leader->can_append(piece_count))) {
    return false;
  }
  store.staged_payload.allocate_pages(batch);
  stagings_.push_back(
      {connection_id, volume_id, context_.raft.runtime.get_time() + kStagingTimeout});
  return true;
}

void PayloadStager::handle_payload_prefix(ConnectionId connection_id, const PartialFrame& frame) {
  const Target target = frame.type == FrameType::kClientRequest ? find_write_target(frame)
                        : frame.type == FrameType::kRaftMessage ? find_append_target(frame)
                                                                : Target{};
  has_received_payload_ |= target.replica != nullptr;
  if (target.replica == nullptr ||
      (std::ranges::find(stagings_, connection_id, &Staging::connection_id) == stagings_.end() &&
       !start_staging(connection_id, target, frame.payload_bytes))) {
    return;
  }
  // It is empty if the replica was replaced since the staging started.
  if (StagedPayload& payload = target.replica->get_store().staged_payload; !payload.is_empty()) {
    payload.store_pieces(frame.payload_prefix);
  }
}

template <typename Predicate>
void PayloadStager::release_stagings(const Predicate& predicate) {
  for (const Staging& staging : stagings_) {
    Replica* replica = predicate(staging) ? replicas_.find_replica(staging.volume_id) : nullptr;
    if (replica != nullptr && !replica->get_store().staged_payload.is_empty()) {
      mark_rare_branch("daemon.release_staged_payload");
      replica->get_store().staged_payload.release_pages();
    }
  }
  std::erase_if(stagings_, predicate);
}

void PayloadStager::handle_frame_end(ConnectionId connection_id) {
  release_stagings([&](const Staging& staging) { return staging.connection_id == connection_id; });
}

Time PayloadStager::poll(Time now) {
  release_stagings([&](const Staging& staging) { return staging.deadline <= now; });
  return stagings_.empty() ? kNever : stagings_.front().deadline;
}

}  // namespace ramvol
