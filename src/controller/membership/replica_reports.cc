#include "controller/membership/replica_reports.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "controller/catalog/output_publisher.h"
#include "controller/catalog/volume_lifetime.h"
#include "controller/catalog/volume_parameters.h"
#include "controller/recovery/inherited_keys.h"

namespace ramvol {
namespace {

constexpr int kReplicaIdEpochShift = 16;

// Adds a replica that an earlier root created. It is deleted only after the group has committed an
// intent of this epoch without it, because an earlier intent may still make it a voter.
PlacedReplica& add_inherited_replica(ClusterState& state, Volume& volume, Node& node,
                                     ReplicaId replica_id) {
  return volume.replicas.emplace_back(
      PlacedReplica{.node = &node,
                    .replica_id = replica_id,
                    .dropped_intent_id = get_epoch_base(state.get_epoch())});
}

void apply_configuration(ClusterState& state, Volume& volume, const Configuration& configuration) {
  if (configuration.version <= volume.configuration_version ||
      volume.phase != control::PHASE_ACTIVE) {
    return;
  }
  state.update_volume(volume, [&] {
    volume.configuration_version = configuration.version;
    volume.configuration_intent_id = configuration.intent_id;
    for (const Member& member : configuration.get_members()) {
      if (volume.find_replica(member.replica_id) == nullptr) {
        add_inherited_replica(state, volume,
                              state.find_or_add_node(member.incarnation, member.address),
                              member.replica_id);
      }
    }
    // Until this root has an intent of its own, it continues the one that the group has.
    const std::uint64_t epoch_base = get_epoch_base(state.get_epoch());
    const bool inherits_intent = volume.intent_id < epoch_base;
    for (PlacedReplica& replica : volume.replicas) {
      const Member* member = configuration.find_member(replica.replica_id);
      replica.member_flags = member == nullptr ? std::nullopt : std::optional(member->flags);
      if (inherits_intent) {
        const bool is_target = (replica.member_flags.value_or(0) & Member::kTarget) != 0;
        replica.dropped_intent_id = is_target ? 0 : epoch_base;
      }
    }
  });
}

Volume& add_inherited_volume(ClusterState& state, Volume volume) {
  // PlacedReplica ids that the earlier root allocated may be unknown, so each epoch has its own
  // range.
  volume.next_replica_id = static_cast<std::uint32_t>(state.get_epoch() << kReplicaIdEpochShift);
  return state.add_volume(std::move(volume));
}

void set_unique_name(Volume& volume, const std::string& name) {
  volume.label.set_name(name);
  volume.lineage.set_is_renamed(true);
}

// A replica that has missed a rename by an earlier root may have reported first.
void apply_earlier_rename(ClusterState& state, Volume& volume, const std::string& name) {
  if (name.ends_with(fmt::format(".{:x}", get_value(volume.volume_id))) &&
      volume.parameters.is_deleted == 0 &&
      state.find_volume_by_name(volume.qualify_name(name)) == nullptr) {
    state.update_volume(volume, [&] { set_unique_name(volume, name); });
  }
}

// Of two volumes with one name, the later one keeps it.
void rename_superseded_volume(ClusterState& state, Volume& volume) {
  const std::string name = volume.get_name();
  const std::string new_name = make_unique_volume_name(state, volume);
  spdlog::warn("volume={} volume_id={} is renamed to {}, because a later volume has its name", name,
               volume.volume_id, new_name);
  if (state.find_volume(volume.volume_id) == nullptr) {
    set_unique_name(volume, new_name);
  } else {
    state.update_volume(volume, [&] { set_unique_name(volume, new_name); });
  }
}

// A replica learns of a publication by its parameters, and has had the output_name since its
// creation.
void apply_earlier_publication(ClusterState& state, Volume& volume) {
  const std::string name = volume.label.output_name();
  if (name.empty() || volume.parameters.is_unpublished_output()) {
    return;
  }
  mark_rare_branch("root.inherit_publication");
  Volume* other = state.find_volume_by_name(volume.qualify_name(name));
  const bool gets_name = volume.phase == control::PHASE_ACTIVE &&
                         volume.parameters.is_deleted == 0 &&
                         (other == nullptr || other->volume_id < volume.volume_id);
  if (gets_name && other != nullptr) {
    rename_superseded_volume(state, *other);
  }
  const std::uint64_t publication_id = state.allocate_sequence();
  state.update_volume(volume, [&] {
    set_output_name(volume, gets_name ? name : std::string(volume.get_name()), publication_id);
  });
}

VolumeParameters remove_ttl_suspension(VolumeParameters parameters) {
  parameters.ttl -= parameters.ttl > kTtlSuspension ? kTtlSuspension : 0s;
  return parameters;
}

Volume& adopt_volume(ClusterState& state, VolumeId volume_id, const std::string& parameters,
                     const std::string& label) {
  mark_rare_branch("root.adopt_volume");
  Volume volume{.volume_id = volume_id,
                .parameters = remove_ttl_suspension(decode_record<VolumeParameters>(parameters))};
  decode_replica_label(label, volume);
  if (volume.get_name().empty()) {
    volume.label.set_name(fmt::format("unnamed.{:x}", get_value(volume_id)));
  }
  if (Volume* other = state.find_volume_by_name(get_qualified_name(volume.label))) {
    rename_superseded_volume(state, other->volume_id < volume.volume_id ? *other : volume);
  }
  return add_inherited_volume(state, std::move(volume));
}

void apply_observation(ClusterState& state, Volume& volume, PlacedReplica& replica,
                       const control::ReplicaReport& report) {
  const RaftTerm raft_term{report.raft_term()};
  replica.observation = {
      .raft_term = raft_term,
      .leader_id = ReplicaId{report.leader_id()},
      .is_serving = report.is_serving(),
      .is_complete = report.is_complete(),
      .is_corrupt = report.is_corrupt(),
      .has_unrepaired_page = report.has_unrepaired_page(),
      .is_sealed = report.is_sealed(),
      .parameters = decode_record<VolumeParameters>(report.current_parameters()),
      .has_cache_key = report.has_cache_key(),
      .used_bytes = report.used_bytes(),
      .joint_version = report.joint_version(),
      .responsive_ids = {report.responsive_ids().begin(), report.responsive_ids().end()},
      .current_ids = {report.current_ids().begin(), report.current_ids().end()}};
  if (report.is_corrupt()) {
    return;
  }
  // A term without a leader proves nothing: its candidate may never reach the others.
  if (raft_term >= volume.raft_term && report.leader_id() != 0) {
    volume.raft_term = raft_term;
    state.set_leader_hint(volume, ReplicaId{report.leader_id()});
    if (report.is_serving()) {
      volume.is_attached = report.is_attached();
      volume.is_nearly_full = report.is_nearly_full();
    }
  }
  volume.writer_term = std::max(volume.writer_term, WriterTerm{report.writer_term()});
  volume.is_sealed |= report.is_sealed();
  volume.is_retired |= report.is_retired();
  if (report.is_serving() && state.is_from_earlier_epoch(volume.volume_id) &&
      !volume.lineage.has_served()) {
    state.update_volume(volume, [&] {
      volume.lineage.set_has_served(true);
      volume.lineage.set_was_unsealed(!volume.is_sealed);
    });
  }
}

// The previous root may have updated only some replicas, and none that it had replaced. No report
// proves that its ttl is the latest, so the longest applies.
VolumeParameters merge_inherited_parameters(const Volume& volume, const VolumeParameters& other) {
  VolumeParameters parameters = merge_parameters(other, volume.parameters);
  // The ttl of a publication replaces the short one of its output.
  if (!volume.lineage.has_own_ttl() && other.privacy == volume.parameters.privacy) {
    const bool is_unlimited = other.ttl == 0s || parameters.ttl == 0s;
    parameters.ttl = is_unlimited ? 0s : std::max(other.ttl, parameters.ttl);
  }
  return parameters;
}

void store_lineage(ClusterState& state, Volume& volume, const VolumeParameters& parameters,
                   const google::protobuf::RepeatedField<std::uint64_t>& layer_ids) {
  // The previous root has deleted this version, so the key is from an outdated record.
  if (!parameters.may_have_key()) {
    erase_inherited_key(state, volume.volume_id);
  }
  const bool learns_layers = volume.lineage.layer_ids().empty() && !layer_ids.empty();
  if (parameters != volume.parameters || learns_layers) {
    state.update_volume(volume, [&] {
      volume.parameters = parameters;
      if (learns_layers) {
        *volume.lineage.mutable_layer_ids() = layer_ids;
      }
    });
  }
  apply_earlier_publication(state, volume);
}

// Whoever knows of the seal thus knows the final list of layers.
void apply_lineage(ClusterState& state, Volume& volume, const Observation& observation,
                   const control::ReplicaReport& report) {
  VolumeParameters parameters = volume.parameters;
  if (state.is_from_earlier_epoch(volume.volume_id)) {
    parameters = merge_inherited_parameters(volume, remove_ttl_suspension(observation.parameters));
    if (observation.parameters.ttl > kTtlSuspension && !volume.lineage.has_lost_layer()) {
      state.update_volume(volume, [&] { volume.lineage.set_has_lost_layer(true); });
    }
  }
  if (report.has_dropped_layers()) {
    parameters.layer_count = 0;
  }
  store_lineage(state, volume, parameters, report.layer_ids());
}

void apply_usage(Volume& volume, const control::ReplicaReport& report, Time now) {
  if (!report.has_live_bytes()) {
    return;
  }
  if (volume.is_sealed ? report.is_sealed() : report.is_serving() || !volume.find_leader()) {
    volume.live_bytes = report.live_bytes();
  }
  const Time use_time = now - Duration(report.idle_ns());
  volume.use_time = std::max(volume.use_time.value_or(use_time), use_time);
}

Configuration decode_recorded_configuration(ClusterState& state,
                                            const control::VolumeRecord& record) {
  Configuration configuration{.version = record.configuration_version(),
                              .intent_id = record.configuration_intent_id()};
  for (const control::ReplicaRecord& replica : record.replicas()) {
    const Node* node = state.find_node(decode_record<Incarnation>(replica.incarnation()));
    if (node == nullptr) {
      return {};
    }
    if (replica.has_member_flags()) {
      configuration.add_member({node->incarnation, node->address,
                                static_cast<std::uint16_t>(replica.member_flags()),
                                ReplicaId{replica.replica_id()}});
    }
  }
  return configuration;
}

}  // namespace

void apply_previous_record(ClusterState& state, const control::VolumeRecord& record) {
  const VolumeId volume_id{record.volume_id()};
  if (!state.is_from_earlier_epoch(volume_id) || is_root_volume(volume_id)) {
    return;
  }
  Volume* volume = state.find_volume(volume_id);
  const bool is_deletion = record.phase() == control::PHASE_DELETED ||
                           !decode_record<VolumeParameters>(record.parameters()).may_have_key();
  // The previous root may have run on behind a partition, unaware of the uses in this epoch.
  if (volume != nullptr && state.serves_names() &&
      (volume->lineage.has_served() || !state.get_clone_ids(volume_id).empty() ||
       state.get_caches().find_key(volume_id) != nullptr ||
       (is_deletion && volume->lineage.was_looked_up()))) {
    return;
  }
  if (record.phase() == control::PHASE_DELETED) {
    mark_rare_branch("root.inherit_deletion");
    if (volume == nullptr) {
      add_inherited_volume(state, {.volume_id = volume_id, .phase = control::PHASE_DELETED});
      return;
    }
    state.get_caches().erase_key_of(volume_id);
    state.update_volume(*volume, [&] { volume->phase = control::PHASE_DELETED; });
    return;
  }
  if (record.phase() != control::PHASE_ACTIVE || state.has_complete_inventory()) {
    return;
  }
  if (volume == nullptr) {
    volume =
        &adopt_volume(state, volume_id, record.parameters(),
                      encode_replica_label(record.label(), record.request_key(), record.lineage()));
  }
  apply_earlier_rename(state, *volume, record.label().name());
  apply_configuration(state, *volume, decode_recorded_configuration(state, record));
  store_lineage(
      state, *volume,
      merge_inherited_parameters(*volume, decode_record<VolumeParameters>(record.parameters())),
      record.lineage().layer_ids());
}

void apply_replica_report(ClusterState& state, Node& node, const control::ReplicaReport& report,
                          Time now) {
  const VolumeId volume_id{report.volume_id()};
  const ReplicaId replica_id{report.replica_id()};
  Volume* volume = state.find_volume(volume_id);
  if (volume == nullptr) {
    if (report.volume_id() >= get_epoch_base(state.get_epoch()) || is_root_volume(volume_id) ||
        report.parameters().empty()) {
      return;
    }
    volume = &adopt_volume(state, volume_id, report.parameters(), report.label());
  }
  state.mark_dirty(*volume);
  for (PlacedReplica& replica : volume->replicas) {
    if (replica.node == &node) {
      replica.observation.reset();
      replica.was_reported_absent = replica_id == kNoReplica;
    }
  }
  if (replica_id == kNoReplica) {
    return;
  }
  if (!report.is_corrupt()) {
    apply_configuration(state, *volume, decode_configuration(report.configuration()));
  }
  if (volume->find_replica(replica_id) == nullptr) {
    state.update_volume(*volume, [&] { add_inherited_replica(state, *volume, node, replica_id); });
  }
  if (PlacedReplica& replica = *volume->find_replica(replica_id); replica.node == &node) {
    apply_observation(state, *volume, replica, report);
    apply_lineage(state, *volume, *replica.observation, report);
    apply_usage(*volume, report, now);
    if (control::VolumeLabel label; state.is_from_earlier_epoch(volume_id) &&
                                    !report.label().empty() &&
                                    label.ParseFromString(report.label())) {
      apply_earlier_rename(state, *volume, label.name());
      restore_key_from_label(state, volume_id, label);
    }
  }
}

void apply_root_configuration(ClusterState& state, const Configuration& configuration) {
  const VolumeId volume_id = get_root_volume_id(state.get_epoch());
  Volume* volume = state.find_volume(volume_id);
  if (volume == nullptr) {
    Volume root{.volume_id = volume_id};
    root.label.set_name("(root)");
    volume = &add_inherited_volume(state, std::move(root));
  }
  apply_configuration(state, *volume, configuration);
}

}  // namespace ramvol
