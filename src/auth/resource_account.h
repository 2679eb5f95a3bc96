// Whose share of a node's connections and buffers a principal uses.
#pragma once

#include "base/principal.h"

namespace ramvol {

// The value of a VolumeId or a TenantId. They come from one sequence, so they never coincide.
enum class AccountId : std::uint64_t {};

// Returns false for the principals that the cluster trusts: its nodes and operators.
inline bool has_resource_limits(const Claims& claims) {
  return claims.role != Role::kNode && claims.role != Role::kOperator;
}

inline AccountId get_account_id(const Claims& claims) {
  return AccountId{claims.role == Role::kVolume ? get_value(claims.volume_id)
                                                : get_value(claims.tenant_id)};
}

}  // namespace ramvol
