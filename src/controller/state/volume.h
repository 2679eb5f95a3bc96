// One volume, as the controller knows it: the root's intent, the group's last committed
// configuration, and the replicas' latest reports. The group's log is the only authority on its
// members; nothing here changes a configuration except a report of a newer one.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/timer_queue.h"
#include "controller/state/key_deletions.h"
#include "controller/state/node.h"
#include "controller/state/qualified_name.h"

namespace ramvol {

// What a replica last reported about itself.
struct Observation {
  RaftTerm raft_term{};
  ReplicaId leader_id{};
  bool is_serving = false;
  bool is_complete = false;
  bool is_corrupt = false;
  bool has_unrepaired_page = false;
  bool is_sealed = false;
  VolumeParameters parameters;
  bool has_cache_key = false;
  std::uint64_t used_bytes = 0;
  std::uint64_t joint_version = 0;
  absl::InlinedVector<std::uint32_t, 4> responsive_ids;  // These two only on a leader.
  absl::InlinedVector<std::uint32_t, 4> current_ids;
};

// A replica that exists, or may yet be created. Its node keeps a reservation for it.
struct PlacedReplica {
  Node* node = nullptr;
  ReplicaId replica_id{};
  std::uint64_t command_sequence = 0;         // Of its creation. 0 if this root did not create it.
  std::optional<std::uint16_t> member_flags;  // Empty if it is not in the configuration.
  std::uint64_t dropped_intent_id = 0;  // The first intent without it. 0 while it is a target.

  // Not stored.
  std::optional<Observation> observation;
  bool was_reported_absent = false;    // Unlike is_absent(), this needs no inventory.
  ConnectionId deletion_session_id{};  // The session on which its deletion was last sent.
  ConnectionId update_session_id{};    // The same for the current parameters.
  ConnectionId label_session_id{};     // The same for a label with a key or a new name.

  [[nodiscard]] bool is_target() const { return dropped_intent_id == 0; }
  [[nodiscard]] bool is_voter() const {
    return (member_flags.value_or(0) & (Member::kVoter | Member::kOutgoingVoter)) != 0;
  }

  // It does not exist, and its node's incarnation or watermark proves that it never will.
  [[nodiscard]] bool is_absent() const {
    return node->is_gone() ||
           (!observation && node->has_inventory && command_sequence <= node->command_watermark);
  }

  // It will never take part in its group again.
  [[nodiscard]] bool is_destroyed() const {
    return is_absent() || (observation && observation->is_corrupt);
  }

  [[nodiscard]] bool is_reachable() const {
    return node->is_connected() && observation && !observation->is_corrupt;
  }
};

// Removed replicas on silent nodes accumulate in a volume's record, which has to fit into a page.
inline constexpr std::size_t kMaxRecordedReplicaCount = 32;

using LayerIdList = absl::InlinedVector<VolumeId, 4>;

// By Lineage::ended_key and Volume::key_end_sequence.
using EndedVersionIndex = std::set<std::tuple<QualifiedName, std::uint64_t, VolumeId>>;

struct Volume {
  VolumeId volume_id{};
  control::VolumeLabel label;
  VolumeParameters parameters;
  std::string request_key;
  control::VolumePhase phase = control::PHASE_ACTIVE;
  std::uint64_t intent_id = 0;  // The target replicas are its content.
  std::uint64_t configuration_version = 0;
  std::uint64_t configuration_intent_id = 0;
  std::uint32_t next_replica_id = 1;
  std::vector<PlacedReplica> replicas;
  control::Lineage lineage;
  bool answers_retries = false;  // See DeletedRecords.

  // Not stored.
  RecordLocation location;
  // Its entries in the indexes of ClusterState.
  std::optional<std::map<QualifiedName, Volume*>::iterator> name_entry;
  std::optional<EndedVersionIndex::iterator> ended_version_entry;
  KeyDeletions::Watches watches;
  std::optional<std::size_t> request_key_hash;
  ReplicaId leader_hint{};
  RaftTerm raft_term{};  // The highest for which a replica has reported a leader.
  WriterTerm writer_term{};
  bool is_attached = false;
  bool is_sealed = false;
  bool is_retired = false;
  bool is_nearly_full = false;
  bool is_ttl_suspended = false;   // On its replicas, during the retention after a layer's loss.
  bool may_hide_majority = false;  // It is from an earlier epoch, and see ClusterState.
  bool has_named_clone = false;    // It is a layer of a volume that pins_layers().
  bool is_shrinking = false;       // Sealed, and about to give back most of its reservation.
  std::optional<std::uint64_t> live_bytes;  // See VolumeSummary::used_bytes.
  std::uint64_t indexed_version_bytes = 0;  // See ClusterState::get_versions_by_size().
  // The cluster's next sequence when this leader ended its key. 0 if an earlier leader did.
  std::uint64_t key_end_sequence = 0;
  std::optional<Time> use_time;
  std::optional<control::VolumeState> own_state;  // Without its layers'.
  bool is_stalled = false;       // Has had no leader for a while, so its copies make no progress.
  bool is_dirty = false;         // Queued for reconciliation.
  bool is_watched = false;       // See ClusterState::watch_volume().
  bool has_abort_timer = false;  // See schedule_output_abort().
  // This leader has answered the publication of the output with success.
  bool has_answered_publication = false;
  bool is_retained = false;  // By DeletedRecords.
  std::optional<control::VolumeState> counted_state;
  control::VolumeState logged_state = control::VOLUME_HEALTHY;
  std::optional<Time> leaderless_time;     // Since when no replica is known to serve.
  std::optional<Time> learner_stall_time;  // Since when a learner does not answer its leader.
  std::optional<Duration>
      lost_time;  // On the TtlClock: since when this controller knows of the loss.
  TimerId retention_timer;
  // When this controller first assessed it. Empty once it has been healthy.
  std::optional<Time> first_assessment_time;
  Time last_command_time{};

