#include "controller/placement/placement.h"

#include <algorithm>
#include <bit>
#include <tuple>

namespace ramvol {
namespace {

// kAfterRelease also counts the reservations that are about to be released.
enum class Horizon : std::uint8_t { kNow, kAfterRelease };

std::uint64_t subtract_gain(std::uint64_t amount, std::int64_t gain) {
  return std::max<std::int64_t>(static_cast<std::int64_t>(amount) - gain, 0);
}

bool can_take_replica(const Node& node, const PlacementRequest& request, Horizon horizon,
                      NodeSpace gain = {}) {
  const bool is_now = horizon == Horizon::kNow;
  // A job waits for a new volume, and its nodes need not have sent their inventories.
  const bool is_ready = node.is_connected() || (!request.volume_id && !node.is_joining);
  if (!node.is_available() || (is_now && (!is_ready || request.now < node.placement_backoff_time ||
                                          node.copy_count >= request.max_copy_count))) {
    return false;
  }
  if (!is_now) {
    gain.byte_count += static_cast<std::int64_t>(node.releasing_bytes);
    gain.slot_count += node.releasing_count;
  }
  const std::uint64_t needed_bytes =
      subtract_gain(node.reserved_bytes, gain.byte_count) + request.reservation_bytes;
  const std::uint64_t root_bytes = node.has_root_replica ? request.root_bytes : 0;
  // One replica slot is kept for the root group.
  const std::size_t slot_count =
      subtract_gain(node.volume_ids.size(), gain.slot_count) + (node.has_root_replica ? 1 : 2);
  const bool is_root = request.volume_id && is_root_volume(*request.volume_id);
  return needed_bytes <= get_limit_bytes(node, request.space_limit) &&
         needed_bytes + root_bytes <= node.record.capacity_bytes() &&
         (is_root || slot_count <= node.record.max_replica_count()) &&
         !(request.volume_id && node.volume_ids.contains(*request.volume_id));
}

double get_reserved_share(const Node& node) {
  return static_cast<double>(node.reserved_bytes) /
         static_cast<double>(std::max<std::uint64_t>(1, node.record.capacity_bytes()));
}

std::size_t count_nodes_in_domain(std::span<Node* const> nodes, const Node& node) {
  return std::ranges::count(nodes, node.get_domain(), &Node::get_domain);
}

bool is_uncounted(const Node* node) { return node->record.is_uncounted(); }

// Returns no nodes unless `scope` can satisfy the whole request.
std::vector<Node*> choose_in_scope(std::span<Node* const> scope, const PlacementRequest& request,
                                   Horizon horizon, const SpaceForecast& forecast = {}) {
  std::vector<Node*> candidates;
  std::ranges::copy_if(scope, std::back_inserter(candidates), [&](const Node* node) {
    return can_take_replica(*node, request, horizon, forecast ? forecast(*node) : NodeSpace{});
  });
  if (candidates.size() < request.node_count) {
    return {};
  }
  std::vector<Node*> members = request.kept_nodes;
  const auto get_rank = [&](const Node* node) {
    const std::uint64_t tie_breaker =
        (node->incarnation.low ^ request.random_seed) * 0x9e3779b97f4a7c15;
    // The target with the most copies decides how long a rebuild takes.
    const std::uint32_t copy_count = request.kept_nodes.empty() ? 0 : node->copy_count;
    const bool is_slow =
        request.now < node->slow_end_time || (!node->is_connected() && !node->accepts_commands());
    return std::tuple(node != request.near_node, count_nodes_in_domain(members, *node), is_slow,
                      copy_count, get_reserved_share(*node), tie_breaker);
  };
  // A recovered root that overlooked most replicas of a clone could free that clone's layers.
  const bool needs_counted_majority =
      horizon == Horizon::kNow && !(request.volume_id && is_root_volume(*request.volume_id));
  for (std::size_t count = 0; count < request.node_count; ++count) {
    if (needs_counted_majority && std::ranges::any_of(members, is_uncounted)) {
      std::erase_if(candidates, is_uncounted);
    }
    if (candidates.empty()) {
      return {};
    }
    const auto best = std::ranges::min_element(candidates, {}, get_rank);
    members.push_back(*best);
    candidates.erase(best);
  }
  if (count_domains(members) < request.domain_count) {
    return {};
  }
  return {members.begin() + std::ssize(request.kept_nodes), members.end()};
}

double get_mean_reserved_share(std::span<Node* const> cell) {
  double sum = 0;
  for (const Node* node : cell) {
    sum += node->is_available() ? get_reserved_share(*node) : 1;
  }
  return cell.empty() ? 1 : sum / static_cast<double>(cell.size());
}

// Returns the indexes of the cells to try, in order.
std::vector<std::size_t> list_cells(const Topology& topology, const PlacementRequest& request) {
  const std::size_t cell_count = topology.cells.size();
  if (request.is_fleet_wide || cell_count <= 1) {
    return {};
  }
  const Node* pinned_node = request.kept_nodes.empty() ? nullptr : request.kept_nodes.front();
  if (request.near_node != nullptr &&
      can_take_replica(*request.near_node, request, Horizon::kNow)) {
    pinned_node = request.near_node;
  }
  if (pinned_node != nullptr) {
    const std::size_t cell = pinned_node->record.cell();
    return cell >= 1 && cell <= cell_count ? std::vector{cell - 1} : std::vector<std::size_t>{};
  }
  // The emptier of two random cells keeps all cells level, without a look at the others.
  const std::size_t first = request.random_seed % cell_count;
  const std::size_t second = std::rotr(request.random_seed, 32) % cell_count;
  const bool is_first_emptier = get_mean_reserved_share(topology.cells[first]) <=
                                get_mean_reserved_share(topology.cells[second]);
  std::vector<std::size_t> indexes(cell_count);
  for (std::size_t offset = 0; offset < cell_count; ++offset) {
    indexes[offset] = ((is_first_emptier ? first : second) + offset) % cell_count;
  }
  return indexes;
}

}  // namespace

Placement choose_nodes(const Topology& topology, const PlacementRequest& request) {
  const std::vector<std::size_t> cell_indexes = list_cells(topology, request);
  for (const std::size_t index : cell_indexes) {
    if (auto nodes = choose_in_scope(topology.cells[index], request, Horizon::kNow);
        !nodes.empty()) {
      return {.nodes = std::move(nodes)};
    }
  }
  // A short wait is better than a volume that spans cells for its whole life.
  for (const std::size_t index : cell_indexes) {
    if (!choose_in_scope(topology.cells[index], request, Horizon::kAfterRelease).empty()) {
      return {.should_wait = true};
    }
  }
  if (auto nodes = choose_in_scope(topology.nodes, request, Horizon::kNow); !nodes.empty()) {
    return {.nodes = std::move(nodes)};
  }
  return {.should_wait = !choose_in_scope(topology.nodes, request, Horizon::kAfterRelease).empty()};
}

std::vector<Node*> choose_nodes_after_release(const Topology& topology,
                                              const PlacementRequest& request,
                                              const SpaceForecast& forecast) {
  return choose_in_scope(topology.nodes, request, Horizon::kAfterRelease, forecast);
}

std::uint64_t get_limit_bytes(const Node& node, SpaceLimit space_limit) {
  const std::uint64_t capacity_bytes = node.record.capacity_bytes();
  const std::uint64_t new_volume_bytes =
      std::min(capacity_bytes, node.record.segment_bytes() / 10 * 9);
  switch (space_limit) {
    case SpaceLimit::kNewVolume:
      return new_volume_bytes;
    case SpaceLimit::kMassRebuild:
      return (new_volume_bytes + capacity_bytes) / 2;
    case SpaceLimit::kRebuild:
      break;
  }
  return capacity_bytes;
}

std::size_t count_domains(std::span<Node* const> nodes) {
  std::size_t domain_count = 0;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    domain_count += count_nodes_in_domain(nodes.first(index), *nodes[index]) == 0 ? 1 : 0;
  }
  return domain_count;
}

}  // namespace ramvol
