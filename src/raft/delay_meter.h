// Measures how much this node delays the messages that it handles, for lack of CPU time or behind a
// full or lossy link. Its heartbeats may still arrive, so that no follower campaigns, while its
// clients time out (docs/design/slow-nodes.md).
#pragma once

#include <array>

#include "base/node_delay.h"

namespace ramvol {

class DelayMeter {
 public:
  // A tick has run `delay` after it was due.
  void record_tick(Duration delay);
  // Call it at each heartbeat, with LinkTable::measure_queueing_delay().
  void finish_sample(Duration queueing_delay);

  [[nodiscard]] const NodeDelay& get_delay() const { return delay_; }

 private:
  std::array<Duration, 16> samples_{};  // 4 s. A pause of any length is one sample.
  std::size_t sample_count_ = 0;
  Duration max_tick_delay_{};
  NodeDelay delay_;
};

}  // namespace ramvol
