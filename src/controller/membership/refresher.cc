#include "controller/membership/refresher.h"

#include <algorithm>
#include <utility>

#include "control/control_tuning.h"

namespace ramvol {

void Refresher::run_after_refresh(const std::vector<Node*>& nodes,
                                  std::optional<VolumeId> volume_id,
                                  std::function<void()> function) {
  Wait& wait = waits_.emplace_back(
      Wait{.is_fleet_wide = nodes.empty(),
           .deadline = context_.runtime.get_time() + ControlTuning::kRefreshTimeout,
           .function = std::move(function)});
  for (Node* node : nodes) {
    if (node->liveness <= Liveness::kReconnecting) {
      wait.refresh_ids.emplace_back(node->incarnation,
                                    membership_.request_refresh(*node, volume_id));
    }
  }
  schedule_timeout();
}

// The timer only wakes the loop. The deadlines are in ascending order.
void Refresher::schedule_timeout() {
  if (context_.timers.is_pending(timeout_timer_)) {
    return;
  }
  const Time now = context_.runtime.get_time();
  const auto wait = std::ranges::upper_bound(waits_, now, {}, &Wait::deadline);
  if (wait != waits_.end()) {
    timeout_timer_ = context_.timers.schedule_at(wait->deadline, [this] { schedule_timeout(); });
  }
}

bool Refresher::is_ready(Wait& wait) const {
  while (!wait.refresh_ids.empty()) {
    const auto& [incarnation, refresh_id] = wait.refresh_ids.back();
    const Node* node = context_.state.find_node(incarnation);
    if (node != nullptr && (node->liveness == Liveness::kReconnecting ||
                            (node->is_connected() && node->refresh_id < refresh_id))) {
      break;
    }
    wait.refresh_ids.pop_back();
  }
  if (membership_.is_warming_up() && (wait.is_fleet_wide || !wait.refresh_ids.empty())) {
    return false;
  }
  return (wait.refresh_ids.empty() && !context_.state.has_dirty_volumes()) ||
         context_.runtime.get_time() >= wait.deadline;
}

void Refresher::run_ready_functions(Time deadline) {
  for (auto wait = waits_.begin(); wait != waits_.end();) {
    if (is_ready(*wait)) {
      wait->function();
      wait = waits_.erase(wait);
      if (context_.runtime.get_time() >= deadline) {
        context_.runtime.request_poll();
        return;
      }
    } else {
      ++wait;
    }
  }
}

}  // namespace ramvol
