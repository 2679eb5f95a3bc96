#include "controller/upgrade/upgrader.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/feature_level.h"
#include "control/control_tuning.h"
#include "control/limits.h"
#include "control/state_names.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxFailureLength = 1024;
// A voter behind a full link copies for as long as that link is full.
constexpr Duration kMaxCopyWaitTime = 10s;

}  // namespace

Upgrader::Upgrader(ControllerContext& context, Membership& membership)
    : context_(context), state_(context.state), membership_(membership) {
  schedule_step();
}

std::uint64_t Upgrader::get_upgrade_id() const {
  return state_.get_upgrade().request().upgrade_id();
}

bool Upgrader::is_upgraded(const Node& node) const {
  return node.registration.upgrade_id() == get_upgrade_id() &&
         node.registration.upgrade_failure().empty();
}

bool Upgrader::is_restarting(const Node& node) const {
  return node.record.pending_upgrade_id() != 0;
}

Duration Upgrader::get_time() const { return context_.store.get_group_time().time_since_epoch(); }

Duration Upgrader::get_next_restart_time() const {
  return Duration(state_.get_upgrade().next_restart_time_ns());
}

void Upgrader::set_next_restart_time(Duration time) {
  control::UpgradeRecord record = state_.get_upgrade();
  record.set_next_restart_time_ns(time.count());
  state_.set_upgrade(std::move(record));
}

Result<void> Upgrader::start_upgrade(const control::StartUpgradeRequest& request) {
  RAMVOL_RETURN_IF_ERROR(validate_upgrade_request(request));
  if (request.upgrade_id() == get_upgrade_id()) {
    return {};
  }
  if (state_.get_upgrade().state() == control::UPGRADE_RUNNING) {
    return make_error(ErrorCode::kBusy,
                      "an upgrade to daemon_path=\"{}\" is running; wait for it or cancel it",
                      absl::CHexEscape(state_.get_upgrade().request().daemon_path()));
  }
  spdlog::info("upgrade to daemon_path=\"{}\" starts", absl::CHexEscape(request.daemon_path()));
  control::UpgradeRecord record;
  *record.mutable_request() = request;
  record.set_state(control::UPGRADE_RUNNING);
  state_.set_upgrade(std::move(record));
  has_started_trial_ = false;
  wait_time_ = {};
  wait_reason_.clear();
  schedule_step();
  return {};
}

void Upgrader::cancel_upgrade() {
  if (state_.get_upgrade().state() == control::UPGRADE_RUNNING) {
    finish_upgrade(control::UPGRADE_CANCELLED);
  }
}

// A dead node counts too: it may return, and its replicas do not ask the root before they apply.
Result<control::Finalization> Upgrader::finalize_upgrade() {
  control::Finalization finalization;
  if (state_.get_feature_level() >= kMaxFeatureLevel) {
    finalization.set_feature_level(state_.get_feature_level());
    return finalization;
  }
  if (state_.get_upgrade().state() == control::UPGRADE_RUNNING) {
    return make_error(ErrorCode::kBusy, "an upgrade is running; wait for it before you finalize");
  }
  std::vector<const Node*> unmarked_nodes;
  for (const Node* node : state_.list_nodes()) {
    if (node->liveness == Liveness::kDead) {
      return make_error(
          ErrorCode::kBusy,
          "node={} is dead, and could return with an older daemon; restart it, or run "
          "`ramvol node remove {}`",
          node->get_name(), node->get_name());
    }
    if (node->has_inventory && node->registration.max_feature_level() < kMaxFeatureLevel) {
      return make_error(ErrorCode::kInvalidArgument,
                        "node={} runs a daemon that does not support feature_level={}; run `ramvol "
                        "cluster upgrade --daemon PATH` first",
                        node->get_name(), kMaxFeatureLevel);
    }
    if (node->registration.segment_feature_level() < kMaxFeatureLevel) {
      unmarked_nodes.push_back(node);
    }
  }
  // No node loses its rollback while another's daemon is unknown.
  if (std::ranges::all_of(unmarked_nodes, &Node::has_inventory)) {
    for (const Node* node : unmarked_nodes) {
      control::NodeCommand command;
      command.set_mark_feature_level(kMaxFeatureLevel);
      context_.send_command(*node, std::move(command));
    }
  }
  if (unmarked_nodes.empty()) {
    spdlog::info("the cluster has feature_level={}", kMaxFeatureLevel);
    state_.raise_feature_level(kMaxFeatureLevel);
  }
  finalization.set_feature_level(state_.get_feature_level());
  finalization.set_node_count(state_.list_nodes().size());
  finalization.set_marked_count(finalization.node_count() - unmarked_nodes.size());
  return finalization;
}

