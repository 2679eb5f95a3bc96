// The one function that decides whether a principal may do something. It allows nothing by default.
// Expiry and revocation are not its concern: a node closes the connections of such a token.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/principal.h"
#include "ramvol/error.h"

namespace ramvol {

enum class Action : std::uint8_t {
  // These five apply to a Resource with a name or an owner.
  kReadContent,   // Attach as a reader.
  kWriteContent,  // Attach as the writer.
  kLookUp,        // Learn the route of a volume.
  kRead,          // Inspect, list, clone, verify or salvage a volume, or restore a cache key.
  kWrite,         // Create, update, seal or delete a volume, or publish or delete a cache key.
  // These two apply to Resource::tenant_id.
  kUseTenant,       // Make a request in the tenant whose names are then authorized one by one.
  kAccessAllNames,  // Make a request in the tenant that no pattern can decide.
  // These two ignore the Resource.
  kInspectCluster,  // See the nodes, the tenants and the status.
  kChangeCluster,   // Change nodes, tenants, daemons or keys, or act as a node.
};

struct Resource {
  TenantId tenant_id = kDefaultTenantId;
  std::string_view name;  // Of a volume, or a cache key.
  // Set for a volume with a generated name, such as the clone of a cache. Patterns then do not
  // apply: a token that has patterns needs this id.
  std::optional<TokenId> owner_id;
  std::optional<VolumeId> volume_id;  // If the volume exists.
  // The caller has presented the VolumeKey for this action, which the root has issued after it had
  // authorized the volume's name.
  bool has_volume_key = false;
};

[[nodiscard]] bool is_authorized(const Claims& claims, Action action,
                                 const Resource& resource = {});

// Like is_authorized(). The error is kPermissionDenied with the cause. It quotes resource.name
// unless that belongs to another tenant.
Result<void> authorize(const Claims& claims, Action action, const Resource& resource = {});

// In a pattern, '*' matches any characters, including '/'. Every other character matches itself.
[[nodiscard]] bool matches_pattern(std::string_view pattern, std::string_view name);

// Returns 16 hexadecimal digits.
std::string format_token_id(TokenId token_id);

// Returns a time such as "2027-01-09T20:00:00Z", or "never".
std::string format_expiry(WallTime time);

// Returns "cluster-secret", "token:<id>" or, without an id, "volume-token:<volume id>".
std::string format_claims(const Claims& claims);

}  // namespace ramvol
