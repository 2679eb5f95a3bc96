// How a Channel finds the replica to talk to, and what it reports when there is none.
#include <algorithm>

#include "base/error.h"
#include "client/channel.h"
#include "client/outage.h"

namespace ramvol {
namespace {

constexpr Duration kLocateInterval = 500ms;
// Under overload every channel stalls, so probes must slow down with the members that answer them.
constexpr Duration kMinProbeInterval = 50ms;
constexpr int kRoundTripsPerProbe = 4;

bool is_any_call(const Call& /*call*/) { return true; }

}  // namespace

// The attempt of such a probe is its send time, so the answer gives the round-trip time.
void Channel::send_probes() {
  const auto send_time = dispatcher_.get_runtime().get_time().time_since_epoch().count();
  const bool is_late = dispatcher_.get_running_time() - progress_time_ >= kPriorityDelay;
  for (const Member& member : route_.configuration.get_members()) {
    const ConnectionId connection_id = dispatcher_.get_links().acquire_connection(member);
    const ConnectionId priority_id =
        is_late ? dispatcher_.get_priority_links().acquire_connection(member) : kNoConnection;
    for (const ConnectionId id : {connection_id, priority_id}) {
      send_call(id, member, {id_, kProbeCallId, static_cast<std::uint64_t>(send_time)},
                {.request = {.type = RequestType::kProbe}});
    }
  }
}

// The stale leader of an older term may still claim to lead, and must not take the target back.
void Channel::handle_probe_response(const ClientResponse& response) {
  if (response.verdict == Verdict::kDenied) {
    fail_calls({ErrorCode::kPermissionDenied,
                fmt::format("the token does not give access to volume \"{}\"", route_.name)},
               is_any_call);
    return;
  }
  if (response.verdict == Verdict::kOk) {
    probe_answer_time_ = dispatcher_.get_running_time();
    const Time send_time{Duration(static_cast<Duration::rep>(response.tag.attempt))};
    const Duration round_trip = dispatcher_.get_runtime().get_time() - send_time;
    selector_.record_round_trip(response.replica_id, round_trip);
    if (std::exchange(is_probe_unanswered_, false)) {
      probe_time_ =
          std::min(probe_time_, probe_answer_time_ +
                                    std::max(kMinProbeInterval, kRoundTripsPerProbe * round_trip));
    }
  }
  if (!response.has_flag(ClientResponse::kIsLeader) || response.raft_term < leader_term_) {
    return;
  }
  leader_term_ = response.raft_term;
  route_.leader_hint = response.replica_id;
  if (is_target_lost_ || target_id_ != response.replica_id) {
    target_id_ = response.replica_id;
    is_target_lost_ = false;
    is_retry_pending_ = false;
    rewind_calls();
  } else {
    // It is alive, only slow. If it loses its quorum, it steps down and refuses the calls.
    const Duration now = dispatcher_.get_running_time();
    leader_answer_time_ = now;
    probe_time_ = now + std::clamp(now - progress_time_, kStallTime, kMaxProbeInterval);
    locate_time_ = probe_time_ + kLocateInterval;
  }
}

void Channel::update_route(const Configuration& configuration) {
  if (configuration.version > route_.configuration.version && !is_pinned_) {
    route_.configuration = configuration;
    selector_.load_members();
    if (configuration.find_member(target_id_) == nullptr) {
      lose_target();
    }
  }
}

void Channel::lose_target() {
  is_target_lost_ = !is_pinned_;
  is_probe_due_ = true;
  rewind_calls();
  schedule_retry();
}

void Channel::handle_link_event(Incarnation node, LinkEvent event) {
  const auto members = route_.configuration.get_members();
  if (is_idle() || std::ranges::find(members, node, &Member::incarnation) == members.end()) {
    return;
  }
  // A node has two members while a corrupt replica is being replaced on it.
  const Member* target = route_.configuration.find_member(target_id_);
  const bool is_target = target != nullptr && target->incarnation == node;
  if (event == LinkEvent::kOpened) {
    is_probe_due_ |= is_target_lost_ || is_probe_unanswered_;
    dispatcher_.activate_channel(id_);
  } else if (is_target && event == LinkEvent::kDenied) {
    fail_calls({ErrorCode::kPermissionDenied,
                fmt::format("the node at {} rejects the credential for volume \"{}\"; check the "
                            "secret or token in the configuration",
                            target->address, route_.name)},
               is_any_call);
  } else if (is_target) {
    lose_target();
  } else {
    for (const Member& member : members) {
      if (member.incarnation == node) {
        resend_batches_of(member.replica_id);
      }
    }
  }
}

void Channel::locate_volume() {
  if (std::exchange(is_locating_, true)) {
    return;
  }
  dispatcher_.get_locator().locate_volume(
      route_.volume_id, [weak_self = weak_from_this()](const Result<VolumeRoute>& route) {
        const auto self = weak_self.lock();
        if (!self) {
          return;
        }
        self->is_locating_ = false;
        self->locate_time_ = self->dispatcher_.get_running_time() + kLocateInterval;
        self->is_root_lost_ = !route && route.error().code == ErrorCode::kLost;
        if (route) {
          self->update_route(route->configuration);
          self->route_.is_lost = route->is_lost;
          if (route->is_lost) {
            self->fail_calls(self->describe_outage(), is_any_call);
          }
        } else if (route.error().code == ErrorCode::kNotFound) {
          self->fail_calls(
              {ErrorCode::kNotFound, fmt::format("volume \"{}\" was deleted", self->route_.name)},
              is_any_call);
        }
      });
}

bool Channel::has_outage() const {
  return !is_idle() && dispatcher_.get_running_time() - progress_time_ >= kLocateInterval * 2;
}

Error Channel::describe_outage() const {
  return ramvol::describe_outage(
      route_, dispatcher_.get_links(),
      {.is_root_lost = is_root_lost_,
       .root_configuration = dispatcher_.get_locator().get_root_configuration(),
       .has_member_answered = probe_answer_time_ > progress_time_});
}

}  // namespace ramvol
