// The choice of the nodes that a fault affects.
#pragma once

#include "scenario/scenario.h"

namespace ramvol::scenario {

// Returns the union of what `selection` names among the `nodes` that are up, or else the node
// `default_name` if it names nothing. Fails if any name, domain or role matches no such node.
Result<Nodes> select_nodes(Nodes nodes, NodeSelection selection, const std::string& default_name);

}  // namespace ramvol::scenario
