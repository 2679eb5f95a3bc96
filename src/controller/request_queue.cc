#include "controller/request_queue.h"

#include <set>
#include <utility>

#include "control/control_tuning.h"

namespace ramvol {

void RequestQueue::add_request(Entry entry) {
  const ConnectionId connection_id = entry.origin.connection_id;
  const auto first = context_.open_requests.lower_bound({connection_id, 0});
  if (std::next(first) == context_.open_requests.upper_bound({connection_id, UINT64_MAX})) {
    idle_connection_ids_.push_back(connection_id);
  }
  waiting_requests_[connection_id].push_back(std::move(entry));
  context_.runtime.request_poll();
  schedule_notices();
}

ConnectionId RequestQueue::select_connection() {
  if (active_requests_.size() >= window_) {
    release_finished_requests();
  }
  while (active_requests_.size() < max_active_count_ && !idle_connection_ids_.empty()) {
    const ConnectionId connection_id = idle_connection_ids_.front();
    idle_connection_ids_.pop_front();
    if (waiting_requests_.contains(connection_id)) {
      return connection_id;
    }
  }
  if (active_requests_.size() >= window_) {
    return kNoConnection;
  }
  const auto next = waiting_requests_.upper_bound(last_served_id_);
  last_served_id_ = (next != waiting_requests_.end() ? next : waiting_requests_.begin())->first;
  return last_served_id_;
}

std::optional<RequestQueue::Entry> RequestQueue::take_request() {
  const auto position = waiting_requests_.empty() ? waiting_requests_.end()
                                                  : waiting_requests_.find(select_connection());
  if (position == waiting_requests_.end()) {
    return std::nullopt;
  }
  Entry entry = std::move(position->second.front());
  position->second.pop_front();
  if (position->second.empty()) {
    waiting_requests_.erase(position);
  }
  active_requests_.push_back({entry.origin, context_.runtime.get_time()});
  return entry;
}

void RequestQueue::remove_connection(ConnectionId connection_id) {
  if (const auto queue = waiting_requests_.extract(connection_id)) {
    for (const Entry& entry : queue.mapped()) {
      context_.open_requests.erase(entry.origin);
    }
  }
}

void RequestQueue::release_finished_requests() {
  const Time now = context_.runtime.get_time();
  std::erase_if(active_requests_, [&](const ActiveRequest& request) {
    const bool is_answered = !context_.open_requests.contains(request.origin);
    if (is_answered && now - request.start_time >= ControlTuning::kTargetRequestTime) {
      window_ = std::max(window_ - 1, min_window_);
    } else if (is_answered && !waiting_requests_.empty()) {
      window_ = std::min(window_ + 1, max_active_count_);
    }
    return is_answered || (now - request.start_time >= ControlTuning::kMaxUnplacedTime &&
                           context_.unplaced_requests.contains(request.origin));
  });
}

void RequestQueue::send_notices() {
  std::set<ConnectionId> connection_ids;
  for (const auto& [connection_id, queue] : waiting_requests_) {
    connection_ids.insert(connection_id);
  }
  for (const ActiveRequest& request : active_requests_) {
    connection_ids.insert(request.origin.connection_id);
  }
  control::Envelope envelope;
  envelope.mutable_queue_notice();
  for (const ConnectionId connection_id : connection_ids) {
    send_envelope(context_.runtime, connection_id, envelope);
  }
}

// A leader that answers nothing sends no notices, so that its clients time out.
void RequestQueue::schedule_notices() {
  if ((waiting_requests_.empty() && active_requests_.empty()) ||
      context_.timers.is_pending(notice_timer_)) {
    return;
  }
  notice_timer_ = context_.timers.schedule(ControlTuning::kNoticeInterval, [this] {
    release_finished_requests();
    if (context_.runtime.get_time() - ControlTuning::kMaxAnswerInterval < context_.answer_time) {
      send_notices();
    }
    schedule_notices();
  });
}

}  // namespace ramvol
