// The permits under which this node serves its clients. A permit is a replica's recent answer that
// one caller may read one sealed volume. It ends the cached reads of a deleted volume, and those of
// a revoked token on a node that the root cannot reach.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "node_cache/source_selector.h"

namespace ramvol {

// One caller's access to one volume, with which chunks are fetched on its behalf.
struct VolumePermit {
  NodeCacheRequest request;  // Has all fields but those of one chunk and one transmission.
  SharedTicket ticket;
  std::uint64_t stored_bytes = 0;  // 0 for the request of another node.
};
using SharedPermit = std::shared_ptr<const VolumePermit>;

class PermitTable {
 public:
  // Gets null if no replica has given a permit.
  using PermitCallback = std::function<void(const SharedPermit&)>;

  PermitTable(Runtime& runtime, const NodeDirectory& directory, PeerClient& peers)
      : runtime_(runtime), directory_(directory), peers_(peers) {}

  // `claim` has the volume_id, volume_key, replica_nodes and kIsLayerRead of a client's read, which
  // this node has authorized. `callback` runs inside this call if a permit is valid.
  void acquire_permit(const NodeCacheRequest& claim, TokenId token_id, const SharedTicket& ticket,
                      PermitCallback callback);
  void erase_expired_permits();

 private:
  struct PermitKey {
    VolumeId volume_id;
    TokenId token_id;
    bool is_layer_read;
    // As the client names them. A client of another cluster may have the same secret and volume id.
    ReplicaNodes replica_nodes;

    auto operator<=>(const PermitKey&) const = default;
  };

  struct Entry {
    SharedPermit permit;
    Time expiry_time = Time::min();
    bool is_renewing = false;
    std::vector<PermitCallback> callbacks;
  };

  void request_permit(const PermitKey& key, const VolumePermit& claim, SourceSelector selector);
  void complete_renewal(const PermitKey& key, const SharedPermit& permit, Time expiry_time);

  Runtime& runtime_;
  const NodeDirectory& directory_;
  PeerClient& peers_;
  std::map<PermitKey, Entry> entries_;
};

}  // namespace ramvol
