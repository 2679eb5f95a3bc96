#include "controller/placement/rebuild_planner.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "base/feature_level.h"
#include "control/limits.h"
#include "controller/membership/peer_survey.h"

namespace ramvol {
namespace {

using Replicas = std::vector<const PlacedReplica*>;

// The target replicas, by what is to become of them.
struct Targets {
  Replicas kept;
  Replicas draining;
  Replicas failed;

  [[nodiscard]] std::size_t get_size() const {
    return kept.size() + draining.size() + failed.size();
  }
};

Targets classify_targets(const ControllerContext& context, const Volume& volume,
                         const PlacedReplica& leader) {
  const bool has_stalled_learner =
      volume.learner_stall_time &&
      context.runtime.get_time() - *volume.learner_stall_time >= context.tuning.dead_timeout;
  Targets targets;
  targets.kept.reserve(volume.replicas.size());
  for (const PlacedReplica& replica : volume.replicas) {
    if (!replica.is_target()) {
      continue;
    }
    if (replica.is_destroyed() || replica.node->is_dead_or_gone() ||
        (has_stalled_learner && !replica.is_voter() && !is_responsive(leader, replica))) {
      targets.failed.push_back(&replica);
    } else {
      (replica.node->record.is_draining() ? targets.draining : targets.kept).push_back(&replica);
    }
  }
  return targets;
}

std::vector<Node*> get_nodes(const Replicas& replicas) {
  std::vector<Node*> nodes;
  std::ranges::transform(replicas, std::back_inserter(nodes), &PlacedReplica::node);
  return nodes;
}

std::size_t count_in_domain(const Replicas& replicas, const PlacedReplica& replica) {
  return std::ranges::count(get_nodes(replicas), replica.node->get_domain(), &Node::get_domain);
}

std::size_t get_voter_count(const ClusterState& state, const Volume& volume) {
  return volume.is_root() ? get_root_voter_count(state.get_node_counts().eligible_count)
                          : kReplicaCount;
}

bool is_sound_voter(const PlacedReplica& leader, const PlacedReplica& replica) {
  return replica.is_voter() && replica.is_reachable() && is_current(leader, replica);
}

std::size_t get_max_domain_size(const Replicas& replicas) {
  std::size_t max_size = 0;
  for (const PlacedReplica* replica : replicas) {
    max_size = std::max(max_size, count_in_domain(replicas, *replica));
  }
  return max_size;
}

// Returns whether a node without a replica is in a domain that has at least two replicas fewer than
// another. Five root voters in three domains can still have their majority in one.
bool has_emptier_domain(const ClusterState& state, const Replicas& kept) {
  const std::size_t max_size = get_max_domain_size(kept);
  if (max_size < 2) {
    return false;
  }
  const std::vector<Node*> nodes = get_nodes(kept);
  return std::ranges::any_of(state.get_node_counts().available_by_domain, [&](const auto& domain) {
    const std::size_t size = std::ranges::count(nodes, domain.first, &Node::get_domain);
    return size + 2 <= max_size && size < domain.second;
  });
}

bool should_spread(const ClusterState& state, const Volume& volume, const PlacedReplica& leader,
                   const Replicas& kept) {
  // The reconciler counts a volume as healthy only if its voters are in enough domains.
  return volume.counted_state != control::VOLUME_HEALTHY &&
         (volume.is_root() ? has_emptier_domain(state, kept)
                           : count_domains(get_nodes(kept)) < state.get_required_domain_count()) &&
         !volume.has_pending_intent() &&
         std::ranges::all_of(kept, [&](auto* replica) { return is_sound_voter(leader, *replica); });
}

// A replica that an earlier root created can be deleted only under an intent of this one.
bool needs_first_intent(const Volume& volume) {
  return std::ranges::any_of(volume.replicas, [&](const PlacedReplica& replica) {
    return replica.dropped_intent_id > volume.intent_id;
  });
}

RebuildPlan make_plan(const Replicas& kept, std::vector<Node*> new_nodes = {}) {
  RebuildPlan plan{.new_nodes = std::move(new_nodes)};
  std::ranges::transform(kept, std::back_inserter(plan.kept_ids), &PlacedReplica::replica_id);
  return plan;
}

PlanFailure get_failure(const Placement& placement) {
  return placement.should_wait ? PlanFailure::kWait : PlanFailure::kNoSpace;
}

PlacementRequest make_rebuild_request(const ControllerContext& context, const Volume& volume,
                                      const Replicas& kept, std::size_t node_count,
                                      std::size_t domain_count, SpaceLimit space_limit) {
  PlacementRequest request = context.make_placement_request(volume.parameters);
  request.node_count = node_count;
  request.domain_count = domain_count;
  request.space_limit = space_limit;
  request.kept_nodes = get_nodes(kept);
  request.volume_id = volume.volume_id;
  if (volume.is_root()) {
    request.reservation_bytes = request.root_bytes;
    request.space_limit = SpaceLimit::kRebuild;
    request.is_fleet_wide = true;
  } else {
    request.max_copy_count = context.tuning.max_copies_per_node;
  }
  return request;
}

Placement place_replicas(const ControllerContext& context, const Volume& volume,
                         const Replicas& kept, std::size_t node_count, std::size_t domain_count,
                         SpaceLimit space_limit) {
  return choose_nodes(
      context.state.get_topology(),
      make_rebuild_request(context, volume, kept, node_count, domain_count, space_limit));
}

// Moves one follower out of the failure domain that has the most replicas.
tl::expected<RebuildPlan, PlanFailure> plan_spread(const ControllerContext& context,
                                                   const Volume& volume,
                                                   const PlacedReplica& leader, Replicas kept) {
  const std::size_t max_size = get_max_domain_size(kept);
  const std::size_t domain_count = volume.is_root() ? 0 : count_domains(get_nodes(kept)) + 1;
  kept.erase(std::ranges::max_element(kept, {}, [&](const PlacedReplica* replica) {
    return std::pair(count_in_domain(kept, *replica), replica != &leader);
  }));
  Placement placement =
      place_replicas(context, volume, kept, 1, domain_count, SpaceLimit::kNewVolume);
  if (placement.nodes.empty() ||
      std::cmp_greater_equal(
          std::ranges::count(get_nodes(kept), placement.nodes.front()->get_domain(),
                             &Node::get_domain) +
              1,
          max_size)) {
    return tl::unexpected(get_failure(placement));
  }
  return make_plan(kept, std::move(placement.nodes));
}

tl::expected<RebuildPlan, PlanFailure> plan_shrink(const PlacedReplica& leader, Replicas candidates,
                                                   std::size_t voter_count) {
  std::erase_if(candidates, [&](auto* replica) { return !is_sound_voter(leader, *replica); });
  if (candidates.size() < voter_count) {
    return tl::unexpected(PlanFailure::kWait);
  }
  Replicas kept;
  while (kept.size() < voter_count) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const PlacedReplica* replica) {
      return std::pair(count_in_domain(kept, *replica), replica != &leader);
    });
    kept.push_back(*best);
    candidates.erase(best);
  }
  return make_plan(kept);
}

