// Identifies a set of nodes, independently of their order.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace ramvol {

struct FollowerSet {
  void add_node(Incarnation node) {
    digest += node.low;  // Incarnations are random.
    ++node_count;
  }

  auto operator<=>(const FollowerSet&) const = default;

  std::uint64_t digest = 0;
  std::uint32_t node_count = 0;
};

}  // namespace ramvol
