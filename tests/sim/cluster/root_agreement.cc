#include "sim/cluster/root_agreement.h"

#include <map>
#include <set>

#include "control/state_names.h"

namespace ramvol::sim {
namespace {

std::string find_node_disagreement(const SimulatedNode& node,
                                   const std::vector<control::NodeSummary>& summaries,
                                   const std::set<VolumeId>& expected_ids, VolumeId root_id) {
  const auto summary = std::ranges::find(summaries, node.get_name(), &control::NodeSummary::name);
  if (node.get_data_plane() == nullptr || summary == summaries.end()) {
    return node.get_name() + " is not running or not listed";
  }
  const std::vector<VolumeId> volume_ids = node.get_data_plane()->list_volumes();
  const std::uint64_t root_bytes = expected_ids.contains(root_id) ? get_reservation_bytes(0) : 0;
  if (std::set(volume_ids.begin(), volume_ids.end()) != expected_ids ||
      summary->replica_count() != expected_ids.size() ||
      summary->reserved_bytes() + root_bytes !=
          node.get_data_plane()->get_segment_usage().reserved_bytes) {
    return fmt::format("{} has {} replicas, but {} are members and {} are recorded",
                       node.get_name(), volume_ids.size(), expected_ids.size(),
                       summary->replica_count());
  }
  return {};
}

}  // namespace

std::string find_root_disagreement(SimulatedCluster& cluster) {
  SimulatedClient& client = cluster.get_operator_client();
  const auto status = client.call_root(&RootClient::get_status).wait_for_result();
  auto summaries = client.call_root(&RootClient::list_volumes).wait_for_result();
  const auto nodes = client.call_root(&RootClient::list_nodes).wait_for_result();
  if (!status || !summaries || !nodes) {
    return "the root group does not answer";
  }
  if (status->rebuild().active_count() + status->rebuild().waiting_count() > 0) {
    return fmt::format("active_count={} waiting_count={} {}", status->rebuild().active_count(),
                       status->rebuild().waiting_count(), status->rebuild().blocked_reason());
  }
  for (const control::TenantSummary& tenant : status->tenants().largest_tenants()) {
    if (TenantId{tenant.tenant_id()} == kDefaultTenantId) {
      continue;
    }
    const auto volumes = cluster.get_tenant_client(tenant.name())
                             .call_root(&RootClient::list_volumes)
                             .wait_for_result();
    if (!volumes || volumes->size() != tenant.volume_count()) {
      return fmt::format("the volumes of tenant={} differ from its volume_count={}", tenant.name(),
                         tenant.volume_count());
    }
    summaries->insert(summaries->end(), volumes->begin(), volumes->end());
  }
  summaries->push_back(status->root());
  std::map<std::string, std::set<VolumeId>> volume_ids_by_node;
  for (const control::VolumeSummary& summary : *summaries) {
    const VolumeId volume_id{summary.volume_id()};
    if (summary.state() != control::VOLUME_HEALTHY) {
      return fmt::format("{} is {}: {}", summary.name(), get_state_name(summary.state()),
                         summary.reason());
    }
    const Configuration& configuration = cluster.get_configuration(volume_id);
    for (const control::ReplicaSummary& replica : summary.replicas()) {
      volume_ids_by_node[replica.node()].insert(volume_id);
      const Member* member = configuration.find_member(ReplicaId{replica.replica_id()});
      if (member == nullptr || cluster.find_node(*member) == nullptr ||
          std::cmp_not_equal(configuration.member_count, summary.replicas_size())) {
        return fmt::format("the members of {} differ from its record", summary.name());
      }
    }
  }
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (!node.has_anchor() || node.is_paused()) {
      continue;
    }
    std::string disagreement = find_node_disagreement(
        node, *nodes, volume_ids_by_node[node.get_name()], VolumeId{status->root().volume_id()});
    if (!disagreement.empty()) {
      return disagreement;
    }
  }
  return {};
}

}  // namespace ramvol::sim
