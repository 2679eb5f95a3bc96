#include "node_agent/root_session.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/feature_level.h"
#include "control/control_tuning.h"
#include "control/encoding.h"

namespace ramvol {
namespace {

constexpr int kMaxReplicasPerReport = 500;

control::NodeCacheTotals encode_cache_counters(const NodeCacheCounters& counters) {
  control::NodeCacheTotals message;
  message.set_hit_count(counters.hit_count);
  message.set_miss_count(counters.miss_count);
  message.set_client_bytes(counters.client_bytes);
  message.set_peer_bytes(counters.peer_bytes);
  message.set_received_owner_bytes(counters.received_owner_bytes);
  message.set_received_replica_bytes(counters.received_replica_bytes);
  message.set_evicted_bytes(counters.evicted_bytes);
  message.set_lost_chunk_count(counters.lost_chunk_count);
  message.set_bypass_count(counters.bypass_count);
  message.set_cached_bytes(counters.cached_bytes);
  return message;
}

control::NodeCounters encode_counters(const DataPlaneCounters& counters) {
  control::NodeCounters message;
  message.set_write_count(counters.write_count);
  message.set_write_bytes(counters.write_bytes);
  message.set_read_count(counters.read_count);
  message.set_read_bytes(counters.read_bytes);
  message.set_expired_count(counters.expired_count);
  message.set_election_count(counters.election_count);
  message.set_copied_bytes(counters.copied_bytes);
  message.set_corrupt_page_count(counters.corrupt_page_count);
  message.set_repaired_page_count(counters.repaired_page_count);
  message.set_lease_count(counters.lease_count);
  message.set_expired_lease_count(counters.expired_lease_count);
  message.set_revoked_lease_count(counters.revoked_lease_count);
  message.set_lease_notice_count(counters.lease_notice_count);
  message.set_lease_wait_seconds(counters.lease_wait_time.count());
  std::span<const std::uint64_t> counts = counters.write_latency.counts;
  while (!counts.empty() && counts.back() == 0) {
    counts = counts.first(counts.size() - 1);
  }
  message.mutable_write_latency_counts()->Add(counts.begin(), counts.end());
  message.set_write_latency_sum_seconds(counters.write_latency.sum.count());
  if (counters.node_cache != NodeCacheCounters{}) {
    *message.mutable_node_cache() = encode_cache_counters(counters.node_cache);
  }
  return message;
}

}  // namespace

RootSession::RootSession(Runtime& runtime, ReplicaHost& host, LocalState& local_state,
                         const NodeAgentOptions& options)
    : runtime_(runtime),
      host_(host),
      local_state_(local_state),
      options_(options),
      timers_(runtime),
      channel_(runtime),
      finder_(
          runtime, channel_,
          {.is_node = true,
           .handle_view = [this](const auto& view) { learn_view(view); },
           .handle_leader = [this](const Path& path,
                                   const auto& /*response*/) { handle_leader(path); },
           .should_skip_node = std::bind_front(&RootSession::is_awaiting_overloaded_leader, this)}),
      reporter_(host),
      marker_(runtime, host, options.is_anchor_late) {
  for (const Address& address : options.node.seed_addresses) {
    finder_.add_address(address);
  }
  if (!local_state_.get_rejection().empty()) {
    spdlog::error("this node is not in its cluster: {}", local_state_.get_rejection());
    access_table_.mark_outdated();
    schedule_leadership_transfers();
  }
  search_leader(generate_invitation_wait());
}

RootSession::~RootSession() { runtime_.close(connection_id_); }

void RootSession::learn_view(const control::ClusterView& view) {
  if (local_state_.learn_view(view)) {
    close_session();
    search_leader(0s);
  }
}

bool RootSession::should_accept_invitation(const control::ClusterView& view) {
  const control::ClusterView& own_view = local_state_.get_view();
  const bool is_better_leader =
      decode_record<Address>(view.leader_address()) == leader_path_.node_address
          ? is_session_broken()
          : !is_accepted_ || view.raft_term() > leader_term_;
  return (connection_id_ == kNoConnection || is_better_leader) &&
         local_state_.get_rejection().empty() && view.cluster_id() == own_view.cluster_id() &&
         view.epoch() == own_view.epoch();
}

void RootSession::accept_invitation(const control::ClusterView& view, ConnectionId offered_id) {
  open_session({decode_record<Address>(view.leader_address())}, offered_id);
}

bool RootSession::request_directory(std::uint32_t known_digest) {
  if (is_accepted_) {
    control::NodeReport report;
    report.set_directory_digest(known_digest);
    send_reports({}, std::move(report));
  }
  return is_accepted_;
}

void RootSession::search_leader(Duration delay) {
  timers_.reschedule(reconnect_timer_, delay, [this] {
    finder_.add_view(local_state_.get_view());
    if (local_state_.get_rejection().empty() && !finder_.get_addresses().empty()) {
      finder_.start_search();
      if (!timers_.is_pending(warning_timer_)) {
        warning_timer_ =
            timers_.schedule(ControlTuning::kWarningInterval, [this] { log_search_failure(); });
      }
    }
  });
}

void RootSession::expedite_search() {
  if (!is_awaiting_overloaded_leader(leader_path_.node_address)) {
    finder_.expedite_search();
  }
  search_leader(0s);
}

// A busy leader answers the deletion of a volume at once if it knows of its retirement.
void RootSession::send_request(const control::Envelope& envelope) {
  const VolumeId deleted_id{envelope.request().delete_volume_id()};
  if (const auto status = is_leader_busy() ? host_.get_status(deleted_id) : std::nullopt;
      status && status->is_retired) {
    reporter_.force_report(deleted_id);
    is_report_due_ = true;
    send_reports({});
  }
  stream_.send_envelope(envelope);
}

void RootSession::log_search_failure() {
  if (finder_.is_searching() &&
      finder_.get_search_duration() >= ControlTuning::kWarningInterval / 2) {
    log_warning("cannot reach the root leader: " + format_error(finder_.describe_failure()));
  }
  if (finder_.is_searching()) {
    warning_timer_ =
        timers_.schedule(ControlTuning::kWarningInterval, [this] { log_search_failure(); });
  }
}

void RootSession::log_warning(const std::string& message) {
  if (std::exchange(logged_warning_, message) != message) {
    spdlog::warn("{}", message);
  }
}

void RootSession::handle_leader(const Path& path) {
  // A leader that answers a probe may only be busy, and a new session would add to its load.
  if (connection_id_ == kNoConnection || path != leader_path_ || is_session_broken()) {
    open_session(path);
  } else {
    stall_time_ =
        std::min(stall_time_, runtime_.get_time() + ControlTuning::kLeaderConfirmationTimeout);
  }
}

bool RootSession::has_heard_of_overload() const {
  return is_leader_overloaded() ||
         runtime_.get_time() - ControlTuning::kLeaderStatusLifetime < finder_.get_overload_time();
}

// A probe would cost that leader a handshake, and wait in the same backlog as the session. The
// other voters tell of a successor.
bool RootSession::is_awaiting_overloaded_leader(const Address& address) const {
  return connection_id_ != kNoConnection && address == leader_path_.node_address &&
         may_be_in_backlog() && !is_session_broken();
}

// The leader's kernel has acknowledged everything, and the leader was overloaded not long ago.
bool RootSession::may_be_in_backlog() const {
  return !is_path_stalled_ && runtime_.get_time() - ControlTuning::kMaxOverloadSilence <
                                  std::max(overload_time_, finder_.get_overload_time());
}

bool RootSession::is_session_broken() const {
  const ControlTuning& tuning = options_.tuning;
  return unanswered_scan_count_ * tuning.scan_interval >
         (may_be_in_backlog() ? ControlTuning::kMaxOverloadSilence : 2 * tuning.suspect_timeout);
}

// The interval grows with the cluster, which bounds the leader's handshakes if many nodes probe it.
void RootSession::monitor_direct_path(const control::ClusterView& view) {
  const Configuration configuration = decode_configuration(view.configuration());
  for (const Member& member : configuration.get_members()) {
    if (member.address == leader_path_.node_address) {
      path_monitor_.start_probes(member.incarnation, member.address,
                                 std::max(options_.tuning.heartbeat_interval,
                                          options_.tuning.get_invitation_wait(view.node_count())));
    }
  }
}

void RootSession::open_session(const Path& path, ConnectionId offered_id) {
  close_session();
  finder_.stop_search();
  timers_.cancel(reconnect_timer_);
  if (!local_state_.get_rejection().empty()) {
    return;
  }
  leader_path_ = path;
  connection_id_ = offered_id != kNoConnection ? offered_id : open_path(runtime_, path, *this);
  stream_.reset_session(connection_id_);
  heartbeat_time_ = runtime_.get_time();
  unanswered_scan_count_ = 1;
  marker_.mark_segment(local_state_.get_view().feature_level());
  control::NodeReport report;
  *report.mutable_registration() = make_registration();
  send_previous_records(report.registration());
  reporter_.start_inventory(local_state_.get_epoch());
  send_reports({}, std::move(report));
  scan_timer_ = timers_.schedule(options_.tuning.scan_interval, [this] { run_scan(); });
}

// The leader accepts the session only after it has stored them, and then their replica is deleted.
void RootSession::send_previous_records(const control::Registration& registration) {
  constexpr std::size_t kMaxPartBytes = 64 * kKiB;
  std::vector<std::string> records =
      access_table_.encode_previous_records(local_state_.get_epoch());
  std::ranges::move(local_state_.read_previous_records(), std::back_inserter(records));
  for (auto record = records.begin(); record != records.end();) {
    control::Envelope envelope;
    control::NodeReport& part = *envelope.mutable_report();
    if (record == records.begin()) {
      *part.mutable_registration() = registration;
    }
    part.set_has_more(true);
    for (std::size_t part_bytes = 0; record != records.end() && part_bytes < kMaxPartBytes;
         ++record) {
      part_bytes += record->size();
      part.add_previous_records(std::move(*record));
    }
    stream_.send_envelope(envelope);
  }
}

void RootSession::close_session() {
  runtime_.close(std::exchange(connection_id_, kNoConnection));
  stream_.reset_session(kNoConnection);
  timers_.cancel(scan_timer_);
  timers_.cancel(prompt_timer_);
  path_monitor_.stop_probes();
  lease_request_time_ns_.reset();
  is_path_stalled_ = false;
  refresh_id_ = 0;
  busy_end_time_ = {};
  stall_time_ = kNever;
  if (std::exchange(is_accepted_, false)) {
    session_observer();
  }
}

control::Registration RootSession::make_registration() {
  const NodeInfo& node = options_.node;
  const SegmentUsage usage = host_.get_segment_usage();
  control::Registration registration;
  registration.set_cluster_id(local_state_.get_view().cluster_id());
  registration.set_epoch(local_state_.get_epoch());
  registration.set_incarnation(encode_record(node.incarnation));
  registration.set_name(node.name);
  registration.set_failure_domain(node.failure_domain);
  registration.set_address(encode_record(node.address));
  registration.set_generation(node.generation);
  registration.set_anchor_pid(node.anchor_pid);
  registration.set_daemon_pid(node.daemon_pid);
  registration.set_version(RAMVOL_VERSION);
  registration.set_daemon_path(node.daemon_path);
  registration.set_upgrade_id(node.last_upgrade.upgrade_id);
  registration.set_upgrade_failure(node.last_upgrade.failure);
  registration.set_pending_upgrade_id(pending_upgrade_id_);
  registration.set_segment_bytes(usage.segment_bytes);
  registration.set_capacity_bytes(usage.capacity_bytes);
  registration.set_max_replica_count(usage.max_replica_count);
  registration.set_max_feature_level(kMaxFeatureLevel);
  registration.set_segment_feature_level(usage.feature_level);
  registration.set_grantor_set_version(local_state_.get_grantor_set().version());
  local_state_.describe_previous_root(registration);
  return registration;
}

Duration RootSession::generate_invitation_wait() {
  const Duration wait = options_.tuning.get_invitation_wait(local_state_.get_view().node_count());
  return wait / 2 + generate_random_delay(runtime_, wait / 2);
}

void RootSession::handle_close(ConnectionId /*connection_id*/, CloseReason /*reason*/) {
  close_session();
  search_leader(generate_invitation_wait());
}

void RootSession::handle_frame(ConnectionId /*connection_id*/, const Frame& frame) {
  std::optional<control::Envelope> envelope = parse_envelope(frame);
  if (envelope && stream_.is_foreign(*envelope)) {
    foreign_envelope_observer(envelope->stream_id(), frame.body);
  } else if (envelope) {
    stream_.receive_envelope(*envelope);
  }
}

Duration RootSession::get_relay_batch_interval() const {
  const std::size_t node_count = local_state_.get_view().node_count();
  return ControlTuning::kRelayBatchInterval *
         static_cast<std::int64_t>(options_.tuning.get_relay_count(node_count));
}

void RootSession::update_relay() {
  const control::ClusterView& view = local_state_.get_view();
  if (!is_leader_busy() || view.node_count() < options_.tuning.min_relayed_node_count ||
      view.feature_level() < kSessionRelayFeatureLevel) {
    stream_.suspend_relay();
  } else if (stream_.may_start_relay()) {
    stream_.start_relay(view, options_.node.address);
  }
}

void RootSession::handle_envelope(control::Envelope& envelope) {
  stall_time_ = kNever;
  if (envelope.has_leader_status()) {
    busy_end_time_ = envelope.leader_status().is_busy()
                         ? runtime_.get_time() + ControlTuning::kLeaderStatusLifetime
                         : Time{};
    if (envelope.leader_status().is_saturated()) {
      overload_time_ = runtime_.get_time();
    }
  }
  if (envelope.has_command()) {
    const control::NodeCommand& command = envelope.command();
    // These answer a report. Other commands also arrive if only the path to the leader is broken.
    if (command.has_view() || command.body_case() == control::NodeCommand::BODY_NOT_SET) {
      unanswered_scan_count_ = 0;
      finder_.stop_search();
      timers_.cancel(reconnect_timer_);
    }
    execute_command(command);
  }
  if (is_accepted_) {
    answer_observer(envelope);
  }
}

void RootSession::execute_command(const control::NodeCommand& command) {
  switch (command.body_case()) {
    case control::NodeCommand::kView:
      if (!is_accepted_ && leader_path_.proxy_address) {
        monitor_direct_path(command.view());
      }
      leader_term_ = command.view().raft_term();
      if (!std::exchange(logged_warning_, {}).empty()) {
        spdlog::info("the root leader at {} has accepted this node", leader_path_.node_address);
      }
      local_state_.learn_leader_view(command.view());
      reporter_.shrinks_sealed_replicas =
          command.view().feature_level() >= kLocalShrinkFeatureLevel;
      if (!std::exchange(is_accepted_, true)) {
        session_observer();
      }
      return;
    case control::NodeCommand::kRedirect:
      local_state_.learn_view(command.redirect());
      close_session();
      return search_leader(generate_invitation_wait());
    case control::NodeCommand::kRejection:
      return handle_rejection(command.rejection());
    case control::NodeCommand::kCreateReplica:
      create_replica(command.create_replica());
      break;
    case control::NodeCommand::kDeleteReplica:
      delete_replica(command.delete_replica());
      break;
    case control::NodeCommand::kUpdateReplica:
      host_.update_replica(VolumeId{command.update_replica().volume_id()},
                           decode_record<VolumeParameters>(command.update_replica().parameters()));
      if (const std::string& label = command.update_replica().label();
          !label.empty() && label.size() <= kMaxReplicaLabelBytes) {
        host_.update_label(VolumeId{command.update_replica().volume_id()}, label);
      }
      reporter_.force_report(VolumeId{command.update_replica().volume_id()});
      break;
    case control::NodeCommand::kReconfigure: {
      const Configuration target = decode_configuration(command.reconfigure().configuration());
      return host_.reconfigure(VolumeId{command.reconfigure().volume_id()}, target.intent_id,
                               target.get_members());
    }
    case control::NodeCommand::kRefresh:
      refresh_id_ = command.refresh().refresh_id();
      if (command.refresh().has_volume_id()) {
        reporter_.force_report(VolumeId{command.refresh().volume_id()});
      } else {
        is_full_scan_due_ = true;
      }
      break;
    case control::NodeCommand::kUpgradeDaemon:
      if (command.upgrade_daemon().upgrade_id() != options_.node.last_upgrade.upgrade_id) {
        pending_upgrade_id_ = command.upgrade_daemon().upgrade_id();
        options_.request_upgrade(pending_upgrade_id_, command.upgrade_daemon().daemon_path());
      }
      return;
    case control::NodeCommand::kMarkFeatureLevel:
      marker_.mark_segment(command.mark_feature_level());
      break;
    case control::NodeCommand::kListReplicas: {
      control::NodeReport report;
      report.set_is_inventory_page(true);
      return send_reports(
          reporter_.collect_inventory(runtime_.get_time(), options_.tuning.inventory_page_replicas),
          std::move(report));
    }
    case control::NodeCommand::kStoreTombstones:
      return local_state_.store_tombstones(command.store_tombstones());
    case control::NodeCommand::kUpdateAccess:
      access_table_.apply_update(command.update_access());
      break;
    case control::NodeCommand::kRequestLease: {
      store_lease_request(command.request_lease());
      control::NodeReport report;
      add_lease_grant(report);
      return send_reports({}, std::move(report));
    }
    case control::NodeCommand::kNodeDirectory:
      return directory_observer(to_bytes(command.node_directory().entries()));
    case control::NodeCommand::kProbePeer:
      return probe_peer(command.probe_peer());
    case control::NodeCommand::BODY_NOT_SET:
      store_lease_request(command.lease_renewal());
      if (command.is_leader_overloaded()) {
        overload_time_ = runtime_.get_time();
      }
      return;
  }
  if (!command.is_deferred()) {
    is_report_due_ = true;
    schedule_prompt_report(0s);
  }
}

// A session ends when this node learns of a later epoch, so the request is from its own.
void RootSession::store_lease_request(const control::LeaseRequest& request) {
  local_state_.store_grantor_set(request.grantor_set());
  if (request.has_lease_end_time_ns()) {
    lease_end_time_ = Time(Duration(request.lease_end_time_ns()));
    lease_epoch_ = local_state_.get_epoch();
  }
  if (request.has_request_time_ns()) {
    lease_request_time_ns_ = request.request_time_ns();
  }
}

void RootSession::add_lease_grant(control::NodeReport& report) {
  if (const auto request_time_ns = std::exchange(lease_request_time_ns_, std::nullopt)) {
    control::LeaseGrant& grant = *report.mutable_lease_grant();
    grant.set_request_time_ns(*request_time_ns);
    grant.set_grantor_set_version(local_state_.get_grantor_set().version());
    grant.set_is_fenced(local_state_.is_fenced());
  }
}

void RootSession::handle_rejection(const control::Rejection& rejection) {
  close_session();
  if (rejection.is_permanent()) {
    local_state_.store_rejection(rejection.reason());
    spdlog::error("{}; stop this anchor, and start a new one to rejoin", rejection.reason());
    access_table_.mark_outdated();
    schedule_leadership_transfers();
    return;
  }
  marker_.mark_segment(rejection.feature_level());
  log_warning("the root leader refused this node for now: " + rejection.reason());
  search_leader(options_.tuning.heartbeat_interval);
}

// The root replaces a replica through its group's leader, which a rejected node must thus not be.
// Its replicas still vote, so that no group loses its majority before that.
void RootSession::schedule_leadership_transfers() {
  timers_.schedule(options_.tuning.scan_interval, [this] {
    for (const VolumeId volume_id : host_.list_volumes()) {
      if (host_.get_leadership(volume_id)) {
        host_.transfer_leadership(volume_id, kNoReplica);
      }
    }
    schedule_leadership_transfers();
  });
}

// A daemon that is too old for the cluster cannot follow its groups, so its answer does not count.
void RootSession::probe_peer(const control::ProbePeer& command) {
  control::Request request;
  request.mutable_probe();
  channel_.send_request(
      {decode_record<Address>(command.address())}, std::move(request),
      std::min(ControlTuning::kProbeTimeout, options_.tuning.dead_timeout / 8),
      [this, session_id = connection_id_, command](const RpcResult& result) {
        control::NodeReport report;
        control::PeerProbeResult& peer = *report.add_peer_results();
        peer.set_incarnation(command.incarnation());
        peer.set_was_refused(!result && result.error() == RpcFailure::kRefused);
        peer.set_has_answered(result && result->probe().incarnation() == command.incarnation() &&
                              result->probe().max_feature_level() >=
                                  local_state_.get_view().feature_level());
        if (session_id == connection_id_) {
          send_reports({}, std::move(report));
        }
      });
}

void RootSession::create_replica(const control::CreateReplica& command) {
  const VolumeId volume_id{command.volume_id()};
  reporter_.force_report(volume_id);
  if (command.command_sequence() <= host_.get_command_watermark()) {
    return;
  }
  const Result<void> result =
      host_.create_replica({.volume_id = volume_id,
                            .replica_id = ReplicaId{command.replica_id()},
                            .parameters = decode_record<VolumeParameters>(command.parameters()),
                            .configuration = decode_configuration(command.configuration()),
                            .initial_leader = ReplicaId{command.initial_leader()},
                            .label = command.label().substr(0, kMaxReplicaLabelBytes),
                            .layer_ids = decode_volume_ids(command.layer_ids()),
                            .initial_page = command.initial_page()},
                           command.command_sequence());
  if (!result) {
    spdlog::warn("cannot create a replica of volume_id={}: {}", volume_id,
                 format_error(result.error()));
    has_failed_creation_ = true;
    skip_command_sequence(command.command_sequence());
  }
}

void RootSession::delete_replica(const control::DeleteReplica& command) {
  // The watermark keeps a replica that was never created from being created later.
  skip_command_sequence(command.command_sequence());
  if (command.is_volume_deleted()) {
    local_state_.store_deletion(VolumeId{command.volume_id()});
  }
  host_.delete_replica(VolumeId{command.volume_id()}, ReplicaId{command.replica_id()});
  reporter_.force_report(VolumeId{command.volume_id()});
}

void RootSession::skip_command_sequence(std::uint64_t command_sequence) {
  if (command_sequence > host_.get_command_watermark()) {
    host_.advance_command_watermark(command_sequence);
  }
}

void RootSession::run_scan() {
  const ControlTuning& tuning = options_.tuning;
  const Time now = runtime_.get_time();
  scan_timer_ = timers_.schedule(tuning.scan_interval, [this] { run_scan(); });
  // Counting scans instead of time keeps a daemon that was paused from suspecting the leader.
  if (unanswered_scan_count_ > 0 &&
      ++unanswered_scan_count_ * tuning.scan_interval >
          tuning.suspect_timeout - tuning.heartbeat_interval &&
      !timers_.is_pending(reconnect_timer_)) {
    search_leader(generate_invitation_wait());
  }
  update_relay();
  control::NodeReport report;
  if (now - heartbeat_time_ >= tuning.heartbeat_interval) {
    heartbeat_time_ = now;
    unanswered_scan_count_ = std::max(unanswered_scan_count_, 1U);
    report.set_is_heartbeat(true);
    report.set_node_time_ns(now.time_since_epoch().count());
    report.set_median_delay_ms(host_.get_node_delay().median / 1ms);
    report.set_upper_quartile_delay_ms(host_.get_node_delay().upper_quartile / 1ms);
    add_lease_grant(report);
    *report.mutable_counters() = encode_counters(host_.get_counters());
  }
  reporter_.omits_routine_changes = is_leader_busy() && !report.is_heartbeat();
  is_path_stalled_ = runtime_.is_retransmitting(connection_id_);
  auto replicas = is_path_stalled_ ? ReplicaReporter::Reports()
                                   : reporter_.collect_changes(now, report.is_heartbeat());
  send_reports(std::move(replicas), std::move(report));
}

void RootSession::schedule_prompt_report(Duration delay) {
  timers_.reschedule(prompt_timer_, delay, [this] {
    const Time now = runtime_.get_time();
    reporter_.omits_routine_changes = is_leader_busy() && !is_full_scan_due_;
    send_reports(std::exchange(is_full_scan_due_, false) ? reporter_.collect_changes(now, false)
                 : is_path_stalled_                      ? ReplicaReporter::Reports()
                                                         : reporter_.collect_watched_changes(now));
  });
}

// The watermark proves the absence of every replica that it has passed and that was not reported,
// so each report includes the replicas of all commands so far.
void RootSession::send_reports(ReplicaReporter::Reports replicas, control::NodeReport report) {
  const bool is_due =
      std::exchange(is_report_due_, false) || !replicas.empty() || report.ByteSizeLong() != 0;
  if (is_due) {
    reporter_.collect_forced(runtime_.get_time(), replicas);
  }
  if (reporter_.has_watched_replicas() && !is_path_stalled_ && !timers_.is_pending(prompt_timer_)) {
    schedule_prompt_report(ControlTuning::kWatchInterval);
  }
  if (!is_due) {
    return;
  }
  control::Envelope envelope;
  control::NodeReport& part = *envelope.mutable_report() = std::move(report);
  for (control::ReplicaReport& replica : replicas) {
    if (part.replicas_size() == kMaxReplicasPerReport) {
      part.set_has_more(true);
      stream_.send_envelope(envelope);
      part.clear_registration();
      part.clear_replicas();
    }
    *part.add_replicas() = std::move(replica);
  }
  part.set_has_more(false);
  part.set_has_unlisted_replicas(reporter_.has_unlisted_replicas());
  part.set_command_watermark(host_.get_command_watermark());
  const SegmentUsage usage = host_.get_segment_usage();
  part.set_access_version(access_table_.store_and_get_version());
  part.set_used_bytes(usage.used_bytes);
  part.set_segment_feature_level(usage.feature_level);
  part.set_has_failed_creation(std::exchange(has_failed_creation_, false));
  part.set_refresh_id(is_full_scan_due_ ? 0 : refresh_id_);
  stream_.send_envelope(envelope);
}

}  // namespace ramvol
