// What a client needs to reach a volume, and where it gets that from.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "wire/configuration.h"

namespace ramvol {

struct VolumeRoute {
  VolumeId volume_id{};
  std::string name;
  VolumeParameters parameters;
  Configuration configuration;  // May be stale.
  ReplicaId leader_hint{};
  bool is_lost = false;             // The root has proof that a majority of the members is gone.
  bool is_created = false;          // By the request that returned this route.
  std::vector<VolumeRoute> layers;  // See wire/layers.h.
  // For a token of Role::kTenant, which appends it to the body of each ClientRequest.
  VolumeKey volume_key;

  // These are set only in the route of a layer.
  std::uint64_t stored_bytes = 0;
  LayerKey layer_key;   // Only for a token.
  VolumeId clone_id{};  // Set by the LayerReader of that clone.

  bool has_dropped_layers = false;  // A replica without the seal still needs them.
  bool has_node_renewals = false;   // It is sealed, and the cluster has kNodeRenewalFeatureLevel.

  [[nodiscard]] bool is_layer() const { return clone_id != VolumeId{}; }
};

// The refusal of a reader, of a second writer, or of a seal by anyone but the writer.
inline tl::unexpected<Error> make_private_volume_error(const VolumeRoute& route) {
  return make_error(ErrorCode::kBusy,
                    "volume \"{}\" is the private directory of a job, which nobody else can use "
                    "before that job has published it",
                    route.name);
}

// Returns what ends the body of a ClientRequest: nothing for a credential that needs no such key.
inline Bytes get_key_bytes(const VolumeKey& volume_key) {
  return volume_key != VolumeKey{} ? get_record_bytes(volume_key) : Bytes();
}

class VolumeLocator {
 public:
  virtual ~VolumeLocator() = default;

  // Asks the root group. kNotFound means that the volume was deleted; any other error means that
  // the root gave no answer. The callback never runs inside this call.
  virtual void locate_volume(VolumeId volume_id, Callback<VolumeRoute> callback) = 0;

  // Returns the latest configuration of the root group that any node has shown, or an empty one.
  [[nodiscard]] virtual Configuration get_root_configuration() const { return {}; }
};

}  // namespace ramvol
