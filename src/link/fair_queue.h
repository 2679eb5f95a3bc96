// Lets the flows that wait for one resource take turns by bytes.
//
// It stores no flow: a flow keeps its position only while it asks again in every poll.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/runtime.h"
#include "wire/flow_messages.h"

namespace ramvol {

// The payloads of one volume in one direction.
struct Flow {
  TrafficClass traffic_class = TrafficClass::kForeground;
  std::uint64_t start_tag = 0;  // Of its next payload, in the queue's virtual time.
  bool is_waiting = false;
};

class FairQueue {
 public:
  // Returns whether `flow` may now take `byte_count` of the resource.
  bool acquire_turn(Flow& flow, std::uint64_t byte_count, bool is_available) {
    // A flow may have brought its tag from another queue.
    flow.start_tag = std::clamp(flow.start_tag, flow.is_waiting ? 0 : virtual_time_,
                                virtual_time_ + kMaxFramePayloadBytes);
    const std::uint64_t finish_tag = flow.start_tag + byte_count;
    flow.is_waiting = !is_available || finish_tag > previous_min_tag_ + kTurnBytes;
    if (flow.is_waiting) {
      min_tag_ = std::min(min_tag_, finish_tag);
      waiting_class_ = std::max(waiting_class_, flow.traffic_class);
      return false;
    }
    virtual_time_ = std::max(virtual_time_, std::exchange(flow.start_tag, finish_tag));
    return true;
  }

  [[nodiscard]] bool is_empty() const { return std::min(min_tag_, previous_min_tag_) == kNoTag; }

  // Call it after every poll while the queue is not empty. Returns the highest class that waits.
  TrafficClass finish_poll() {
    previous_min_tag_ = std::exchange(min_tag_, kNoTag);
    return std::exchange(waiting_class_, TrafficClass::kNone);
  }

 private:
  static constexpr std::uint64_t kNoTag = UINT64_MAX / 2;
  static constexpr std::uint64_t kTurnBytes = 64 * kKiB;  // Closer tags are served in one poll.

  std::uint64_t virtual_time_ = 0;
  std::uint64_t min_tag_ = kNoTag;  // Of the flows that were refused in this poll.
  std::uint64_t previous_min_tag_ = kNoTag;
  TrafficClass waiting_class_{};
};

}  // namespace ramvol
