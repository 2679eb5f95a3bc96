// The Controller's answers that wait for a volume's replicas. A recovered root learns deletions
// and cache keys from those, and would otherwise undo a change that was acknowledged. And a
// majority that lacks a deletion still acknowledges writes.
#include <algorithm>

#include "base/error.h"
#include "control/limits.h"
#include "controller/catalog/volume_lifetime.h"
#include "controller/controller.h"

namespace ramvol {
namespace {

// A learner counts, because the root may not have heard of its promotion.
bool lacks_deletion_or_key(const Volume& volume, const PlacedReplica& replica, bool has_key) {
  if ((!replica.member_flags && !replica.is_target()) || replica.is_destroyed() ||
      replica.was_reported_absent) {
    return false;
  }
  const std::optional<Observation>& observation = replica.observation;
  if (volume.phase == control::PHASE_DELETED || !observation) {
    return true;
  }
  return (volume.parameters.is_deleted & ~observation->parameters.is_deleted) != 0 ||
         (has_key && !observation->has_cache_key);
}

// Returns the nodes of the voters that lack the change. One on a removed node may still acknowledge
// writes, and counts unless the removals have declared the volume lost.
std::vector<const Node*> list_outdated_nodes(ClusterState& state, VolumeId volume_id) {
  std::vector<const Node*> nodes;
  if (const Volume* volume = state.find_volume(volume_id)) {
    for (const PlacedReplica& replica : volume->replicas) {
      if (replica.is_voter() && replica.node->is_only_removed()) {
        nodes.push_back(replica.node);
      }
    }
    if (nodes.size() > kReplicaCount / 2) {
      nodes.clear();
    }
    const bool has_key = state.get_caches().find_key(volume_id) != nullptr;
    for (const PlacedReplica& replica : volume->replicas) {
      if (lacks_deletion_or_key(*volume, replica, has_key)) {
        nodes.push_back(replica.node);
      }
    }
  }
  return nodes;
}

// Returns nothing while a report is expected. Silent nodes may still serve a deleted volume, or
// bring it back after a recovery. A replaced version has a successor that knows of the change.
std::optional<Result<void>> check_replicas(ClusterState& state, VolumeId volume_id,
                                           bool is_deletion, bool is_overdue) {
  const std::vector<const Node*> nodes = list_outdated_nodes(state, volume_id);
  const bool expects_report = std::ranges::any_of(
      nodes, [](const Node* node) { return node->liveness <= Liveness::kReconnecting; });
  if (nodes.size() <= kReplicaCount / 2 || (!expects_report && !is_deletion)) {
    return Result<void>();
  }
  if (expects_report && !is_overdue) {
    return std::nullopt;
  }
  std::vector<std::string> node_names;
  std::ranges::transform(nodes, std::back_inserter(node_names), &Node::get_name);
  return make_error(ErrorCode::kUnknownOutcome,
                    "the change of volume_id={} is stored, but has not reached {}, where it takes "
                    "effect once the root reaches them; attachments may work until then",
                    volume_id, fmt::join(node_names, ", "));
}

}  // namespace

void Controller::respond_after_replicas(const RequestOrigin& origin,
                                        const std::vector<VolumeId>& volume_ids, bool is_deletion,
                                        bool is_cache_retry) {
  auto pending_ids = is_cache_retry ? state_.list_released_version_ids() : std::vector<VolumeId>();
  for (const VolumeId volume_id : volume_ids) {
    const Volume* volume = state_.find_volume(volume_id);
    if (volume == nullptr) {
      continue;
    }
    pending_ids.push_back(volume_id);
    for (const PlacedReplica& replica : volume->replicas) {
      if (!replica.observation && replica.node->liveness == Liveness::kReconnecting) {
        parts_->membership.request_refresh(*replica.node, volume_id);
      }
    }
  }
  for (const VolumeId volume_id : pending_ids) {
    if (Volume& volume = *state_.find_volume(volume_id); volume.phase == control::PHASE_ACTIVE) {
      collect_garbage(state_, volume);
    }
  }
  // On a full link the nodes stay up, and queue notices extend the call.
  pending_answers_.add_long_step(
      ControlTuning::kMaxSlowCreationTime, [=, this](bool is_overdue) mutable {
        Result<void> answer;
        for (; answer && !pending_ids.empty(); pending_ids.pop_back()) {
          const auto result = check_replicas(state_, pending_ids.back(), is_deletion, is_overdue);
          if (!result) {
            return false;
          }
          answer = *result;
        }
        context_.respond_done(origin, answer);
        return true;
      });
}

}  // namespace ramvol