void Upgrader::handle_registration(Node& node) {
  const control::Registration& registration = node.registration;
  state_.update_node(node, [&] {
    node.record.set_pending_upgrade_id(registration.pending_upgrade_id());
    if (!registration.upgrade_failure().empty()) {
      node.record.clear_rollback_end_time_ns();
    } else if (registration.upgrade_id() != node.record.upgrade_id()) {
      node.record.set_rollback_end_time_ns((get_time() + ControlTuning::kRollbackPeriod).count());
    }
    node.record.set_upgrade_id(registration.upgrade_id());
    node.record.set_version(registration.version());
  });
  if (registration.upgrade_id() == get_upgrade_id() && !registration.upgrade_failure().empty() &&
      state_.get_upgrade().state() != control::UPGRADE_FAILED) {
    finish_upgrade(control::UPGRADE_FAILED, fmt::format("node={} rolled back: {}", node.get_name(),
                                                        registration.upgrade_failure()));
  }
}

void Upgrader::finish_upgrade(control::UpgradeState state, const std::string& failure) {
  spdlog::log(failure.empty() ? spdlog::level::info : spdlog::level::err, "upgrade is {} {}",
              get_state_name(state), absl::CHexEscape(failure));
  control::UpgradeRecord record = state_.get_upgrade();
  record.set_state(state);
  record.set_next_restart_time_ns(get_time().count());  // For check_repeated_change().
  record.set_failure(failure.substr(0, kMaxFailureLength));
  state_.set_upgrade(std::move(record));
}

void Upgrader::schedule_step() {
  context_.timers.reschedule(step_timer_, ControlTuning::kUpgradeStepInterval,
                             [this] { run_step(); });
}

Upgrader::Survey Upgrader::survey_nodes() const {
  Survey survey;
  for (Node* node : state_.get_topology().nodes) {
    if (is_upgraded(*node)) {
      ++survey.upgraded_count;
    } else if (node->liveness == Liveness::kDead) {
      if (node->record.pending_upgrade_id() == get_upgrade_id()) {
        survey.missing_nodes.push_back(node);
      }
    } else if (is_restarting(*node)) {
      survey.restarting_node = node;
    } else {
      survey.candidates.push_back(node);
    }
  }
  return survey;
}

void Upgrader::run_step() {
  if (state_.get_upgrade().state() != control::UPGRADE_RUNNING) {
    return;
  }
  schedule_step();
  if (membership_.is_warming_up()) {
    return;
  }
  const auto [candidates, restarting_node, missing_nodes, upgraded_count] = survey_nodes();
  for (Node* node : missing_nodes) {
    if (!node->is_refusing) {  // The death of an anchor says nothing about the binary.
      finish_upgrade(control::UPGRADE_FAILED,
                     fmt::format("node={} did not return after its restart", node->get_name()));
      return;
    }
    state_.update_node(*node, [&] { node->record.clear_pending_upgrade_id(); });
  }
  if (restarting_node == nullptr && candidates.empty()) {
    finish_upgrade(control::UPGRADE_DONE);
    return;
  }
  // Until the new binary has served for a while on one node, no other gets it.
  const Duration now = get_time();
  if (restarting_node != nullptr && (upgraded_count == 0 || candidates.empty())) {
    wait_reason_ = fmt::format("node={} is restarting", restarting_node->get_name());
    return;
  }
  if (upgraded_count == 1 && !std::exchange(has_started_trial_, true) &&
      restarting_node == nullptr) {
    set_next_restart_time(
        std::max(get_next_restart_time(), now + ControlTuning::kFirstNodeTrialTime));
  }
  for (std::size_t count = 0;
       count < std::min(candidates.size(), ControlTuning::kMaxCandidatesPerStep) &&
       now >= get_next_restart_time();
       ++count) {
    Node& node = *candidates[candidate_cursor_++ % candidates.size()];
    const std::optional<std::string> reason = find_wait_reason(node);
    wait_reason_ = reason.value_or("");
    if (!reason) {
      restart_node(node);
      if (upgraded_count == 0) {
        return;
      }
    }
  }
  wait_time_ += wait_reason_.empty() ? Duration::zero() : ControlTuning::kUpgradeStepInterval;
}

