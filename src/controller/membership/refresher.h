// Delays an answer until the nodes that it describes have reported again, so that it reflects what
// happened before the request. A node that does not report in time is described as last seen.
#pragma once

#include <functional>
#include <list>
#include <vector>

#include "controller/controller_context.h"
#include "controller/membership/membership.h"

namespace ramvol {

class Refresher {
 public:
  Refresher(ControllerContext& context, Membership& membership)
      : context_(context), membership_(membership) {}

  // The reports include the replicas of `volume_id`. With no nodes, only waits for those that are
  // reconnecting after a root failover. `function` never runs inside this call.
  void run_after_refresh(const std::vector<Node*>& nodes, std::optional<VolumeId> volume_id,
                         std::function<void()> function);

  // Call after the dirty volumes have been reconciled. After `deadline` it runs only one function.
  void run_ready_functions(Time deadline);

 private:
  struct Wait {
    std::vector<std::pair<Incarnation, std::uint64_t>> refresh_ids;  // Still awaited.
    bool is_fleet_wide = false;
    Time deadline;
    std::function<void()> function;
  };

  bool is_ready(Wait& wait) const;
  void schedule_timeout();

  ControllerContext& context_;
  Membership& membership_;
  std::list<Wait> waits_;
  TimerId timeout_timer_;
};

}  // namespace ramvol
