#include "controller/placement/reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "control/control_tuning.h"
#include "control/limits.h"
#include "control/state_names.h"
#include "controller/catalog/output_publisher.h"
#include "controller/catalog/volume_lifetime.h"
#include "controller/catalog/volume_parameters.h"
#include "controller/state/layer_health.h"
#include "controller/state/outdated_replicas.h"
#include "controller/state/volume_health.h"
#include "wire/volume_state.h"

namespace ramvol {
namespace {

// A lost group cannot commit the end of its ttl, so the root ends it. Its last attachment has
// lapsed at most kAttachmentDuration after the loss.
Duration get_retention_after_loss(const Volume& volume) {
  return kAttachmentDuration + volume.parameters.ttl;
}

// A recovered root may have its ttl only from a replica that has missed the update.
bool has_outlived_loss(ClusterState& state, const Volume& volume, Time now) {
  const bool is_ttl_known = !state.is_from_earlier_epoch(volume.volume_id) ||
                            volume.lineage.has_served() || volume.lineage.has_own_ttl();
  return is_ttl_known && volume.lost_time && volume.parameters.ttl > Duration::zero() &&
         state.get_ttl_time() - *volume.lost_time >= get_retention_after_loss(volume) &&
         assess_with_layers(state, volume, now).state == control::VOLUME_LOST;
}

// If only a layer is lost, the volume's own group still knows whether it is in use.
void apply_ttl_end(ClusterState& state, Volume& volume, Time now) {
  if (volume.is_retired) {
    return delete_expired_volume(state, volume);
  }
  if (!has_outlived_loss(state, volume, now)) {
    return;
  }
  const bool is_group_lost = assess_volume(volume, now) == control::VOLUME_LOST;
  if (is_worth_salvaging(state, volume)) {
    if (is_group_lost || (volume.find_leader() != nullptr && !volume.is_attached)) {
      retain_lost_volume(state, volume);
    }
  } else if (is_group_lost) {
    delete_expired_volume(state, volume);
  }
}

// Returns whether only an outdated record of the previous root has the volume: no replica of it is
// known, and nodes that kept their memory have deleted theirs.
bool is_outdated_record(const ClusterState& state, const Volume& volume) {
  if (!state.is_from_earlier_epoch(volume.volume_id) || volume.lineage.has_served()) {
    return false;
  }
  if (volume.replicas.empty() && volume.parameters.is_deleted != 0) {  // From a layer's tombstone.
    return state.has_complete_inventory();
  }
  const std::size_t deleted_count = std::ranges::count_if(volume.replicas, [](const auto& replica) {
    return replica.is_voter() && replica.is_absent() && !replica.node->is_gone();
  });
  return deleted_count > 0 && std::ranges::all_of(volume.replicas, [&](const auto& replica) {
           return replica.is_absent() ||
                  (deleted_count > kReplicaCount / 2 && !replica.observation &&
                   !replica.node->record.is_inventoried() && !state.has_complete_inventory());
         });
}

// Until such a node's inventory has arrived, its replica may be the leader.
bool has_reconnecting_node(const Volume& volume) {
  return std::ranges::any_of(volume.replicas, [](const PlacedReplica& replica) {
    return replica.node->liveness == Liveness::kReconnecting;
  });
}

}  // namespace

void Reconciler::reconcile_dirty_volumes(WorkClass work_class, Time deadline) {
  for (std::size_t count = 0; count < ControlTuning::kMaxVolumesPerStep; ++count) {
    Volume* volume = state_.take_dirty_volume(work_class);
    if (volume == nullptr) {
      return;
    }
    reconcile_volume(*volume);
    if (context_.runtime.get_time() >= deadline) {
      return;
    }
  }
}

void Reconciler::reconcile_volume(Volume& volume) {
  if (volume.phase == control::PHASE_CREATING) {
    creator_.advance_creation(get_qualified_name(volume.label));
    return;
  }
  if (volume.phase == control::PHASE_ACTIVE && is_outdated_record(state_, volume)) {
    erase_outdated_record(volume);
    return;
  }
  if (volume.phase == control::PHASE_ACTIVE) {
    collect_garbage(state_, volume);
  }
  if (volume.phase == control::PHASE_ACTIVE && volume.parameters.is_deleted == 0) {
    apply_ttl_end(state_, volume, context_.runtime.get_time());
  }
  if (!volume.lineage.ended_key().empty()) {
    clear_replicated_key_end(state_, volume);
  }
  // A layer keeps its replicas, of which the next leader would have no reports.
  if (volume.phase == control::PHASE_ACTIVE && !volume.lineage.unfenced_name().empty() &&
      ((volume.parameters.is_deleted == 0 &&
        volume.parameters.privacy != Privacy::kPublishedWritable) ||
       !is_unfenced(state_, volume))) {
    state_.update_volume(volume, [&] { volume.lineage.clear_unfenced_name(); });
  }
  release_removed_replicas(volume);
  if (volume.phase == control::PHASE_ACTIVE) {
    update_state(volume);
    reconcile_parameters(context_, volume);
    schedule_output_abort(context_, volume);
    drive_intent(volume);
    rebuilder_.update_volume(volume);
    return;
  }
  set_counted_state(volume, std::nullopt);
  rebuilder_.update_volume(volume);
  // The record of a volume from an earlier epoch stays, because a node that has not reported since
  // the recovery may have a replica that would otherwise be adopted again.
  if (volume.replicas.empty() && volume.volume_id > get_root_volume_id(state_.get_epoch())) {
    deleted_records_.release_record(volume);
  }
}

// Unlike a deletion, this leaves no record, so a replica that is reported later is adopted.
void Reconciler::erase_outdated_record(Volume& volume) {
  mark_rare_branch("root.erase_outdated_record");
  state_.get_caches().erase_key_of(volume.volume_id);
  state_.update_volume(volume, [&] {
    volume.phase = control::PHASE_DELETED;
    volume.answers_retries = false;
    volume.replicas.clear();
  });
  set_counted_state(volume, std::nullopt);
  rebuilder_.update_volume(volume);
  state_.erase_volume(volume);
}

void Reconciler::release_removed_replicas(Volume& volume) {
  // The answer to a deletion counts a voter on a removed node, which can still form a majority.
  const bool is_being_deleted = volume.phase == control::PHASE_DELETED &&
                                !std::ranges::all_of(volume.replicas, &PlacedReplica::is_absent);
  const auto is_released = [&](const PlacedReplica& replica) {
    return volume.is_removed(replica) && replica.is_absent() &&
           !(is_being_deleted && replica.node->is_only_removed());
  };
  // The reports of deferred deletions arrive one by one, and then share one change of the record.
  const bool expects_report =
      context_.may_defer_deletion(volume) &&
      std::ranges::any_of(volume.replicas, [](const PlacedReplica& replica) {
        return !replica.is_absent() && replica.node->is_connected();
      });
  if (!expects_report && std::ranges::any_of(volume.replicas, is_released)) {
    state_.update_volume(volume, [&] { std::erase_if(volume.replicas, is_released); });
  }
  // A full record would block every rebuild. If the node of the oldest removed replica returns, its
  // report adds that replica again.
  if (volume.phase == control::PHASE_ACTIVE && volume.replicas.size() >= kMaxRecordedReplicaCount) {
    const auto oldest = std::ranges::find_if(volume.replicas, [&](const PlacedReplica& replica) {
      return volume.is_removed(replica) && replica.node->is_dead_or_gone();
    });
    if (oldest != volume.replicas.end()) {
      state_.update_volume(volume, [&] { volume.replicas.erase(oldest); });
    }
  }
  for (PlacedReplica& replica : volume.replicas) {
    const Node& node = *replica.node;
    if (volume.is_removed(replica) && node.accepts_commands() &&
        std::exchange(replica.deletion_session_id, node.session_id) != node.session_id) {
      control::NodeCommand command;
      command.mutable_delete_replica()->set_volume_id(get_value(volume.volume_id));
      command.mutable_delete_replica()->set_replica_id(get_value(replica.replica_id));
      command.mutable_delete_replica()->set_command_sequence(replica.command_sequence);
      command.mutable_delete_replica()->set_is_volume_deleted(volume.phase ==
                                                              control::PHASE_DELETED);
      command.set_is_deferred(context_.may_defer_deletion(volume));
      context_.send_command(node, std::move(command));
    }
  }
}

void Reconciler::update_state(Volume& volume) {
  const Time now = context_.runtime.get_time();
  if (volume.find_leader() != nullptr) {
    volume.leaderless_time.reset();
  } else if (!volume.leaderless_time && !has_reconnecting_node(volume)) {
    volume.leaderless_time = now;
    grace_deadlines_.emplace_back(now + ControlTuning::kElectionGracePeriod, volume.volume_id);
    schedule_revisit();
  }
  const bool is_in_grace_period =
      volume.leaderless_time && now - *volume.leaderless_time < ControlTuning::kElectionGracePeriod;

  if (const bool is_stalled = volume.leaderless_time && !is_in_grace_period;
      is_stalled != volume.is_stalled) {
    state_.update_volume(volume, [&] { volume.is_stalled = is_stalled; });
  }
  const control::VolumeState state = assess_volume(volume, now);
  const control::VolumeState layered_state =
      volume.parameters.layer_count == 0 ? state : assess_with_layers(state_, volume, now).state;
  const std::optional<control::VolumeState> previous_counted_state = volume.counted_state;
  set_counted_state(volume, assess_for_report(state_, volume, now).state);
  if (state == control::VOLUME_HEALTHY) {
    volume.first_assessment_time.reset();
  } else if (!volume.own_state) {
    volume.first_assessment_time = now;
  }
  const bool has_state_changed = std::exchange(volume.own_state, state) != state;
  if (has_state_changed && state == control::VOLUME_LOST) {
    volume.lost_time.reset();
  }
  if (has_state_changed || volume.counted_state != previous_counted_state) {
    for (const VolumeId clone_id : state_.get_clone_ids(volume.volume_id)) {
      mark_dirty(clone_id);
    }
  }
  if (state == control::VOLUME_LOST) {
    state_.record_loss(volume);
  }
  // No job can hold the ttl of a clone with a lost layer. A new leader first sees it as
  // unavailable.
  const bool is_lost = layered_state == control::VOLUME_LOST;
  if (state != control::VOLUME_LOST && layered_state != control::VOLUME_UNAVAILABLE &&
      is_lost != volume.lineage.has_lost_layer()) {
    state_.update_volume(volume, [&] { volume.lineage.set_has_lost_layer(is_lost); });
  }
  bool is_ttl_suspended = volume.lineage.has_lost_layer();
  if (!is_lost) {
    volume.lost_time.reset();
  } else if (volume.parameters.ttl > Duration::zero()) {
    volume.lost_time = volume.lost_time.value_or(state_.get_ttl_time());
    const Duration time_left =
        *volume.lost_time + get_retention_after_loss(volume) - state_.get_ttl_time();
    is_ttl_suspended &= time_left > 0s || is_worth_salvaging(state_, volume);
    if (time_left > 0s) {
      context_.timers.reschedule(volume.retention_timer, time_left,
                                 [this, volume_id = volume.volume_id] { mark_dirty(volume_id); });
    }
  }
  if (std::exchange(volume.is_ttl_suspended, is_ttl_suspended) != is_ttl_suspended) {
    for (PlacedReplica& replica : volume.replicas) {
      replica.update_session_id = kNoConnection;
    }
  }

  // The log leaves out the short gaps of daemon restarts and root failovers.
  const bool is_failing = state >= control::VOLUME_UNAVAILABLE;
  const control::VolumeState logged_state = is_failing ? state : control::VOLUME_HEALTHY;
  if (logged_state != volume.logged_state &&
      (volume.is_stalled || volume.find_leader() != nullptr || state == control::VOLUME_LOST)) {
    volume.logged_state = logged_state;
    spdlog::log(is_failing ? spdlog::level::err : spdlog::level::info, "volume={} is {}{}{}",
                volume.get_name(), get_state_name(state), is_failing ? ": " : " again",
                is_failing ? describe_volume_state(volume, state) : "");
  }
}

void Reconciler::set_counted_state(Volume& volume, std::optional<control::VolumeState> state) {
  if (state && volume.is_nearly_full) {
    nearly_full_ids_.insert(volume.volume_id);
  } else {
    nearly_full_ids_.erase(volume.volume_id);
  }
  if (volume.is_root() || volume.counted_state == state) {
    return;
  }
  if (volume.counted_state) {
    volume_ids_by_state_[*volume.counted_state].erase(volume.volume_id);
  }
  if (state) {
    volume_ids_by_state_[*state].insert(volume.volume_id);
  }
  volume.counted_state = state;
}

void Reconciler::drive_intent(Volume& volume) {
  const PlacedReplica* leader = volume.find_leader();
  if (leader == nullptr || !volume.has_pending_intent()) {
    volume.learner_stall_time.reset();
    return;
  }
  revisited_ids_.insert(volume.volume_id);
  schedule_revisit();
  const Time now = context_.runtime.get_time();
  bool has_silent_learner = false;
  bool is_creating_learner = false;
  for (const PlacedReplica& replica : volume.replicas) {
    if (replica.is_target() && !replica.is_voter()) {
      has_silent_learner |= !is_responsive(*leader, replica);
      is_creating_learner |=
          !replica.observation && replica.node->is_connected() && !replica.is_absent();
    }
  }
  volume.learner_stall_time =
      has_silent_learner ? std::optional(volume.learner_stall_time.value_or(now)) : std::nullopt;

  if (volume.configuration_intent_id < volume.intent_id && !is_creating_learner &&
      now - volume.last_command_time >= ControlTuning::kRevisitInterval) {
    volume.last_command_time = now;
    control::NodeCommand command;
    command.mutable_reconfigure()->set_volume_id(get_value(volume.volume_id));
    command.mutable_reconfigure()->set_configuration(encode_configuration(volume.get_target()));
    context_.send_command(*leader->node, std::move(command));
  }
}

void Reconciler::schedule_revisit() {
  if (!context_.timers.is_pending(revisit_timer_)) {
    revisit_timer_ =
        context_.timers.schedule(ControlTuning::kRevisitInterval, [this] { revisit_volumes(); });
  }
}

void Reconciler::mark_dirty(VolumeId volume_id) {
  if (Volume* volume = state_.find_volume(volume_id)) {
    state_.mark_dirty(*volume);
  }
}

void Reconciler::revisit_volumes() {
  for (const VolumeId volume_id : std::exchange(revisited_ids_, {})) {
    mark_dirty(volume_id);
  }
  const Time now = context_.runtime.get_time();
  for (; !grace_deadlines_.empty() && grace_deadlines_.front().first <= now;
       grace_deadlines_.pop_front()) {
    mark_dirty(grace_deadlines_.front().second);
  }
  if (!grace_deadlines_.empty()) {
    schedule_revisit();
  }
}

}  // namespace ramvol
