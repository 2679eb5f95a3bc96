// The result of a node's DelayMeter, and its comparison with those of other nodes.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace ramvol {

// An event loop's own work, and the queue that flow control keeps on a full link, stay below it.
inline constexpr Duration kMinSlowNodeDelay = 40ms;

struct NodeDelay {
  Duration median{};
  Duration upper_quartile{};
};

// What the root leader's own work may contribute to the delay of its node.
enum class RootLoad : std::uint8_t {
  kNormal,
  kSaturated,     // It has a backlog of requests, and answers them.
  kAfterSilence,  // Many nodes were just silent while it was fast. Their return is a burst.
};

// Returns whether one node should leave its work to another. If an overload reaches the whole
// fleet, the upper quartiles rise before the medians do, and they fall later.
constexpr bool is_much_slower(Duration median_delay, Duration other_upper_quartile) {
  return median_delay >= kMinSlowNodeDelay && median_delay / 4 >= other_upper_quartile;
}

}  // namespace ramvol
