#include "sim/random/operator.h"

#include <numeric>

#include "control/limits.h"

namespace ramvol::sim {

VolumeOptions draw_volume_options(Random& random, const ClusterOptions& options) {
  VolumeOptions volume{
      .kind = random.draw_choice({VolumeKind::kFiles, VolumeKind::kFiles, VolumeKind::kBlock})};
  volume.size_bytes = volume.kind == VolumeKind::kBlock
                          ? random.draw_log_uniform(1, 128) * kPageSize
                          : random.draw_choice({1, 1, 2}) * kMiB;
  volume.node_indexes.resize(options.node_count);
  std::iota(volume.node_indexes.begin(), volume.node_indexes.end(), 0);
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    std::swap(volume.node_indexes[index],
              volume.node_indexes[random.draw_integer(index, options.node_count - 1)]);
  }
  volume.node_indexes.resize(kReplicaCount);
  return volume;
}

bool is_fully_replicated(SimulatedCluster& cluster, VolumeId volume_id) {
  const std::span<const Member> members = cluster.get_configuration(volume_id).get_members();
  const auto replica_count = std::ranges::count_if(cluster.get_nodes(), [&](const auto& node) {
    return node.get_status(volume_id).has_value();
  });
  return members.size() == kReplicaCount && std::ranges::all_of(members, &Member::is_voter) &&
         replica_count == kReplicaCount && cluster.count_lost_members(volume_id) == 0 &&
         cluster.is_converged(volume_id);
}

CheckFailure find_unlisted_replica(SimulatedCluster& cluster,
                                   const std::set<VolumeId>& listed_ids) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.get_data_plane() == nullptr) {
      return node.get_name() + " has no daemon";
    }
    for (const VolumeId volume_id : node.get_data_plane()->list_volumes()) {
      if (!is_root_volume(volume_id) && !listed_ids.contains(volume_id)) {
        return fmt::format("{} keeps a replica of volume_id={}, which is not listed",
                           node.get_name(), volume_id);
      }
    }
  }
  return std::nullopt;
}

}  // namespace ramvol::sim
