#include "client/target_tracker.h"

#include <algorithm>

#include "base/tuning.h"

namespace ramvol {
namespace {

// Of the target's silence after a probe. With kStallTime, it ends before the earliest election.
constexpr Duration kSearchDelay = 500ms;
// A deposed leader that keeps restarting never steps down, and still answers as the leader. This
// does not apply while the client's own link is saturated, which explains the stall.
constexpr Duration kMaxStallTimeWithoutSearch = 2s;

Time get_probe_send_time(const ClientResponse& response) {
  return Time(Duration(static_cast<Duration::rep>(response.tag.attempt)));
}

}  // namespace

TargetTracker::TargetTracker(Dispatcher& dispatcher, VolumeRoute& route,
                             const RequestSender& sender, CallClock& clock, ReplicaId pinned_id)
    : dispatcher_(dispatcher),
      route_(route),
      sender_(sender),
      clock_(clock),
      is_pinned_(pinned_id != kNoReplica),
      target_id_(is_pinned_ ? pinned_id : route.leader_hint),
      is_lost_(find_target() == nullptr) {}

bool TargetTracker::is_unreachable() const {
  const Member* target = find_target();
  return target != nullptr && !is_lost_ && !is_pinned_ &&
         dispatcher_.get_links().has_failed(target->incarnation);
}

void TargetTracker::set_read_target(ReplicaId replica_id) {
  if (!is_lost_ && !is_pinned_ && route_.configuration.find_member(replica_id) != nullptr) {
    target_id_ = replica_id;
  }
}

void TargetTracker::start_search() {
  search_time_ = Duration::max();
  if (!std::exchange(has_started_search_, true)) {
    is_probe_due_ = true;
    sender_.request_send();
  }
}

// Every replica serves a layer, so its clients need not wait for an election.
bool TargetTracker::is_searching() const {
  const Member* target = find_target();
  return has_started_search_ || route_.is_layer() || target == nullptr ||
         (clock_.get_stall_time(dispatcher_.get_running_time()) >= kMaxStallTimeWithoutSearch &&
          !dispatcher_.get_flow().is_saturated()) ||
         dispatcher_.get_links().is_refused(target->incarnation);
}

void TargetTracker::check_probe_timer(Duration now) {
  if (now >= search_time_) {
    start_search();
    probe_time_ = now;
  }
  if ((is_lost_ || clock_.get_stall_time(now) >= client_tuning::kStallTime) && now >= probe_time_) {
    probe_time_ = now + client_tuning::kMaxProbeInterval;  // An answer shortens it.
    is_probe_due_ = is_probe_unanswered_ = true;
    sender_.request_send();
  }
}

void TargetTracker::send_due_probes(CallWait wait) {
  if (!std::exchange(is_probe_due_, false) || is_pinned_) {
    return;
  }
  const bool probes_all_members = is_searching();
  if (!probes_all_members) {
    search_time_ = std::min(search_time_, dispatcher_.get_running_time() + kSearchDelay);
  }
  for (const Member& member : route_.configuration.get_members()) {
    if (probes_all_members || member.replica_id == target_id_) {
      send_probe(member, wait);
    }
  }
}

void TargetTracker::send_probes() const {
  for (const Member& member : route_.configuration.get_members()) {
    send_probe(member);
  }
}

// The attempt of such a probe is its send time, so the answer gives the round-trip time.
void TargetTracker::send_probe(const Member& member, CallWait wait) const {
  const auto attempt =
      static_cast<std::uint64_t>(dispatcher_.get_runtime().get_time().time_since_epoch().count());
  LinkTable& links = dispatcher_.get_links();
  const auto members = route_.configuration.get_members();
  sender_.send_probe(links.acquire_connection(member), member, attempt, wait);
  // For a token, only the members of its own volume forward.
  for (const Member& other : route_.is_layer() ? members.first(0) : members) {
    links.suggest_proxy(member.incarnation, other.address);
  }
}

Duration TargetTracker::get_round_trip_time(const ClientResponse& response) const {
  return dispatcher_.get_runtime().get_time() - get_probe_send_time(response);
}

// The stale leader of an older term may still claim to lead, and must not take the target back.
// Every replica that serves a layer is as good as the target, so it replaces only a silent one.
bool TargetTracker::can_be_target(const ClientResponse& response) {
  if (!route_.is_layer()) {
    return response.has_flag(ClientResponse::kIsLeader) && response.raft_term >= leader_term_;
  }
  if (response.verdict != Verdict::kOk) {
    return false;
  }
  const Time send_time = get_probe_send_time(response);
  if (is_lost_ || response.replica_id == target_id_ ||
      send_time - client_tuning::kStallTime >= first_unanswered_time_) {
    answered_probe_time_ = send_time;
    first_unanswered_time_ = kNever;
    return true;
  }
  if (send_time > answered_probe_time_) {
    first_unanswered_time_ = std::min(first_unanswered_time_, send_time);
  }
  return false;
}

bool TargetTracker::handle_probe_response(const ClientResponse& response) {
  const Duration now = dispatcher_.get_running_time();
  if (response.verdict == Verdict::kOk) {
    clock_.record_member_answer(now);
    if (std::exchange(is_probe_unanswered_, false)) {
      const Duration interval = client_tuning::kRoundTripsPerProbe * get_round_trip_time(response);
      probe_time_ = std::min(
          probe_time_,
          now + (is_lost_ ? interval : std::max(client_tuning::kMinProbeInterval, interval)));
    }
  }
  if (!can_be_target(response)) {
    if (response.replica_id == target_id_ &&
        (is_lost_ || clock_.get_stall_time(now) >= client_tuning::kStallTime)) {
      start_search();
    }
    return false;
  }
  leader_term_ = response.raft_term;
  route_.leader_hint = response.replica_id;
  if (is_lost_ || target_id_ != response.replica_id) {
    target_id_ = response.replica_id;
    is_lost_ = is_retry_pending_ = false;
    clock_.record_new_target();
    record_leader_answer(response);
    return true;
  }
  // It is alive, only slow. If it loses its quorum, it steps down and refuses the calls.
  record_leader_answer(response);
  probe_time_ = now + std::clamp(clock_.get_stall_time(now), client_tuning::kStallTime,
                                 client_tuning::kMaxProbeInterval);
  lookup_time_ = probe_time_ + client_tuning::kLookupInterval;
  return false;
}

void TargetTracker::record_leader_answer(const ClientResponse& response) {
  const Duration now = dispatcher_.get_running_time();
  if (response.replica_id == target_id_ && !is_lost_) {
    has_started_search_ = false;
    search_time_ = Duration::max();
  }
  if (clock_.get_answer_age(now) >= client_tuning::kMinProbeInterval) {
    const bool is_congested = response.has_flag(ClientResponse::kIsCongested);
    const bool is_moving = is_congested || sender_.is_queue_moving();
    // On a full link of its own, a client's transfers are seconds apart.
    const bool has_recent_transfer = is_congested || dispatcher_.get_flow().is_saturated() ||
                                     sender_.is_queue_moving(client_tuning::kMaxProbeInterval);
    clock_.record_leader_answer(now, is_moving, has_recent_transfer);
  }
}

std::optional<Duration> TargetTracker::start_retry_delay() {
  if (std::exchange(is_retry_pending_, true)) {
    return std::nullopt;
  }
  return retry_backoff_.take_delay();
}

// At the longest delay, check_probe_timer() takes over.
bool TargetTracker::needs_another_retry() const {
  return is_lost_ && !retry_backoff_.has_max_delay();
}

bool TargetTracker::start_route_lookup(Duration now) {
  return clock_.get_stall_time(now) >=
             (is_lost_ ? client_tuning::kStallTime : client_tuning::kMaxProbeInterval) &&
         now >= lookup_time_ && !is_pinned_ && is_searching() &&
         !std::exchange(is_lookup_pending_, true);
}

void TargetTracker::end_route_lookup() {
  is_lookup_pending_ = false;
  lookup_time_ = dispatcher_.get_running_time() + client_tuning::kLookupInterval;
}

}  // namespace ramvol
