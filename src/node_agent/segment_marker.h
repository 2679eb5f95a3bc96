// Marks this node's segment with a feature level, after which no older daemon can recover it. So it
// waits until the anchor can no longer roll back to one. Not thread-safe.
#pragma once

#include "base/timer_queue.h"
#include "volume/replica_host.h"

namespace ramvol {

class SegmentMarker {
 public:
  SegmentMarker(Runtime& runtime, ReplicaHost& host, std::function<bool()> is_anchor_late);

  // Does nothing while a rollback is possible, or for a level that this daemon does not support.
  void mark_segment(std::uint32_t feature_level);

 private:
  void count_down();

  ReplicaHost& host_;
  std::function<bool()> is_anchor_late_;
  TimerQueue timers_;
  int remaining_step_count_ = 0;  // Of the rollback period.
};

}  // namespace ramvol
