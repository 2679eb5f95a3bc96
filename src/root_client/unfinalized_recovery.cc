#include "root_client/unfinalized_recovery.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace ramvol {

GrantorList list_sampled_nodes(const RecoverySurvey& survey, const control::ClusterView& view) {
  const auto get_rank = [&](const control::ProbeResponse& node) {
    return std::tuple(node.view().cluster_id() == view.cluster_id(), !node.is_newcomer(),
                      node.view().epoch(),
                      decode_configuration(node.view().configuration()).version);
  };
  const auto max_rank =
      std::ranges::max(std::views::values(survey.nodes) | std::views::transform(get_rank));
  std::map<Address, Incarnation> incarnations;
  for (const auto& [address, node] : survey.nodes) {
    if (get_rank(node) == max_rank) {
      for (const std::string& other_address : node.view().other_addresses()) {
        incarnations[decode_record<Address>(other_address)] = {};
      }
    }
  }
  // The sample has no incarnations. An anchor that no root has accepted has replaced the sampled
  // one.
  for (auto& [address, incarnation] : incarnations) {
    if (const auto node = survey.nodes.find(address);
        node != survey.nodes.end() && !node->second.is_newcomer()) {
      incarnation = decode_record<Incarnation>(node->second.incarnation());
    }
  }
  const Configuration configuration = decode_configuration(view.configuration());
  for (const Member& member : configuration.get_members()) {
    incarnations[member.address] = member.incarnation;
  }
  GrantorList grantors;
  for (const auto& [address, incarnation] : incarnations) {
    *grantors.Add() = make_grantor(incarnation, address);
  }
  return grantors;
}

}  // namespace ramvol
