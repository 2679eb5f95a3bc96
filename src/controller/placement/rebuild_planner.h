// Decides whether a volume needs other replicas, and which. It changes nothing.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "controller/controller_context.h"

namespace ramvol {

// In the order of urgency.
enum class RebuildPriority : std::uint8_t {
  kRootGroup,
  kNoSpareVoter,  // One more failure takes the majority, and a voter is already leaving or behind.
  kMissingVoter,
  kDrain,
  // The rest evict nothing, and `status` does not count them as waiting.
  kEarlyCopy,  // To a learner, while the voter that it may replace is not yet dead.
  kOptional,   // Spreads the replicas over more failure domains, or grows the root group.
};

struct RebuildNeed {
  RebuildPriority priority = RebuildPriority::kOptional;
  bool is_caused_by_silence = false;  // The replica to replace may still return.

  bool operator==(const RebuildNeed&) const = default;
};

// The next intent.
struct RebuildPlan {
  std::vector<ReplicaId> kept_ids;
  std::vector<Node*> new_nodes;
  bool is_early_copy = false;  // See Lineage::has_early_copy.
};

enum class PlanFailure : std::uint8_t { kWait, kNoSpace };

// Returns nothing for a group without a leader, since only a leader can change the members.
std::optional<RebuildNeed> find_rebuild_need(const ControllerContext& context,
                                             const Volume& volume);

// Returns the placement of one new replica in a failure domain of its own, or nothing if the volume
// needs none or has no leader.
std::optional<PlacementRequest> describe_missing_replica(const ControllerContext& context,
                                                         const Volume& volume,
                                                         SpaceLimit space_limit);

// `has_waited` lets the root group go from 5 voters to 3 if fewer than 5 nodes are eligible, and a
// volume use a failure domain twice if no other has space.
tl::expected<RebuildPlan, PlanFailure> plan_rebuild(const ControllerContext& context,
                                                    const Volume& volume, SpaceLimit space_limit,
                                                    bool has_waited);

}  // namespace ramvol
