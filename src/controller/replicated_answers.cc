// The Controller's answers that wait for a volume's replicas. A recovered root learns deletions
// and cache keys from those, and would otherwise undo a change that was acknowledged. And a
// majority that lacks a deletion still acknowledges writes.
#include <algorithm>

#include "base/coverage.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "controller/catalog/volume_lifetime.h"
#include "controller/controller.h"
#include "controller/state/outdated_replicas.h"

namespace ramvol {
namespace {

// On a full link the nodes stay up, and queue notices extend the call.
constexpr Duration kMaxReplicaWait = ControlTuning::kMaxSlowCreationTime;

using AwaitedId = std::optional<VolumeId>;

Result<void> check_replication(ClusterState& state, VolumeId volume_id) {
  if (is_change_replicated(state, volume_id)) {
    return {};
  }
  std::vector<std::string> node_names;
  std::ranges::transform(list_outdated_nodes(state, volume_id), std::back_inserter(node_names),
                         &Node::get_name);
  return make_error(ErrorCode::kUnknownOutcome,
                    "the change of volume_id={} is stored, but has not reached {}, where it takes "
                    "effect once the root reaches them; attachments may work until then",
                    volume_id, fmt::join(node_names, ", "));
}

}  // namespace

bool Controller::expects_report(VolumeId volume_id) {
  return !is_change_replicated(state_, volume_id) &&
         std::ranges::any_of(list_outdated_nodes(state_, volume_id), [this](const Node* node) {
           return parts_->membership.may_report_soon(*node);
         });
}

void Controller::expedite_change(Volume& volume) {
  for (const PlacedReplica& replica : volume.replicas) {
    if (!replica.observation && replica.node->liveness == Liveness::kReconnecting) {
      parts_->membership.request_refresh(*replica.node, volume.volume_id);
    }
  }
  if (volume.phase == control::PHASE_ACTIVE) {
    collect_garbage(state_, volume);
  }
}

// Silent nodes may still serve the volume, or bring it back after a recovery.
void Controller::respond_after_deletion(const RequestOrigin& origin, VolumeId volume_id) {
  if (Volume* volume = state_.find_volume(volume_id)) {
    if (context_.may_defer_deletion(*volume)) {
      mark_rare_branch("root.defer_deletion");
      return context_.respond_done(origin, {});
    }
    expedite_change(*volume);
  }
  pending_answers_.add_volume_step(kMaxReplicaWait, [=, this](bool is_overdue) -> AwaitedId {
    if (expects_report(volume_id) && !is_overdue) {
      return volume_id;
    }
    context_.respond_done(origin, check_replication(state_, volume_id));
    return std::nullopt;
  });
}

void Controller::run_after_name_fence(const RequestOrigin& origin, const QualifiedName& name,
                                      Duration timeout,
                                      const std::function<void(Duration)>& function) {
  const std::vector<VolumeId> volume_ids = state_.list_unfenced_volume_ids(name);
  if (volume_ids.empty()) {
    return function(timeout);
  }
  for (const VolumeId volume_id : volume_ids) {
    expedite_change(*state_.find_volume(volume_id));
  }
  const Time deadline = context_.runtime.get_time() + timeout;
  pending_answers_.add_step(timeout, [=, this](bool is_overdue) {
    const Result<void> fence = check_name_fence(state_, name);
    if (fence) {
      function(std::max(deadline - context_.runtime.get_time(), Duration::zero()));
    } else if (is_overdue) {
      context_.respond_done(origin, fence);
    }
    return fence || is_overdue;
  });
}

// The silent nodes of a replaced volume that is sealed fail no publication: a recovered root gives
// the name to the volume with the higher id, which is the output.
void Controller::respond_after_publication(const RequestOrigin& origin, const QualifiedName& name,
                                           VolumeId output_id, VolumeId replaced_id) {
  for (const VolumeId volume_id : {output_id, replaced_id}) {
    if (Volume* volume = state_.find_volume(volume_id)) {
      expedite_change(*volume);
    }
  }
  pending_answers_.add_volume_step(kMaxReplicaWait, [=, this](bool is_overdue) -> AwaitedId {
    for (const VolumeId volume_id : {output_id, replaced_id}) {
      if (expects_report(volume_id) && !is_overdue) {
        return volume_id;
      }
    }
    const Result<void> fence = check_name_fence(state_, name).map_error([](const Error& error) {
      return Error{ErrorCode::kUnknownOutcome, "the publication is stored, but " + error.message};
    });
    const Result<void> answer = fence ? check_replication(state_, output_id) : fence;
    if (Volume* output = state_.find_volume(output_id); output != nullptr && answer) {
      output->has_answered_publication = true;
      state_.notify_watchers(*output);
    }
    context_.respond_done(origin, answer);
    return std::nullopt;
  });
}

// A hot key has many earlier versions whose ends are on their way, and as many waiting requests.
// Each request removes those that have arrived from the index, so that no other visits them.
void Controller::respond_after_key_change(const RequestOrigin& origin, const QualifiedName& key,
                                          std::optional<VolumeId> version_id) {
  if (version_id) {
    expedite_change(*state_.find_volume(*version_id));
  }
  const Time deadline = context_.runtime.get_time() + kMaxReplicaWait;
  auto step = [=, this, max_sequence = state_.get_next_sequence(),
               awaited_id = VolumeId{}](bool is_overdue) mutable -> AwaitedId {
    if (version_id && expects_report(*version_id) && !is_overdue) {
      return version_id;
    }
    std::vector<VolumeId> missed_ids;
    const Volume* missed_version = nullptr;
    while (Volume* version = state_.find_ended_version(key, max_sequence, missed_version)) {
      if (std::exchange(awaited_id, version->volume_id) != version->volume_id) {
        expedite_change(*version);
      }
      if (clear_replicated_key_end(state_, *version)) {
        continue;
      }
      if (expects_report(awaited_id) && !is_overdue) {
        return awaited_id;
      }
      missed_ids.push_back(awaited_id);
      missed_version = version;
    }
    respond_after_missed_ends(origin, missed_ids, deadline);
    return std::nullopt;
  };
  pending_answers_.add_volume_step(kMaxReplicaWait, std::move(step));
}

// Waiting for silent nodes would make an unavailable version irreplaceable. Instead the lease's
// grantors store that a version has missed its end, and a recovery then restores no key.
void Controller::respond_after_missed_ends(const RequestOrigin& origin,
                                           const std::vector<VolumeId>& ended_ids, Time deadline) {
  const Duration max_wait_time = deadline - context_.runtime.get_time();
  pending_answers_.add_long_step(max_wait_time, [=, this](bool is_overdue) {
    Result<void> answer;
    for (const VolumeId ended_id : ended_ids) {
      if (is_change_replicated(state_, ended_id)) {
        continue;
      }
      if (Volume& version = *state_.find_volume(ended_id); !version.lineage.has_missed_key_end()) {
        mark_rare_branch("root.missed_key_end");
        state_.update_volume(version, [&] { version.lineage.set_has_missed_key_end(true); });
      }
      if (!parts_->lease.has_announced_missed_key_change()) {
        if (!is_overdue && context_.holds_lease()) {
          return false;
        }
        answer = check_replication(state_, ended_id);
      }
    }
    context_.respond_done(origin, answer);
    return true;
  });
}

}  // namespace ramvol
