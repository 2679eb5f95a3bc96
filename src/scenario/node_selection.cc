#include "scenario/node_selection.h"

#include <algorithm>
#include <random>

#include "base/error.h"
#include "scenario/cluster_audit.h"

namespace ramvol::scenario {
namespace {

using control::NodeSummary;

Result<void> validate_selection(const Nodes& nodes, const NodeSelection& selection) {
  for (const std::string& name : selection.names) {
    if (std::ranges::count(nodes, name, &NodeSummary::name) == 0) {
      return make_error(ErrorCode::kNotFound, "node={:?} is not up; see `ramvol node list`", name);
    }
  }
  if (const auto& domain = selection.failure_domain;
      domain && std::ranges::count(nodes, *domain, &NodeSummary::failure_domain) == 0) {
    return make_error(ErrorCode::kNotFound,
                      "no node of failure_domain={:?} is up; see `ramvol node list`", *domain);
  }
  if (selection.has_root_leader && std::ranges::none_of(nodes, &NodeSummary::root_leader)) {
    return make_error(ErrorCode::kNotFound, "the root leader is not up; see `ramvol node list`");
  }
  return {};
}

}  // namespace

Result<Nodes> select_nodes(Nodes nodes, NodeSelection selection, const std::string& default_name) {
  std::erase_if(nodes, std::not_fn(is_up));
  if (selection.names.empty() && !selection.failure_domain && !selection.has_root_leader &&
      selection.percent == 0) {
    selection.names = {default_name};
  }
  RAMVOL_RETURN_IF_ERROR(validate_selection(nodes, selection));
  std::ranges::shuffle(nodes, std::mt19937_64(std::random_device()()));
  const double drawn_count = selection.percent * static_cast<double>(nodes.size()) / 100;
  Nodes selected_nodes;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeSummary& node = nodes[index];
    if (static_cast<double>(index) < drawn_count ||
        std::ranges::count(selection.names, node.name()) != 0 ||
        node.failure_domain() == selection.failure_domain ||
        (selection.has_root_leader && node.root_leader())) {
      selected_nodes.push_back(node);
    }
  }
  return selected_nodes;
}

}  // namespace ramvol::scenario
