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

  // A node that accepts no connections counts as very slow, until it does or for five minutes.
  void set_unreachable(bool is_unreachable);

  [[nodiscard]] const NodeDelay& get_delay() const { return delay_; }
  // Returns the median without the delay of the link.
  [[nodiscard]] Duration get_tick_delay() const { return tick_delay_; }

 private:
  using Samples = std::array<Duration, 16>;  // 4 s. A pause of any length is one sample.

  static NodeDelay summarize_samples(Samples samples);

  Samples samples_{};
  Samples tick_samples_{};
  std::size_t sample_count_ = 0;
  std::size_t unreachable_end_count_ = 0;  // A value of sample_count_.
  Duration max_tick_delay_{};
  Duration tick_delay_{};
  NodeDelay delay_;
};

}  // namespace ramvol
