#include "controller/state/volume.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "control/encoding.h"
#include "controller/state/key_deletions.h"

namespace ramvol {
namespace {

Member make_member(const PlacedReplica& replica, std::uint16_t flags) {
  return {replica.node->incarnation, replica.node->address, flags, replica.replica_id};
}

}  // namespace

LayerIdList Volume::get_layer_ids() const {
  LayerIdList layer_ids;
  if (phase != control::PHASE_DELETED && parameters.layer_count != 0) {
    for (const std::uint64_t layer_id : lineage.layer_ids()) {
      layer_ids.push_back(VolumeId{layer_id});
    }
  }
  return layer_ids;
}

const PlacedReplica* Volume::find_replica(ReplicaId replica_id) const {
  const auto replica = std::ranges::find(replicas, replica_id, &PlacedReplica::replica_id);
  return replica == replicas.end() ? nullptr : &*replica;
}

PlacedReplica* Volume::find_replica(ReplicaId replica_id) {
  return const_cast<PlacedReplica*>(std::as_const(*this).find_replica(replica_id));
}

const PlacedReplica* Volume::find_leader() const {
  const auto leader = std::ranges::find_if(replicas, [this](const PlacedReplica& replica) {
    return replica.is_reachable() && replica.observation->is_serving &&
           replica.observation->raft_term == raft_term;
  });
  return leader == replicas.end() ? nullptr : &*leader;
}

std::uint64_t Volume::get_used_bytes() const {
  if (const PlacedReplica* leader = find_leader()) {
    return leader->observation->used_bytes;
  }
  std::uint64_t used_bytes = 0;
  for (const PlacedReplica& replica : replicas) {
    used_bytes = std::max(used_bytes, replica.is_reachable() ? replica.observation->used_bytes : 0);
  }
  return used_bytes;
}

Configuration Volume::get_configuration() const {
  Configuration configuration{.version = configuration_version,
                              .intent_id = configuration_intent_id};
  for (const PlacedReplica& replica : replicas) {
    if (replica.member_flags) {
      configuration.add_member(make_member(replica, *replica.member_flags));
    }
  }
  return configuration;
}

Configuration Volume::get_member_flags() const {
  Configuration configuration;
  for (const PlacedReplica& replica : replicas) {
    if (replica.member_flags) {
      configuration.add_member({.flags = *replica.member_flags, .replica_id = replica.replica_id});
    }
  }
  return configuration;
}

Configuration Volume::get_target() const {
  Configuration target{.intent_id = intent_id};
  for (const PlacedReplica& replica : replicas) {
    if (replica.is_target()) {
      target.add_member(make_member(replica, Member::kVoter | Member::kTarget));
    }
  }
  if (const PlacedReplica* retained = find_retained_voter()) {
    target.add_member(make_member(*retained, Member::kVoter | Member::kRetained));
  }
  return target;
}

const PlacedReplica* Volume::find_retained_voter() const {
  const auto retained = std::ranges::find_if(replicas, [this](const PlacedReplica& replica) {
    return lineage.has_early_copy() && replica.is_voter() && !replica.is_target();
  });
  return retained == replicas.end() ? nullptr : &*retained;
}

bool Volume::has_pending_intent() const {
  return configuration_intent_id < intent_id ||
         std::ranges::any_of(
             replicas,
             [](const PlacedReplica& replica) {
               const std::uint16_t flags = replica.member_flags.value_or(0);
               return replica.is_target() ? flags != (Member::kVoter | Member::kTarget)
                                          : replica.member_flags.has_value();
             });
}

bool Volume::is_removed(const PlacedReplica& replica) const {
  return phase == control::PHASE_DELETED || (!replica.is_target() && !replica.member_flags &&
                                             configuration_intent_id >= replica.dropped_intent_id);
}

std::string encode_replica_label(control::VolumeLabel label, const std::string& request_key,
                                 const control::Lineage& lineage) {
  label.set_request_key(request_key);
  label.set_skipped_key_bits(lineage.skipped_key_bits());
  if (lineage.has_restored_key_index()) {
    label.set_restored_key_index(lineage.restored_key_index());
  }
  return label.SerializeAsString();
}

void decode_replica_label(const std::string& bytes, Volume& volume) {
  control::VolumeLabel label;
  if (!label.ParseFromString(bytes)) {
    return;
  }
  volume.label.set_name(label.name());
  volume.label.set_possibly_incomplete(label.possibly_incomplete());
  volume.label.set_tenant_id(label.tenant_id());
  volume.label.set_creator_id(label.creator_id());
  volume.label.set_output_name(label.output_name());
  volume.label.set_output_publication_id(label.output_publication_id());
  if (!label.output_name().empty()) {
    volume.lineage.add_watched_keys(make_generation_key(label.output_name()));
  }
  volume.request_key = label.request_key();
  volume.lineage.set_skipped_key_bits(label.skipped_key_bits());
  if (label.has_restored_key_index()) {
    volume.lineage.set_restored_key_index(label.restored_key_index());
  }
}

bool is_responsive(const PlacedReplica& leader, const PlacedReplica& member) {
  return &leader == &member ||
         absl::c_linear_search(leader.observation->responsive_ids, get_value(member.replica_id));
}

bool is_current(const PlacedReplica& leader, const PlacedReplica& member) {
  return &leader == &member ||
         absl::c_linear_search(leader.observation->current_ids, get_value(member.replica_id));
}

}  // namespace ramvol
