#include "controller/request_queue.h"

#include <set>
#include <utility>

#include "control/control_tuning.h"

namespace ramvol {

void RequestQueue::add_request(Entry entry) {
  const ConnectionId connection_id = entry.origin.connection_id;
  const TenantId tenant_id{entry.request.tenant_id()};
  TenantQueue& queue = tenants_[tenant_id];
  const auto first = context_.open_requests.lower_bound({connection_id, 0});
  if (std::next(first) == context_.open_requests.upper_bound({connection_id, UINT64_MAX})) {
    queue.idle_connection_ids.push_back(connection_id);
  }
  queue.waiting_requests[connection_id].push_back(std::move(entry));
  ++queue.waiting_count;
  waiting_connections_.emplace(connection_id, tenant_id);
  context_.runtime.request_poll();
  schedule_notices();
}

std::size_t RequestQueue::get_waiting_count(TenantId tenant_id) const {
  const auto entry = tenants_.find(tenant_id);
  return entry == tenants_.end() ? 0 : entry->second.waiting_count;
}

std::size_t RequestQueue::get_share(std::size_t total_count) const {
  return std::max<std::size_t>(total_count / tenants_.size(), 1);
}

bool RequestQueue::has_rate_left(const TenantQueue& queue) {
  if (queue.next_start_time <= context_.runtime.get_time() ||
      context_.state.get_tenants().get_tenants_by_name().size() == 1) {
    return true;
  }
  if (!context_.timers.is_pending(rate_timer_)) {
    rate_timer_ = context_.timers.schedule(ControlTuning::kTenantRequestInterval,
                                           [this] { context_.runtime.request_poll(); });
  }
  return false;
}

ConnectionId RequestQueue::select_connection(TenantQueue& queue) {
  if (queue.waiting_requests.empty() || !has_rate_left(queue)) {
    return kNoConnection;
  }
  while (queue.active_count < get_share(max_active_count_) && !queue.idle_connection_ids.empty()) {
    const ConnectionId connection_id = queue.idle_connection_ids.front();
    queue.idle_connection_ids.pop_front();
    if (queue.waiting_requests.contains(connection_id)) {
      return connection_id;
    }
  }
  if (queue.active_count >= get_share(window_)) {
    return kNoConnection;
  }
  const auto next = queue.waiting_requests.upper_bound(queue.last_served_id);
  queue.last_served_id =
      (next != queue.waiting_requests.end() ? next : queue.waiting_requests.begin())->first;
  return queue.last_served_id;
}

std::optional<RequestQueue::Entry> RequestQueue::take_request() {
  if (waiting_connections_.empty()) {
    return std::nullopt;
  }
  if (active_requests_.size() >= get_share(window_)) {
    release_finished_requests();
  }
  // A tenant gets its share at once, although others may still exceed theirs.
  if (active_requests_.size() >= 2 * max_active_count_) {
    return std::nullopt;
  }
  auto entry = tenants_.upper_bound(last_served_tenant_id_);
  for (std::size_t count = 0; count < tenants_.size(); ++count, ++entry) {
    entry = entry != tenants_.end() ? entry : tenants_.begin();
    if (const ConnectionId connection_id = select_connection(entry->second);
        connection_id != kNoConnection) {
      last_served_tenant_id_ = entry->first;
      return start_request(entry->first, connection_id);
    }
  }
  return std::nullopt;
}

RequestQueue::Entry RequestQueue::start_request(TenantId tenant_id, ConnectionId connection_id) {
  TenantQueue& queue = tenants_.at(tenant_id);
  std::deque<Entry>& entries = queue.waiting_requests.at(connection_id);
  Entry entry = std::move(entries.front());
  entries.pop_front();
  if (entries.empty()) {
    queue.waiting_requests.erase(connection_id);
    waiting_connections_.erase({connection_id, tenant_id});
  }
  --queue.waiting_count;
  ++queue.active_count;
  const Time now = context_.runtime.get_time();
  queue.next_start_time =
      std::clamp(queue.next_start_time, now - ControlTuning::kTenantBurstTime, now) +
      ControlTuning::kTenantRequestInterval;
  active_requests_.push_back({entry.origin, tenant_id, now});
  return entry;
}

void RequestQueue::remove_connection(ConnectionId connection_id) {
  for (auto position = waiting_connections_.lower_bound({connection_id, {}});
       position != waiting_connections_.end() && position->first == connection_id;
       position = waiting_connections_.erase(position)) {
    TenantQueue& queue = tenants_.at(position->second);
    const auto entries = queue.waiting_requests.extract(connection_id);
    for (const Entry& entry : entries.mapped()) {
      context_.open_requests.erase(entry.origin);
    }
    queue.waiting_count -= entries.mapped().size();
    erase_tenant_if_idle(position->second);
  }
}

void RequestQueue::erase_tenant_if_idle(TenantId tenant_id) {
  if (const TenantQueue& queue = tenants_.at(tenant_id);
      queue.waiting_count == 0 && queue.active_count == 0) {
    tenants_.erase(tenant_id);
  }
}

void RequestQueue::release_finished_requests() {
  const Time now = context_.runtime.get_time();
  std::erase_if(active_requests_, [&](const ActiveRequest& request) {
    const bool is_answered = !context_.open_requests.contains(request.origin);
    if (is_answered && now - request.start_time >= ControlTuning::kTargetRequestTime) {
      window_ = std::max(window_ - 1, min_window_);
    } else if (is_answered && !waiting_connections_.empty()) {
      window_ = std::min(window_ + 1, max_active_count_);
    }
    const bool is_finished =
        is_answered || (now - request.start_time >= ControlTuning::kMaxUnplacedTime &&
                        context_.unplaced_requests.contains(request.origin));
    if (is_finished) {
      --tenants_.at(request.tenant_id).active_count;
      erase_tenant_if_idle(request.tenant_id);
    }
    return is_finished;
  });
}

void RequestQueue::send_notices() {
  std::set<ConnectionId> connection_ids;
  for (const auto& [connection_id, tenant_id] : waiting_connections_) {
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
  if (tenants_.empty() || context_.timers.is_pending(notice_timer_)) {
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
