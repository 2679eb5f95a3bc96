// The controller's nodes and volumes, with their indexes and totals. Every change goes through
// update_node() or update_volume(), which keep those and the stored records in step. Not
// thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/feature_level.h"
#include "controller/access/access_table.h"
#include "controller/access/token_table.h"
#include "controller/catalog/cache_table.h"
#include "controller/placement/placement.h"
#include "controller/state/key_deletions.h"
#include "controller/state/record_store.h"
#include "controller/state/tenant_table.h"
#include "controller/state/volume.h"

namespace ramvol {

struct NodeCounts {
  std::size_t total_count = 0;     // Not gone.
  std::size_t eligible_count = 0;  // See Node::is_eligible().
  std::size_t reconnecting_count = 0;
  std::size_t connected_count = 0;
  std::size_t suspect_count = 0;
  std::size_t uncounted_count = 0;                         // See NodeRecord::is_uncounted.
  std::size_t silent_count = 0;                            // Suspect or dead.
  std::map<std::string, std::size_t> available_by_domain;  // See Node::is_available(). No zeros.

  [[nodiscard]] std::size_t get_live_count() const { return total_count - silent_count; }
};

// Clients wait for the creations and deletions. A failover makes every other volume dirty.
enum class WorkClass : std::uint8_t { kForeground, kBulk };

class ClusterState {
 public:
  ClusterState(RecordStore& store, std::uint64_t epoch, std::size_t cell_size);

  // See RecordStore::load_next_records(). Call nothing else until it has returned true.
  bool load_next_records();

  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  [[nodiscard]] bool is_from_earlier_epoch(VolumeId volume_id) const {
    return get_value(volume_id) >> kRootEpochShift < epoch_;
  }

  // Moves a sequence that is near the start of its epoch to a random position. Tokens, routes and
  // read caches outlive a cluster, and must not match the ids of one with the same secret.
  void randomize_sequence(std::uint64_t random_bits);

  // Returns a number that this cluster has never used, and that exceeds all earlier ones.
  std::uint64_t allocate_sequence();
  [[nodiscard]] std::uint64_t get_next_sequence() const { return record_.next_sequence(); }
  // Returns the next sequence at the start of this leadership.
  [[nodiscard]] std::uint64_t get_initial_sequence() const { return initial_sequence_; }

  // Returns the highest id of a volume that was deleted, and whose record may be erased. A recovery
  // loses the records of all earlier epochs.
  [[nodiscard]] VolumeId get_max_forgotten_id() const;
  // Call it before the record of a deleted volume stops answering retries.
  void forget_volume(VolumeId volume_id);

  [[nodiscard]] const control::UpgradeRecord& get_upgrade() const { return record_.upgrade(); }
  void set_upgrade(control::UpgradeRecord upgrade);
  // Returns whether no upgrade has started in this leadership.
  [[nodiscard]] bool has_inherited_upgrade() const {
    return get_upgrade().request().upgrade_id() == initial_upgrade_id_;
  }

  [[nodiscard]] const control::RecoveryRecord& get_recovery() const { return record_.recovery(); }
  // Marks every volume as dirty once the recovery is complete.
  void set_recovery(const control::RecoveryRecord& recovery);
  [[nodiscard]] bool serves_names() const { return epoch_ == 1 || get_recovery().serves_names(); }
  [[nodiscard]] bool has_complete_inventory() const {
    return epoch_ == 1 || get_recovery().is_complete();
  }
  // Returns whether an earlier root may have added nodes that no answering node had heard of.
  [[nodiscard]] bool may_have_uncounted_nodes() const {
    return epoch_ > 1 && get_feature_level() >= kProvenNodeCountFeatureLevel &&
           !is_previous_node_count_proven_ && !get_recovery().ignores_unknown_nodes();
  }
  // Only then may a layer of an earlier epoch be freed.
  [[nodiscard]] bool knows_all_clones() const {
    return has_complete_inventory() && !may_have_uncounted_nodes();
  }
  void set_previous_node_count_proven(bool is_proven) {
    is_previous_node_count_proven_ = is_proven;
  }
  [[nodiscard]] bool frees_unknown_names() const {
    return has_complete_inventory() || get_recovery().frees_unknown_names();
  }
  // Says whether the nodes that have not reported since a recovery suffice for a group's majority.
  void set_may_hide_majority(bool may_hide_majority);

  // Has version 0 until NameLease has stored the first.
  [[nodiscard]] const control::GrantorSet& get_grantor_set() const { return grantor_set_; }
  void set_grantor_set(control::GrantorSet grantor_set);

  [[nodiscard]] std::uint32_t get_feature_level() const;
  // Does nothing unless `feature_level` is higher.
  void raise_feature_level(std::uint32_t feature_level);