// A node has at most one replica of a volume. If only the node of a corrupt replica could take its
// successor, the group drops that replica first. It has no vote, so the quorum stays the same.
bool can_replace_in_place(const Volume& volume, const PlacedReplica& leader, const Replicas& kept,
                          const Replicas& failed) {
  const auto is_dropped_live_voter = [&](const PlacedReplica& replica) {
    return replica.is_voter() && !replica.is_destroyed() && !replica.node->is_dead_or_gone() &&
           !absl::c_linear_search(kept, &replica);
  };
  return failed.size() == 1 && std::ranges::none_of(volume.replicas, is_dropped_live_voter) &&
         kept.size() >= 2 && failed.front()->is_destroyed() &&
         failed.front()->node->is_available() && std::ranges::all_of(kept, [&](auto* replica) {
           return replica->is_reachable() && is_current(leader, *replica);
         });
}

// Replaces as many of the leaving targets as there is space for, the failed ones first.
tl::expected<RebuildPlan, PlanFailure> plan_replacement(const ControllerContext& context,
                                                        const Volume& volume, Targets targets,
                                                        std::size_t voter_count,
                                                        SpaceLimit space_limit, bool has_waited) {
  Replicas leaving = targets.draining;
  leaving.insert(leaving.end(), targets.failed.begin(), targets.failed.end());
  Replicas& kept = targets.kept;
  for (std::size_t index = 0; kept.size() < voter_count; ++index) {
    const std::size_t node_count = voter_count - kept.size();
    Placement placement = place_replicas(context, volume, kept, node_count,
                                         context.state.get_required_domain_count(), space_limit);
    if (placement.nodes.empty() && !placement.should_wait) {
      // Two replicas in one failure domain are better than a missing replica. But in a full
      // fleet, that takes the space of a volume that needs no second copy, and jobs soon free more.
      placement = place_replicas(context, volume, kept, node_count, 0, space_limit);
      if (!placement.nodes.empty() && !has_waited && !volume.is_root()) {
        return tl::unexpected(PlanFailure::kWait);
      }
    }
    if (!placement.nodes.empty()) {
      return make_plan(kept, std::move(placement.nodes));
    }
    if (placement.should_wait || index == leaving.size()) {
      return tl::unexpected(get_failure(placement));
    }
    kept.push_back(leaving[index]);
  }
  if (std::ranges::all_of(kept, &PlacedReplica::is_target)) {
    return tl::unexpected(PlanFailure::kNoSpace);
  }
  return make_plan(kept);
}

