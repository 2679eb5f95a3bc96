#include "controller/membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "base/loopback.h"
#include "control/control_tuning.h"
#include "control/limits.h"
#include "control/supported_releases.h"
#include "controller/access/propagation.h"
#include "controller/membership/node_directory.h"
#include "controller/membership/replica_reports.h"

namespace ramvol {
namespace {

// The end of a session is no sign of a fault if the root has ordered the daemon's restart.
Duration get_reconnect_timeout(const ControlTuning& tuning, const Node& node) {
  return node.record.pending_upgrade_id() != 0 ? tuning.first_session_timeout
                                               : tuning.reconnect_timeout;
}

}  // namespace

Membership::Membership(ControllerContext& context, control::ClusterView view)
    : context_(context),
      state_(context.state),
      inviter_(context, clock_,
               {std::bind_front(&Membership::handle_probe_result, this), std::ref(envelope_handler),
                std::ref(close_handler)}),
      invitations_(context, clock_, context.tuning.max_active_invitations,
                   std::bind_front(&Membership::invite_node, this)),
      inventory_pages_(context, clock_, context.tuning.max_active_inventory_pages,
                       std::bind_front(&Membership::request_inventory_page, this)),
      view_(std::move(view)) {
  advance_clock();
  const Duration wait = context.tuning.get_invitation_wait(state_.get_node_counts().total_count);
  warm_up_deadline_ = clock_.get_elapsed() + context.tuning.first_session_timeout + wait / 3;
  for (auto& [incarnation, node] : state_.get_nodes()) {
    watch_node(node);
  }
  state_.node_observer = std::bind_front(&Membership::watch_node, this);
  context.expedite_session = std::bind_front(&Membership::expedite_session, this);
}

const control::ClusterView& Membership::get_view() {
  if (std::exchange(view_version_, state_.get_view_version()) != view_version_) {
    const Volume& root = state_.get_root_volume();
    view_.set_configuration(encode_configuration(root.get_configuration()));
    view_.set_feature_level(state_.get_feature_level());
    view_.set_node_count(state_.get_recovery_node_count());
    // Incarnations are random, so the first ones are a uniform sample, and a stable one.
    view_.clear_other_addresses();
    for (const auto& [incarnation, node] : state_.get_nodes()) {
      if (std::cmp_equal(view_.other_addresses_size(), ControlTuning::kAddressSampleSize)) {
        break;
      }
      if (!node.is_gone()) {
        view_.add_other_addresses(node.record.address());
      }
    }
  }
  return view_;
}

bool Membership::is_warming_up() const {
  return clock_.get_elapsed() < warm_up_deadline_ &&
         state_.get_node_counts().reconnecting_count > 0;
}

void Membership::handle_report(ConnectionId connection_id, const control::NodeReport& report) {
  advance_clock();
  const auto session = sessions_.find(connection_id);
  Node* node = session == sessions_.end() ? nullptr : session->second;
  if (node == nullptr && report.has_registration()) {
    node = open_session(connection_id, report.registration());
  }
  if (node != nullptr) {
    apply_previous_records(report);
  }
  if (node == nullptr || node->is_gone()) {
    return;
  }
  node->last_report_time = clock_.get_elapsed();
  node->failed_peer_probe_count = 0;
  for (const control::PeerProbeResult& result : report.peer_results()) {
    record_peer_result(result);
  }
  for (const control::ReplicaReport& replica : report.replicas()) {
    apply_replica_report(state_, *node, replica, context_.runtime.get_time());
  }
  if (report.has_more()) {
    return;
  }
  node->command_watermark = report.command_watermark();
  node->used_bytes = report.used_bytes();
  node->access_version = report.access_version();
  node->registration.set_segment_feature_level(report.segment_feature_level());
  if (report.has_counters()) {
    node->counters = report.counters();
  }
  node->refresh_id = std::max(node->refresh_id, report.refresh_id());
  if (report.has_failed_creation()) {
    node->placement_backoff_time = context_.runtime.get_time() + context_.tuning.placement_backoff;
  }
  const bool is_first_report = !std::exchange(node->has_watermark, true);
  if (is_first_report) {
    send_access_table(context_, *node);  // No replica may serve a client before that.
    resend_creations(*node);
  }
  if (!node->has_inventory) {
    update_inventory(*node, report);
  }
  set_liveness(*node, node->has_inventory ? Liveness::kConnected : Liveness::kReconnecting);
  update_view(*node);
  if (report.has_directory_digest()) {
    control::NodeCommand command;
    *command.mutable_node_directory() = make_node_directory(state_, report.directory_digest());
    context_.streams.send_command(connection_id, std::move(command));
  }
  control::NodeCommand answer;
  report_observer(*node, report, is_first_report, answer);
  if (report.is_heartbeat()) {
    const Time now = context_.runtime.get_time();
    record_delay(*node, report);
    answer.set_is_leader_overloaded(context_.overload.is_overloaded(now) &&
                                    now - ControlTuning::kMaxAnswerInterval < context_.answer_time);
    context_.commands.send_deferred_commands(connection_id);
    control::Envelope envelope;
    *envelope.mutable_command() = std::move(answer);
    if (context_.is_saturated() ||
        (context_.is_busy() &&
         now - ControlTuning::kLeaderConfirmationTimeout < context_.answer_time)) {
      *envelope.mutable_leader_status() = context_.get_leader_status();
    }
    context_.streams.send_envelope(connection_id, envelope);
  }
}

Node* Membership::open_session(ConnectionId connection_id,
                               const control::Registration& registration) {
  if (registration.cluster_id() != view_.cluster_id() || registration.epoch() != view_.epoch()) {
    control::NodeCommand command;
    *command.mutable_redirect() = get_view();
    context_.streams.send_command(connection_id, std::move(command));
    return nullptr;
  }
  if (const Result<void> check = check_node_release(registration); !check) {
    reject_session(connection_id, check.error().message, false);
    return nullptr;
  }
  const auto incarnation = decode_record<Incarnation>(registration.incarnation());
  const Node* known_node = state_.find_node(incarnation);
  if (known_node != nullptr && known_node->is_gone()) {
    reject_session(connection_id, "this incarnation was removed or replaced", true);
    return nullptr;
  }
  if (const std::uint32_t feature_level = state_.get_feature_level();
      feature_level > registration.segment_feature_level()) {
    reject_session(
        connection_id,
        fmt::format("the cluster has feature_level={}, which this node's daemon does not "
                    "support or has not run for long enough",
                    feature_level),
        false);
    return nullptr;
  }
  if (known_node == nullptr || !known_node->has_registered()) {
    if (const auto reason = admit_node(registration)) {
      reject_session(connection_id, *reason, false);
      return nullptr;
    }
  }
  Node& node = *state_.find_node(incarnation);
  close_session(node);
  sessions_[connection_id] = &node;
  node.session_id = connection_id;
  node.registration = registration;
  node.has_watermark = node.has_inventory = node.is_inventory_page_due = false;
  node.is_refusing = node.is_rejecting_secret = false;
  node.view_version = 0;
  node.sent_tombstones.clear();
  node.refresh_id = refresh_count_;  // The inventory is newer than every refresh so far.
  for (const VolumeId volume_id : node.volume_ids) {
    for (PlacedReplica& replica : state_.find_volume(volume_id)->replicas) {
      if (replica.node == &node) {
        replica.observation.reset();
      }
    }
  }
  if (node.liveness <= Liveness::kReconnecting) {
    node.reconnect_deadline = clock_.get_elapsed() + get_reconnect_timeout(context_.tuning, node);
    set_liveness(node, Liveness::kReconnecting);
  }
  return &node;
}

std::optional<std::string> Membership::admit_node(const control::Registration& registration) {
  const auto incarnation = decode_record<Incarnation>(registration.incarnation());
  const auto address = decode_record<Address>(registration.address());
  if (const auto valid = validate_node_names(registration.name(), registration.failure_domain());
      !valid) {
    return valid.error().message;
  }
  if (const auto leader_address = decode_record<Address>(view_.leader_address());
      is_loopback(address) && !is_loopback(leader_address) &&
      registration.previous_node_count() == 0) {
    return fmt::format(
        "other machines cannot connect to the loopback address={}; set the key listen", address);
  }
  // A registration may be delayed, so it does not prove which of two incarnations is the later.
  // The answer to a probe does, and the probe also invites the node to register again.
  // During a rotation, an anchor that has only the other secret cannot answer. Its rejection proves
  // as much, because every known node accepts the secret of the probe.
  const bool is_rotating =
      !state_.get_access_table().get_entry(kSecretsEntryId).secrets().next_secret().empty();
  for (Node* other : state_.find_nodes_by_address(address)) {
    if (other->incarnation != incarnation) {
      if (is_rotating && other->is_rejecting_secret) {
        replace_node(*other, incarnation);
        continue;
      }
      invitations_.start_step(*other);
      return fmt::format("address={} still belongs to node={} incarnation={}", address,
                         other->get_name(), other->incarnation);
    }
  }
  if (state_.get_node_counts().total_count >= kMaxNodeCount) {
    return fmt::format("the cluster has its maximum of {} nodes", kMaxNodeCount);
  }
  // A node that has lost its name under an earlier root does not take it back.
  const std::string unique_name = make_unique_node_name(registration.name(), incarnation);
  Node* other = state_.find_node_by_name(registration.name());
  if (other != nullptr && other->incarnation == incarnation) {
    other = nullptr;
  }
  const bool is_name_in_use =
      other != nullptr && (other->liveness < Liveness::kSuspect ||
                           (!other->is_refusing && !other->is_dead_or_gone() &&
                            get_silence(*other) < context_.tuning.suspect_timeout));
  const bool takes_unique_name =
      state_.find_node_by_name(unique_name) != nullptr ||
      (is_name_in_use && registration.previous_node_count() > 0 && state_.serves_names());
  if (other != nullptr && !takes_unique_name) {
    if (is_name_in_use) {
      return fmt::format("name={} belongs to the running node at {}", other->get_name(),
                         other->address);
    }
    mark_rare_branch("root.supersede_node_by_name");
    spdlog::warn("node={} incarnation={} is dead: a new incarnation at {} takes its name",
                 other->get_name(), other->incarnation, address);
    close_session(*other);
    state_.update_node(*other, [&] {
      other->record.set_name(make_unique_node_name(other->get_name(), other->incarnation));
      // The name of a node that has not registered was only a guess from its address.
      other->record.set_is_draining(other->has_registered());
      other->liveness = Liveness::kDead;
    });
  }
  Node& node = state_.find_or_add_node(incarnation, address);
  state_.update_node(node, [&] {
    node.record.set_name(takes_unique_name ? unique_name : registration.name());
    node.record.set_failure_domain(registration.failure_domain());
    node.record.set_segment_bytes(registration.segment_bytes());
    node.record.set_capacity_bytes(registration.capacity_bytes());
    node.record.set_max_replica_count(registration.max_replica_count());
    // Every node knows the root's voters.
    node.record.set_is_uncounted(!node.has_root_replica);
  });
  node.is_joining = true;
  spdlog::info("node={} joined: incarnation={} address={} failure_domain={}", node.get_name(),
               incarnation, address, node.get_domain());
  return std::nullopt;
}

void Membership::resend_creations(Node& node) {
  std::map<std::uint64_t, std::pair<const Volume*, const PlacedReplica*>> missing_replicas;
  for (const VolumeId volume_id : node.volume_ids) {
    const Volume& volume = *state_.find_volume(volume_id);
    for (const PlacedReplica& replica : volume.replicas) {
      if (replica.node == &node && replica.command_sequence > node.command_watermark &&
          !volume.is_removed(replica)) {
        missing_replicas[replica.command_sequence] = {&volume, &replica};
      }
    }
  }
  for (const auto& [command_sequence, missing] : missing_replicas) {
    mark_rare_branch("root.resend_creation");
    context_.send_creation(*missing.first, *missing.second);
  }
}

void Membership::update_inventory(Node& node, const control::NodeReport& report) {
  if (report.is_inventory_page()) {
    inventory_pages_.finish_step(node);
  }
  if (!report.has_unlisted_replicas()) {
    node.has_inventory = true;
    node.is_joining = false;
    state_.mark_volumes_dirty(node);
    registration_observer(node);
  } else if (report.is_inventory_page() || report.has_registration()) {
    node.is_inventory_page_due = true;
    inventory_pages_.enqueue_first(node);
  }
}

bool Membership::request_inventory_page(Node& node) {
  if (!std::exchange(node.is_inventory_page_due, false)) {
    return false;
  }
  control::NodeCommand command;
  command.mutable_list_replicas();
  context_.streams.send_command(node.session_id, std::move(command));
  return true;
}

void Membership::update_view(Node& node) {
  if (!node.accepts_commands() || node.view_version == state_.get_view_version()) {
    return;
  }
  node.view_version = state_.get_view_version();
  control::NodeCommand command;
  *command.mutable_view() = get_view();
  context_.send_command(node, std::move(command));
}

void Membership::reject_session(ConnectionId connection_id, const std::string& reason,
                                bool is_permanent) {
  control::NodeCommand command;
  command.mutable_rejection()->set_feature_level(state_.get_feature_level());
  command.mutable_rejection()->set_reason(reason);
  command.mutable_rejection()->set_is_permanent(is_permanent);
  auto send = [this, connection_id, command = std::move(command)] {
    context_.streams.send_command(connection_id, command);
  };
  if (is_permanent) {
    context_.store.run_after_commit(std::move(send));
  } else {
    send();
  }
}

void Membership::close_session(Node& node) {
  if (node.session_id != kNoConnection) {
    context_.commands.drop_session(node.session_id);
    reject_session(node.session_id, node.is_gone() ? "this node was removed" : "session timeout",
                   node.is_gone());
    sessions_.erase(std::exchange(node.session_id, kNoConnection));
  }
}

void Membership::handle_close(ConnectionId connection_id) {
  const auto session = sessions_.extract(connection_id);
  if (session.empty()) {
    return;
  }
  advance_clock();
  context_.commands.drop_session(connection_id);
  Node& node = *session.mapped();
  node.session_id = kNoConnection;
  if (node.liveness <= Liveness::kReconnecting) {
    node.reconnect_deadline = clock_.get_elapsed() + get_reconnect_timeout(context_.tuning, node);
    set_liveness(node, Liveness::kReconnecting);
  }
  schedule_check(node, 0s);
}

void Membership::end_sessions() {
  control::NodeCommand command;
  command.mutable_redirect();
  for (const auto& [connection_id, node] : sessions_) {
    context_.streams.send_command(connection_id, command);
  }
}

void Membership::expedite_inventory(Node& node) {
  expedite_session(node);
  inventory_pages_.start_step(node);
}

std::uint64_t Membership::request_refresh(Node& node, std::optional<VolumeId> volume_id) {
  control::NodeCommand command;
  command.mutable_refresh()->set_refresh_id(++refresh_count_);
  // A listing asks all nodes, which a new leader must still admit at its own rate.
  if (volume_id && volume_id != kEveryVolume) {
    expedite_inventory(node);
  }
  if (volume_id) {
    command.mutable_refresh()->set_volume_id(get_value(*volume_id));
  }
  context_.send_command(node, std::move(command));
  return refresh_count_;
}

Result<void> Membership::drain_node(const std::string& name, bool is_draining) {
  Node* node = state_.find_node_by_name(name);
  if (node == nullptr) {
    return make_unknown_node_error(name);
  }
  if (node->record.is_draining() != is_draining) {
    spdlog::info("node={} is {}", name, is_draining ? "draining" : "no longer draining");
    node->has_inherited_drain_state = false;
  }
  state_.update_node(*node, [&] { node->record.set_is_draining(is_draining); });
  return {};
}

Result<void> Membership::remove_node(const Incarnation& incarnation, std::uint64_t operation_id) {
  Node* node = state_.find_node(incarnation);
  if (node == nullptr || node->is_gone()) {
    return {};
  }
  const std::string name = node->get_name();
  if (node->liveness <= Liveness::kReconnecting && !node->volume_ids.empty()) {
    return make_error(ErrorCode::kBusy,
                      "node={} is up and has replica_count={}; run `ramvol node drain {}` first",
                      name, node->volume_ids.size(), name);
  }
  spdlog::warn("node={} incarnation={} is removed", name, node->incarnation);
  state_.update_node(*node, [&] {
    node->record.set_is_removed(true);
    node->record.set_removal_operation_id(operation_id);
    node->liveness = Liveness::kGone;
  });
  close_session(*node);
  return {};
}

}  // namespace ramvol
