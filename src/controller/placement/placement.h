// The choice of nodes for new replicas. Pure functions of the nodes' reservations and liveness.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "controller/state/node.h"

namespace ramvol {

// How much of a node the reservations may take. No limit exceeds its capacity_bytes.
enum class SpaceLimit : std::uint8_t {
  kNewVolume,    // 90% of the segment. The rest is the rebuild reserve.
  kMassRebuild,  // That, and half of the reserve.
  kRebuild,      // The whole capacity.
};

// The nodes that have registered and are not gone.
struct Topology {
  std::vector<Node*> nodes;
  std::vector<std::vector<Node*>> cells;  // Cell number 1 is at index 0.
};

struct PlacementRequest {
  std::uint64_t reservation_bytes = 0;
  std::size_t node_count = 0;  // To choose.
  SpaceLimit space_limit = SpaceLimit::kNewVolume;
  // The kept and the chosen nodes together must be in at least this many failure domains.
  std::size_t domain_count = 0;
  std::vector<Node*> kept_nodes;  // Have a replica that stays. The first one's cell is preferred.
  std::optional<VolumeId> volume_id;  // Nodes that have any replica of this volume are left out.
  Node* near_node = nullptr;          // Is chosen first if it can take the replica.
  bool is_fleet_wide = false;         // Ignores the cells.
  std::uint32_t max_copy_count = UINT32_MAX;  // Nodes with this many copies in progress are busy.
  std::uint64_t root_bytes = 0;               // Also needed on a node that has a root replica.
  std::uint64_t random_seed = 0;
  Time now{};
};

struct Placement {
  std::vector<Node*> nodes;  // Empty on failure.
  // On failure: it will succeed once busy nodes, reconnections and deletions have finished.
  bool should_wait = false;
};

// Chooses the least reserved nodes in distinct failure domains: within one cell if possible, and
// from the whole fleet otherwise. For a rebuild, the nodes with the fewest copies in progress come
// first. Takes time in proportion to one cell unless that cell is full.
Placement choose_nodes(const Topology& topology, const PlacementRequest& request);

struct NodeSpace {
  std::int64_t byte_count = 0;
  std::int64_t slot_count = 0;
};

// Returns the space that a node will gain besides that of its deletions. It may be negative.
using SpaceForecast = std::function<NodeSpace(const Node&)>;

// Returns the nodes that the whole fleet will offer once its deletions have finished and `forecast`
// has come about, or none.
std::vector<Node*> choose_nodes_after_release(const Topology& topology,
                                              const PlacementRequest& request,
                                              const SpaceForecast& forecast);

std::uint64_t get_limit_bytes(const Node& node, SpaceLimit space_limit);

std::size_t count_domains(std::span<Node* const> nodes);

}  // namespace ramvol
