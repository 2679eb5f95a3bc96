// Lets the flows that wait for one resource take turns by bytes: the classes by their weights, the
// tenants within a class equally, and so the flows of one tenant, by self-clocked fair queueing.
//
// It stores no flow: a flow keeps its position only while it asks again in every poll.
#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "base/ids.h"
#include "base/tuning.h"
#include "wire/flow_messages.h"

namespace ramvol {

// The payloads of one volume in one direction.
struct Flow {
  TrafficClass traffic_class = TrafficClass::kForeground;
  std::int64_t finish_tag = 0;  // Of the waiting payload, in the virtual time of its tenant.
  bool is_waiting = false;
  TenantId tenant_id = kDefaultTenantId;
};

inline std::int64_t get_weight(TrafficClass traffic_class) {
  return FlowTuning::kClassWeights[static_cast<std::size_t>(traffic_class)];
}

class FairQueue {
 public:
  // Flows whose tags differ by at most `slack_bytes` are served in one poll, in any order.
  explicit FairQueue(std::int64_t slack_bytes) : slack_bytes_(slack_bytes) {}

  // Returns whether `flow` may now take `byte_count` of the resource.
  bool acquire_turn(Flow& flow, std::uint64_t byte_count, bool is_available);

  // Call it after every poll, until it returns kNone. Returns the highest class that waits.
  TrafficClass finish_poll();

 private:
  static constexpr std::int64_t kNoTag = INT64_MAX / 2;

  // The flows of one tenant in one class.
  struct TenantState {
    std::int64_t start_tag = 0;  // Of the tenant's next turn, in the virtual time of the class.
    std::int64_t virtual_time = 0;
    std::int64_t min_tag = kNoTag;  // Of the flows that were refused in this poll.
    std::int64_t previous_min_tag = kNoTag;
  };

  struct ClassState {
    std::int64_t start_tag = 0;  // Of the class's next turn, in the queue's virtual time.
    std::int64_t virtual_time = 0;
    // The two lowest start tags of the tenants that were refused in the previous poll.
    std::int64_t first_tag = kNoTag;
    std::int64_t second_tag = kNoTag;
    TenantId first_tenant_id{};
    std::map<TenantId, TenantState> tenants;
  };

  static void finish_class_poll(ClassState& state);

  std::int64_t slack_bytes_;
  std::int64_t virtual_time_ = 0;
  std::array<ClassState, kTrafficClassCount> classes_;
  TrafficClass waiting_class_{};
};

}  // namespace ramvol
