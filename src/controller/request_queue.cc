#include "controller/request_queue.h"

#include <set>
#include <utility>

#include "base/coverage.h"
#include "control/control_tuning.h"

namespace ramvol {

void RequestQueue::add_request(Entry entry) {
  const RequestOrigin origin = entry.origin;
  const TenantId tenant_id{entry.request.tenant_id()};
  const Time position_time = get_queue_position(entry.request, context_.runtime.get_time());
  queue_.add_request(tenant_id, get_caller_key(origin), position_time, std::move(entry));
  ++queue_.find_tenant(tenant_id)->state.request_counts[origin.connection_id];
  if (std::exchange(last_tenant_id_, tenant_id) != tenant_id) {
    contention_end_time_ = last_request_time_ + ControlTuning::kTenantContentionTime;
  }
  last_request_time_ = context_.runtime.get_time();
  context_.runtime.request_poll();
  schedule_notices();
}

std::size_t RequestQueue::get_share(std::size_t total_count) const {
  return std::max<std::size_t>(total_count / queue_.get_tenant_count(), 1);
}

Duration RequestQueue::get_tenant_request_interval() const {
  const std::size_t rate = std::clamp<std::size_t>(
      ControlTuning::kTenantRequestsPerNodeSecond * context_.state.get_node_counts().total_count,
      ControlTuning::kMinTenantRequestsPerSecond, ControlTuning::kMaxTenantRequestsPerSecond);
  return Duration(1s) / static_cast<std::int64_t>(rate);
}

bool RequestQueue::has_rate_left(const TenantState& state) {
  if (const Time now = context_.runtime.get_time();
      state.next_start_time <= now || contention_end_time_ <= now) {
    return true;
  }
  if (!context_.timers.is_pending(rate_timer_)) {
    // Each wake-up then starts several requests, which share their log entry and their packets.
    rate_timer_ = context_.timers.schedule(ControlTuning::kTenantBurstTime / 2,
                                           [this] { context_.runtime.request_poll(); });
  }
  return false;
}

std::optional<RequestQueue::Entry> RequestQueue::take_request() {
  // A tenant gets its share at once, although others may still exceed theirs.
  if (queue_.get_active_count() >= 2 * max_active_count_) {
    return std::nullopt;
  }
  std::optional<Entry> entry = queue_.take_request(
      [this](const Queue::Tenant& tenant, const CallerKey& caller_key, TurnKind turn_kind) {
        const bool is_direct_job = turn_kind == TurnKind::kIdleCaller && caller_key.second == 0;
        return tenant.active_count < get_share(is_direct_job ? max_active_count_ : window_) &&
               has_rate_left(tenant.state);
      });
  if (entry) {
    const TenantId tenant_id{entry->request.tenant_id()};
    const Time now = context_.runtime.get_time();
    Time& next_start_time = queue_.find_tenant(tenant_id)->state.next_start_time;
    next_start_time = std::clamp(next_start_time, now - ControlTuning::kTenantBurstTime, now) +
                      get_tenant_request_interval();
    // Only a faulty client repeats the id of an open request, which then has one answer for both.
    if (const auto previous = active_requests_.find(entry->origin);
        previous != active_requests_.end()) {
      release_request(previous);
    }
    active_requests_[entry->origin] = {tenant_id, now};
  }
  return entry;
}

// The tenant's gateways together may fill its share of the window twice. So a request is waiting
// here when another ends, and the rest of a burst waits at the gateways.
std::uint32_t RequestQueue::finish_request(const RequestOrigin& origin) {
  const auto request = active_requests_.find(origin);
  if (request == active_requests_.end()) {
    blocked_requests_.erase(origin);
    return 0;
  }
  const auto [tenant_id, start_time] = request->second;
  const Duration request_time = context_.runtime.get_time() - start_time;
  min_request_time_ = std::min(min_request_time_.value_or(request_time), request_time);
  if (request_time >= ControlTuning::kTargetRequestTime ||
      context_.runtime.has_unread_control_input()) {
    window_ = std::max(window_ - 1, min_window_);
  } else if (queue_.has_waiting_requests()) {
    window_ = std::min(window_ + 1, max_active_count_);
  }
  const std::size_t credit =
      2 * get_share(window_) / queue_.find_tenant(tenant_id)->state.request_counts.size();
  release_request(request);
  return std::max(credit, ControlTuning::kMinGrantedCredit);
}

void RequestQueue::decrement_request_count(TenantId tenant_id, ConnectionId connection_id) {
  if (Queue::Tenant* tenant = queue_.find_tenant(tenant_id)) {
    if (--tenant->state.request_counts.at(connection_id) == 0) {
      tenant->state.request_counts.erase(connection_id);
    }
  }
}

void RequestQueue::release_request(ActiveRequests::iterator request) {
  decrement_request_count(request->second.tenant_id, request->first.connection_id);
  queue_.finish_request(request->second.tenant_id, get_caller_key(request->first));
  active_requests_.erase(request);
  if (queue_.has_waiting_requests()) {
    context_.runtime.request_poll();
  }
}

void RequestQueue::remove_connection(ConnectionId connection_id) {
  for (const Entry& entry :
       queue_.extract_requests(connection_id, [](const Entry& /*entry*/) { return true; })) {
    context_.open_requests.erase(entry.origin);
    decrement_request_count(TenantId{entry.request.tenant_id()}, connection_id);
  }
}

// If all requests are slow, the cause is the leader or its link, and the window must bound them.
void RequestQueue::release_blocked_requests() {
  const Time now = context_.runtime.get_time();
  if (min_request_time_) {
    reference_time_ = std::exchange(min_request_time_, std::nullopt);
  }
  const std::optional<Duration> min_time = reference_time_;
  for (auto next = active_requests_.begin(); next != active_requests_.end();) {
    const auto request = next++;
    const Duration age = now - request->second.start_time;
    if (age < ControlTuning::kMinBlockedRequestTime) {
      continue;
    }
    if (context_.unplaced_requests.contains(request->first)) {
      release_request(request);
    } else if (min_time && age >= *min_time * ControlTuning::kMinBlockedRequestRatio) {
      mark_rare_branch("root.release_blocked_request");
      reference_time_.reset();
      blocked_requests_.insert(request->first);
      release_request(request);
    }
  }
}

void RequestQueue::send_notices() {
  std::set<ConnectionId> connection_ids;
  // The gateways first learn of the omission, from the last notices or with their heartbeats.
  const Time now = context_.runtime.get_time();
  omission_time_ = context_.is_saturated()
                       ? std::min(omission_time_, now + context_.tuning.heartbeat_interval)
                       : kNever;
  const bool omits_gateways = now >= omission_time_;
  queue_.list_waiting_connections(connection_ids, omits_gateways);
  for (const auto& [origin, request] : active_requests_) {
    if (!omits_gateways || origin.caller_id == 0) {
      connection_ids.insert(origin.connection_id);
    }
  }
  for (const RequestOrigin& origin : blocked_requests_) {
    connection_ids.insert(origin.connection_id);
  }
  control::Envelope envelope;
  envelope.mutable_queue_notice();
  *envelope.mutable_leader_status() = context_.get_leader_status();
  for (const ConnectionId connection_id : connection_ids) {
    context_.streams.send_envelope(connection_id, envelope);
  }
}

// A leader that answers nothing sends no notices, so that its clients time out.
void RequestQueue::schedule_notices() {
  if ((queue_.get_tenant_count() == 0 && blocked_requests_.empty()) ||
      context_.timers.is_pending(notice_timer_)) {
    return;
  }
  notice_timer_ = context_.timers.schedule(ControlTuning::kNoticeInterval, [this] {
    release_blocked_requests();
    if (context_.runtime.get_time() - ControlTuning::kMaxAnswerInterval < context_.answer_time) {
      send_notices();
    }
    schedule_notices();
  });
}

}  // namespace ramvol