bool is_on_refusing_node(const PlacedReplica* replica) { return is_refusing_peers(*replica->node); }

// `kept` are all targets.
bool should_copy_early(const Volume& volume, const Replicas& kept) {
  return std::ranges::count_if(kept, is_on_refusing_node) == 1 && !volume.is_root() &&
         !volume.has_pending_intent();
}

// An early copy leaves space and copy slots for the rebuilds of replicas that are certainly lost.
tl::expected<RebuildPlan, PlanFailure> plan_early_copy(const ControllerContext& context,
                                                       const Volume& volume, Replicas kept) {
  std::erase_if(kept, is_on_refusing_node);
  PlacementRequest request =
      make_rebuild_request(context, volume, kept, 1, context.state.get_required_domain_count(),
                           SpaceLimit::kMassRebuild);
  request.max_copy_count /= 2;
  Placement placement = choose_nodes(context.state.get_topology(), request);
  if (placement.nodes.empty()) {
    return tl::unexpected(get_failure(placement));
  }
  RebuildPlan plan = make_plan(kept, std::move(placement.nodes));
  plan.is_early_copy = true;
  return plan;
}

// Returns the intent that ends an early copy, or nothing while that should continue. The learner
// replaces the retained voter once that is dead. If the voter returns or any other replica needs a
// change, the volume goes back to its voters, and the next plan starts from there.
std::optional<RebuildPlan> plan_end_of_early_copy(const Volume& volume, const Targets& targets) {
  const PlacedReplica* retained = volume.find_retained_voter();
  const bool has_failed =
      retained == nullptr || retained->is_destroyed() || retained->node->is_dead_or_gone();
  if (!has_failed && !retained->node->is_connected() && targets.kept.size() == targets.get_size()) {
    return std::nullopt;
  }
  Replicas kept;
  for (const PlacedReplica& replica : volume.replicas) {
    if (has_failed ? replica.is_target() : replica.is_voter()) {
      kept.push_back(&replica);
    }
  }
  return make_plan(kept);
}

}  // namespace

std::optional<RebuildNeed> find_rebuild_need(const ControllerContext& context,
                                             const Volume& volume) {
  const PlacedReplica* leader = volume.find_leader();
  if (leader == nullptr || volume.phase != control::PHASE_ACTIVE ||
      volume.own_state == control::VOLUME_LOST) {  // Its leader has yet to notice that.
    return std::nullopt;
  }
  const Targets targets = classify_targets(context, volume, *leader);
  if (volume.lineage.has_early_copy()) {
    return plan_end_of_early_copy(volume, targets)
               ? std::optional(RebuildNeed{RebuildPriority::kMissingVoter})
               : std::nullopt;
  }
  const bool is_incomplete = !targets.failed.empty() || targets.get_size() < kReplicaCount;
  if (!is_incomplete && targets.draining.empty()) {
    if (should_copy_early(volume, targets.kept)) {
      return RebuildNeed{RebuildPriority::kEarlyCopy, /*is_caused_by_silence=*/true};
    }
    const bool is_needed = targets.get_size() < get_voter_count(context.state, volume) ||
                           should_spread(context.state, volume, *leader, targets.kept) ||
                           needs_first_intent(volume);
    return is_needed ? std::optional(RebuildNeed{}) : std::nullopt;
  }
  if (volume.is_root()) {
    return RebuildNeed{RebuildPriority::kRootGroup};
  }
  if (!is_incomplete) {
    return RebuildNeed{RebuildPriority::kDrain};
  }
  const auto sound_count = std::ranges::count_if(targets.kept, [&](const PlacedReplica* replica) {
    return is_sound_voter(*leader, *replica);
  });
  return RebuildNeed{
      .priority = sound_count < 2 ? RebuildPriority::kNoSpareVoter : RebuildPriority::kMissingVoter,
      .is_caused_by_silence = !targets.failed.empty() &&
                              std::ranges::none_of(targets.failed, &PlacedReplica::is_destroyed)};
}

