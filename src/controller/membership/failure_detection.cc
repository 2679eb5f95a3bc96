// The part of Membership that follows the liveness of each node.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "base/node_delay.h"
#include "control/limits.h"
#include "controller/membership/membership.h"
#include "controller/membership/peer_survey.h"

namespace ramvol {
namespace {

constexpr Duration kMinCheckDelay = 10ms;
constexpr std::int64_t kMaxStepDivisor = 32;

}  // namespace

void Membership::watch_node(Node& node) {
  node.last_report_time = clock_.get_elapsed();
  schedule_check(node, 0s);
}

void Membership::schedule_check(Node& node, Duration delay) {
  context_.timers.reschedule(node.check_timer, delay, [this, &node] { check_node(node); });
}

Duration Membership::get_silence(const Node& node) const {
  return clock_.get_elapsed() - node.last_report_time;
}

Duration Membership::get_shortage_time() const {
  if (state_.get_node_counts().connected_count >= kReplicaCount) {
    return 0s;
  }
  std::optional<Duration> min_silence;
  for (const auto& [incarnation, node] : state_.get_nodes()) {
    if (node.is_eligible() && !node.is_connected()) {
      min_silence = std::min(min_silence.value_or(Duration::max()), get_silence(node));
    }
  }
  return min_silence.value_or(0s);
}

void Membership::check_node(Node& node) {
  advance_clock();
  const ControlTuning& tuning = context_.tuning;
  if (node.is_gone()) {
    // A removed node may still be running, so its record stays, and rejects it. A new anchor at
    // its address may have no other way to find the cluster than an invitation.
    if (node.record.is_removed()) {
      if (!node.record.is_replaced()) {
        invitations_.enqueue_last(node);
        schedule_check(node, tuning.suspect_timeout);
      }
      return;
    }
    if (node.volume_ids.empty() && !node.is_being_probed && state_.has_complete_inventory()) {
      state_.erase_node(node);
    } else {
      schedule_check(node, tuning.heartbeat_interval);
    }
    return;
  }
  const Duration silence = get_silence(node);
  // The node's new session may wait among this leader's handshakes, or behind its other input.
  const bool has_backlog =
      context_.is_saturated() || context_.overload.has_lasting_backlog(context_.runtime.get_time());
  const Duration backlog_time = has_backlog ? tuning.suspect_timeout : 0s;
  const Duration reconnect_time_left =
      node.reconnect_deadline ? *node.reconnect_deadline + backlog_time - clock_.get_elapsed()
                              : Duration::max();
  if (node.is_reporting() ? silence >= tuning.suspect_timeout : reconnect_time_left <= 0s) {
    mark_suspect(node);
  }
  if (node.liveness == Liveness::kSuspect && confirm_death(node)) {
    close_session(node);
    set_liveness(node, Liveness::kDead);
  }

  Duration delay = tuning.heartbeat_interval;
  if (node.is_reporting()) {
    delay = tuning.suspect_timeout - silence;
  } else if (node.liveness == Liveness::kReconnecting) {
    invitations_.enqueue_first(node);
    delay = std::min(delay, reconnect_time_left);
  } else {
    invitations_.enqueue_last(node);
    delay = silence < tuning.dead_timeout ? std::min(delay, tuning.dead_timeout - silence) : delay;
  }
  schedule_check(node, std::max(delay, kMinCheckDelay));
}

bool Membership::confirm_death(Node& node) {
  const Duration silence =
      std::min(get_silence(node), clock_.get_elapsed() - node.last_peer_contact_time);
  if (silence < context_.tuning.dead_timeout / 2) {
    return false;
  }
  start_peer_survey(context_, node, decode_record<Address>(view_.leader_address()));
  return silence >= context_.tuning.dead_timeout &&
         node.failed_peer_probe_count >= kSurveyedPeerCount;
}

void Membership::record_delay(Node& node, const control::NodeReport& heartbeat) {
  // The estimate follows a change of the whole fleet within about one heartbeat of each node.
  const Duration max_step = std::max(typical_delay_, kMinSlowNodeDelay) /
                            std::min<std::int64_t>(std::ssize(sessions_), kMaxStepDivisor);
  typical_delay_ += std::clamp<Duration>(heartbeat.upper_quartile_delay_ms() * 1ms - typical_delay_,
                                         -max_step, max_step);
  if (!is_much_slower(heartbeat.median_delay_ms() * 1ms, typical_delay_)) {
    return;
  }
  mark_rare_branch("root.avoid_slow_node");
  const Time now = context_.runtime.get_time();
  if (now >= node.backlog_end_time) {
    spdlog::warn("node={} is slow, so new volumes avoid it: delay={}ms typical_delay={}ms",
                 node.get_name(), heartbeat.median_delay_ms(), typical_delay_ / 1ms);
  }
  node.backlog_end_time = node.slow_end_time = now + context_.tuning.slow_node_duration;
}

void Membership::record_peer_result(const control::PeerProbeResult& result) {
  Node* node = state_.find_node(decode_record<Incarnation>(result.incarnation()));
  if (node != nullptr && result.has_answered()) {
    mark_rare_branch("root.peer_reaches_silent_node");
    node->last_peer_contact_time = clock_.get_elapsed();
    node->failed_peer_probe_count = node->refused_peer_probe_count = 0;
  } else if (node != nullptr && !result.was_refused()) {
    ++node->failed_peer_probe_count;
  } else if (node != nullptr) {
    ++node->failed_peer_probe_count;
    if (++node->refused_peer_probe_count == kSurveyedPeerCount) {
      state_.mark_volumes_dirty(*node);
    }
  }
}

void Membership::expedite_session(Node& node) {
  if (node.session_id == kNoConnection) {
    invitations_.start_step(node);
  }
}

bool Membership::invite_node(Node& node) {
  if (node.is_reporting() || node.record.is_replaced() ||
      std::exchange(node.is_being_probed, true)) {
    return false;
  }
  if (!node.reconnect_deadline) {
    node.reconnect_deadline = clock_.get_elapsed() + context_.tuning.first_session_timeout;
    schedule_check(node, context_.tuning.first_session_timeout);
  }
  inviter_.invite_node(node, get_view());
  return true;
}

void Membership::handle_probe_result(Node& node, const RpcResult& result) {
  node.is_being_probed = false;
  invitations_.finish_step(node);
  if (node.record.is_replaced()) {
    return;
  }
  node.is_refusing = !result && result.error() == RpcFailure::kRefused && !node.is_reporting();
  node.is_rejecting_secret =
      !result && result.error() == RpcFailure::kUnauthenticated && !node.is_reporting();
  if (node.is_refusing) {
    mark_suspect(node);
    if (node.liveness == Liveness::kSuspect && !is_refusing_peers(node)) {
      start_peer_survey(context_, node, decode_record<Address>(view_.leader_address()));
    }
  }
  if (!result || !result->has_probe()) {
    return;
  }
  const control::ProbeResponse& probe = result->probe();
  view_observer(probe.view());
  // The node existed before the probe was sent, and another anchor held its address after that. A
  // node that still reports shares its advertised address by mistake.
  const auto incarnation = decode_record<Incarnation>(probe.incarnation());
  if (incarnation != node.incarnation && !node.is_reporting() &&
      probe.address() == node.record.address()) {
    replace_node(node, incarnation);
  }
}

void Membership::replace_node(Node& node, const Incarnation& successor) {
  spdlog::warn("node={} incarnation={} is gone: incarnation={} has replaced it at address={}",
               node.get_name(), node.incarnation, successor, node.address);
  state_.update_node(node, [&] {
    node.record.set_is_replaced(true);
    node.liveness = Liveness::kGone;
  });
  close_session(node);
  if (!node.record.is_removed() && node.has_registered() && !state_.find_node(successor)) {
    add_successor(node, successor);
  }
}

// An anchor that cannot join, because its daemon crashes or is too old, shows as a silent node.
void Membership::add_successor(const Node& node, const Incarnation& incarnation) {
  Node& successor = state_.find_or_add_node(incarnation, node.address);
  state_.update_node(successor, [&] {
    successor.record.set_name(node.get_name());
    successor.record.set_is_newcomer(true);
  });
}

void Membership::mark_suspect(Node& node) {
  if (node.liveness < Liveness::kSuspect) {
    node.refused_peer_probe_count = 0;
    set_liveness(node, Liveness::kSuspect);
  }
}

void Membership::set_liveness(Node& node, Liveness liveness) {
  if (node.liveness == liveness) {
    return;
  }
  if (liveness >= Liveness::kSuspect) {
    spdlog::warn("node={} is {}: no report for {:.1f}s", node.get_name(),
                 liveness == Liveness::kDead ? "dead" : "suspect", to_seconds(get_silence(node)));
  } else if (node.liveness >= Liveness::kSuspect) {
    spdlog::info("node={} is up again", node.get_name());
  }
  state_.update_node(node, [&] { node.liveness = liveness; });
}

}  // namespace ramvol
