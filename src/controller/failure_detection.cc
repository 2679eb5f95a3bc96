// The part of Membership that follows the liveness of each node.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "controller/membership.h"

namespace ramvol {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr Duration kMinCheckDelay = 10ms;

}  // namespace

void Membership::watch_node(Node& node, Duration reconnect_timeout, Duration check_delay) {
  node.last_report_time = clock_.get_elapsed();
  node.reconnect_deadline = clock_.get_elapsed() + reconnect_timeout;
  schedule_check(node, check_delay);
}

void Membership::schedule_check(Node& node, Duration delay) {
  context_.timers.reschedule(node.check_timer, delay, [this, &node] { check_node(node); });
}

Duration Membership::get_silence(const Node& node) const {
  return clock_.get_elapsed() - node.last_report_time;
}

void Membership::check_node(Node& node) {
  advance_clock();
  const ControlTuning& tuning = context_.tuning;
  if (node.is_gone()) {
    // A removed node may still be running, so its record stays, and rejects it.
    if (node.record.is_removed()) {
      return;
    }
    if (node.volume_ids.empty() && !node.is_being_probed) {
      state_.erase_node(node);
    } else {
      schedule_check(node, tuning.heartbeat_interval);
    }
    return;
  }
  const Duration silence = get_silence(node);
  const Duration reconnect_time_left = node.reconnect_deadline - clock_.get_elapsed();
  if (silence >= tuning.dead_timeout) {
    close_session(node);
    set_liveness(node, Liveness::kDead);
  } else if (node.is_connected() ? silence >= tuning.suspect_timeout : reconnect_time_left <= 0s) {
    mark_suspect(node);
  }

  Duration delay = tuning.suspect_timeout - silence;
  if (!node.is_connected()) {
    probe_node(node);
    delay = tuning.heartbeat_interval;
    if (node.liveness != Liveness::kDead) {
      delay =
          std::min(delay, node.liveness == Liveness::kReconnecting ? reconnect_time_left
                                                                   : tuning.dead_timeout - silence);
    }
  }
  schedule_check(node, std::max(delay, kMinCheckDelay));
}

void Membership::probe_node(Node& node) {
  if (std::exchange(node.is_being_probed, true)) {
    return;
  }
  control::Request request;
  *request.mutable_probe()->mutable_view() = get_view();
  request.mutable_probe()->set_is_invitation(true);
  channel_.send_request({node.address}, std::move(request), kProbeTimeout,
                        [this, &node](const RpcResult& result) {
                          node.is_being_probed = false;
                          handle_probe_result(node, result);
                        });
}

void Membership::handle_probe_result(Node& node, const RpcResult& result) {
  if (node.is_gone()) {
    return;
  }
  node.is_refusing = !result && result.error() == RpcFailure::kRefused && !node.is_connected();
  if (node.is_refusing) {
    mark_suspect(node);
  }
  if (!result || !result->has_probe()) {
    return;
  }
  const control::ProbeResponse& probe = result->probe();
  view_observer(probe.view());
  // The node existed before the probe was sent, and another anchor held its address after that. A
  // node that still reports shares its advertised address by mistake.
  const auto incarnation = decode_record<Incarnation>(probe.incarnation());
  if (incarnation != node.incarnation && !node.is_connected() &&
      probe.address() == node.record.address()) {
    spdlog::warn("node={} incarnation={} is gone: incarnation={} has replaced it at address={}",
                 node.get_name(), node.incarnation, incarnation, node.address);
    state_.update_node(node, [&] {
      node.record.set_is_replaced(true);
      node.liveness = Liveness::kGone;
    });
    close_session(node);
  }
}

void Membership::mark_suspect(Node& node) {
  if (node.liveness < Liveness::kSuspect) {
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
