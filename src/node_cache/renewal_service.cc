#include "node_cache/renewal_service.h"

#include <algorithm>

#include "base/coverage.h"
#include "wire/replacement_marker.h"
#include "wire/volume_state.h"

namespace ramvol {
namespace {

// Less than two polls, and more than a warm restart of the volume's leader.
constexpr Duration kDelegationDelay = kNodeRenewalPollInterval * 7 / 4;
constexpr Duration kDelegateTimeout = 3 * kNodeRenewalPollInterval;
constexpr std::size_t kMaxRenewalCount = 16384;

}  // namespace

std::optional<std::uint64_t> RenewalService::find_or_add_renewal(const RenewalKey& key) {
  if (const auto entry = renewal_ids_.find(key); entry != renewal_ids_.end()) {
    return entry->second;
  }
  if (renewals_.size() >= kMaxRenewalCount) {
    return std::nullopt;
  }
  renewals_[++last_renewal_id_] = {.key = key};
  return renewal_ids_[key] = last_renewal_id_;
}

std::optional<TenantId> RenewalService::handle_poll(const CachedReadRequest& input) {
  const auto send_response = [&](Verdict verdict, ClientResponse response = {},
                                 Bytes configuration = {}, Bytes age = {}, Bytes ttl = {}) {
    response.tag = input.request.tag;
    response.verdict = verdict;
    runtime_.send(input.connection_id, FrameType::kClientResponse,
                  {get_record_bytes(response), configuration, age, ttl}, {});
  };
  const std::uint64_t previous_renewal_id = last_renewal_id_;
  Bytes trailer = input.trailer;
  const auto replica_nodes = consume_record<ReplicaNodes>(trailer);
  // A token of release 0.3.0 has no ticket, so no replica could be told who is reading.
  const Principal& principal = input.principal;
  const bool has_identity = principal.has_cluster_secret() || !principal.ticket.empty();
  const std::optional<std::uint64_t> renewal_id =
      replica_nodes && has_identity
          ? find_or_add_renewal(
                {input.request.volume_id, principal.claims.token_id, *replica_nodes})
          : std::nullopt;
  if (!renewal_id) {
    send_response(Verdict::kInvalid);
    return std::nullopt;
  }
  const Time now = runtime_.get_time();
  Renewal& renewal = renewals_.at(*renewal_id);
  renewal.volume_key = input.volume_key;
  renewal.ticket = principal.ticket;
  renewal.poll_time = now;
  const bool is_attach = (input.request.flags & kAttachPollFlag) != 0;
  // Most volumes have one reader, whose own request is cheaper than one to every voter. The
  // replicas of a replaced volume refuse a new reader.
  if (is_attach && (*renewal_id > previous_renewal_id || renewal.ttl == kReplacedVolumeTtl)) {
    send_response(NodeRenewalVerdict::kDelegated);
    return std::nullopt;
  }
  if (now - kRenewalInterval < renewal.confirmed_time) {
    send_response(NodeRenewalVerdict::kConfirmed, renewal.response,
                  get_record_bytes(renewal.configuration),
                  get_record_bytes(now - renewal.confirmed_time), get_record_bytes(renewal.ttl));
    return is_attach && renewal.response.has_flag(ClientResponse::kIsSealed)
               ? std::optional(renewal.tenant_id)
               : std::nullopt;
  }
  send_response(advance_renewal(*renewal_id, renewal, input.connection_id));
  return std::nullopt;
}

// A reader may reach a group that this node does not, but one attempt for all of them is enough.
// After a denial each must ask a replica itself, which then tells it that its token is revoked.
Verdict RenewalService::advance_renewal(std::uint64_t renewal_id, Renewal& renewal,
                                        ConnectionId reader_id) {
  const Time now = runtime_.get_time();
  renewal.due_time = renewal.due_time.value_or(now);
  const Duration wait_time = now - *renewal.due_time;
  if (now >= renewal.next_send_time) {
    renewal.next_send_time =
        now + std::clamp(wait_time / 4, kNodeRenewalPollInterval / 2, kRenewalInterval);
    directory_.run_when_loaded(renewal.key.replica_nodes, [this, renewal_id] {
      if (const auto entry = renewals_.find(renewal_id); entry != renewals_.end()) {
        for (const Incarnation node : entry->second.key.replica_nodes) {
          send_renewal(renewal_id, entry->second, node);
        }
      }
    });
  }
  if (renewal.is_denied) {
    return Verdict::kDenied;
  }
  if (wait_time < kDelegationDelay) {
    return NodeRenewalVerdict::kPending;
  }
  if (renewal.delegate_id != kNoConnection && renewal.delegate_id != reader_id &&
      now - renewal.delegate_poll_time < kDelegateTimeout) {
    return NodeRenewalVerdict::kHasDelegate;
  }
  mark_rare_branch("node_renewal.delegate");
  renewal.delegate_id = reader_id;
  renewal.delegate_poll_time = now;
  return NodeRenewalVerdict::kDelegated;
}

// Every voter gets it, so this node need not know which one leads. Without an open link this sends
// nothing, and LinkEvent::kOpened repeats it.
void RenewalService::send_renewal(std::uint64_t renewal_id, const Renewal& renewal,
                                  Incarnation node) {
  const NodeEntry* entry = directory_.find_entry(node);
  if (entry == nullptr) {
    return;
  }
  const auto send_time = static_cast<std::uint64_t>(runtime_.get_time().time_since_epoch().count());
  const ForwardedRenewal request{
      {.call_id = renewal_id, .attempt = send_time}, renewal.key.volume_id, renewal.volume_key};
  runtime_.send(links_.acquire_connection({node, entry->address}), FrameType::kForwardedRenewal,
                {get_record_bytes(request), to_bytes(renewal.ticket)}, {});
}

void RenewalService::handle_link_frame(Incarnation /*node*/, const Frame& frame) {
  Bytes trailer = frame.body;
  const auto response = consume_record<ClientResponse>(trailer);
  const auto entry = frame.type == FrameType::kClientResponse && response
                         ? renewals_.find(response->tag.call_id)
                         : renewals_.end();
  if (entry == renewals_.end()) {
    return;
  }
  Renewal& renewal = entry->second;
  const Time send_time(Duration(static_cast<Duration::rep>(response->tag.attempt)));
  if (response->verdict == Verdict::kDenied) {
    renewal.is_denied = renewal.due_time.has_value();
  }
  if (response->verdict != Verdict::kOk || send_time <= renewal.confirmed_time) {
    return;
  }
  mark_rare_branch("node_renewal.confirm");
  renewal.confirmed_time = send_time;
  renewal.response = {
      .log_index = response->log_index,
      .flags = static_cast<std::uint8_t>(response->flags & ClientResponse::kIsSealed),
      .feature_level = response->feature_level};
  renewal.configuration = consume_configuration(trailer).value_or(Configuration{});
  renewal.ttl = consume_record<VolumeParameters>(trailer).value_or(VolumeParameters{}).ttl;
  renewal.tenant_id = TenantId{response->tag.channel_id};
  renewal.due_time.reset();
  renewal.next_send_time = {};
  renewal.is_denied = false;
  renewal.delegate_id = kNoConnection;
}

void RenewalService::handle_link_event(Incarnation node, LinkEvent event) {
  if (event != LinkEvent::kOpened) {
    return;
  }
  for (const auto& [renewal_id, renewal] : renewals_) {
    if (renewal.due_time && std::ranges::count(renewal.key.replica_nodes, node) > 0) {
      send_renewal(renewal_id, renewal, node);
    }
  }
}

void RenewalService::erase_idle_renewals() {
  const Time now = runtime_.get_time();
  std::erase_if(renewals_, [&](const auto& entry) {
    const bool is_idle = now - entry.second.poll_time >= 2 * kRenewalInterval;
    if (is_idle) {
      renewal_ids_.erase(entry.second.key);
    }
    return is_idle;
  });
}

}  // namespace ramvol
