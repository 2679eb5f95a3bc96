#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <map>
#include <utility>

#include "base/coverage.h"
#include "base/error.h"
#include "base/units.h"
#include "control/control_tuning.h"
#include "control/limits.h"
#include "control/request_class.h"
#include "control/supported_releases.h"
#include "controller/access/propagation.h"
#include "controller/access/request_access.h"
#include "controller/catalog/cache_publisher.h"
#include "controller/catalog/output_publisher.h"
#include "controller/catalog/volume_lifetime.h"
#include "controller/membership/replica_reports.h"
#include "controller/membership/volume_refresh.h"
#include "controller/repeated_change.h"
#include "wire/temporary_marker.h"

namespace ramvol {
namespace {

Duration get_timeout(const control::Request& request) {
  return std::clamp<Duration>(Duration(request.timeout_ns()), 0s, 1h);
}

// A creation waits only once for missing nodes, although it may first have waited at its gateway,
// behind other creations that needed them.
Duration get_remaining_timeout(const Membership& membership, const control::Request& request) {
  const bool is_creation =
      request.has_create_volume() || request.has_clone_volume() || request.has_create_output();
  const Duration wait_time =
      is_creation ? std::min(get_call_age(request), membership.get_shortage_time()) : 0s;
  if (wait_time == 0s) {
    return get_timeout(request);
  }
  return std::clamp<Duration>(
      ControlTuning::kMaxCreationTime + ControlTuning::kResponseMargin - wait_time, 0s,
      get_timeout(request));
}

// Even a known name is unsafe after a recovery: a deleted volume with that name may report first.
bool uses_names(const control::Request& request) {
  return request.has_create_volume() || request.has_clone_volume() ||
         request.has_find_volume_name() || request.has_inspect_volume_name() ||
         request.has_list_volumes_after() || request.has_delete_volume_id() ||
         request.has_update_volume() || request.has_publish_cache() || request.has_delete_cache() ||
         request.has_find_cache_key() || request.has_list_caches_after() ||
         request.has_create_tenant() || request.has_update_tenant() ||
         request.has_delete_tenant_id() || request.has_find_tenant_name() ||
         request.has_list_tenants_after() || request.has_create_token() ||
         request.has_list_tokens_after() || request.has_rotate_secret() ||
         request.has_create_output() || request.has_publish_output() ||
         request.has_mark_full_version();
}

// A node reports the first leader of a volume to a busy root only with its next heartbeat.
bool is_leader_expected(const ControllerContext& context, const Volume& volume) {
  return volume.find_leader() != nullptr || (context.is_busy() && !volume.is_stalled);
}

}  // namespace

Controller::Parts::Parts(ControllerContext& context, const control::ClusterView& view)
    : membership(context, view),
      lease(context),
      recovery(context, view),
      tombstones(context, membership),
      creator(context, membership),
      rebuilder(context),
      reconciler(context, creator, rebuilder),
      upgrader(context, membership),
      refresher(context, membership),
      summarizer(context, reconciler, rebuilder, upgrader),
      rotator(context),
      token_collector(context) {
  start_access_propagation(context);
  membership.report_observer = std::bind_front(&NameLease::handle_report, &lease);
  membership.registration_observer = [this](Node& node) {
    recovery.handle_registration(node);
    upgrader.handle_registration(node);
    rebuilder.retry_blocked_volumes();
  };
}

Controller::Controller(Runtime& runtime, ReplicaHost& host, const ControlTuning& tuning,
                       LeadershipId leadership_id, control::ClusterView view, Time lease_end_time,
                       ViewObserver view_observer)
    : host_(host),
      leadership_id_(leadership_id),
      initial_view_(std::move(view)),
      view_observer_(std::move(view_observer)),
      timers_(runtime),
      store_(host, get_root_volume_id(initial_view_.epoch()), leadership_id,
             [&runtime] { runtime.request_poll(); }),
      state_(store_, initial_view_.epoch(),
             initial_view_.cell_size() != 0 ? initial_view_.cell_size() : tuning.cell_size),
      context_{runtime, tuning, timers_, store_, state_},
      volume_requests_(context_, ControlTuning::kMinVolumeRequestWindow,
                       ControlTuning::kMaxActiveVolumeRequests),
      listing_requests_(context_, ControlTuning::kMaxActiveListings,
                        ControlTuning::kMaxActiveListings) {
  context_.lease_end_time = lease_end_time;
  context_.finish_request = [this](const RequestOrigin& origin) {
    listing_requests_.finish_request(origin);
    return volume_requests_.finish_request(origin);
  };
}

void Controller::load_next_records() {
  const Time deadline = context_.runtime.get_time() + ControlTuning::kLoadTimeSlice;
  bool has_all_records = false;
  do {
    has_all_records = state_.load_next_records();
  } while (!has_all_records && context_.runtime.get_time() < deadline);
  if (has_all_records) {
    state_.start_ttl_clock(context_.runtime.get_time());
    state_.randomize_sequence(context_.runtime.generate_random());
    apply_root_configuration(state_, decode_configuration(initial_view_.configuration()));
    state_.raise_feature_level(initial_view_.feature_level());
    parts_.emplace(context_, initial_view_).membership.view_observer = view_observer_;
    parts_->membership.envelope_handler =
        std::bind_front(&Controller::handle_session_envelope, this);
    parts_->membership.close_handler = std::bind_front(&Controller::handle_close, this);
    parts_->lease.update_grantors();
    spdlog::info("this node leads the root group in raft_term={}", initial_view_.raft_term());
  }
}

Time Controller::poll() {
  if (!is_loaded()) {
    load_next_records();
    context_.runtime.request_poll();
    return kNever;
  }
  parts_->membership.advance_clock();
  state_.advance_ttl_clock(context_.runtime.get_time());
  const bool has_handshakes = context_.runtime.has_handshake_backlog();
  context_.overload.record_backlog(
      has_handshakes || context_.open_requests.size() >= ControlTuning::kMinVolumeRequestWindow,
      context_.runtime.get_time());
  handshake_overload_.record_backlog(has_handshakes, context_.runtime.get_time());
  if (state_.get_node_counts().total_count >= context_.tuning.min_relayed_node_count) {
    context_.saturation.record_load(
        {.is_overloaded = context_.overload.is_overloaded(context_.runtime.get_time()),
         .has_unread_input = context_.runtime.has_unread_control_input(),
         .open_request_count = context_.open_requests.size()},
        context_.runtime.get_time());
  }
  context_.streams.set_leader_saturated(context_.is_saturated());
  report_own_load();
  transfer_volume_leaderships();
  adapt_to_load();
  if (context_.serves_names()) {
    delete_expired_caches(state_);
  }
  state_.get_key_deletions().erase_unwatched_records();
  parts_->rotator.advance_rotation();
  parts_->token_collector.collect_if_due();
  pending_answers_.answer_ready_requests();
  const auto reconcile_volumes = [this](WorkClass work_class) {
    parts_->reconciler.reconcile_dirty_volumes(
        work_class, context_.runtime.get_time() + ControlTuning::kTimeSlice);
  };
  reconcile_volumes(WorkClass::kForeground);
  // A job's deletion precedes the reconciler's, which its report of the retirement would cause.
  const bool has_due_requests = start_queued_requests(volume_requests_);
  reconcile_volumes(WorkClass::kBulk);
  start_queued_requests(listing_requests_);
  parts_->refresher.run_ready_functions(context_.runtime.get_time() + ControlTuning::kTimeSlice);
  parts_->lease.update_grantors();
  flush_changes(/*has_due_work=*/has_due_requests || state_.has_dirty_volumes() ||
                state_.has_changed_volumes());
  return context_.runtime.get_time() + Membership::kMaxClockStep / 2;
}

// Each log entry costs packets to the voters, and its commit one to each relay. So the time slices
// of a busy leader share an entry while they follow each other without a pause.
void Controller::flush_changes(bool has_due_work) {
  const Time now = context_.runtime.get_time();
  if (has_due_work) {
    context_.runtime.request_poll();
    batch_start_time_ = std::min(batch_start_time_, now);
    if (now - batch_start_time_ < ControlTuning::kInputIntervalsPerEntry * input_interval_) {
      return;
    }
  }
  batch_start_time_ = kNever;
  store_.flush();
  parts_->lease.advance_round();
}

// Each replica here costs as much as the root's part of ten jobs. A small cluster would fill
// unevenly without this node, and then refuse volumes that it has the space for.
void Controller::adapt_to_load() {
  const std::size_t node_count = state_.get_node_counts().connected_count;
  // A small cluster cannot run enough jobs to need long batches, and a flood would delay all
  // others.
  const Duration busy_interval = node_count < context_.tuning.min_relayed_node_count
                                     ? ControlTuning::kMinBusyInputInterval
                                     : context_.load.get_input_interval();
  const Duration interval = context_.is_busy() ? busy_interval : 0s;
  if (std::exchange(input_interval_, interval) != interval) {
    context_.runtime.set_control_input_interval(interval);
  }
  const Time now = context_.runtime.get_time();
  if (interval == 0s || now < next_avoidance_time_ ||
      node_count < ControlTuning::kMinLargeClusterNodeCount) {
    return;
  }
  next_avoidance_time_ = now + context_.tuning.heartbeat_interval;
  for (Node* node : find_own_nodes()) {
    node->slow_end_time =
        std::max(node->slow_end_time, now + 2 * context_.tuning.heartbeat_interval);
  }
}

void Controller::report_own_load() {
  constexpr Duration kReturnBurstTime = 20s;
  const Time now = context_.runtime.get_time();
  // Behind a bad link, this node would be slow before it has missed the reports of any other.
  if (parts_->rebuilder.is_mass_silence() && state_.get_node_counts().suspect_count > 0 &&
      host_.get_node_delay().upper_quartile < kMinSlowNodeDelay) {
    return_burst_end_time_ = now + kReturnBurstTime;
  }
  host_.set_root_load(now < return_burst_end_time_ ? RootLoad::kAfterSilence
                      : context_.is_saturated()    ? RootLoad::kSaturated
                                                   : RootLoad::kNormal);
}

std::vector<Node*> Controller::find_own_nodes() {
  return state_.find_nodes_by_address(decode_record<Address>(initial_view_.leader_address()));
}

// An attach to a volume that this node leads would wait behind the handshakes of all new jobs. And
// the replicas of a leader that cannot read all its input would take CPU time from the root.
void Controller::transfer_volume_leaderships() {
  constexpr Duration kTransferInterval = 500ms;
  const Time now = context_.runtime.get_time();
  const bool has_backlog =
      handshake_overload_.has_lasting_backlog(now) || context_.runtime.has_unread_control_input();
  if (!has_backlog || !context_.overload.is_overloaded(now) || now < next_transfer_time_) {
    return;
  }
  next_transfer_time_ = now + kTransferInterval;
  for (Node* node : find_own_nodes()) {
    node->backlog_end_time = node->slow_end_time = now + context_.tuning.slow_node_duration;
  }
  for (const VolumeId volume_id : host_.list_volumes()) {
    if (!is_root_volume(volume_id) && host_.get_leadership(volume_id)) {
      host_.transfer_leadership(volume_id, kNoReplica);
    }
  }
}

void Controller::resign() {
  host_.set_root_load(RootLoad::kNormal);
  context_.runtime.set_control_input_interval(0s);
  context_.streams.abandon_relays();
  control::Envelope envelope;
  envelope.mutable_response()->mutable_interrupted();
  for (const auto& [origin, principal] :
       std::map(context_.open_requests.begin(), context_.open_requests.end())) {
    context_.auditor.finish_request(origin, principal.claims, envelope.response());
    envelope.set_request_id(origin.request_id);
    context_.streams.send_envelope(origin.connection_id, envelope);
  }
  if (is_loaded()) {
    parts_->membership.end_sessions();
  }
}

void Controller::respond_as_leader(const RequestOrigin& origin, control::Response response) {
  context_.open_requests.try_emplace(origin);
  context_.respond(origin, std::move(response));
}

void Controller::handle_session_envelope(ConnectionId connection_id, control::Envelope& envelope) {
  context_.streams.receive_envelope(
      connection_id, envelope, [this](ConnectionId session_id, control::Envelope& next_envelope) {
        if (next_envelope.has_report()) {
          parts_->membership.handle_report(session_id, next_envelope.report());
        } else if (next_envelope.caller().caller_id() != 0) {
          handle_forwarded_request(session_id, next_envelope);
        }
      });
}

void Controller::handle_forwarded_request(ConnectionId session_id, control::Envelope& envelope) {
  const RequestOrigin origin{.connection_id = session_id,
                             .request_id = envelope.request_id(),
                             .caller_id = envelope.caller().caller_id()};
  if (envelope.request().has_probe()) {
    return respond_as_leader(origin, {});
  }
  handle_request(origin, forwarded_callers_.decode_caller(envelope.caller()),
                 std::move(*envelope.mutable_request()));
}

void Controller::handle_request(RequestOrigin origin, const Principal& principal,
                                control::Request request) {
  if (const Result<void> check = check_client_release(request); !check) {
    return respond_as_leader(origin, encode_error(check.error()));
  }
  bind_request_to_caller(state_, principal.claims, request);
  const std::optional<AttemptFence::Admission> admission = context_.fence.admit_request(request);
  if (!admission) {
    return refuse_attempt(origin);
  }
  origin.needs_lease = uses_names(request) || request.has_finalize_upgrade();
  context_.open_requests[origin] = principal;
  if (!origin.needs_lease || context_.serves_names()) {
    return dispatch_request({origin, std::move(request), *admission});
  }
  parts_->lease.expedite_grantors();
  const Duration timeout = get_timeout(request);
  pending_answers_.add_step(timeout, [=, this, deadline = context_.runtime.get_time() + timeout](
                                         bool is_overdue) mutable {
    if (context_.serves_names()) {
      request.set_timeout_ns((deadline - context_.runtime.get_time()).count());
      dispatch_request({origin, request, *admission});
      return true;
    }
    if (is_overdue) {
      context_.respond(origin, encode_error({ErrorCode::kNoQuorum, describe_name_refusal()}));
    }
    return is_overdue;
  });
}

std::string Controller::describe_name_refusal() const {
  return state_.serves_names() ? parts_->lease.describe_lapse()
                               : fmt::format(
                                     "the recovered root group waits up to {} for the old one's "
                                     "lease to end, and for "
                                     "the nodes to report their volumes; try again",
                                     format_duration(context_.tuning.dead_timeout));
}

void Controller::dispatch_request(RequestQueue::Entry entry) {
  switch (get_request_class(entry.request)) {
    case RequestClass::kVolume:
    case RequestClass::kJobEnd:
      return queue_request(volume_requests_, std::move(entry));
    case RequestClass::kListing:
      return queue_request(listing_requests_, std::move(entry));
    case RequestClass::kImmediate:
      return start_attempt(entry);
  }
}

void Controller::queue_request(RequestQueue& queue, RequestQueue::Entry entry) {
  // Credit bounds the requests of the gateways.
  if (entry.origin.caller_id != 0 || !queue.is_full(entry) ||
      context_.get_principal(entry.origin).has_cluster_secret()) {
    return queue.add_request(std::move(entry));
  }
  context_.auditor.start_request(entry.origin, entry.request, /*is_refused=*/true);
  context_.respond(entry.origin, encode_error(make_full_queue_error()));
}

// A client that still waits for this attempt reads the leader's clock again, and sends another.
void Controller::refuse_attempt(const RequestOrigin& origin) {
  mark_rare_branch("root.refuse_attempt");
  control::Response response;
  *response.mutable_redirect() = parts_->membership.get_view();
  context_.send_answer(origin, std::move(response));
}

// Unlike a refusal, this lets the client send its next attempt without a probe.
void Controller::defer_attempt(const RequestOrigin& origin) {
  mark_rare_branch("root.defer_attempt");
  control::Response response;
  response.mutable_deferred();
  *response.mutable_leader_clock() = context_.get_leader_status().clock();
  context_.send_answer(origin, std::move(response));
}

void Controller::handle_close(ConnectionId connection_id) {
  context_.streams.handle_close(connection_id);
  volume_requests_.remove_connection(connection_id);
  listing_requests_.remove_connection(connection_id);
  parts_->membership.handle_close(connection_id);
}

bool Controller::start_queued_requests(RequestQueue& queue) {
  // While the reconciler is behind, one request per poll lets it catch up.
  const Time deadline =
      context_.runtime.get_time() +
      (state_.has_dirty_volumes(WorkClass::kForeground) ? 0s : ControlTuning::kTimeSlice);
  while (const std::optional<RequestQueue::Entry> entry = queue.take_request()) {
    start_attempt(*entry);
    // An expired attempt takes no space in the window. Their retries would all arrive at once.
    const bool is_deferred = should_defer_attempt(*entry);
    if (context_.runtime.get_time() >= deadline || is_deferred) {
      context_.runtime.request_poll();
      return true;
    }
  }
  return false;
}

// The waiting requests of a direct client end with its connection. This leader does not see a
// gateway's client leave, nor lose its connection to a revocation.
bool Controller::may_start_attempt(const RequestQueue::Entry& entry) {
  if (entry.admission.is_superseded()) {
    return false;
  }
  return entry.origin.caller_id == 0 ||
         (context_.runtime.get_time() < entry.admission.deadline &&
          forwarded_callers_.is_credential_valid(context_.get_principal(entry.origin).claims));
}

bool Controller::should_defer_attempt(const RequestQueue::Entry& entry) const {
  return entry.origin.caller_id != 0 && context_.runtime.get_time() >= entry.admission.deadline &&
         context_.is_saturated();
}

void Controller::start_attempt(const RequestQueue::Entry& entry) {
  if (may_start_attempt(entry)) {
    start_request(entry.origin, entry.request, /*is_repeated=*/entry.admission.record_start());
  } else if (should_defer_attempt(entry)) {
    defer_attempt(entry.origin);
  } else {
    refuse_attempt(entry.origin);
  }
}

void Controller::start_request(const RequestOrigin& origin, const control::Request& request,
                               bool is_repeated) {
  const Claims& claims = context_.get_principal(origin).claims;
  const Result<void> authorization = authorize_request(state_, claims, request);
  context_.auditor.start_request(origin, request, /*is_refused=*/!authorization);
  if (!authorization) {
    return context_.respond_done(origin, authorization);
  }
  if (is_repeated) {
    const GroupTime now = context_.store.get_group_time();
    if (const Result<void> check = check_repeated_change(state_, request, now); !check) {
      return context_.respond_done(origin, check);
    }
  }
  Parts& parts = *parts_;
  const Duration timeout = get_remaining_timeout(parts.membership, request);
  const TenantId tenant_id{request.tenant_id()};
  switch (request.body_case()) {
    case control::Request::kLocateVolumeId:
      return respond_with_route(origin, find_active_volume(VolumeId{request.locate_volume_id()}));
    case control::Request::kFindVolumeName:
      return find_volume(origin, {tenant_id, request.find_volume_name()}, timeout);
    case control::Request::kCreateTenant:
    case control::Request::kUpdateTenant:
    case control::Request::kDeleteTenantId:
    case control::Request::kFindTenantName:
    case control::Request::kListTenantsAfter:
      return start_tenant_request(origin, request);
    case control::Request::kCreateVolume:
      return create_volume(origin, request.create_volume(), timeout);
    case control::Request::kCloneVolume:
    case control::Request::kUpdateVolume:
    case control::Request::kPublishCache:
    case control::Request::kDeleteCache:
    case control::Request::kFindCacheKey:
    case control::Request::kMarkFullVersion:
    case control::Request::kListCachesAfter:
      return start_clone_request(origin, request, timeout);
    case control::Request::kCreateOutput:
    case control::Request::kPublishOutput:
      return start_output_request(origin, request, timeout);
    case control::Request::kDeleteVolumeId:
      return delete_volume_by_id(origin, VolumeId{request.delete_volume_id()});
    case control::Request::kInspectVolumeName:
      return inspect_volume(origin, {tenant_id, request.inspect_volume_name()});
    case control::Request::kListVolumesAfter:
      return list_volumes(origin, {tenant_id, request.list_volumes_after()});
    case control::Request::kListNodes:
      return respond_after_refresh(origin, state_.list_nodes(), [&](auto& out) {
        *out.mutable_node_list() = parts.summarizer.list_nodes();
      });
    case control::Request::kListNodeCounters:
      return respond_after_refresh(origin, {}, [&](auto& out) {
        *out.mutable_node_list() = parts.summarizer.list_nodes(/*has_counters=*/true);
      });
    case control::Request::kGetStatus:
      return respond_after_refresh(origin, {}, [&](auto& out) {
        *out.mutable_status() = parts.summarizer.summarize_cluster(parts.membership.get_view());
        parts.recovery.describe_recovery(*out.mutable_status());
        parts.lease.describe_lease(*out.mutable_status());
      });
    case control::Request::kCreateToken:
    case control::Request::kListTokensAfter:
    case control::Request::kRevokeTokenId:
    case control::Request::kRotateSecret:
      return start_access_request(origin, request);
    case control::Request::kDrainNode:
      return context_.respond_done(origin,
                                   parts.membership.drain_node(request.drain_node().name(),
                                                               request.drain_node().is_draining()));
    case control::Request::kRemoveNodeName:
      return remove_node(origin, request.remove_node_name(), request.attempt().operation_id());
    case control::Request::kRemoveUnknownNodes:
      parts.recovery.remove_unknown_nodes();
      return context_.respond_done(origin, {});
    case control::Request::kReleaseNames:
      parts.recovery.release_names();
      return context_.respond_done(origin, {});
    case control::Request::kStartUpgrade:
      return context_.respond_done(origin, parts.upgrader.start_upgrade(request.start_upgrade()));
    case control::Request::kCancelUpgrade:
      parts.upgrader.cancel_upgrade();
      return context_.respond_done(origin, {});
    case control::Request::kGetFeatureLevel: {
      control::Response response;
      response.set_feature_level(state_.get_feature_level());
      return context_.respond(origin, std::move(response));
    }
    case control::Request::kFinalizeUpgrade:
      return parts.refresher.run_after_refresh(state_.list_nodes(), std::nullopt,
                                               [this, origin] { finalize_upgrade(origin); });
    default:
      return context_.respond_done(
          origin, make_error(ErrorCode::kInvalidArgument,
                             "the root leader runs version={}, which does not know this request",
                             RAMVOL_VERSION));
  }
}

// Clients can learn of the end of a ttl before its report arrives. One that accepts an existing
// volume learns of it in its attach.
void Controller::create_volume(const RequestOrigin& origin,
                               const control::CreateVolumeRequest& request, Duration timeout) {
  const QualifiedName name{
      TenantId{request.label().tenant_id()},
      is_output_request(request) ? request.label().output_name() : request.label().name()};
  if (state_.find_volume_by_name(name) == nullptr &&
      state_.list_unfenced_volume_ids(get_qualified_name(request.label())).empty()) {
    return parts_->creator.create_volume(origin, request, timeout);  // Without further copies.
  }
  const Time deadline = context_.runtime.get_time() + timeout;
  pending_answers_.add_step(
      timeout, [=, this, refresh = VolumeRefresh(parts_->membership)](bool is_overdue) mutable {
        Volume* volume = state_.find_volume_by_name(name);
        if (volume != nullptr && volume->phase == control::PHASE_ACTIVE &&
            volume->parameters.ttl > 0s && !request.accepts_existing() &&
            !request.replaces_output() && is_leader_expected(context_, *volume) && !is_overdue) {
          refresh.request_reports(*volume);
          if (volume->is_retired) {
            delete_expired_volume(state_, *volume);
          } else if (!refresh.has_committed_state(*volume)) {
            return false;
          }
        }
        run_after_name_fence(origin, get_qualified_name(request.label()),
                             std::max(deadline - context_.runtime.get_time(), Duration::zero()),
                             [=, this](Duration time_left) {
                               parts_->creator.create_volume(origin, request, time_left);
                             });
        return true;
      });
}

void Controller::find_volume(const RequestOrigin& origin, const QualifiedName& name,
                             Duration timeout) {
  run_after_name_fence(origin, name, timeout, [=, this](Duration /*time_left*/) {
    const Result<Volume*> volume = find_active_volume(name);
    if (volume && context_.get_principal(origin).claims.role != Role::kVolume) {
      mark_looked_up(state_, **volume);
    }
    respond_with_route(origin, volume);
  });
}

void Controller::delete_volume_by_id(const RequestOrigin& origin, VolumeId volume_id) {
  const Result<Volume*> volume = find_active_volume(volume_id);
  if (volume) {
    // Most deletions are those of jobs for their own volumes, which nobody else looks up.
    const bool is_job_volume = (*volume)->is_retired || is_generated_name((*volume)->get_name()) ||
                               (*volume)->parameters.ttl == kTemporaryVolumeTtl;
    delete_volume_on_request(state_, **volume);
    if (!is_job_volume) {
      context_.store.push_to_all_followers();
    }
  } else if (volume.error().code == ErrorCode::kNoQuorum && !state_.has_complete_inventory()) {
    return context_.respond(origin, encode_error(volume.error()));
  }
  respond_after_deletion(origin, volume_id);
}

Result<Volume*> Controller::find_active_volume(const QualifiedName& name) {
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(name.name));
  Volume* volume = state_.find_volume_by_name(name);
  if (volume == nullptr || volume->phase != control::PHASE_ACTIVE) {
    RAMVOL_RETURN_IF_ERROR(check_inherited_outputs(state_, name, context_.runtime.get_time()));
    return make_unknown_volume_error(state_, name.name);
  }
  return volume;
}

