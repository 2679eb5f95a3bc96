// Limits the number of nodes for which the root leader has one kind of step in progress, such as a
// handshake. So a step for every node of the fleet delays other work only by that many steps. Not
// thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "controller/controller_context.h"
#include "controller/membership/input_clock.h"

namespace ramvol {

class NodePacer {
 public:
  // `start_step` returns false if the node no longer needs the step.
  NodePacer(ControllerContext& context, InputClock& clock, std::size_t max_active_count,
            std::function<bool(Node&)> start_step)
      : context_(context),
        clock_(clock),
        max_active_count_(max_active_count),
        start_step_(std::move(start_step)) {}

  // Both do nothing if the node is queued.
  void enqueue_first(const Node& node);
  void enqueue_last(const Node& node);

  // Starts the step at once, even beyond max_active_count.
  void start_step(Node& node);

  // A step is in progress until this call, or for ControlTuning::paced_step_timeout.
  void finish_step(const Node& node);

 private:
  void check_timeout(const Incarnation& incarnation, Duration deadline);
  void schedule_steps();
  void start_queued_steps();

  ControllerContext& context_;
  InputClock& clock_;
  std::size_t max_active_count_;
  std::function<bool(Node&)> start_step_;
  std::deque<Incarnation> queue_;  // Also has nodes that start_step() has taken out of the set.
  std::set<Incarnation> queued_nodes_;
  std::map<Incarnation, TimerId> active_timers_;
  TimerId start_timer_;
};

}  // namespace ramvol
