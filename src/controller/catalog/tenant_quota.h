// Keeps a tenant's reservations within its quota, by evicting its own least recently used keys.
#pragma once

#include <cstdint>

#include "controller/catalog/eviction_plan.h"

namespace ramvol {

struct QuotaRequest {
  QualifiedName volume;  // The one that is created, or grows.
  std::uint64_t added_bytes = 0;
  bool adds_volume = false;
  bool may_wait = false;  // For sealed volumes to give back their reservations.
};

enum class QuotaDecision : std::uint8_t {
  kGranted,  // The request fits once `plan` is executed.
  kPending,  // Execute `plan`, and ask again later.
};

// Adds the keys that the request needs to `plan`. Fails with kNoSpace if no eviction suffices, and
// with kNotFound if the tenant was deleted. Then `plan` must not be executed.
Result<QuotaDecision> plan_quota(ClusterState& state, const QuotaRequest& request,
                                 EvictionPlan& plan);

}  // namespace ramvol