Result<Volume*> Controller::find_active_volume(VolumeId volume_id) {
  Volume* volume = state_.find_volume(volume_id);
  const bool is_of_this_epoch = get_value(volume_id) >> kRootEpochShift == state_.get_epoch();
  if (volume == nullptr && !is_of_this_epoch) {
    return make_error(ErrorCode::kNoQuorum,
                      "no node has reported volume_id={} since the root group was recovered",
                      volume_id);
  }
  if (volume == nullptr || volume->phase != control::PHASE_ACTIVE || volume->is_root()) {
    return make_error(ErrorCode::kNotFound, "volume_id={} was deleted", volume_id);
  }
  return volume;
}

void Controller::respond_with_route(const RequestOrigin& origin, const Result<Volume*>& volume) {
  if (volume) {
    control::Route route = context_.make_route(**volume);
    context_.respond_with_route(origin, std::move(route));
  } else {
    context_.respond(origin, encode_error(volume.error()));
  }
}

void Controller::inspect_volume(const RequestOrigin& origin, const QualifiedName& name) {
  std::vector<Node*> nodes;
  std::optional<VolumeId> volume_id;
  if (const auto volume = find_active_volume(name)) {
    volume_id = (*volume)->volume_id;
    std::ranges::transform((*volume)->replicas, std::back_inserter(nodes), &PlacedReplica::node);
  }
  parts_->refresher.run_after_refresh(nodes, volume_id, [this, origin, name] {
    const auto volume = find_active_volume(name);
    if (!volume) {
      context_.respond(origin, encode_error(volume.error()));
      return;
    }
    control::Response response;
    *response.mutable_volume() = parts_->summarizer.summarize_volume(**volume);
    context_.respond(origin, std::move(response));
  });
}

