#include "controller/membership/node_pacer.h"

namespace ramvol {

void NodePacer::enqueue_first(const Node& node) {
  if (queued_nodes_.insert(node.incarnation).second) {
    queue_.push_front(node.incarnation);
    schedule_steps();
  }
}

void NodePacer::enqueue_last(const Node& node) {
  if (queued_nodes_.insert(node.incarnation).second) {
    queue_.push_back(node.incarnation);
    schedule_steps();
  }
}

void NodePacer::start_step(Node& node) {
  queued_nodes_.erase(node.incarnation);
  if (start_step_(node)) {
    clock_.advance();
    check_timeout(node.incarnation, clock_.get_elapsed() + context_.tuning.paced_step_timeout);
  }
}

void NodePacer::check_timeout(const Incarnation& incarnation, Duration deadline) {
  if (clock_.get_elapsed() >= deadline) {
    active_timers_.erase(incarnation);
    return schedule_steps();
  }
  context_.timers.reschedule(active_timers_[incarnation], clock_.get_check_delay(deadline),
                             [=, this] {
                               clock_.advance();
                               check_timeout(incarnation, deadline);
                             });
}

void NodePacer::finish_step(const Node& node) {
  if (const auto entry = active_timers_.extract(node.incarnation)) {
    context_.timers.cancel(entry.mapped());
    schedule_steps();
  }
}

void NodePacer::schedule_steps() {
  if (!queue_.empty() && !context_.timers.is_pending(start_timer_)) {
    start_timer_ = context_.timers.schedule(0s, [this] { start_queued_steps(); });
  }
}

void NodePacer::start_queued_steps() {
  while (!queue_.empty() && active_timers_.size() < max_active_count_) {
    Node* node = context_.state.find_node(queue_.front());
    const bool is_queued = queued_nodes_.erase(queue_.front()) > 0;
    queue_.pop_front();
    if (node != nullptr && is_queued) {
      start_step(*node);
    }
  }
}

}  // namespace ramvol
