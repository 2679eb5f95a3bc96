#include "controller/summarizer.h"

#include <algorithm>
#include <cstring>
#include <ranges>
#include <set>

#include "base/feature_level.h"
#include "control/control_tuning.h"
#include "controller/access/request_access.h"
#include "controller/state/layer_health.h"
#include "controller/state/volume_health.h"
#include "controller/tenant_summaries.h"

namespace ramvol {
namespace {

// These keep a response within kMaxFrameBodyBytes.
constexpr std::size_t kMaxPageBytes = kMaxFrameBodyBytes / 2;
constexpr std::size_t kMaxListedPathLength = 160;
constexpr int kMaxUnhealthyVolumeCount = 20;

control::NodeState get_node_state(const Node& node) {
  if (node.is_connected()) {
    return node.record.is_draining() ? control::NODE_DRAINING : control::NODE_UP;
  }
  return node.is_dead_or_gone() ? control::NODE_DEAD : control::NODE_SUSPECT;
}

control::NodeSummary summarize_node(const Node& node, const Volume& root, bool has_counters) {
  control::NodeSummary summary;
  summary.set_name(node.get_name());
  summary.set_state(get_node_state(node));
  summary.set_incarnation(fmt::format("{}", node.incarnation));
  summary.set_generation(node.registration.generation());
  summary.set_anchor_pid(node.registration.anchor_pid());
  summary.set_daemon_pid(node.registration.daemon_pid());
  summary.set_capacity_bytes(node.record.capacity_bytes());
  summary.set_reserved_bytes(node.reserved_bytes);
  summary.set_used_bytes(node.used_bytes);
  for (const PlacedReplica& replica : root.replicas) {
    if (replica.node == &node && replica.is_voter()) {
      summary.set_root_voter(true);
      summary.set_root_leader(replica.replica_id == root.leader_hint);
    }
  }
  summary.set_address(format_address(node.address));
  summary.set_failure_domain(node.get_domain());
  summary.set_cell(node.record.cell());
  summary.set_segment_bytes(node.record.segment_bytes());
  summary.set_replica_count(static_cast<std::uint32_t>(node.volume_ids.size()));
  summary.set_leader_count(node.leader_count);
  summary.set_version(node.record.version());
  if (!has_counters) {
    summary.set_daemon_path(node.registration.daemon_path().substr(0, kMaxListedPathLength));
  } else if (node.counters) {
    *summary.mutable_counters() = *node.counters;
  }
  return summary;
}

// Calls add_item(value), which returns the bytes that it has added, for the tenant's entries
// after `previous_key` until the page is full. Returns whether any of its entries remain.
template <typename Map, typename AddItem>
bool fill_page(const Map& entries, const QualifiedName& previous_key, const AddItem& add_item) {
  auto entry = entries.upper_bound(previous_key);
  const auto has_entry = [&] {
    return entry != entries.end() && entry->first.tenant_id == previous_key.tenant_id;
  };
  std::size_t page_bytes = 0;
  for (int item_count = 0;
       has_entry() && item_count < ControlTuning::kMaxPageVolumeCount && page_bytes < kMaxPageBytes;
       ++entry) {
    const std::size_t item_bytes = add_item(entry->second);
    page_bytes += item_bytes;
    item_count += item_bytes != 0 ? 1 : 0;
  }
  return has_entry();
}

}  // namespace

control::VolumeSummary Summarizer::summarize_volume(const Volume& volume) const {
  control::VolumeSummary summary;
  summary.set_name(volume.get_name());
  summary.set_volume_id(get_value(volume.volume_id));
  summary.set_kind(get_value(volume.parameters.kind));
  summary.set_size_bytes(volume.parameters.size_bytes);
  const Time now = context_.runtime.get_time();
  const LayeredState worst = assess_for_report(state_, volume, now);
  summary.set_state(worst.state);
  summary.set_reason(describe_layered_state(state_, volume, worst));
  if (summary.state() == control::VOLUME_DEGRADED && !worst.layer_id) {
    if (const std::string rebuild = rebuilder_.describe_rebuild(volume); !rebuild.empty()) {
      *summary.mutable_reason() += "; " + rebuild;
    }
  }
  const PlacedReplica* leader =
      summary.state() == control::VOLUME_LOST ? nullptr : volume.find_leader();
  if (leader != nullptr) {
    summary.set_leader(leader->node->get_name());
  }
  for (const PlacedReplica& replica : volume.replicas) {
    if (replica.member_flags || replica.is_target()) {
      control::ReplicaSummary& entry = *summary.add_replicas();
      entry.set_node(replica.node->get_name());
      entry.set_role(&replica == leader ? "leader" : replica.is_voter() ? "follower" : "learner");
      entry.set_condition(std::string(get_replica_condition(volume, replica)));
      entry.set_replica_id(get_value(replica.replica_id));
    }
  }
  summary.set_raft_term(get_value(volume.raft_term));
  summary.set_writer_term(get_value(volume.writer_term));
  summary.set_attached(leader != nullptr && volume.is_attached);
  summary.set_sealed(volume.is_sealed);
  summary.set_possibly_incomplete(volume.label.possibly_incomplete());
  summary.set_ttl_ns(volume.parameters.ttl.count());
  summary.set_stored_bytes(volume.get_used_bytes());
  summary.set_used_bytes(volume.live_bytes.value_or(summary.stored_bytes()));
  if (volume.use_time) {
    summary.set_idle_ns(summary.attached() ? 0 : (now - *volume.use_time).count());
  }
  for (const VolumeId layer_id : volume.get_layer_ids()) {
    summary.add_layers(get_layer_name(state_, layer_id));
  }
  summary.set_deleted(volume.parameters.is_deleted != 0);
  if (const QualifiedName* key = state_.get_caches().find_key(volume.volume_id)) {
    summary.set_cache_key(key->name);
  } else if (volume.parameters.is_unpublished_output()) {
    summary.set_output_name(volume.label.output_name());
  } else if (!volume.lineage.watched_keys().empty()) {
    summary.set_clone_key(volume.lineage.watched_keys(0));
  }
  if (volume.get_tenant_id() != kDefaultTenantId) {
    summary.set_tenant(state_.get_tenants().find_record_holder(volume.get_tenant_id())->get_name());
  }
  return summary;
}

control::VolumePage Summarizer::list_volumes_after(const Claims& claims,
                                                   const QualifiedName& name) const {
  control::VolumePage page;
  page.set_has_more(fill_page(state_.get_volumes_by_name(), name, [&](const Volume* volume) {
    return volume->phase == control::PHASE_ACTIVE &&
                   can_access_volume(state_, claims, Action::kRead, *volume)
               ? (*page.add_volumes() = summarize_volume(*volume)).ByteSizeLong()
               : 0;
  }));
  return page;
}

control::CachePage Summarizer::list_caches_after(const Claims& claims,
                                                 const QualifiedName& key) const {
  control::CachePage page;
  const CacheTable& caches = state_.get_caches();
  page.set_has_more(fill_page(caches.get_entries(), key, [&](const CacheTable::Entry& entry) {
    if (!is_authorized(claims, Action::kRead,
                       {.tenant_id = key.tenant_id, .name = entry.record.key()})) {
      return std::size_t{0};
    }
    control::CacheSummary& cache = *page.add_caches();
    cache.set_key(entry.record.key());
    *cache.mutable_version() =
        summarize_volume(*state_.find_volume(VolumeId{entry.record.volume_id()}));
    cache.set_idle_ns(caches.get_idle_time(entry.record).count());
    cache.set_ttl_ns(entry.record.ttl_ns());
    return cache.ByteSizeLong();
  }));
  return page;
}

control::NodeList Summarizer::list_nodes(bool has_counters) const {
  control::NodeList list;
  for (const auto& [incarnation, node] : state_.get_nodes()) {
    if (!node.is_gone()) {
      *list.add_nodes() = summarize_node(node, state_.get_root_volume(), has_counters);
    }
  }
  std::sort(list.mutable_nodes()->pointer_begin(), list.mutable_nodes()->pointer_end(),
            [](const control::NodeSummary* first, const control::NodeSummary* second) {
              return strverscmp(first->name().c_str(), second->name().c_str()) < 0;
            });
  return list;
}

control::ClusterStatus Summarizer::summarize_cluster(const control::ClusterView& view) const {
  control::ClusterStatus status;
  status.set_cluster_id(fmt::format("{}", decode_record<ClusterId>(view.cluster_id())));
  status.set_root_epoch(view.epoch());
  status.set_feature_level(state_.get_feature_level());
  *status.mutable_root() = summarize_volume(state_.get_root_volume());

  std::array<std::uint32_t, control::NodeState_ARRAYSIZE> node_counts{};
  std::set<std::string_view> domains;
  for (const auto& [incarnation, node] : state_.get_nodes()) {
    node_counts[get_node_state(node)] += node.is_gone() ? 0 : 1;
    if (!node.is_dead_or_gone() && node.has_registered()) {
      domains.insert(node.get_domain());
      status.set_capacity_bytes(status.capacity_bytes() + node.record.capacity_bytes());
      status.set_reserved_bytes(status.reserved_bytes() + node.reserved_bytes);
      status.set_used_bytes(status.used_bytes() + node.used_bytes);
    }
  }
  status.set_up_node_count(node_counts[control::NODE_UP]);
  status.set_suspect_node_count(node_counts[control::NODE_SUSPECT]);
  status.set_dead_node_count(node_counts[control::NODE_DEAD]);
  status.set_draining_node_count(node_counts[control::NODE_DRAINING]);
  status.set_failure_domain_count(static_cast<std::uint32_t>(domains.size()));

  // A busy cluster always has such volumes, and would never be healthy if they were degraded.
  const auto is_new = [&](VolumeId volume_id) {
    return awaits_first_leader_report(*state_.find_volume(volume_id), context_.runtime.get_time());
  };
  const auto& degraded_ids = reconciler_.get_volume_ids(control::VOLUME_DEGRADED);
  const std::size_t new_count = std::ranges::count_if(degraded_ids, is_new);
  status.set_healthy_volume_count(reconciler_.get_volume_ids(control::VOLUME_HEALTHY).size() +
                                  new_count);
  status.set_degraded_volume_count(degraded_ids.size() - new_count);
  status.set_unavailable_volume_count(
      reconciler_.get_volume_ids(control::VOLUME_UNAVAILABLE).size());
  status.set_lost_volume_count(reconciler_.get_volume_ids(control::VOLUME_LOST).size());
  for (const control::VolumeState state :
       {control::VOLUME_LOST, control::VOLUME_UNAVAILABLE, control::VOLUME_DEGRADED}) {
    for (const VolumeId volume_id : reconciler_.get_volume_ids(state)) {
      if (status.unhealthy_volumes_size() == kMaxUnhealthyVolumeCount) {
        break;
      }
      if (state != control::VOLUME_DEGRADED || !is_new(volume_id)) {
        *status.add_unhealthy_volumes() = summarize_volume(*state_.find_volume(volume_id));
      }
    }
  }
  status.set_loss_count(state_.get_loss_count());
  status.set_nearly_full_volume_count(reconciler_.get_nearly_full_ids().size());
  for (const VolumeId volume_id :
       reconciler_.get_nearly_full_ids() | std::views::take(kMaxUnhealthyVolumeCount)) {
    *status.add_nearly_full_volumes() = summarize_volume(*state_.find_volume(volume_id));
  }
  *status.mutable_tenants() = summarize_tenants(state_);
  *status.mutable_rebuild() = rebuilder_.get_status();
  *status.mutable_upgrade() = upgrader_.get_status();
  return status;
}

}  // namespace ramvol