// Nodes report a change of usage only on request, which the first page makes.
void Controller::list_volumes(const RequestOrigin& origin, const QualifiedName& previous_name) {
  const auto nodes = previous_name.name.empty() ? state_.list_nodes() : std::vector<Node*>();
  parts_->refresher.run_after_refresh(nodes, kEveryVolume, [this, origin, previous_name] {
    control::Response response;
    *response.mutable_volume_page() =
        parts_->summarizer.list_volumes_after(context_.get_principal(origin).claims, previous_name);
    context_.respond(origin, std::move(response));
  });
}

// A recovery takes the feature level from the nodes' views. The round of grants follows the view on
// each session, so half of the grantors have stored the level before the answer leaves.
void Controller::finalize_upgrade(const RequestOrigin& origin) {
  const Result<control::Finalization> finalization = parts_->upgrader.finalize_upgrade();
  if (!finalization) {
    return context_.respond(origin, encode_error(finalization.error()));
  }
  for (Node* node : parts_->lease.list_grantors()) {
    parts_->membership.update_view(*node);
  }
  control::Response response;
  *response.mutable_finalization() = *finalization;
  store_.run_after_commit([=, this] { context_.respond(origin, response); });
}

// The name may pass to another node during the refresh.
void Controller::remove_node(const RequestOrigin& origin, const std::string& name,
                             std::uint64_t operation_id) {
  Node* node = state_.find_node_by_name(name);
  const bool is_repeated = std::ranges::any_of(state_.get_nodes(), [&](const auto& entry) {
    const control::NodeRecord& record = entry.second.record;
    return record.is_removed() && record.name() == name &&
           (node == nullptr ||
            (operation_id != 0 && record.removal_operation_id() == operation_id));
  });
  if (is_repeated || node == nullptr) {
    return context_.respond_done(origin,
                                 is_repeated ? Result<void>() : make_unknown_node_error(name));
  }
  parts_->refresher.run_after_refresh(
      {node}, std::nullopt, [this, origin, operation_id, incarnation = node->incarnation] {
        const Result<void> result = parts_->membership.remove_node(incarnation, operation_id);
        parts_->tombstones.send_tombstones();
        context_.respond_done(origin, result);
      });
}

void Controller::respond_after_refresh(const RequestOrigin& origin, const std::vector<Node*>& nodes,
                                       std::function<void(control::Response&)> fill_response) {
  parts_->refresher.run_after_refresh(nodes, std::nullopt,
                                      [this, origin, fill_response = std::move(fill_response)] {
                                        control::Response response;
                                        fill_response(response);
                                        context_.respond(origin, std::move(response));
                                      });
}

}  // namespace ramvol