std::optional<PlacementRequest> describe_missing_replica(const ControllerContext& context,
                                                         const Volume& volume,
                                                         SpaceLimit space_limit) {
  const PlacedReplica* leader = volume.find_leader();
  if (leader == nullptr) {
    return std::nullopt;
  }
  const Replicas kept = classify_targets(context, volume, *leader).kept;
  if (kept.size() >= get_voter_count(context.state, volume)) {
    return std::nullopt;
  }
  const std::size_t domain_count =
      std::min(context.state.get_required_domain_count(), count_domains(get_nodes(kept)) + 1);
  return make_rebuild_request(context, volume, kept, 1, domain_count, space_limit);
}

tl::expected<RebuildPlan, PlanFailure> plan_rebuild(const ControllerContext& context,
                                                    const Volume& volume, SpaceLimit space_limit,
                                                    bool has_waited) {
  const PlacedReplica* leader = volume.find_leader();
  if (leader == nullptr || volume.replicas.size() >= kMaxRecordedReplicaCount) {
    return tl::unexpected(PlanFailure::kWait);
  }
  Targets targets = classify_targets(context, volume, *leader);
  if (volume.lineage.has_early_copy()) {
    if (std::optional<RebuildPlan> plan = plan_end_of_early_copy(volume, targets)) {
      return std::move(*plan);
    }
    return tl::unexpected(PlanFailure::kWait);
  }
  const std::size_t voter_count = get_voter_count(context.state, volume);
  if (targets.kept.size() == targets.get_size() && targets.kept.size() >= voter_count) {
    if (should_copy_early(volume, targets.kept)) {
      return plan_early_copy(context, volume, targets.kept);
    }
    if (needs_first_intent(volume)) {
      return make_plan(targets.kept);
    }
    return plan_spread(context, volume, *leader, targets.kept);
  }
  if (voter_count < targets.get_size() && !has_waited) {
    return tl::unexpected(PlanFailure::kWait);
  }
  // A voter that an earlier intent dropped may have returned. One on a draining node replaces a
  // failed target if no other node has space: the leader promotes no learner until then.
  for (const PlacedReplica& replica : volume.replicas) {
    if (replica.is_target() || !is_sound_voter(*leader, replica)) {
      continue;
    }
    if (replica.node->record.is_draining()) {
      targets.draining.push_back(&replica);
    } else if (targets.kept.size() < voter_count && replica.node->is_eligible()) {
      targets.kept.push_back(&replica);
    }
  }
  if (targets.kept.size() > voter_count) {
    return plan_shrink(*leader, targets.kept, voter_count);
  }
  if (targets.kept.size() == voter_count) {
    return make_plan(targets.kept);
  }
  auto plan = plan_replacement(context, volume, targets, voter_count, space_limit, has_waited);
  targets.kept.insert(targets.kept.end(), targets.draining.begin(), targets.draining.end());
  if (!plan && plan.error() == PlanFailure::kNoSpace &&
      can_replace_in_place(volume, *leader, targets.kept, targets.failed)) {
    // A voter on a dead node may return, so it stays until a new successor is promoted.
    for (const PlacedReplica& replica : volume.replicas) {
      if (targets.kept.size() < voter_count && replica.is_voter() && !replica.is_destroyed() &&
          replica.node->is_dead_or_gone()) {
        targets.kept.push_back(&replica);
      }
    }
    return make_plan(targets.kept);
  }
  return plan;
}

}  // namespace ramvol