  [[nodiscard]] const std::string& get_name() const { return label.name(); }
  [[nodiscard]] TenantId get_tenant_id() const { return TenantId{label.tenant_id()}; }
  // Returns `name` in the namespace of this volume's tenant.
  [[nodiscard]] QualifiedName qualify_name(std::string name) const {
    return {get_tenant_id(), std::move(name)};
  }
  // It lives only as long as a key or a clone refers to it.
  [[nodiscard]] bool needs_reference() const {
    return lineage.is_published() || parameters.is_deleted != 0;
  }
  // Evictions may free it, at the latest once the running jobs have ended.
  [[nodiscard]] bool is_cache_data() const { return needs_reference() && !has_named_clone; }
  // It keeps its layers until a user deletes it, unlike a job's clone or a cache's version.
  [[nodiscard]] bool pins_layers() const {
    return !needs_reference() && !parameters.is_private() && lineage.watched_keys().empty();
  }
  // Unlike is_sealed, this needs no report to the current root leader.
  [[nodiscard]] bool has_known_seal() const {
    return is_sealed || parameters.sealed_page_count != 0 ||
           (label.output_publication_id() != 0 && parameters.is_private());
  }
  [[nodiscard]] bool may_accept_writes() const { return !has_known_seal() && !is_retired; }
  [[nodiscard]] bool is_replaced() const { return !lineage.replaced_name().empty(); }
  [[nodiscard]] bool is_root() const { return is_root_volume(volume_id); }

  // A recovered root may know it only from a replica that was replaced long ago.
  [[nodiscard]] bool may_have_later_configuration() const {
    return may_hide_majority && !lineage.has_served();
  }

  // Returns the layers that a reader of it needs: none once it is freed.
  [[nodiscard]] LayerIdList get_layer_ids() const;
  // Returns the layers that it keeps from being freed: none if it remains only as a layer, because
  // each clone lists all of its own.
  [[nodiscard]] LayerIdList get_referenced_layer_ids() const {
    return parameters.may_have_key() ? get_layer_ids() : LayerIdList();
  }

  // Returns null if no replica has `replica_id`.
  [[nodiscard]] const PlacedReplica* find_replica(ReplicaId replica_id) const;
  PlacedReplica* find_replica(ReplicaId replica_id);

  // Returns the reachable replica that serves in the highest reported term, or null.
  [[nodiscard]] const PlacedReplica* find_leader() const;

  // As of the latest report of the leader, or without one of any reachable replica.
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  [[nodiscard]] Configuration get_configuration() const;

  // Returns the voter that an early copy may replace, or null.
  [[nodiscard]] const PlacedReplica* find_retained_voter() const;

  // Returns the intent, as a configuration of the targets as voters, and of any retained voter.
  [[nodiscard]] Configuration get_target() const;

  // Returns whether the group has yet to reach the intent.
  [[nodiscard]] bool has_pending_intent() const;

  // Returns whether committed state proves that `replica` will never again be a member: the volume
  // is deleted, or the group has committed a configuration without it under an intent that, like
  // all later ones, leaves it out.
  [[nodiscard]] bool is_removed(const PlacedReplica& replica) const;

  // Returns whether the voters that satisfy `predicate` are a quorum of the configuration.
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(const Predicate& predicate) const {
    return get_member_flags().has_quorum(
        [&](const Member& member) { return predicate(*find_replica(member.replica_id)); });
  }

  // Returns get_configuration() with only each member's id and flags, which visits no node.
  [[nodiscard]] Configuration get_member_flags() const;
};

// Returns the label for a replica of the volume with these fields.
std::string encode_replica_label(control::VolumeLabel label, const std::string& request_key,
                                 const control::Lineage& lineage);
// Sets those fields of `volume`. Leaves its name empty if `bytes` is malformed.
void decode_replica_label(const std::string& bytes, Volume& volume);

// Returns whether `leader` has reported that `member` answers it, or is up to date.
bool is_responsive(const PlacedReplica& leader, const PlacedReplica& member);
bool is_current(const PlacedReplica& leader, const PlacedReplica& member);

}  // namespace ramvol
