#include "sim/cluster/simulated_cluster.h"

#include <cstdlib>

#include "base/error.h"
#include "sim/check/history_checker.h"

namespace ramvol::sim {
namespace {

// Gives every scenario another execution, which shows whether it passes only by chance.
std::uint64_t get_seed_offset() {
  const char* value = std::getenv("RAMVOL_SIM_SEED_OFFSET");
  return value != nullptr ? std::stoull(value) : 0;
}

}  // namespace

TraceLevel get_default_trace_level() {
  const char* value = std::getenv("RAMVOL_SIM_TRACE");
  if (value == nullptr) {
    return TraceLevel::kNone;
  }
  return std::string_view(value) == "2" ? TraceLevel::kFrames : TraceLevel::kEvents;
}

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : options_(options),
      random_(options.seed + get_seed_offset()),
      scheduler_(options.trace_level),
      network_(scheduler_, random_.create_child(), options.network) {
  network_.set_frame_observer(std::bind_front(&ReplicaChecker::check_frame, &replica_checker_));
  while (nodes_.size() < options_.node_count) {
    SimulatedNode& node = add_node();
    if (options_.max_start_delay > 0s) {
      node.pause_host();
      scheduler_.schedule_after(Duration(random_.draw_integer(0, options_.max_start_delay.count())),
                                [&node] { node.resume_host(); });
    }
  }
  advance_time(options_.max_start_delay + 1ms);
  if (options_.has_root) {
    init_cluster();
  }
}

SimulatedCluster::~SimulatedCluster() {
  network_.shut_down();
  std::ranges::for_each(nodes_, &SimulatedNode::stop_daemon);
  scheduler_.clear_events();
}

void SimulatedCluster::advance_time(Duration duration) {
  scheduler_.run_until([] { return false; }, duration);
}

bool SimulatedCluster::wait_until(const std::function<bool()>& condition, Duration timeout) {
  return scheduler_.run_until(condition, timeout);
}

bool SimulatedCluster::poll_until(const std::function<bool()>& condition, Duration timeout,
                                  Duration interval) {
  for (const SimulatedTime deadline = get_time() + timeout; !condition();) {
    if (get_time() >= deadline) {
      return false;
    }
    advance_time(std::min(interval, deadline - get_time()));
  }
  return true;
}

SimulatedNode& SimulatedCluster::add_node() {
  const std::size_t domain_count = options_.failure_domain_count;
  const std::size_t domain_index = domain_count == 0 ? nodes_.size() : nodes_.size() % domain_count;
  SimulatedNode& node = nodes_.emplace_back(
      network_, fmt::format("node-{}", nodes_.size()),
      NodeOptions{.segment_bytes = options_.segment_bytes,
                  .tuning = options_.tuning,
                  .node_cache = options_.node_cache,
                  .control_tuning =
                      options_.has_root ? std::optional(options_.control_tuning) : std::nullopt,
                  .feature_level = options_.feature_level,
                  .failure_domain = fmt::format("rack-{}", domain_index),
                  .get_seed_addresses = [this] { return get_seed_addresses(); },
                  .restart_delay = options_.restart_delay,
                  .after_step =
                      [this](auto& node) {
                        if (options_.checks_every_step) {
                          replica_checker_.check_statuses(node);
                        }
                      }});
  draw_clock_rate(node);
  return node;
}

SimulatedClient& SimulatedCluster::add_client(ClientOptions options) {
  if (options_.has_root && options.root_client.seed_addresses.empty()) {
    options.root_client.seed_addresses = get_seed_addresses();
  }
  if (options.colocated_node != nullptr) {
    options.root_client.local_node_addresses = {options.colocated_node->get_address()};
  }
  options.secret = options.secret.value_or(secret_);
  options.root_client.max_initial_feature_level = options_.feature_level;
  SimulatedClient& client = clients_.emplace_back(
      network_, fmt::format("client-{}", clients_.size()), volumes_, std::move(options));
  draw_clock_rate(client);
  return client;
}

void SimulatedCluster::set_secret(const Key& secret) {
  secret_ = secret;
  operator_client_ = nullptr;
  for (SimulatedNode& node : nodes_) {
    node.set_next_anchor_secret(secret);
  }
}

void SimulatedCluster::raise_feature_level() {
  options_.feature_level = kMaxFeatureLevel;
  std::ranges::for_each(nodes_, &SimulatedNode::raise_feature_level);
}

SimulatedClient& SimulatedCluster::get_operator_client() {
  if (operator_client_ == nullptr) {
    operator_client_ = &add_client();
  }
  return *operator_client_;
}

SimulatedClient& SimulatedCluster::get_tenant_client(const std::string& tenant_name) {
  SimulatedClient*& client = tenant_clients_[tenant_name];
  if (client == nullptr) {
    client = &add_client({.root_client = {.tenant_name = tenant_name}});
  }
  return *client;
}

Result<VolumeId> SimulatedCluster::create_volume(const VolumeOptions& options) {
  if (options_.has_root) {
    return create_volume_through_root(options);
  }
  const VolumeId volume_id{volumes_.size() + 1};
  ReplicaSpec spec{.volume_id = volume_id,
                   .parameters = {options.size_bytes, options.ttl, options.kind},
                   .configuration = {.version = 1},
                   .initial_leader = ReplicaId{1}};
  for (const std::size_t node_index : options.node_indexes) {
    spec.replica_id = get_next(spec.replica_id);
    spec.configuration.add_member({.incarnation = get_node(node_index).get_incarnation(),
                                   .address = get_node(node_index).get_address(),
                                   .flags = Member::kVoter | Member::kTarget,
                                   .replica_id = spec.replica_id});
  }
  register_volume(volumes_, {volume_id, fmt::format("volume-{}", volume_id), spec.parameters,
                             spec.configuration, spec.initial_leader});
  for (const Member& member : spec.configuration.get_members()) {
    spec.replica_id = member.replica_id;
    RAMVOL_RETURN_IF_ERROR(create_replica(*find_node(member), spec));
  }
  return volume_id;
}

Result<Member> SimulatedCluster::create_joining_replica(VolumeId volume_id, SimulatedNode& node) {
  last_joining_replica_id_ = get_next(last_joining_replica_id_);
  RAMVOL_RETURN_IF_ERROR(
      create_replica(node, {.volume_id = volume_id,
                            .replica_id = last_joining_replica_id_,
                            .parameters = volumes_.at(volume_id).route.parameters}));
  return Member{.incarnation = node.get_incarnation(),
                .address = node.get_address(),
                .replica_id = last_joining_replica_id_};
}

Result<Attachment> SimulatedCluster::attach_writer(VolumeId volume_id, Duration busy_timeout,
                                                   ClientOptions options) {
  return add_client(std::move(options))
      .start_attach(volume_id, /*is_writer=*/true, busy_timeout)
      .wait_for_result();
}

Result<Attachment> SimulatedCluster::attach_reader(VolumeId volume_id) {
  return add_client().start_attach(volume_id, /*is_writer=*/false).wait_for_result();
}

SimulatedNode* SimulatedCluster::find_leader(VolumeId volume_id) {
  SimulatedNode* leader = nullptr;
  RaftTerm leader_term{};
  for (SimulatedNode& node : nodes_) {
    const auto status = node.get_status(volume_id);
    if (status && status->is_serving && status->raft_term > leader_term && !node.is_paused()) {
      leader = &node;
      leader_term = status->raft_term;
    }
  }
  return leader;
}

SimulatedNode& SimulatedCluster::get_leader(VolumeId volume_id) {
  if (!wait_until([&] { return find_leader(volume_id) != nullptr; })) {
    scheduler_.report_violation("volume_id={} has had no leader for 10 s", volume_id);
  }
  return *find_leader(volume_id);
}

std::vector<SimulatedNode*> SimulatedCluster::get_followers(VolumeId volume_id) {
  const SimulatedNode& leader = get_leader(volume_id);
  const Configuration configuration = leader.get_status(volume_id)->configuration;
  std::vector<SimulatedNode*> followers;
  for (const Member& member : configuration.get_members()) {
    if (SimulatedNode* node = find_node(member); node != nullptr && node != &leader) {
      followers.push_back(node);
    }
  }
  return followers;
}

RaftTerm SimulatedCluster::get_raft_term(VolumeId volume_id) {
  RaftTerm term{};
  for (const SimulatedNode& node : nodes_) {
    term = std::max(term, node.get_status(volume_id).value_or(ReplicaStatus{}).raft_term);
  }
  return term;
}

bool SimulatedCluster::is_member_lost(VolumeId volume_id, const Member& member) {
  return find_node(member) == nullptr || replica_checker_.is_corrupt(volume_id, member.replica_id);
}

std::size_t SimulatedCluster::count_lost_members(VolumeId volume_id) {
  return std::ranges::count_if(
      get_configuration(volume_id).get_members(),
      [&](const Member& member) { return is_member_lost(volume_id, member); });
}

std::size_t SimulatedCluster::count_lost_root_members() {
  std::size_t lost_count = 0;
  for (const VolumeId volume_id : list_groups()) {
    lost_count = is_root_volume(volume_id) ? count_lost_members(volume_id) : lost_count;
  }
  return lost_count;
}

bool SimulatedCluster::has_lost_root() {
  return std::ranges::count_if(list_groups(), is_root_volume) > 1 || count_lost_root_members() > 1;
}

SimulatedNode* SimulatedCluster::find_node(const Member& member) {
  const auto node = std::ranges::find(nodes_, member.incarnation, &SimulatedNode::get_incarnation);
  return node != nodes_.end() && node->has_anchor() ? &*node : nullptr;
}

bool SimulatedCluster::is_converged(VolumeId volume_id) {
  std::optional<LogIndex> applied_index;
  for (const Member& member : get_configuration(volume_id).get_members()) {
    const SimulatedNode* node = find_node(member);
    if (node == nullptr) {
      continue;
    }
    const auto status = node->get_status(volume_id);
    if (!status || !status->is_complete) {
      return false;
    }
    const LogIndex index = node->get_data_plane()->get_usage(volume_id)->applied_index;
    if (applied_index.value_or(index) != index) {
      return false;
    }
    applied_index = index;
  }
  return true;
}

void SimulatedCluster::check_replicas() {
  for (SimulatedNode& node : nodes_) {
    if (!node.is_paused() && node.get_data_plane() != nullptr) {
      replica_checker_.check_statuses(node);
      replica_checker_.check_contents(node);
    }
  }
}

Result<void> SimulatedCluster::check_consistency() {
  check_replicas();
  const bool has_accurate_clocks = options_.max_clock_rate_error <= kMaxAccurateClockRateError;
  for (const auto& [volume_id, volume] : volumes_) {
    CheckFailure failure = check_fencing(volume.history, has_accurate_clocks);
    if (!failure) {
      failure = check_linearizability(volume.history);
    }
    if (failure) {
      return make_error(ErrorCode::kSystem, "seed={} {}: {}", options_.seed, volume.route.name,
                        *failure);
    }
  }
  return {};
}

void SimulatedCluster::init_cluster() {
  SimulatedClient& client = get_operator_client();
  if (const auto result = client.call_root(&RootClient::init_cluster).wait_for_result(); !result) {
    scheduler_.report_violation("cannot create the cluster: {}", format_error(result.error()));
  }
  const auto are_all_nodes_up = [&] {
    const auto status = client.call_root(&RootClient::get_status).wait_for_result();
    return status && status->up_node_count() == nodes_.size();
  };
  if (!poll_until(are_all_nodes_up, 30s)) {
    scheduler_.report_violation("node_count={} nodes are not up after 30 s", nodes_.size());
  }
}

Result<VolumeId> SimulatedCluster::create_volume_through_root(const VolumeOptions& options) {
  const CreateVolumeOptions request{
      .name = options.name.empty() ? fmt::format("volume-{}", ++volume_name_count_) : options.name,
      .parameters = {options.size_bytes, options.ttl, options.kind},
      .near_node =
          options.node_indexes.empty() ? "" : get_node(options.node_indexes[0]).get_name()};
  const Result<VolumeRoute> route =
      get_operator_client().call_root(&RootClient::create_volume, request).wait_for_result();
  RAMVOL_RETURN_IF_ERROR(route);
  register_volume(volumes_, *route);
  return route->volume_id;
}

std::vector<Address> SimulatedCluster::get_seed_addresses() const {
  constexpr std::size_t kMaxSeedCount = 5;
  std::vector<Address> addresses(std::min(options_.node_count, kMaxSeedCount));
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    addresses[index] = nodes_[index].get_address();
  }
  return addresses;
}

void SimulatedCluster::draw_clock_rate(Host& host) {
  host.get_clock().set_rate(1 + options_.max_clock_rate_error * (2 * random_.draw_fraction() - 1));
}

Result<void> SimulatedCluster::create_replica(SimulatedNode& node, const ReplicaSpec& spec) {
  Result<void> result =
      make_error(ErrorCode::kUnknownOutcome, "the daemon of {} is not running", node.get_name());
  node.call_data_plane([&](DataPlane& data_plane) {
    result = data_plane.create_replica(spec, data_plane.get_command_watermark() + 1);
    replica_checker_.check_statuses(node);
  });
  return result;
}

}  // namespace ramvol::sim
