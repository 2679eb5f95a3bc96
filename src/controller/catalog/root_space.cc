#include "controller/catalog/root_space.h"

#include "base/error.h"
#include "base/units.h"

namespace ramvol {

Result<void> check_root_space(ClusterState& state, std::string_view record_kind,
                              std::uint64_t reserve_bytes) {
  // The records grow after the volumes have reserved the capacity. A small excess comes out of the
  // log pool, and so do the records that no request adds, such as those of nodes.
  constexpr std::uint64_t kMaxExcessBytes = 2 * kMiB;
  const Volume& root = state.get_root_volume();
  for (const PlacedReplica& replica : root.replicas) {
    const Node& node = *replica.node;
    if (node.has_registered() && !node.is_dead_or_gone() && !root.is_removed(replica) &&
        node.reserved_bytes + state.get_root_bytes() + reserve_bytes >
            node.record.capacity_bytes() + kMaxExcessBytes) {
      return make_error(ErrorCode::kNoSpace,
                        "root voter node={} has no space for more {}: the root group's records "
                        "take {}, and volumes reserve {} of its {}; delete volumes, give tokens a "
                        "shorter --ttl, or drain it",
                        node.get_name(), record_kind, format_size(state.get_root_bytes()),
                        format_size(node.reserved_bytes),
                        format_size(node.record.capacity_bytes()));
    }
  }
  return {};
}

}  // namespace ramvol
