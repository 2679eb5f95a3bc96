// Lets the flows that wait for one resource take turns by bytes: the classes by their weights, and
// the flows of one class equally, by self-clocked fair queueing.
//
// It stores no flow: a flow keeps its position only while it asks again in every poll.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/tuning.h"
#include "wire/flow_messages.h"

namespace ramvol {

// The payloads of one volume in one direction.
struct Flow {
  TrafficClass traffic_class = TrafficClass::kForeground;
  std::int64_t finish_tag = 0;  // Of the waiting payload, in the virtual time of its class.
  bool is_waiting = false;
};

inline std::int64_t get_weight(TrafficClass traffic_class) {
  return FlowTuning::kClassWeights[static_cast<std::size_t>(traffic_class)];
}

class FairQueue {
 public:
  // Flows whose tags differ by at most `slack_bytes` are served in one poll, in any order.
  explicit FairQueue(std::int64_t slack_bytes) : slack_bytes_(slack_bytes) {}

  // Returns whether `flow` may now take `byte_count` of the resource.
  bool acquire_turn(Flow& flow, std::uint64_t byte_count, bool is_available) {
    ClassState& own = classes_[static_cast<std::size_t>(flow.traffic_class)];
    const auto bytes = static_cast<std::int64_t>(byte_count);
    flow.finish_tag =
        std::min(flow.is_waiting ? flow.finish_tag : kNoTag, own.virtual_time + bytes);
    own.start_tag = std::max(own.start_tag, virtual_time_ - slack_bytes_);
    const auto precedes_own = [&](const ClassState& other) {
      return other.previous_min_tag != kNoTag && other.start_tag + slack_bytes_ < own.start_tag;
    };
    flow.is_waiting = !is_available || flow.finish_tag > own.previous_min_tag + slack_bytes_ ||
                      std::ranges::any_of(classes_, precedes_own);
    if (flow.is_waiting) {
      own.min_tag = std::min(own.min_tag, flow.finish_tag);
      waiting_class_ = std::max(waiting_class_, flow.traffic_class);
      return false;
    }
    own.virtual_time = std::max(own.virtual_time, flow.finish_tag);
    virtual_time_ = std::max(virtual_time_, own.start_tag);
    own.start_tag += bytes * FlowTuning::kClassWeights.back() / get_weight(flow.traffic_class);
    return true;
  }

  // Call it after every poll, until it returns kNone. Returns the highest class that waits.
  TrafficClass finish_poll() {
    for (ClassState& state : classes_) {
      state.previous_min_tag = std::exchange(state.min_tag, kNoTag);
    }
    return std::exchange(waiting_class_, TrafficClass::kNone);
  }

 private:
  static constexpr std::int64_t kNoTag = INT64_MAX / 2;

  struct ClassState {
    std::int64_t start_tag = 0;  // Of the class's next turn, in the queue's virtual time.
    std::int64_t virtual_time = 0;
    std::int64_t min_tag = kNoTag;  // Of the flows that were refused in this poll.
    std::int64_t previous_min_tag = kNoTag;
  };

  std::int64_t slack_bytes_;
  std::int64_t virtual_time_ = 0;
  std::array<ClassState, kTrafficClassCount> classes_;
  TrafficClass waiting_class_{};
};

}  // namespace ramvol
