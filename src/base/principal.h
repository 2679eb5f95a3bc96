// Who is at the other end of a connection. auth/authorization.h decides what a principal may do,
// and docs/design/credentials.md describes how it is proved.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace ramvol {

// The values are part of the format of a token.
enum class Role : std::uint8_t {
  kNone = 0,      // Has no right.
  kNode = 1,      // Has proved the cluster secret: a daemon, or an operator who holds the secret.
  kOperator = 2,  // A token for the data of every tenant, which cannot change the cluster.
  kTenant = 3,    // A token for the names of one tenant.
  kVolume = 4,    // A token for the content of one volume.
};

struct Claims {
  Role role = Role::kNone;
  TenantId tenant_id = kDefaultTenantId;
  // kNoToken for the cluster secret, and for a volume token in the format of release 0.3.0.
  TokenId token_id = kNoToken;
  // The token with which this one was created, preceded by that token's own parents.
  std::vector<TokenId> parent_ids;
  KeyId key_id{};  // Of the cluster secret or the token key from which the credential derives.
  WallTime expiry_time = kNoExpiry;  // Exclusive.

  // For kTenant. Without any pattern, the token may read and write every name of its tenant.
  std::vector<std::string> read_patterns;
  std::vector<std::string> write_patterns;  // These also allow reads.

  // For kVolume.
  VolumeId volume_id{};
  bool is_read_only = false;

  [[nodiscard]] bool has_patterns() const {
    return !read_patterns.empty() || !write_patterns.empty();
  }

  bool operator==(const Claims&) const = default;
};

// What a VolumeKey allows. The values are inputs of the key's derivation.
enum class VolumeAccess : std::uint8_t { kLayerRead = 1, kRead = 2, kWrite = 3 };

// What the initiator of a connection has proved. A default Principal has no right.
struct Principal {
  static Principal make_node() { return {{.role = Role::kNode}}; }
  static Principal make_volume_holder(VolumeId volume_id, bool is_read_only = false) {
    return {{.role = Role::kVolume, .volume_id = volume_id, .is_read_only = is_read_only}};
  }

  [[nodiscard]] bool has_cluster_secret() const { return claims.role == Role::kNode; }

  Claims claims;
  // The encrypted claims, which any node can verify (auth/ticket.h). A node sends it in place of
  // its own identity when it forwards the principal's requests. Empty if token_id is kNoToken.
  std::string ticket;
  // Set on the accepting side of a token. Returns the key that this token needs for that access.
  std::function<VolumeKey(VolumeId volume_id, VolumeAccess access)> derive_volume_key;
};

}  // namespace ramvol
