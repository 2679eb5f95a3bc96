#include "controller/state/volume_health.h"

#include <algorithm>
#include <functional>

#include "control/control_tuning.h"
#include "control/limits.h"

namespace ramvol {
namespace {

bool is_grace_period_over(const Volume& volume, Time now) {
  return volume.leaderless_time &&
         now - *volume.leaderless_time >= ControlTuning::kElectionGracePeriod;
}

std::size_t count_voters(const Volume& volume) {
  return std::ranges::count_if(volume.replicas, &PlacedReplica::is_voter);
}

// The root may be cut off from a leader that a majority still follows. The leader itself counts
// after the grace period, by which its followers would have reported its death.
bool has_unreachable_leader(const Volume& volume, Time now) {
  const PlacedReplica* leader = volume.find_replica(volume.leader_hint);
  return leader != nullptr && !leader->node->is_connected() && !leader->is_destroyed() &&
         volume.has_quorum([&](const PlacedReplica& replica) {
           if (&replica == leader) {
             return is_grace_period_over(volume, now);
           }
           return replica.is_reachable() && replica.observation->leader_id == leader->replica_id;
         });
}

// The survivors hold the next, joint configuration, which can never commit because the majority of
// its new half is gone. None of them votes for a shorter log, so the group never has a leader
// again.
bool is_lost_in_transition(const Volume& volume) {
  const auto can_vote_without_joint = [&](const PlacedReplica& replica) {
    return !replica.is_destroyed() &&
           !(replica.is_reachable() &&
             replica.observation->joint_version == volume.configuration_version + 1);
  };
  int target_margin = 0;
  for (const PlacedReplica& replica : volume.replicas) {
    if ((replica.member_flags.value_or(0) & Member::kTarget) != 0) {
      target_margin += replica.is_destroyed() ? -1 : 1;
    }
  }
  return target_margin <= 0 && !volume.has_quorum(can_vote_without_joint);
}

bool is_lost(const Volume& volume, Time now) {
  if (volume.may_have_later_configuration()) {
    return false;
  }
  if (volume.configuration_version == 0) {  // A recovered root has found only a learner.
    return true;
  }
  if (volume.has_quorum(std::not_fn(&PlacedReplica::is_destroyed))) {
    return is_grace_period_over(volume, now) && is_lost_in_transition(volume);
  }
  const auto is_survivor = [&](const PlacedReplica& replica) {
    return !volume.is_removed(replica) && !replica.is_destroyed();
  };
  if (!volume.has_pending_intent() || std::ranges::count_if(volume.replicas, is_survivor) < 2) {
    return true;
  }
  // The group may be further through a membership change than its reports show. If so, its
  // survivors can elect a leader. Once they have failed to, a restart of one changes nothing.
  return is_grace_period_over(volume, now) &&
         (volume.own_state == control::VOLUME_LOST ||
          std::ranges::all_of(volume.replicas, [&](const PlacedReplica& replica) {
            return !is_survivor(replica) || replica.node->is_connected();
          }));
}

}  // namespace

control::VolumeState assess_volume(const Volume& volume, Time now) {
  if (is_lost(volume, now)) {
    return control::VOLUME_LOST;
  }
  const PlacedReplica* leader = volume.find_leader();
  if (leader == nullptr) {
    const bool is_electing = volume.has_quorum(std::mem_fn(&PlacedReplica::is_reachable)) &&
                             !is_grace_period_over(volume, now);
    return is_electing || has_unreachable_leader(volume, now) ? control::VOLUME_DEGRADED
                                                              : control::VOLUME_UNAVAILABLE;
  }
  const bool is_healthy = std::ranges::all_of(volume.replicas, [&](const PlacedReplica& replica) {
    return !replica.is_voter() || (replica.is_reachable() && is_current(*leader, replica) &&
                                   !replica.observation->has_unrepaired_page);
  });
  return is_healthy && count_voters(volume) >= kReplicaCount ? control::VOLUME_HEALTHY
                                                             : control::VOLUME_DEGRADED;
}

bool awaits_first_leader_report(const Volume& volume, Time now) {
  return volume.first_assessment_time &&
         now - *volume.first_assessment_time < ControlTuning::kElectionGracePeriod &&
         std::ranges::all_of(
             volume.replicas,
             [](const PlacedReplica& replica) {
               return replica.command_sequence != 0 && replica.is_reachable() &&
                      replica.observation->is_complete;
             });
}

std::string_view get_replica_condition(const Volume& volume, const PlacedReplica& replica) {
  if (replica.is_destroyed()) {
    return replica.is_absent() ? "gone" : "corrupt";
  }
  if (!replica.node->is_connected()) {
    return replica.node->is_dead_or_gone() ? "dead" : "silent";
  }
  if (!replica.observation || !replica.observation->is_complete) {
    return "behind";
  }
  const PlacedReplica* leader = volume.find_leader();
  if (leader == nullptr || is_current(*leader, replica)) {
    return "current";
  }
  return is_responsive(*leader, replica) ? "behind" : "silent";
}

std::string describe_volume_state(const Volume& volume, control::VolumeState state) {
  if (state == control::VOLUME_HEALTHY) {
    return {};
  }
  std::vector<std::string> causes;
  for (const PlacedReplica& replica : volume.replicas) {
    const std::string_view condition = get_replica_condition(volume, replica);
    if (replica.is_voter() && condition != "current") {
      causes.push_back(fmt::format("the replica on {} is {}", replica.node->get_name(), condition));
    } else if (replica.is_voter() && replica.observation->has_unrepaired_page) {
      causes.push_back(
          fmt::format("the replica on {} has a corrupt page that no other replica has supplied "
                      "(see `ramvol volume verify`)",
                      replica.node->get_name()));
    }
  }
  if (state == control::VOLUME_LOST) {
    causes.emplace_back(
        "a majority is gone for good; `ramvol volume salvage` copies a remaining replica, which "
        "may lack acknowledged writes");
  } else if (state == control::VOLUME_UNAVAILABLE && volume.may_have_later_configuration()) {
    causes.emplace_back(
        "no leader has reported since the root group was recovered; bring the silent nodes back, "
        "or remove them");
  } else if (state == control::VOLUME_UNAVAILABLE) {
    causes.emplace_back("no leader has a majority; the volume resumes when one returns");
  } else if (count_voters(volume) < kReplicaCount) {
    causes.push_back(fmt::format("the group has only {} voters", count_voters(volume)));
  } else if (volume.find_leader() == nullptr) {
    causes.emplace_back("no leader has reported");
  }
  return fmt::format("{}", fmt::join(causes, "; "));
}

}  // namespace ramvol
