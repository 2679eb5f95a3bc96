// Renews sealed volumes for the readers of this machine, once for each volume and credential
// (docs/design/node-renewals.md). It acts only on their polls and stores nothing in the segment, so
// a restart needs no registration, and a paused reader holds no volume.
#pragma once

#include <map>
#include <optional>

#include "node_cache/client_service.h"
#include "wire/node_renewal.h"

namespace ramvol {

class RenewalService final : private LinkListener {
 public:
  RenewalService(Runtime& runtime, FlowController& flow, NodeDirectory& directory)
      : runtime_(runtime), directory_(directory), links_(runtime, flow, *this, {}, std::nullopt) {}

  // For a kPollNodeRenewal. Answers at once. Returns the volume's tenant if the answer attaches a
  // new reader.
  std::optional<TenantId> handle_poll(const CachedReadRequest& input);

  Time poll_links(Time now) { return links_.poll(now); }
  void erase_idle_renewals();

 private:
  struct RenewalKey {
    VolumeId volume_id;
    TokenId token_id;
    // As the client names them. A client of another cluster may have the same secret and volume id.
    ReplicaNodes replica_nodes;

    auto operator<=>(const RenewalKey&) const = default;
  };

  struct Renewal {
    RenewalKey key;
    VolumeKey volume_key;
    std::string ticket;
    Time poll_time{};                   // Of the latest poll.
    Time confirmed_time = Time::min();  // The send time of the latest confirmed renewal.
    ClientResponse response;            // These four are from that confirmation.
    Configuration configuration;
    Duration ttl{};
    TenantId tenant_id{};

    // The rest applies from the first poll that finds a renewal due until its confirmation.
    std::optional<Time> due_time;
    Time next_send_time{};
    bool is_denied = false;
    ConnectionId delegate_id{};
    Time delegate_poll_time{};
  };

  // Returns the id, or nothing if the table is full.
  std::optional<std::uint64_t> find_or_add_renewal(const RenewalKey& key);
  // For a poll that finds no recent confirmation.
  Verdict advance_renewal(std::uint64_t renewal_id, Renewal& renewal, ConnectionId reader_id);
  void send_renewal(std::uint64_t renewal_id, const Renewal& renewal, Incarnation node);

  void handle_link_frame(Incarnation node, const Frame& frame) override;
  void handle_link_event(Incarnation node, LinkEvent event) override;

  Runtime& runtime_;
  NodeDirectory& directory_;
  LinkTable links_;  // Its own, so that no renewal waits behind the chunks of the cache.
  std::map<RenewalKey, std::uint64_t> renewal_ids_;
  std::map<std::uint64_t, Renewal> renewals_;
  std::uint64_t last_renewal_id_ = 0;
};

}  // namespace ramvol
