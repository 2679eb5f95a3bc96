#include "volume/responder.h"

#include "raft/latest_renewal.h"

namespace ramvol {

void Responder::send_response(const Requester& requester, Verdict verdict, Bytes trailer,
                              std::span<const Bytes> payload, std::uint8_t flags,
                              std::uint16_t reader_flags) const {
  context_.counters.expired_count += verdict == Verdict::kExpired ? 1 : 0;
  if (requester.connection_id == kNoConnection) {
    context_.local_results.emplace_back(requester.tag, verdict);
    return;
  }
  const RaftState& raft_state = raft_.get_state();
  const ReplicaStore& store = raft_state.store;
  if (verdict == Verdict::kOk &&
      (requester.is_grant || requester.is_seal || requester.is_attach()) &&
      context_.attach_observer) {
    context_.attach_observer(requester, store);
  }
  const VolumeState& state = store.get_volume_state();
  const GroupTime group_time = raft_state.get_group_time();
  Bytes configuration;
  if (store.configuration->version > requester.configuration_version) {
    flags |= ClientResponse::kHasConfiguration;
    configuration = get_record_bytes(*store.configuration);
  }
  Bytes parameters;
  if (requester.asks_for_parameters) {
    flags |= ClientResponse::kHasParameters;
    parameters = get_record_bytes(store.identity->parameters);
  }
  flags |= raft_.get_leader() != nullptr ? ClientResponse::kIsLeader : 0;
  flags |= state.is_sealed != 0 ? ClientResponse::kIsSealed : 0;
  flags |= is_congested_ ? ClientResponse::kIsCongested : 0;
  flags |= state.reader_expiry_time > group_time ? ClientResponse::kHasReaders : 0;
  const ClientResponse response{
      .tag = requester.tag,
      .raft_term = raft_state.get_term(),
      .group_time = group_time,
      .log_index = state.applied_index,
      .used_bytes = store.index.get_page_count() * kPageSize,
      .writer_term = state.writer.term,
      .expiry_time = get_attachment_expiry_time(store),
      .replica_id = raft_state.get_own_id(),
      .verdict = verdict,
      .flags = flags,
      .reader_flags = static_cast<std::uint8_t>(reader_flags),
      .feature_level = static_cast<std::uint8_t>(state.feature_level),
      .last_log_index = std::max(store.log.get_last_index(), store.copy_state->floor_index)};
  const auto body = {get_record_bytes(response), configuration, parameters, trailer};
  if (payload.empty()) {
    context_.raft.runtime.send(requester.connection_id, FrameType::kClientResponse, body, {});
  } else {
    context_.raft.flow.send_frame(requester.connection_id, FrameType::kClientResponse, body,
                                  payload);
  }
}

}  // namespace ramvol