  // Nodes. list_nodes() and the lookups by name and address leave out the nodes that are gone.

  std::map<Incarnation, Node>& get_nodes() { return nodes_; }
  [[nodiscard]] const NodeCounts& get_node_counts() const { return node_counts_; }
  // Returns the number of nodes whose inventories a recovery of this root must wait for.
  [[nodiscard]] std::uint32_t get_recovery_node_count() const;
  std::vector<Node*> list_nodes();
  Node* find_node(const Incarnation& incarnation);
  Node* find_node_by_name(const std::string& name);
  std::vector<Node*> find_nodes_by_address(const Address& address);
  std::vector<Node*> find_nodes_by_ip(const IpAddress& ip);

  // A new node has a name made from its incarnation, until it registers.
  Node& find_or_add_node(const Incarnation& incarnation, const Address& address);

  // `change` may modify node.record and node.liveness. Marks the node's volumes as dirty.
  void update_node(Node& node, const std::function<void()>& change);

  // The node must be gone and have no replicas.
  void erase_node(Node& node);

  // Assigns cells first if nodes have joined or gone.
  const Topology& get_topology();

  // Returns how many failure domains a volume must span: 3, or as many as there are.
  [[nodiscard]] std::size_t get_required_domain_count() const;

  // Increases whenever a node joins or goes, or the root group's members or the feature level
  // change.
  [[nodiscard]] std::uint64_t get_view_version() const { return view_version_; }

  // Increases with every change of a node, and of the root group's members.
  [[nodiscard]] std::uint64_t get_node_version() const {
    return node_update_count_ + view_version_;
  }

  // Called for each node that is added.
  std::function<void(Node&)> node_observer = [](Node& /*node*/) {};

  // Volumes. The name index has neither deleted volumes nor the root group.

  [[nodiscard]] const std::map<QualifiedName, Volume*>& get_volumes_by_name() const {
    return volumes_by_name_;
  }
  Volume* find_volume(VolumeId volume_id);
  Volume* find_volume_by_name(const QualifiedName& name);
  // Returns the deleted volume that the request with `request_key` has created, if it is on record.
  Volume* find_deleted_volume(const std::string& request_key, const QualifiedName& name);
  const Volume& get_root_volume();
  Volume& add_volume(Volume volume);

  // `change` may modify anything but the id. Stores the record if it differs, and marks the volume
  // as dirty.
  void update_volume(Volume& volume, absl::FunctionRef<void()> change);

  // `change` may modify only fields that are not stored. Marks the volume as dirty.
  void update_transient_fields(Volume& volume, absl::FunctionRef<void()> change);

  // Returns the volumes that have `layer_id` in get_referenced_layer_ids().
  [[nodiscard]] const std::set<VolumeId>& get_clone_ids(VolumeId layer_id) const;

  // Of the earlier versions of `key` whose replicas may not know of their end yet, returns the one
  // that has ended next after `previous`, or first if that is null. Returns null if there is none
  // up to the Volume::key_end_sequence `max_sequence`.
  Volume* find_ended_version(const QualifiedName& key, std::uint64_t max_sequence,
                             const Volume* previous);
  // Returns whether a change of a key was acknowledged while it had such a version.
  [[nodiscard]] bool has_missed_key_change() const { return missed_key_end_count_ > 0; }

  // Returns the volumes that have `name` as their Lineage::unfenced_name, and have replicas.
  [[nodiscard]] std::vector<VolumeId> list_unfenced_volume_ids(const QualifiedName& name) const;

  // Call the first once the records are loaded, and the second in every poll.
  void start_ttl_clock(Time now);
  void advance_ttl_clock(Time now);
  [[nodiscard]] Duration get_ttl_time() const { return ttl_clock_.get_time(); }

  CacheTable& get_caches() { return caches_; }
  TenantTable& get_tenants() { return tenants_; }
  TokenTable& get_tokens() { return tokens_; }
  AccessTable& get_access_table() { return access_table_; }

  // Has the versions that a key may name, with what they and their layers count against the quota.
  using VersionIndex = std::set<std::pair<std::uint64_t, VolumeId>, std::greater<>>;
  [[nodiscard]] const VersionIndex& get_versions_by_size() const { return versions_by_size_; }
  KeyDeletions& get_key_deletions() { return key_deletions_; }

  // Counts each volume once.
  void record_loss(Volume& volume);
  [[nodiscard]] std::uint64_t get_loss_count() const { return record_.loss_count(); }

  void set_leader_hint(Volume& volume, ReplicaId leader_hint);

  // The volume must have no replicas.
  void erase_volume(Volume& volume);

