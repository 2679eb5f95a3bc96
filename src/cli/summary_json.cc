#include "cli/summary_json.h"

#include <fmt/chrono.h>

#include "base/feature_level.h"
#include "base/units.h"
#include "control/limits.h"
#include "control/state_names.h"

namespace ramvol {
namespace {

Json convert_empty_to_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

// A script that passed an unknown pid of 0 to kill(2) would signal its own process group.
Json convert_zero_to_null(std::uint64_t value) { return value == 0 ? Json() : Json(value); }

// The cluster has no wall clock, so this machine's is used.
std::string format_last_use(std::int64_t idle_ns) {
  const auto time = std::chrono::system_clock::now() - Duration(idle_ns);
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

Json convert_rebuild_to_json(const control::RebuildStatus& rebuild) {
  return {{"active_count", rebuild.active_count()},
          {"waiting_count", rebuild.waiting_count()},
          {"blocked_count", rebuild.blocked_count()},
          {"blocked_reason", convert_empty_to_null(rebuild.blocked_reason())},
          {"copied_bytes", rebuild.copied_bytes()},
          {"total_bytes", rebuild.total_bytes()},
          {"seconds_left", rebuild.has_seconds_left() ? Json(rebuild.seconds_left()) : Json()},
          {"rate_limited", rebuild.rate_limited()}};
}

}  // namespace

std::string get_kind_name(const control::VolumeSummary& volume) {
  return static_cast<VolumeKind>(volume.kind()) == VolumeKind::kBlock ? "block" : "files";
}

std::string format_idle_time(std::int64_t idle_ns) {
  const Duration time(idle_ns);
  const Duration unit = time >= 48h ? 24h : time >= 2h ? 1h : time >= 2min ? Duration(1min) : 1s;
  return format_duration(time - time % unit);
}

Json convert_to_json(const control::NodeSummary& node) {
  return {{"name", node.name()},
          {"state", get_state_name(node.state())},
          {"incarnation", node.incarnation()},
          {"generation", convert_zero_to_null(node.generation())},
          {"anchor_pid", convert_zero_to_null(node.anchor_pid())},
          {"daemon_pid", convert_zero_to_null(node.daemon_pid())},
          {"capacity_bytes", node.capacity_bytes()},
          {"reserved_bytes", node.reserved_bytes()},
          {"used_bytes", node.used_bytes()},
          {"root_voter", node.root_voter()},
          {"root_leader", node.root_leader()},
          {"address", node.address()},
          {"failure_domain", node.failure_domain()},
          {"cell", node.cell()},
          {"segment_bytes", node.segment_bytes()},
          {"replica_count", node.replica_count()},
          {"leader_count", node.leader_count()},
          {"version", node.version()},
          {"daemon_path", node.daemon_path()}};
}

Json convert_to_json(const control::VolumeSummary& volume) {
  Json replicas = Json::array();
  for (const control::ReplicaSummary& replica : volume.replicas()) {
    replicas.push_back({{"node", replica.node()},
                        {"role", replica.role()},
                        {"condition", replica.condition()},
                        {"replica_id", replica.replica_id()}});
  }
  return {{"name", volume.name()},
          {"tenant", volume.tenant().empty() ? std::string(kDefaultTenantName) : volume.tenant()},
          {"kind", get_kind_name(volume)},
          {"size_bytes", volume.size_bytes()},
          {"used_bytes", volume.used_bytes()},
          {"stored_bytes", volume.stored_bytes()},
          {"last_used", volume.has_idle_ns() ? Json(format_last_use(volume.idle_ns())) : Json()},
          {"state", get_state_name(volume.state())},
          {"reason", convert_empty_to_null(volume.reason())},
          {"leader", convert_empty_to_null(volume.leader())},
          {"replicas", replicas},
          {"raft_term", volume.raft_term()},
          {"writer_term", volume.writer_term()},
          {"volume_id", volume.volume_id()},
          {"attached", volume.attached()},
          {"sealed", volume.sealed()},
          {"layers", std::vector(volume.layers().begin(), volume.layers().end())},
          {"deleted", volume.deleted()},
          {"cache_key", convert_empty_to_null(volume.cache_key())},
          {"clone_key", convert_empty_to_null(volume.clone_key())},
          {"output_name", convert_empty_to_null(volume.output_name())},
          {"possibly_incomplete", volume.possibly_incomplete()},
          {"ttl_seconds", volume.ttl_ns() == 0
                              ? Json()
                              : Json(to_seconds(std::chrono::floor<std::chrono::microseconds>(
                                    Duration(volume.ttl_ns()))))}};
}

Json convert_to_json(const control::CacheSummary& cache) {
  const control::VolumeSummary& version = cache.version();
  return {{"key", cache.key()},
          {"volume", version.name()},
          {"used_bytes", version.used_bytes()},
          {"last_used", format_last_use(cache.idle_ns())},
          {"size_bytes", version.size_bytes()},
          {"state", get_state_name(version.state())},
          {"layers", std::vector(version.layers().begin(), version.layers().end())},
          {"ttl_seconds", to_seconds(Duration(cache.ttl_ns()))}};
}

Json convert_to_json(const control::TenantSummary& tenant) {
  return {{"name", tenant.name()},
          {"tenant_id", tenant.tenant_id()},
          {"quota_bytes", tenant.has_quota_bytes() ? Json(tenant.quota_bytes()) : Json()},
          {"reserved_bytes", tenant.reserved_bytes()},
          {"cache_bytes", tenant.cache_bytes()},
          {"volume_count", tenant.volume_count()},
          {"key_count", tenant.key_count()},
          {"eviction_count", tenant.eviction_count()}};
}

Json convert_to_json(const control::KeySize& key) {
  return {{"tenant", key.tenant()}, {"key", key.key()}, {"reserved_bytes", key.reserved_bytes()}};
}

Json convert_to_json(const control::UpgradeStatus& upgrade) {
  return {{"state", get_state_name(upgrade.state())},
          {"daemon_path", convert_empty_to_null(upgrade.daemon_path())},
          {"upgraded_count", upgrade.upgraded_count()},
          {"node_count", upgrade.node_count()},
          {"skipped_count", upgrade.skipped_count()},
          {"reason", convert_empty_to_null(upgrade.reason())}};
}

Json convert_to_json(const control::ClusterStatus& status) {
  return {{"cluster_id", status.cluster_id()},
          {"root_epoch", status.root_epoch()},
          {"feature_level", status.feature_level()},
          {"unreported_node_count", status.unreported_node_count()},
          {"root", convert_to_json(status.root())},
          {"nodes",
           {{"up", status.up_node_count()},
            {"suspect", status.suspect_node_count()},
            {"dead", status.dead_node_count()},
            {"draining", status.draining_node_count()}}},
          {"volumes",
           {{"healthy", status.healthy_volume_count()},
            {"degraded", status.degraded_volume_count()},
            {"unavailable", status.unavailable_volume_count()},
            {"lost", status.lost_volume_count()}}},
          {"capacity_bytes", status.capacity_bytes()},
          {"reserved_bytes", status.reserved_bytes()},
          {"used_bytes", status.used_bytes()},
          {"failure_domain_count", status.failure_domain_count()},
          {"tenant_count", std::max<std::uint64_t>(status.tenants().tenant_count(), 1)},
          {"key_count", status.tenants().total().key_count()},
          {"cache_bytes", status.tenants().total().cache_bytes()},
          {"eviction_count", status.tenants().total().eviction_count()},
          {"largest_tenants", convert_to_json_array(status.tenants().largest_tenants())},
          {"largest_keys", convert_to_json_array(status.tenants().largest_keys())},
          {"rebuild", convert_rebuild_to_json(status.rebuild())},
          {"upgrade", convert_to_json(status.upgrade())},
          {"unhealthy_volumes", convert_to_json_array(status.unhealthy_volumes())},
          {"nearly_full_volume_count", status.nearly_full_volume_count()},
          {"nearly_full_volumes", convert_to_json_array(status.nearly_full_volumes())}};
}

}  // namespace ramvol