std::optional<std::string> Upgrader::find_wait_reason(const Node& node) const {
  if (!node.is_connected()) {
    return fmt::format("node={} is not up", node.get_name());
  }
  // An anchor of release 0.2.0 or earlier would keep the untried binary as its fallback.
  if (get_time() < Duration(node.record.rollback_end_time_ns())) {
    return fmt::format("node={} may still roll back its previous upgrade", node.get_name());
  }
  for (const VolumeId volume_id : node.volume_ids) {
    const Volume& volume = *state_.find_volume(volume_id);
    const auto is_possible = [](const PlacedReplica& replica) {
      return !replica.is_destroyed() && !replica.node->is_dead_or_gone();
    };
    const bool has_voter_here = std::ranges::any_of(
        volume.replicas,
        [&](const PlacedReplica& replica) { return replica.node == &node && replica.is_voter(); });
    if (volume.phase != control::PHASE_ACTIVE || !has_voter_here ||
        !volume.has_quorum(is_possible) || volume.own_state == control::VOLUME_LOST) {
      continue;
    }
    const PlacedReplica* leader = volume.find_leader();
    const auto stays_up = [&](const PlacedReplica& replica) {
      return replica.node != &node && replica.is_reachable() && !is_restarting(*replica.node);
    };
    const auto stays_current = [&](const PlacedReplica& replica) {
      return stays_up(replica) && is_current(*leader, replica);
    };
    // Should the daemon not return, one current voter of three commits with another's copy log.
    const auto can_use_copy_log = [&] {
      return wait_time_ >= kMaxCopyWaitTime && !is_root_volume(volume_id) &&
             volume.replicas.size() == kReplicaCount &&
             std::ranges::any_of(volume.replicas, stays_current) &&
             volume.has_quorum([&](const PlacedReplica& replica) {
               return stays_up(replica) && is_responsive(*leader, replica);
             });
    };
    if (leader == nullptr || !(volume.has_quorum(stays_current) || can_use_copy_log())) {
      return fmt::format("volume={} needs node={} for its quorum", volume.get_name(),
                         node.get_name());
    }
  }
  return std::nullopt;
}

void Upgrader::restart_node(Node& node) {
  const control::StartUpgradeRequest request = state_.get_upgrade().request();
  set_next_restart_time(
      std::max(get_next_restart_time(), get_time() - ControlTuning::kUpgradeStepInterval) +
      std::chrono::duration_cast<Duration>(1s / request.nodes_per_second()));
  // The node's next registration replaces this, and so tells whether the command arrived.
  state_.update_node(node, [&] { node.record.set_pending_upgrade_id(request.upgrade_id()); });
  control::NodeCommand command;
  command.mutable_upgrade_daemon()->set_upgrade_id(request.upgrade_id());
  command.mutable_upgrade_daemon()->set_daemon_path(request.daemon_path());
  context_.send_command(node, std::move(command));
}

control::UpgradeStatus Upgrader::get_status() const {
  const control::UpgradeRecord& record = state_.get_upgrade();
  control::UpgradeStatus status;
  if (record.state() == control::UPGRADE_NONE) {
    return status;
  }
  status.set_upgrade_id(get_upgrade_id());
  status.set_state(record.state());
  status.set_daemon_path(record.request().daemon_path());
  status.set_reason(record.state() == control::UPGRADE_RUNNING ? wait_reason_ : record.failure());
  for (const auto& [incarnation, node] : state_.get_nodes()) {
    if (node.liveness == Liveness::kDead) {
      status.set_skipped_count(status.skipped_count() + 1);
    } else if (!node.is_gone()) {
      status.set_node_count(status.node_count() + 1);
      status.set_upgraded_count(status.upgraded_count() + (is_upgraded(node) ? 1 : 0));
    }
  }
  return status;
}

}  // namespace ramvol