  // A dirty volume is one that the reconciler has to look at.
  void mark_dirty(Volume& volume);
  void mark_volumes_dirty(const Node& node);
  [[nodiscard]] bool has_dirty_volumes(WorkClass work_class) const {
    return !dirty_volume_ids_[get_value(work_class)].empty();
  }
  [[nodiscard]] bool has_dirty_volumes() const {
    return has_dirty_volumes(WorkClass::kForeground) || has_dirty_volumes(WorkClass::kBulk);
  }
  Volume* take_dirty_volume(WorkClass work_class);  // Returns null if there is none.

  // After the next notify_watchers() of the volume, take_changed_volume_ids() returns it one time.
  // mark_dirty() includes that call.
  void watch_volume(VolumeId volume_id);
  void notify_watchers(Volume& volume);
  [[nodiscard]] bool has_changed_volumes() const { return !changed_volume_ids_.empty(); }
  std::vector<VolumeId> take_changed_volume_ids() { return std::exchange(changed_volume_ids_, {}); }

  // Returns what a replica of the root group takes from its node's capacity.
  [[nodiscard]] std::uint64_t get_root_bytes() const {
    return get_reservation_bytes(store_.get_stored_bytes());
  }

 private:
  // `sign` is 1 to add the node or volume to the indexes and totals, and -1 to take it out.
  void account_node(Node& node, int sign);
  void account_volume(Volume& volume, int sign);
  // These update only the entries that have changed, because each costs several cache misses.
  // `previous_nodes` and `previous_layer_ids` are the volume's before the change.
  void index_volume(Volume& volume, std::span<Node* const> previous_nodes = {},
                    const LayerIdList& previous_layer_ids = {});
  void index_names(Volume& volume);
  void index_keys(Volume& volume);
  void update_named_clone_flags(std::span<const VolumeId> layer_ids);
  void index_version(Volume& volume, int sign);
  void load_node(RecordLocation location, const control::NodeRecord& record);
  void load_volume(RecordLocation location, const control::VolumeRecord& record);
  void reassess_inherited_volumes();
  void store_cluster_record();
  void store_node(Node& node);
  void store_volume(Volume& volume);

  RecordStore& store_;
  std::uint64_t epoch_;
  std::size_t cell_size_;
  control::RootRecord cluster_record_;
  control::ClusterRecord& record_ = *cluster_record_.mutable_cluster();
  RecordLocation record_location_;
  std::uint64_t initial_sequence_ = 0;
  std::uint64_t initial_upgrade_id_ = 0;
  control::GrantorSet grantor_set_;
  RecordLocation grantor_set_location_;
  bool may_hide_majority_ = true;
  bool is_previous_node_count_proven_ = false;

  std::map<Incarnation, Node> nodes_;
  std::map<std::string, Node*> nodes_by_name_;
  std::map<std::pair<Address, Incarnation>, Node*> nodes_by_address_;
  NodeCounts node_counts_;
  std::optional<Topology> topology_;
  std::uint64_t view_version_ = 1;
  std::uint64_t node_update_count_ = 0;

  std::map<VolumeId, Volume> volumes_;
  absl::flat_hash_map<VolumeId, Volume*> volumes_by_id_;  // A lookup in volumes_ misses the cache.
  std::map<QualifiedName, Volume*> volumes_by_name_;
  // The same for lookups. Its names point into the keys of volumes_by_name_.
  absl::flat_hash_map<std::pair<TenantId, std::string_view>, Volume*> volumes_by_name_hash_;
  absl::btree_set<std::pair<std::size_t, VolumeId>>
      deleted_request_keys_;                                       // By hash_request_key().
  std::array<std::deque<VolumeId>, 2> dirty_volume_ids_;           // By WorkClass.
  std::map<VolumeId, std::set<VolumeId>> clone_ids_by_layer_;      // Has no empty sets.
  std::map<VolumeId, std::size_t> named_clone_counts_;             // By layer. Has no zeros.
  std::set<std::pair<QualifiedName, VolumeId>> unfenced_volumes_;  // By Lineage::unfenced_name.
  EndedVersionIndex ended_versions_;
  std::size_t missed_key_end_count_ = 0;
  std::vector<VolumeId> changed_volume_ids_;
  TtlClock ttl_clock_;
  CacheTable caches_{store_, ttl_clock_};
  TenantTable tenants_{store_};
  TokenTable tokens_{store_};
  AccessTable access_table_{store_, [this] { return allocate_sequence(); }};
  VersionIndex versions_by_size_;
  KeyDeletions key_deletions_{store_};

  // store_volume() sets every field of these, and reuses their memory.
  control::RootRecord volume_record_;
  std::string record_bytes_;
};

// Returns "<name>.<the first half of the incarnation>".
std::string make_unique_node_name(const std::string& name, const Incarnation& incarnation);

// Returns whether another node has taken the name of the node with `record`, which is then drained.
bool is_superseded(const control::NodeRecord& record);

}  // namespace ramvol
