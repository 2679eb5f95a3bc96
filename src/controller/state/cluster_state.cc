#include "controller/state/cluster_state.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/feature_level.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "controller/placement/cells.h"

namespace ramvol {
namespace {

template <typename Number>
void add_if(bool condition, Number& total, int sign, std::uint64_t amount = 1) {
  if (condition) {
    total = static_cast<Number>(sign > 0 ? total + amount : total - amount);
  }
}

template <typename Map>
void update_index(Map& index, const typename Map::key_type& key, typename Map::mapped_type value,
                  int sign) {
  if (sign > 0) {
    RAMVOL_CHECK(index.emplace(key, value).second);
  } else {
    index.erase(key);
  }
}

template <typename Map>
typename Map::mapped_type find_pointer(const Map& index, const typename Map::key_type& key) {
  const auto entry = index.find(key);
  return entry == index.end() ? nullptr : entry->second;
}

using VolumeNameSet = std::set<std::pair<QualifiedName, VolumeId>>;

void update_name_set(VolumeNameSet& entries, const std::string& name, const Volume& volume,
                     int sign) {
  if (sign > 0) {
    entries.emplace(volume.qualify_name(name), volume.volume_id);
  } else {
    entries.erase({volume.qualify_name(name), volume.volume_id});
  }
}

std::vector<VolumeId> list_ids_with_name(const VolumeNameSet& entries, const QualifiedName& name) {
  std::vector<VolumeId> volume_ids;
  for (auto entry = entries.lower_bound({name, {}}); entry != entries.end() && entry->first == name;
       ++entry) {
    volume_ids.push_back(entry->second);
  }
  return volume_ids;
}

std::size_t hash_request_key(TenantId tenant_id, const std::string& request_key) {
  return std::hash<std::string>()(request_key) ^ get_value(tenant_id);
}

bool has_pending_key_end(const Volume& volume) {
  return !volume.lineage.ended_key().empty() && !volume.replicas.empty();
}

void account_leader(Volume& volume, int sign) {
  if (const PlacedReplica* leader = volume.find_replica(volume.leader_hint)) {
    add_if(volume.phase != control::PHASE_DELETED, leader->node->leader_count, sign);
  }
}

}  // namespace

ClusterState::ClusterState(RecordStore& store, std::uint64_t epoch, std::size_t cell_size)
    : store_(store), epoch_(epoch), cell_size_(cell_size) {
  // The base is the root volume's id, and base + 1 is the sequence that created its replicas.
  record_.set_next_sequence(get_epoch_base(epoch) + 2);
}

bool ClusterState::load_next_records() {
  const bool has_all_records = store_.load_next_records([this](RecordLocation location,
                                                               std::string_view bytes) {
    control::RootRecord record;
    RAMVOL_CHECK(record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    if (record.has_cluster()) {
      record_ = record.cluster();
      record_location_ = location;
      if (epoch_ > 1 && !record_.has_recovery()) {  // A root of an earlier release has served them.
        record_.mutable_recovery()->set_serves_names(true);
        record_.mutable_recovery()->set_frees_unknown_names(true);
      }
    } else if (record.has_node()) {
      load_node(location, record.node());
    } else if (record.has_volume()) {
      load_volume(location, record.volume());
    } else if (record.has_cache()) {
      caches_.load_record(location, record.cache());
    } else if (record.has_grantor_set()) {
      grantor_set_ = record.grantor_set();
      grantor_set_location_ = location;
    } else if (record.has_key_deletion()) {
      key_deletions_.load_record(location, record.key_deletion());
    } else if (record.has_token()) {
      tokens_.load_record(location, record.token());
    } else if (record.has_access_entry()) {
      access_table_.load_record(location, record.access_entry());
    } else if (record.has_tenant()) {
      tenants_.load_record(location, record.tenant());
    }
  });
  if (has_all_records) {
    initial_sequence_ = get_next_sequence();
    initial_upgrade_id_ = get_upgrade().request().upgrade_id();
    // The record of a layer may have followed that of its clone.
    const auto pinned_ids = std::views::keys(named_clone_counts_);
    update_named_clone_flags(std::vector(pinned_ids.begin(), pinned_ids.end()));
    for (const auto& [layer_id, clone_ids] : clone_ids_by_layer_) {
      for (const VolumeId clone_id : clone_ids) {
        Volume& clone = volumes_.at(clone_id);
        if (VolumeId{*clone.lineage.layer_ids().rbegin()} == layer_id) {
          index_version(clone, -1);
          index_version(clone, 1);
        }
      }
    }
  }
  return has_all_records;
}

void ClusterState::load_node(RecordLocation location, const control::NodeRecord& record) {
  const auto incarnation = decode_record<Incarnation>(record.incarnation());
  Node& node = nodes_[incarnation];
  node.record = record;
  node.location = location;
  node.has_inherited_drain_state = true;
  node.incarnation = incarnation;
  node.address = decode_record<Address>(record.address());
  if (record.is_replaced() || record.is_removed()) {
    node.liveness = Liveness::kGone;
  } else if (record.is_dead()) {
    node.liveness = Liveness::kDead;
  }
  account_node(node, 1);
}

void ClusterState::load_volume(RecordLocation location, const control::VolumeRecord& record) {
  Volume& volume = volumes_[VolumeId{record.volume_id()}];
  volume = {.volume_id = VolumeId{record.volume_id()},
            .label = record.label(),
            .parameters = decode_record<VolumeParameters>(record.parameters()),
            .request_key = record.request_key(),
            .phase = record.phase(),
            .intent_id = record.intent_id(),
            .configuration_version = record.configuration_version(),
            .configuration_intent_id = record.configuration_intent_id(),
            .next_replica_id = record.next_replica_id(),
            .lineage = record.lineage(),
            .location = location};
  volumes_by_id_[volume.volume_id] = &volume;
  volume.answers_retries = record.answers_retries();
  volume.may_hide_majority = may_hide_majority_ && is_from_earlier_epoch(volume.volume_id);
  volume.replicas.reserve(record.replicas_size());
  for (const control::ReplicaRecord& stored : record.replicas()) {
    // The record of the node may be on a later page.
    PlacedReplica& replica = volume.replicas.emplace_back(
        PlacedReplica{.node = &nodes_[decode_record<Incarnation>(stored.incarnation())],
                      .replica_id = ReplicaId{stored.replica_id()},
                      .command_sequence = stored.command_sequence(),
                      .dropped_intent_id = stored.dropped_intent_id()});
    if (stored.has_member_flags()) {
      replica.member_flags = static_cast<std::uint16_t>(stored.member_flags());
    }
  }
  account_volume(volume, 1);
  index_volume(volume);
  mark_dirty(volume);
}

void ClusterState::store_cluster_record() {
  cluster_record_.SerializeToString(&record_bytes_);
  store_.put_record(record_location_, record_bytes_);
}

void ClusterState::store_node(Node& node) {
  control::RootRecord record;
  *record.mutable_node() = node.record;
  store_.put_record(node.location, record.SerializeAsString());
}

void ClusterState::store_volume(Volume& volume) {
  control::VolumeRecord& record = *volume_record_.mutable_volume();
  record.clear_replicas();
  record.set_volume_id(get_value(volume.volume_id));
  *record.mutable_label() = volume.label;
  record.set_parameters(encode_record(volume.parameters));
  record.set_request_key(volume.request_key);
  record.set_phase(volume.phase);
  record.set_answers_retries(volume.answers_retries);
  record.set_intent_id(volume.intent_id);
  record.set_configuration_version(volume.configuration_version);
  record.set_configuration_intent_id(volume.configuration_intent_id);
  record.set_next_replica_id(volume.next_replica_id);
  if (volume.lineage.ByteSizeLong() != 0) {
    *record.mutable_lineage() = volume.lineage;
  } else {
    record.clear_lineage();
  }
  for (const PlacedReplica& replica : volume.replicas) {
    control::ReplicaRecord& stored = *record.add_replicas();
    stored.set_incarnation(replica.node->record.incarnation());
    stored.set_replica_id(get_value(replica.replica_id));
    stored.set_command_sequence(replica.command_sequence);
    stored.set_dropped_intent_id(replica.dropped_intent_id);
    if (replica.member_flags) {
      stored.set_member_flags(*replica.member_flags);
    }
  }
  volume_record_.SerializeToString(&record_bytes_);
  store_.put_record(volume.location, record_bytes_);
}

void ClusterState::randomize_sequence(std::uint64_t random_bits) {
  constexpr std::uint64_t kMinOffset = std::uint64_t{1} << 40;
  constexpr std::uint64_t kOffsetCount = std::uint64_t{1} << (kRootEpochShift - 1);
  const std::uint64_t min_sequence = get_epoch_base(epoch_) + kMinOffset;
  if (record_.next_sequence() < min_sequence) {
    record_.set_next_sequence(min_sequence + random_bits % kOffsetCount);
    store_cluster_record();
  }
}

std::uint64_t ClusterState::allocate_sequence() {
  const std::uint64_t sequence = record_.next_sequence();
  record_.set_next_sequence(sequence + 1);
  store_cluster_record();
  return sequence;
}

VolumeId ClusterState::get_max_forgotten_id() const {
  return VolumeId{std::max(record_.max_forgotten_volume_id(), get_epoch_base(epoch_))};
}

void ClusterState::forget_volume(VolumeId volume_id) {
  if (volume_id > get_max_forgotten_id()) {
    record_.set_max_forgotten_volume_id(get_value(volume_id));
    store_cluster_record();
  }
}

void ClusterState::start_ttl_clock(Time now) {
  ttl_clock_.start_clock(record_.has_ttl_clock() ? &record_.ttl_clock() : nullptr,
                         store_.get_group_time(), now);
  caches_.clamp_use_times();
}

// Only keys have stored times, so a cluster without them stays idle.
void ClusterState::advance_ttl_clock(Time now) {
  ttl_clock_.advance_clock(now);
  if (caches_.get_entries().empty()) {
    return;
  }
  if (auto record = ttl_clock_.take_record(store_.get_group_time())) {
    *record_.mutable_ttl_clock() = std::move(*record);
    store_cluster_record();
  }
}

void ClusterState::set_upgrade(control::UpgradeRecord upgrade) {
  *record_.mutable_upgrade() = std::move(upgrade);
  store_cluster_record();
}

void ClusterState::set_recovery(const control::RecoveryRecord& recovery) {
  const auto previous_knowledge = std::pair(has_complete_inventory(), knows_all_clones());
  *record_.mutable_recovery() = recovery;
  store_cluster_record();
  if (std::pair(has_complete_inventory(), knows_all_clones()) != previous_knowledge) {
    ++view_version_;
    reassess_inherited_volumes();
  }
}

void ClusterState::set_grantor_set(control::GrantorSet grantor_set) {
  grantor_set_ = std::move(grantor_set);
  control::RootRecord record;
  *record.mutable_grantor_set() = grantor_set_;
  store_.put_record(grantor_set_location_, record.SerializeAsString());
}

void ClusterState::set_may_hide_majority(bool may_hide_majority) {
  if (std::exchange(may_hide_majority_, may_hide_majority) != may_hide_majority) {
    reassess_inherited_volumes();
  }
}

void ClusterState::reassess_inherited_volumes() {
  for (auto& [volume_id, volume] : volumes_) {
    if (is_from_earlier_epoch(volume_id)) {
      volume.may_hide_majority = may_hide_majority_;
      mark_dirty(volume);
    }
  }
}

std::uint32_t ClusterState::get_feature_level() const { return record_.feature_level(); }

void ClusterState::raise_feature_level(std::uint32_t feature_level) {
  if (feature_level > get_feature_level()) {
    record_.set_feature_level(feature_level);
    store_cluster_record();
    ++view_version_;
  }
}

std::vector<Node*> ClusterState::list_nodes() {
  const auto nodes = std::views::values(nodes_by_name_);
  return {nodes.begin(), nodes.end()};
}

Node* ClusterState::find_node(const Incarnation& incarnation) {
  const auto entry = nodes_.find(incarnation);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

Node* ClusterState::find_node_by_name(const std::string& name) {
  return find_pointer(nodes_by_name_, name);
}

std::vector<Node*> ClusterState::find_nodes_by_address(const Address& address) {
  std::vector<Node*> nodes;
  for (auto entry = nodes_by_address_.lower_bound({address, {}});
       entry != nodes_by_address_.end() && entry->first.first == address; ++entry) {
    nodes.push_back(entry->second);
  }
  return nodes;
}

std::vector<Node*> ClusterState::find_nodes_by_ip(const IpAddress& ip) {
  std::vector<Node*> nodes;
  for (auto entry = nodes_by_address_.lower_bound({{ip, 0}, {}});
       entry != nodes_by_address_.end() && entry->first.first.ip == ip; ++entry) {
    nodes.push_back(entry->second);
  }
  return nodes;
}

Node& ClusterState::find_or_add_node(const Incarnation& incarnation, const Address& address) {
  if (Node* node = find_node(incarnation)) {
    return *node;
  }
  control::NodeRecord record;
  record.set_incarnation(encode_record(incarnation));
  record.set_address(encode_record(address));
  record.set_name(make_unique_node_name("unknown", incarnation));
  load_node({}, record);
  Node& node = nodes_.at(incarnation);
  store_node(node);
  node_observer(node);
  return node;
}

// The next recovery must also wait for the nodes that this root has not heard of since its own.
std::uint32_t ClusterState::get_recovery_node_count() const {
  const control::RecoveryRecord& recovery = get_recovery();
  const bool may_lack_nodes = !recovery.is_complete() && !recovery.ignores_unknown_nodes();
  return std::max<std::uint32_t>(node_counts_.total_count,
                                 may_lack_nodes ? recovery.previous_node_count() : 0);
}

void ClusterState::account_node(Node& node, int sign) {
  if (node.is_gone()) {
    return;
  }
  update_index(nodes_by_name_, node.get_name(), &node, sign);
  update_index(nodes_by_address_, {node.address, node.incarnation}, &node, sign);
  add_if(true, node_counts_.total_count, sign);
  add_if(node.is_eligible(), node_counts_.eligible_count, sign);
  add_if(node.record.is_uncounted(), node_counts_.uncounted_count, sign);
  add_if(node.liveness == Liveness::kReconnecting, node_counts_.reconnecting_count, sign);
  add_if(node.is_connected(), node_counts_.connected_count, sign);
  add_if(node.liveness == Liveness::kSuspect, node_counts_.suspect_count, sign);
  add_if(node.liveness >= Liveness::kSuspect, node_counts_.silent_count, sign);
  if (node.is_available()) {
    std::size_t& domain_size = node_counts_.available_by_domain[node.get_domain()];
    add_if(true, domain_size, sign);
    if (domain_size == 0) {
      node_counts_.available_by_domain.erase(node.get_domain());
    }
  }
}

void ClusterState::update_node(Node& node, const std::function<void()>& change) {
  const auto is_in_topology = [&] { return node.has_registered() && !node.is_gone(); };
  const bool was_in_topology = is_in_topology();
  const std::size_t previous_domain_count = get_required_domain_count();
  account_node(node, -1);
  change();
  node.record.set_is_dead(node.liveness == Liveness::kDead);
  account_node(node, 1);
  store_node(node);
  ++node_update_count_;

  if (was_in_topology != is_in_topology()) {
    topology_.reset();
    ++view_version_;
  }
  mark_volumes_dirty(node);
  if (Volume* root = find_volume(get_root_volume_id(epoch_))) {
    mark_dirty(*root);  // Its voter count depends on the node count.
  }
  if (get_required_domain_count() != previous_domain_count) {
    for (auto& [volume_id, volume] : volumes_) {
      mark_dirty(volume);  // That decides whether it must be spread further.
    }
  }
}

void ClusterState::erase_node(Node& node) {
  RAMVOL_CHECK(node.is_gone() && node.volume_ids.empty());
  store_.erase_record(node.location);
  nodes_.erase(Incarnation(node.incarnation));
}

const Topology& ClusterState::get_topology() {
  if (topology_) {
    return *topology_;
  }
  Topology& topology = topology_.emplace();
  std::ranges::copy_if(list_nodes(), std::back_inserter(topology.nodes), &Node::has_registered);
  const std::vector<std::uint32_t> cells = assign_cells(topology.nodes, cell_size_);
  for (std::size_t index = 0; index < cells.size(); ++index) {
    Node& node = *topology.nodes[index];
    if (node.record.cell() != cells[index]) {
      node.record.set_cell(cells[index]);
      store_node(node);
    }
    topology.cells.resize(std::max<std::size_t>(topology.cells.size(), cells[index]));
    topology.cells[cells[index] - 1].push_back(&node);
  }
  return topology;
}

std::size_t ClusterState::get_required_domain_count() const {
  return std::min(kReplicaCount, node_counts_.available_by_domain.size());
}

Volume* ClusterState::find_volume(VolumeId volume_id) {
  return find_pointer(volumes_by_id_, volume_id);
}

Volume* ClusterState::find_volume_by_name(const QualifiedName& name) {
  return find_pointer(volumes_by_name_hash_, {name.tenant_id, name.name});
}

Volume* ClusterState::find_deleted_volume(const std::string& request_key,
                                          const QualifiedName& name) {
  const std::size_t hash = hash_request_key(name.tenant_id, request_key);
  for (auto entry = deleted_request_keys_.lower_bound({hash, {}});
       entry != deleted_request_keys_.end() && entry->first == hash; ++entry) {
    if (Volume* volume = find_volume(entry->second);
        volume->get_tenant_id() == name.tenant_id && volume->request_key == request_key) {
      return volume->get_name() == name.name || volume->lineage.replaced_name() == name.name ||
                     volume->parameters.is_deleted != 0
                 ? volume
                 : nullptr;
    }
  }
  return nullptr;
}

const Volume& ClusterState::get_root_volume() {
  return *volumes_by_id_.at(get_root_volume_id(epoch_));
}

Volume& ClusterState::add_volume(Volume volume) {
  volume.may_hide_majority = may_hide_majority_ && is_from_earlier_epoch(volume.volume_id);
  volume.has_named_clone = named_clone_counts_.contains(volume.volume_id);
  const auto entry = volumes_.emplace_hint(volumes_.end(), volume.volume_id, std::move(volume));
  RAMVOL_CHECK(volumes_by_id_.emplace(entry->first, &entry->second).second);
  account_volume(entry->second, 1);
  index_volume(entry->second);
  if (entry->second.pins_layers()) {
    update_named_clone_flags(entry->second.get_layer_ids());
  }
  store_volume(entry->second);
  mark_dirty(entry->second);
  return entry->second;
}

void ClusterState::index_version(Volume& volume, int sign) {
  if (!volume.lineage.is_published() || volume.phase != control::PHASE_ACTIVE ||
      !volume.parameters.may_have_key()) {
    return;
  }
  if (sign < 0) {
    versions_by_size_.erase({volume.indexed_version_bytes, volume.volume_id});
    return;
  }
  volume.indexed_version_bytes = get_final_quota_bytes(volume);
  for (const VolumeId layer_id : volume.get_layer_ids()) {
    const Volume* layer = find_volume(layer_id);
    volume.indexed_version_bytes += layer != nullptr ? get_final_quota_bytes(*layer) : 0;
  }
  versions_by_size_.emplace(volume.indexed_version_bytes, volume.volume_id);
}

void ClusterState::index_names(Volume& volume) {
  const bool has_name = !volume.is_root() && volume.phase != control::PHASE_DELETED;
  if (volume.name_entry && (!has_name || (*volume.name_entry)->first.name != volume.get_name() ||
                            (*volume.name_entry)->first.tenant_id != volume.get_tenant_id())) {
    const QualifiedName& name = (*volume.name_entry)->first;
    volumes_by_name_hash_.erase({name.tenant_id, name.name});
    volumes_by_name_.erase(*std::exchange(volume.name_entry, std::nullopt));
  }
  if (has_name && !volume.name_entry) {
    const auto [entry, is_new] =
        volumes_by_name_.emplace(get_qualified_name(volume.label), &volume);
    RAMVOL_CHECK(is_new, "another volume has name={}", volume.get_name());
    volume.name_entry = entry;
    volumes_by_name_hash_[{entry->first.tenant_id, entry->first.name}] = &volume;
  }

  const auto hash =
      volume.answers_retries
          ? std::optional(hash_request_key(volume.get_tenant_id(), volume.request_key))
          : std::nullopt;
  if (const auto previous_hash = std::exchange(volume.request_key_hash, hash);
      previous_hash != hash) {
    if (previous_hash) {
      deleted_request_keys_.erase({*previous_hash, volume.volume_id});
    }
    if (hash) {
      deleted_request_keys_.emplace(*hash, volume.volume_id);
    }
  }
}

void ClusterState::index_keys(Volume& volume) {
  const bool is_watching = volume.phase != control::PHASE_DELETED && !volume.lineage.is_published();
  key_deletions_.set_watched_keys(
      volume.get_tenant_id(), volume.volume_id,
      (is_watching ? volume.lineage : control::Lineage::default_instance()).watched_keys(),
      volume.watches);

  auto& entry = volume.ended_version_entry;
  if (entry && (!has_pending_key_end(volume) ||
                std::get<QualifiedName>(**entry).name != volume.lineage.ended_key())) {
    ended_versions_.erase(*std::exchange(entry, std::nullopt));
  }
  if (!entry && has_pending_key_end(volume)) {
    entry = ended_versions_
                .emplace(volume.qualify_name(volume.lineage.ended_key()), volume.key_end_sequence,
                         volume.volume_id)
                .first;
  }
}

void ClusterState::index_volume(Volume& volume, std::span<Node* const> previous_nodes,
                                const LayerIdList& previous_layer_ids) {
  index_names(volume);
  index_keys(volume);
  if (const LayerIdList layer_ids = volume.get_referenced_layer_ids();
      layer_ids != previous_layer_ids) {
    for (const VolumeId layer_id : previous_layer_ids) {
      std::set<VolumeId>& clone_ids = clone_ids_by_layer_[layer_id];
      if (clone_ids.erase(volume.volume_id); clone_ids.empty()) {
        clone_ids_by_layer_.erase(layer_id);
        if (Volume* layer = find_volume(layer_id)) {
          mark_dirty(*layer);
        }
      }
    }
    for (const VolumeId layer_id : layer_ids) {
      clone_ids_by_layer_[layer_id].insert(volume.volume_id);
    }
  }
  for (Node* node : previous_nodes) {
    if (std::ranges::count(volume.replicas, node, &PlacedReplica::node) == 0) {
      node->volume_ids.erase(volume.volume_id);
    }
  }
  for (const PlacedReplica& replica : volume.replicas) {
    if (std::ranges::count(previous_nodes, replica.node) == 0) {
      replica.node->volume_ids.insert(volume.volume_id);
    }
  }
}

void ClusterState::account_volume(Volume& volume, int sign) {
  tenants_.account_volume(volume, sign);
  index_version(volume, sign);
  add_if(volume.lineage.has_missed_key_end() && has_pending_key_end(volume), missed_key_end_count_,
         sign);
  if (const std::string& name = volume.lineage.unfenced_name();
      !name.empty() && !volume.replicas.empty()) {
    update_name_set(unfenced_volumes_, name, volume, sign);
  }
  account_leader(volume, sign);
  if (volume.pins_layers()) {
    for (const VolumeId layer_id : volume.get_layer_ids()) {
      std::size_t& named_clone_count = named_clone_counts_[layer_id];
      add_if(true, named_clone_count, sign);
      if (named_clone_count == 0) {
        named_clone_counts_.erase(layer_id);
      }
    }
  }
  const std::uint64_t reservation_bytes =
      volume.is_root() ? 0 : get_reservation_bytes(volume.parameters);
  for (const PlacedReplica& replica : volume.replicas) {
    Node& node = *replica.node;
    const bool is_removed = volume.is_removed(replica);
    add_if(true, node.reserved_bytes, sign, reservation_bytes);
    add_if(is_removed || volume.is_shrinking, node.releasing_bytes, sign, reservation_bytes);
    add_if(is_removed, node.releasing_count, sign);
    add_if(!is_removed && volume.is_cache_data(), node.cache_bytes, sign, reservation_bytes);
    add_if(!is_removed && !volume.is_stalled && replica.is_target() && !replica.is_voter(),
           node.copy_count, sign);
    if (volume.is_root()) {
      node.has_root_replica = sign > 0;
    }
  }
}

void ClusterState::update_named_clone_flags(std::span<const VolumeId> layer_ids) {
  for (const VolumeId layer_id : layer_ids) {
    if (Volume* layer = find_volume(layer_id);
        layer != nullptr && layer->has_named_clone != named_clone_counts_.contains(layer_id)) {
      update_transient_fields(*layer, [&] { layer->has_named_clone = !layer->has_named_clone; });
    }
  }
}

void ClusterState::update_transient_fields(Volume& volume, absl::FunctionRef<void()> change) {
  account_volume(volume, -1);
  change();
  account_volume(volume, 1);
  mark_dirty(volume);
}

void ClusterState::update_volume(Volume& volume, absl::FunctionRef<void()> change) {
  const VolumeParameters previous_parameters = volume.parameters;
  const LayerIdList previous_layer_ids = volume.get_referenced_layer_ids();
  const bool has_pinned_layers = volume.pins_layers();
  absl::InlinedVector<Node*, kMaxMembers> previous_nodes;
  std::ranges::transform(volume.replicas, std::back_inserter(previous_nodes), &PlacedReplica::node);
  account_volume(volume, -1);
  change();
  account_volume(volume, 1);
  index_volume(volume, previous_nodes, previous_layer_ids);
  if (has_pinned_layers || volume.pins_layers()) {
    update_named_clone_flags(previous_layer_ids.empty() ? volume.get_layer_ids()
                                                        : previous_layer_ids);
  }
  if (volume.parameters != previous_parameters) {
    // An update that is on its way still suffices for a replica that has shrunk by itself.
    VolumeParameters shrunk_parameters = previous_parameters;
    shrunk_parameters.sealed_page_count = volume.parameters.sealed_page_count;
    for (PlacedReplica& replica : volume.replicas) {
      if (volume.parameters != shrunk_parameters || !replica.observation ||
          replica.observation->parameters.sealed_page_count < shrunk_parameters.sealed_page_count) {
        replica.update_session_id = kNoConnection;
      }
    }
  }
  store_volume(volume);
  mark_dirty(volume);
  view_version_ += volume.is_root() ? 1 : 0;
}

const std::set<VolumeId>& ClusterState::get_clone_ids(VolumeId layer_id) const {
  static const std::set<VolumeId> kNone;
  const auto entry = clone_ids_by_layer_.find(layer_id);
  return entry == clone_ids_by_layer_.end() ? kNone : entry->second;
}

Volume* ClusterState::find_ended_version(const QualifiedName& key, std::uint64_t max_sequence,
                                         const Volume* previous) {
  const auto entry = previous != nullptr ? std::next(previous->ended_version_entry.value())
                                         : ended_versions_.lower_bound({key, 0, {}});
  if (entry == ended_versions_.end()) {
    return nullptr;
  }
  const auto& [ended_key, sequence, volume_id] = *entry;
  return ended_key == key && sequence <= max_sequence ? find_volume(volume_id) : nullptr;
}

std::vector<VolumeId> ClusterState::list_unfenced_volume_ids(const QualifiedName& name) const {
  return list_ids_with_name(unfenced_volumes_, name);
}

void ClusterState::record_loss(Volume& volume) {
  if (!volume.lineage.was_lost()) {
    record_.set_loss_count(record_.loss_count() + 1);
    store_cluster_record();
    update_volume(volume, [&] { volume.lineage.set_was_lost(true); });
  }
}

void ClusterState::set_leader_hint(Volume& volume, ReplicaId leader_hint) {
  account_leader(volume, -1);
  volume.leader_hint = leader_hint;
  account_leader(volume, 1);
}

void ClusterState::erase_volume(Volume& volume) {
  RAMVOL_CHECK(volume.phase == control::PHASE_DELETED && volume.replicas.empty());
  volume.answers_retries = false;
  index_volume(volume);
  store_.erase_record(volume.location);
  volumes_by_id_.erase(volume.volume_id);
  volumes_.erase(VolumeId(volume.volume_id));
}

void ClusterState::watch_volume(VolumeId volume_id) {
  if (Volume* volume = find_volume(volume_id)) {
    volume->is_watched = true;
  }
}

void ClusterState::notify_watchers(Volume& volume) {
  if (std::exchange(volume.is_watched, false)) {
    changed_volume_ids_.push_back(volume.volume_id);
  }
}

void ClusterState::mark_dirty(Volume& volume) {
  notify_watchers(volume);
  if (!std::exchange(volume.is_dirty, true)) {
    const bool is_active = volume.phase == control::PHASE_ACTIVE;
    dirty_volume_ids_[get_value(is_active ? WorkClass::kBulk : WorkClass::kForeground)].push_back(
        volume.volume_id);
  }
}

void ClusterState::mark_volumes_dirty(const Node& node) {
  for (const VolumeId volume_id : node.volume_ids) {
    mark_dirty(*volumes_by_id_.at(volume_id));
  }
}

Volume* ClusterState::take_dirty_volume(WorkClass work_class) {
  std::deque<VolumeId>& volume_ids = dirty_volume_ids_[get_value(work_class)];
  while (!volume_ids.empty()) {
    Volume* volume = find_volume(volume_ids.front());
    volume_ids.pop_front();
    if (volume != nullptr) {
      volume->is_dirty = false;
      return volume;
    }
  }
  return nullptr;
}

std::string make_unique_node_name(const std::string& name, const Incarnation& incarnation) {
  return fmt::format("{}.{:016x}", name, incarnation.high);
}

bool is_superseded(const control::NodeRecord& record) {
  return record.is_draining() && record.name().ends_with(make_unique_node_name(
                                     "", decode_record<Incarnation>(record.incarnation())));
}

}  // namespace ramvol
