#include "controller/catalog/volume_creator.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/coverage.h"
#include "base/error.h"
#include "base/units.h"
#include "control/control_tuning.h"
#include "control/limits.h"
#include "control/state_names.h"
#include "controller/access/request_access.h"
#include "controller/catalog/clone_source.h"
#include "controller/catalog/output_publisher.h"
#include "controller/catalog/root_space.h"
#include "controller/catalog/spared_versions.h"
#include "controller/catalog/tenant_quota.h"
#include "controller/catalog/volume_lifetime.h"
#include "controller/catalog/volume_parameters.h"
#include "controller/recovery/recovery_tracker.h"
#include "controller/state/volume_health.h"

namespace ramvol {
namespace {

constexpr Duration kPlanTime =
    1500ms;  // What a clone keeps of its time while it waits for a parent.

constexpr Duration kBusyReportDelay = 2s;  // What a busy root waits longer for a late replica.

bool has_observation(const PlacedReplica& replica) { return replica.observation.has_value(); }

bool has_failed_node(const PlacedReplica& replica) {
  return !replica.observation && !replica.node->is_available();
}

// These checks apply only to a new volume, and so neither to a retry nor to `accepts_existing`.
Result<void> check_new_volume(ClusterState& state, const control::CreateVolumeRequest& request,
                              Time now) {
  if (!has_random_name(request)) {
    RAMVOL_RETURN_IF_ERROR(validate_new_volume_name(request.label().name()));
    if (!state.frees_unknown_names()) {
      return make_unknown_volume_error(state, request.label().name());
    }
    RAMVOL_RETURN_IF_ERROR(
        check_inherited_outputs(state, get_qualified_name(request.label()), now));
  }
  if (!request.near_node().empty() && state.find_node_by_name(request.near_node()) == nullptr) {
    return make_unknown_node_error(request.near_node());
  }
  return check_root_space(state, "volumes");
}

// Of several nodes on the client's machine, returns the least reserved one that placements do not
// avoid. A busy root leader's node is otherwise the emptiest.
Node* find_near_node(ClusterState& state, const control::CreateVolumeRequest& request, Time now) {
  if (!request.near_node().empty()) {
    return state.find_node_by_name(request.near_node());
  }
  const auto get_rank = [now](const Node* node) {
    return std::pair(now < node->slow_end_time, node->reserved_bytes);
  };
  Node* near_node = nullptr;
  for (const std::string& encoded_address : request.near_addresses()) {
    for (Node* node : state.find_nodes_by_ip(decode_record<Address>(encoded_address).ip)) {
      if (node->is_available() && (near_node == nullptr || get_rank(node) < get_rank(near_node))) {
        near_node = node;
      }
    }
  }
  return near_node;
}

// A recovered root also adopts a volume whose creation has reached only some of its nodes.
Result<void> check_inherited_creation(const ControllerContext& context, const Volume& volume) {
  if (!context.state.is_from_earlier_epoch(volume.volume_id) || volume.lineage.has_served()) {
    return {};
  }
  const control::VolumeState state = assess_volume(volume, context.runtime.get_time());
  if (state < control::VOLUME_UNAVAILABLE) {
    return {};
  }
  return make_error(state == control::VOLUME_LOST ? ErrorCode::kLost : ErrorCode::kUnknownOutcome,
                    "the root group was lost during the creation of volume={}, which is {}; delete "
                    "it, and create it again",
                    volume.get_name(), get_state_name(state));
}

// Fails if an earlier attempt may have created a volume whose record is erased.
Result<void> check_retry(ClusterState& state, const control::CreateVolumeRequest& request) {
  const Volume* volume = state.find_volume_by_name(get_qualified_name(request.label()));
  if (!request.has_min_created_id() || has_random_name(request) ||
      VolumeId{request.min_created_id()} > state.get_max_forgotten_id() ||
      (volume != nullptr &&
       (request.accepts_existing() || volume->request_key == request.request_key()))) {
    return {};
  }
  mark_rare_branch("root.refuse_late_retry");
  return make_error(ErrorCode::kUnknownOutcome,
                    "an earlier attempt may have created volume={}, which was then deleted; the "
                    "root group no longer has the records of that time",
                    request.label().name());
}

}  // namespace

void VolumeCreator::create_volume(const RequestOrigin& origin,
                                  const control::CreateVolumeRequest& request, Duration timeout) {
  if (const Result<void> validation = validate_create_request(request); !validation) {
    context_.respond_done(origin, validation);
    return;
  }
  if (const Volume* volume =
          state_.find_deleted_volume(request.request_key(), get_qualified_name(request.label()))) {
    mark_rare_branch("root.answer_for_deleted_volume");
    control::Route route = context_.make_route(*volume);
    route.set_is_created(true);
    context_.respond_with_route(origin, std::move(route));
    return;
  }
  if (const Result<void> check = check_retry(state_, request); !check) {
    context_.respond_done(origin, check);
    return;
  }
  const Time now = context_.runtime.get_time();
  const Duration time_limit =
      std::min(std::max(timeout - ControlTuning::kResponseMargin, timeout / 2),
               ControlTuning::kMaxCreationTime);
  const QualifiedName name = get_qualified_name(request.label());
  Creation& creation = creations_.try_emplace(name, Creation{.plan_time = now}).first->second;
  creation.waiters.push_back(
      {origin, request, now + time_limit, now + std::min(kMaxShrinkWait, time_limit / 2)});
  advance_creation(name);
}

void VolumeCreator::advance_creation(const QualifiedName& name) {
  const auto entry =
      creations_.try_emplace(name, Creation{.plan_time = context_.runtime.get_time()}).first;
  Creation& creation = entry->second;
  const auto find_volume = [&] { return state_.find_volume_by_name(entry->first); };

  if (Volume* volume = find_volume(); volume && volume->phase == control::PHASE_CREATING) {
    check_plan(creation, *volume);
  }
  if (const Volume* volume = find_volume(); volume && volume->phase == control::PHASE_ACTIVE) {
    answer_waiters(creation, *volume);
  }
  while (find_volume() == nullptr && !creation.waiters.empty() && start_plan(creation)) {
  }
  expire_waiters(creation, entry->first);

  const Volume* volume = find_volume();
  if (creation.waiters.empty() && (volume == nullptr || volume->phase == control::PHASE_ACTIVE)) {
    creations_.erase(entry);
  } else if (volume == nullptr || std::ranges::any_of(volume->replicas, has_failed_node)) {
    creation.next_check_time = {};
  }
  schedule_retry();
}

void VolumeCreator::advance_all_creations() {
  const Time now = context_.runtime.get_time();
  clock_.advance(now);
  auto next = creations_.lower_bound(next_retry_name_);
  while (next != creations_.end() && context_.runtime.get_time() < now + kRetryTimeSlice) {
    if (const auto entry = next++; now >= entry->second.next_check_time) {
      advance_creation(QualifiedName(entry->first));
    }
  }
  next_retry_name_ = next != creations_.end() ? next->first : QualifiedName{};
  schedule_retry();
}

void VolumeCreator::schedule_retry() {
  if (!creations_.empty() && !context_.timers.is_pending(retry_timer_)) {
    retry_timer_ = context_.timers.schedule(kRetryInterval, [this] { advance_all_creations(); });
  }
}

void VolumeCreator::check_plan(Creation& creation, Volume& volume) {
  const Time now = context_.runtime.get_time();
  // Two replicas would not do: only this root could create the third, and a failover needs no root.
  if (std::ranges::all_of(volume.replicas, has_observation) &&
      std::ranges::none_of(volume.replicas, &PlacedReplica::is_destroyed)) {
    state_.update_volume(volume, [&] { volume.phase = control::PHASE_ACTIVE; });
    return;
  }
  clock_.advance(now);
  // Until one node has answered, the delay is more likely here than there. And where the first
  // answer is slow, so are the others.
  if (!creation.report_deadline && std::ranges::any_of(volume.replicas, has_observation)) {
    creation.report_deadline =
        clock_.get_elapsed() + context_.tuning.create_timeout + 2 * (now - creation.plan_time);
  }
  const bool is_overdue = creation.report_deadline &&
                          clock_.get_elapsed() >= creation.report_deadline &&
                          !context_.runtime.has_unread_control_input();
  for (const PlacedReplica& replica : volume.replicas) {
    // A new leader may not have invited a node yet, and gives each its own time to register.
    if (!replica.observation && is_overdue && replica.node->liveness != Liveness::kReconnecting) {
      replica.node->slow_end_time = now + context_.tuning.slow_node_duration;
      // A busy root is often late itself, and another plan would add to its load.
      if (!context_.is_busy() ||
          clock_.get_elapsed() >= *creation.report_deadline + kBusyReportDelay) {
        membership_.mark_suspect(*replica.node);
      }
    }
  }
  // Without an alternative, the plan waits for its node.
  const bool should_replace = std::ranges::any_of(volume.replicas, has_failed_node) &&
                              !creation.waiters.empty() &&
                              !choose_initial_nodes(creation.waiters.front().request).nodes.empty();
  if (should_replace || std::ranges::any_of(volume.replicas, &PlacedReplica::is_destroyed) ||
      (creation.waiters.empty() && now - creation.plan_time >= ControlTuning::kMaxCreationTime)) {
    mark_rare_branch("root.abort_creation");
    delete_volume(state_, volume);
  }
}

PlacementRequest VolumeCreator::make_placement_request(
    const control::CreateVolumeRequest& request) {
  PlacementRequest placement =
      context_.make_placement_request(decode_record<VolumeParameters>(request.parameters()));
  placement.node_count = kReplicaCount;
  if (Node* node = find_near_node(state_, request, placement.now);
      node && placement.now >= node->backlog_end_time) {
    placement.near_node = node;
  }
  return placement;
}

Placement VolumeCreator::choose_initial_nodes(const control::CreateVolumeRequest& request) {
  return choose_nodes(state_.get_topology(), make_placement_request(request));
}

bool VolumeCreator::start_plan(Creation& creation) {
  Waiter& waiter = creation.waiters.front();
  const Time now = context_.runtime.get_time();
  const auto lineage = is_output_request(waiter.request)
                           ? prepare_output(state_, waiter.request, now)
                           : resolve_clone_source(state_, waiter.request,
                                                  {.now = now,
                                                   .is_warming_up = membership_.is_warming_up(),
                                                   .may_wait = now + kPlanTime < waiter.deadline});
  Result<void> refusal;
  if (!lineage) {
    refusal = tl::unexpected(lineage.error());
  } else if (!*lineage) {
    // A new leader of a large fleet gets the inventories over seconds.
    for (Node* node : find_nodes_of_sources(state_, waiter.request)) {
      if (node->liveness == Liveness::kReconnecting) {
        membership_.expedite_inventory(*node);
      }
    }
    context_.unplaced_requests.insert(waiter.origin);
    return false;
  } else if (const Result<void> check = check_new_volume(state_, waiter.request, now); !check) {
    refusal = check;
  } else {
    refusal = place_with_fewest_evictions(creation, **lineage);
    if (refusal) {
      return false;
    }
  }
  context_.respond_done(waiter.origin, refusal);
  creation.waiters.erase(creation.waiters.begin());
  return true;
}

Result<void> VolumeCreator::place_with_fewest_evictions(Creation& creation,
                                                        const control::Lineage& lineage) {
  Waiter& waiter = creation.waiters.front();
  const auto lacks_space = [](const Result<void>& result) {
    return !result && result.error().code == ErrorCode::kNoSpace;
  };
  const std::vector<VolumeId> named_ids = list_named_versions(state_, waiter.request);
  Result<void> result = place_volume(creation, lineage, named_ids);
  if (!lacks_space(result) || named_ids.empty() || waiter.request.forbids_evictions() ||
      must_spare_versions(context_.get_principal(waiter.origin).claims, waiter.request)) {
    return result;
  }
  result = place_volume(creation, lineage, {});
  // No plan evicts the new clone's own layers. If only those are in the way, every job with that
  // key would fail, so this one evicts them and starts empty.
  if (lacks_space(result) && lineage.has_restored_key_index()) {
    waiter.lacks_space_for_version = true;
    return place_volume(creation, make_empty_lineage(waiter.request, lineage.skipped_key_bits()),
                        {});
  }
  return result;
}

// A layer that was just sealed still counts with its whole size, until all its replicas have
// reported. It cannot grow, so the clone may already use the rest of that.
std::uint64_t VolumeCreator::compute_added_quota_bytes(const VolumeParameters& parameters,
                                                       const std::vector<VolumeId>& layer_ids) {
  std::uint64_t quota_bytes = get_quota_bytes(parameters);
  for (const VolumeId layer_id : layer_ids) {
    Volume* layer = state_.find_volume(layer_id);
    if (layer != nullptr && layer->is_sealed && layer->parameters.sealed_page_count == 0) {
      reconcile_parameters(context_, *layer);  // The placement then expects its nodes' space too.
      const std::uint64_t counted_bytes = get_quota_bytes(layer->parameters);
      const std::uint64_t unused_bytes =
          counted_bytes - std::min(counted_bytes, get_final_quota_bytes(*layer));
      quota_bytes -= std::min(quota_bytes, unused_bytes);
    }
  }
  return quota_bytes;
}

Result<void> VolumeCreator::place_volume(Creation& creation, const control::Lineage& lineage,
                                         std::vector<VolumeId> spared_ids) {
  const Waiter& waiter = creation.waiters.front();
  const QualifiedName name = get_qualified_name(waiter.request.label());
  const std::vector<VolumeId> layer_ids = decode_volume_ids(lineage.layer_ids());
  const std::uint64_t quota_bytes = compute_added_quota_bytes(
      decode_record<VolumeParameters>(waiter.request.parameters()), layer_ids);
  spared_ids.insert(spared_ids.end(), layer_ids.begin(), layer_ids.end());
  EvictionPlan evictions(state_, std::move(spared_ids));
  if (waiter.request.source().job_kind() == control::JOB_EXPORT ||
      waiter.request.forbids_evictions()) {
    evictions.forbid_evictions();
  }
  const Time now = context_.runtime.get_time();
  const bool may_await_shrink = now < waiter.shrink_deadline ||
                                (membership_.is_warming_up() && now + kPlanTime < waiter.deadline);
  const Result<QuotaDecision> quota = plan_quota(state_,
                                                 {.volume = name,
                                                  .added_bytes = quota_bytes,
                                                  .adds_volume = true,
                                                  .may_wait = may_await_shrink},
                                                 evictions);
  RAMVOL_RETURN_IF_ERROR(quota);
  if (*quota == QuotaDecision::kPending) {
    evictions.evict_keys();
  } else {
    const PlacementRequest request = make_placement_request(waiter.request);
    const Placement placement = choose_nodes(state_.get_topology(), request);
    if (!placement.nodes.empty()) {
      evictions.evict_keys();
      context_.reclaimer.release_claim(name);
      add_plan(creation, placement.nodes, lineage);
      return {};
    }
    const bool is_reclaiming = context_.reclaimer.reclaim_space(
        make_replica_request(state_, name, quota_bytes, request), evictions);
    const NodeCounts& counts = state_.get_node_counts();
    const bool may_nodes_return =
        counts.connected_count < kReplicaCount && counts.eligible_count >= kReplicaCount;
    if (!is_reclaiming && !placement.should_wait && !may_nodes_return &&
        !membership_.is_warming_up()) {
      return tl::unexpected(describe_placement_failure(waiter.request));
    }
  }
  for (const Waiter& blocked_waiter : creation.waiters) {
    context_.unplaced_requests.insert(blocked_waiter.origin);
  }
  return {};
}

void VolumeCreator::add_plan(Creation& creation, const std::vector<Node*>& nodes,
                             const control::Lineage& lineage) {
  const control::CreateVolumeRequest& request = creation.waiters.front().request;
  const std::uint64_t sequence = state_.allocate_sequence();
  Volume volume{.volume_id = VolumeId{sequence},
                .parameters = decode_record<VolumeParameters>(request.parameters()),
                .request_key = request.request_key().substr(0, sizeof(std::uint64_t)),
                .phase = control::PHASE_CREATING,
                .intent_id = sequence,
                .configuration_version = 1,
                .configuration_intent_id = sequence,
                .lineage = lineage};
  volume.label.set_name(request.label().name());
  volume.label.set_tenant_id(request.label().tenant_id());
  volume.label.set_creator_id(request.label().creator_id());
  volume.label.set_output_name(request.label().output_name());
  volume.label.set_possibly_incomplete(request.label().possibly_incomplete());

  // The first replica leads term 1.
  std::vector<Node*> ordered_nodes = nodes;
  const Time now = context_.runtime.get_time();
  const Node* near_node = find_near_node(state_, request, now);
  std::ranges::sort(ordered_nodes, {}, [&](const Node* node) {
    return std::tuple(now < node->backlog_end_time, node != near_node, node->leader_count);
  });
  for (Node* node : ordered_nodes) {
    volume.replicas.push_back({.node = node,
                               .replica_id = ReplicaId{volume.next_replica_id++},
                               .command_sequence = sequence,
                               .member_flags = Member::kVoter | Member::kTarget});
  }
  volume.leader_hint = volume.replicas.front().replica_id;

  const Volume& added = state_.add_volume(std::move(volume));
  for (const PlacedReplica& replica : added.replicas | std::views::reverse) {
    context_.send_creation(added, replica);
  }
  creation.plan_time = now;
  creation.next_check_time = now + context_.tuning.create_timeout;
  creation.report_deadline.reset();
}

void VolumeCreator::answer_waiters(Creation& creation, const Volume& volume) {
  for (const Waiter& waiter : std::exchange(creation.waiters, {})) {
    // A token needs no pattern for the random name of its clone, so it must get no other volume.
    // A retry can have another credential than its first attempt, as during a rotation.
    const bool may_write = can_access_volume(state_, context_.get_principal(waiter.origin).claims,
                                             Action::kWrite, volume);
    const bool is_created = may_write && waiter.request.request_key() == volume.request_key;
    const bool accepts_existing = may_write && waiter.request.accepts_existing();
    if (const Result<void> check =
            is_created ? check_inherited_creation(context_, volume) : Result<void>();
        !check) {
      context_.respond_done(waiter.origin, check);
    } else if (is_created || accepts_existing) {
      control::Route route = context_.make_route(volume);
      route.set_is_created(is_created);
      describe_restoration(state_, waiter.request.source(), volume, context_.runtime.get_time(),
                           route);
      if (waiter.lacks_space_for_version && !route.has_restored_key()) {
        route.add_warnings(fmt::format(
            "cache key={} starts empty, because the cluster or the tenant's quota has no space for "
            "a clone beside its version, which may have been evicted",
            get_first_key(waiter.request.source())));
      }
      context_.respond_with_route(waiter.origin, std::move(route));
    } else {
      context_.respond_done(waiter.origin,
                            make_error(ErrorCode::kAlreadyExists,
                                       "volume={} exists; choose another name, or delete it first",
                                       volume.get_name()));
    }
  }
}

void VolumeCreator::expire_waiters(Creation& creation, const QualifiedName& name) {
  const Time now = context_.runtime.get_time();
  std::erase_if(creation.waiters, [&](const Waiter& waiter) {
    if (now < waiter.deadline) {
      return false;
    }
    Volume* volume = state_.find_volume_by_name(name);
    if (volume != nullptr && std::ranges::none_of(volume->replicas, has_failed_node) &&
        now < waiter.deadline + ControlTuning::kMaxSlowCreationTime) {
      return false;
    }
    if (volume == nullptr) {
      context_.respond(waiter.origin, encode_error(describe_placement_failure(waiter.request)));
      return true;
    }
    std::vector<std::string> node_names;
    for (const PlacedReplica& replica : volume->replicas) {
      if (!replica.observation) {
        node_names.push_back(replica.node->get_name());
      }
    }
    if (volume->request_key == waiter.request.request_key()) {
      delete_volume(state_, *volume);
    }
    context_.respond_done(waiter.origin,
                          make_error(ErrorCode::kNoQuorum,
                                     "volume={} was not created, because {} did not answer and no "
                                     "other node can take its place; see `ramvol node list`",
                                     name.name, fmt::join(node_names, ", ")));
    return true;
  });
}

Error VolumeCreator::describe_placement_failure(const control::CreateVolumeRequest& request) {
  const auto parameters = decode_record<VolumeParameters>(request.parameters());
  std::size_t usable_count = 0;
  std::map<std::string, std::uint64_t> free_bytes_by_domain;
  for (const Node* node : state_.get_topology().nodes) {
    if (node->is_connected() && node->is_eligible()) {
      ++usable_count;
      const std::uint64_t limit_bytes = get_limit_bytes(*node, SpaceLimit::kNewVolume);
      std::uint64_t& free_bytes = free_bytes_by_domain[node->get_domain()];
      free_bytes = std::max(free_bytes, limit_bytes - std::min(limit_bytes, node->reserved_bytes));
    }
  }
  if (usable_count < kReplicaCount) {
    return {ErrorCode::kNoQuorum,
            fmt::format("volume={} needs {} nodes that are up and not draining, but there are {}; "
                        "see `ramvol node list`",
                        request.label().name(), kReplicaCount, usable_count)};
  }
  const auto values = std::views::values(free_bytes_by_domain);
  std::vector<std::uint64_t> free_bytes(values.begin(), values.end());
  std::ranges::sort(free_bytes, std::greater());
  free_bytes.resize(std::min(free_bytes.size(), kReplicaCount));
  std::vector<std::string> free_sizes;
  std::ranges::transform(free_bytes, std::back_inserter(free_sizes), format_size);
  return {
      ErrorCode::kNoSpace,
      fmt::format("volume={} size={} needs a free replica slot and {} on {} nodes in {} failure "
                  "domains, and the emptiest nodes of different domains have {} left below 90% "
                  "of their segments; use a smaller --size, delete volumes or add nodes",
                  request.label().name(), format_size(parameters.size_bytes),
                  format_size(get_reservation_bytes(parameters.size_bytes)), kReplicaCount,
                  state_.get_required_domain_count(), fmt::join(free_sizes, ", "))};
}

}  // namespace ramvol
