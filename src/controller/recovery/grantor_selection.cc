#include "controller/recovery/grantor_selection.h"

#include <algorithm>
#include <map>
#include <string_view>

namespace ramvol {

GrantorList select_grantors(ClusterState& state,
                            const std::function<bool(const Node&)>& is_grantor) {
  struct Candidate {
    std::size_t rank;  // 0 for a root member, and else its position in its failure domain.
    const Node* node;
  };
  // A replaced voter keeps its replica for as long as its node is dead, but is no member.
  const Volume& root = state.get_root_volume();
  const auto is_member = [&](const Node& node) {
    return node.has_root_replica &&
           std::ranges::any_of(root.replicas, [&](const PlacedReplica& replica) {
             return replica.node == &node && !root.is_removed(replica);
           });
  };
  std::vector<Candidate> candidates;
  std::map<std::string_view, std::size_t> domain_sizes;
  for (const bool is_root_member : {true, false}) {
    // Incarnations are random, so their order gives a uniform sample, and a stable one.
    for (const auto& [incarnation, node] : state.get_nodes()) {
      const bool is_usable = is_root_member
                                 ? !node.is_gone()
                                 : node.is_eligible() && (node.is_connected() || is_grantor(node));
      if (is_member(node) == is_root_member && is_usable && !node.record.is_fenced()) {
        const std::size_t position = ++domain_sizes[node.get_domain()];
        candidates.push_back({is_root_member ? 0 : position, &node});
      }
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::rank);
  candidates.resize(std::min(candidates.size(), kMaxGrantorCount));
  std::ranges::sort(candidates, {},
                    [](const Candidate& candidate) { return candidate.node->incarnation; });
  GrantorList grantors;
  for (const Candidate& candidate : candidates) {
    *grantors.Add() = make_grantor(candidate.node->incarnation, candidate.node->address);
  }
  return grantors;
}

}  // namespace ramvol
