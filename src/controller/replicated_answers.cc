// The Controller's answers that wait for a volume's replicas. A recovered root learns deletions
// and cache keys from those, and would otherwise undo a change that was acknowledged.
#include <algorithm>

#include "base/error.h"
#include "control/limits.h"
#include "controller/controller.h"
#include "controller/volume_lifetime.h"

namespace ramvol {
namespace {

// A daemon of an earlier release is not awaited for what it does not report.
bool lacks_deletion_or_key(const Volume& volume, const PlacedReplica& replica, bool has_key) {
  if (!replica.is_voter() || replica.is_destroyed() || replica.was_reported_absent) {
    return false;
  }
  const std::optional<Observation>& observation = replica.observation;
  if (volume.phase == control::PHASE_DELETED || !observation) {
    return true;
  }
  const VolumeParameters parameters = observation->parameters.value_or(volume.parameters);
  return (volume.parameters.is_deleted & ~parameters.is_deleted) != 0 ||
         (has_key && !observation->has_cache_key.value_or(true));
}

// Suspect nodes are not awaited, so that an unavailable volume can be deleted or replaced.
bool awaits_replicas(ClusterState& state, VolumeId volume_id) {
  const Volume* volume = state.find_volume(volume_id);
  if (volume == nullptr) {
    return false;
  }
  const bool has_key = state.get_caches().find_key(volume_id) != nullptr;
  std::size_t outdated_count = 0;
  bool expects_report = false;
  for (const PlacedReplica& replica : volume->replicas) {
    if (lacks_deletion_or_key(*volume, replica, has_key)) {
      ++outdated_count;
      expects_report |= replica.node->liveness <= Liveness::kReconnecting;
    }
  }
  return outdated_count > kReplicaCount / 2 && expects_report;
}

}  // namespace

void Controller::respond_after_replicas(const RequestOrigin& origin,
                                        const std::vector<VolumeId>& volume_ids, Duration timeout) {
  for (const VolumeId volume_id : volume_ids) {
    Volume* volume = state_.find_volume(volume_id);
    if (volume == nullptr) {
      continue;
    }
    if (volume->phase == control::PHASE_ACTIVE) {
      collect_garbage(state_, *volume);
    }
    for (const PlacedReplica& replica : volume->replicas) {
      if (!replica.observation && replica.node->liveness == Liveness::kReconnecting) {
        parts_->membership.request_refresh(*replica.node, volume_id);
      }
    }
  }
  context_.unplaced_requests.insert(origin);
  pending_answers_.add_request(
      origin, timeout, [this, volume_ids](bool is_overdue) -> std::optional<Result<void>> {
        const auto awaited_id = std::ranges::find_if(
            volume_ids, [this](VolumeId volume_id) { return awaits_replicas(state_, volume_id); });
        if (awaited_id == volume_ids.end()) {
          return Result<void>();
        }
        if (!is_overdue) {
          return std::nullopt;
        }
        return make_error(ErrorCode::kUnknownOutcome,
                          "the change is stored, but has not reached a majority of the replicas of "
                          "volume_id={}, so a recovery of the root group could undo it",
                          *awaited_id);
      });
}

}  // namespace ramvol
