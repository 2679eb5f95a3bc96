#include "cli/summary_json.h"

#include "base/feature_level.h"
#include "base/time.h"
#include "control/state_names.h"

namespace ramvol {
namespace {

Json convert_empty_to_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

// A script that passed an unknown pid of 0 to kill(2) would signal its own process group.
Json convert_zero_to_null(std::uint64_t value) { return value == 0 ? Json() : Json(value); }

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
  return {
      {"name", volume.name()},
      {"kind", get_kind_name(volume)},
      {"size_bytes", volume.size_bytes()},
      {"state", get_state_name(volume.state())},
      {"reason", convert_empty_to_null(volume.reason())},
      {"leader", convert_empty_to_null(volume.leader())},
      {"replicas", replicas},
      {"raft_term", volume.raft_term()},
      {"writer_term", volume.writer_term()},
      {"volume_id", volume.volume_id()},
      {"attached", volume.attached()},
      {"sealed", volume.sealed()},
      {"possibly_incomplete", volume.possibly_incomplete()},
      {"ttl_seconds", volume.ttl_ns() == 0 ? Json() : Json(to_seconds(Duration(volume.ttl_ns())))}};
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
          {"feature_level", std::max(status.feature_level(), kInitialFeatureLevel)},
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
          {"rebuild", convert_rebuild_to_json(status.rebuild())},
          {"upgrade", convert_to_json(status.upgrade())},
          {"unhealthy_volumes", convert_to_json_array(status.unhealthy_volumes())}};
}

}  // namespace ramvol
