// The division of the nodes into cells. A volume is placed within one cell, which bounds each
// node's peer count and the share of node pairs whose loss takes a majority.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "controller/state/node.h"

namespace ramvol {

// Returns a cell number, from 1, for each of `nodes`. The cells have about cell_size nodes, and
// each failure domain is spread evenly over them. A node keeps record.cell() where that allows.
std::vector<std::uint32_t> assign_cells(std::span<Node* const> nodes, std::size_t cell_size);

}  // namespace ramvol
