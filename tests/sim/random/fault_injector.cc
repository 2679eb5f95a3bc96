#include "sim/random/fault_injector.h"

#include <utility>

#include "base/coverage.h"
#include "control/encoding.h"
#include "wire/frame_type.h"

namespace ramvol::sim {
namespace {

// A client that has been silent this long has certainly lost its attachments: the failover term.
constexpr Duration kLapseSilence = 10s;
constexpr Duration kUnlimited = 1000h;

bool is_root_mutation(const Frame& frame) {
  const std::optional<control::Envelope> envelope = parse_envelope(frame);
  return envelope && envelope->request().has_attempt();
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, Workload& workload,
                             const RunOptions& options, Random random)
    : cluster_(cluster),
      workload_(workload),
      network_(cluster.get_network()),
      options_(options),
      random_(random) {
  using Self = FaultInjector;
  std::vector<Fault> kinds = {&Self::crash_daemon, &Self::crash_all_daemons, &Self::crash_at_store,
                              &Self::crash_at_store};
  if (options.fault_profile != FaultProfile::kWarmRestart) {
    further_fault_probability_ = random_.draw_choice({0.0, 0.3, 1.0});
    kinds.insert(kinds.end(), {&Self::stop_daemon, &Self::pause_daemon, &Self::kill_anchor,
                               &Self::isolate_node, &Self::block_links, &Self::split_network,
                               &Self::reset_connections, &Self::corrupt_frames,
                               &Self::silence_client, &Self::restart_client, &Self::depose_leader});
  }
  if (options.fault_profile != FaultProfile::kWarmRestart &&
      options.cluster.max_clock_rate_error > kMaxAccurateClockRateError) {
    kinds.push_back(&Self::advance_clock);
  }
  if (options.time_scale < 1) {  // The lapse of its attachments would outlast the faults.
    std::erase(kinds, &Self::restart_client);
  }
  if (options.fault_profile == FaultProfile::kMajorityLoss) {
    faults_.push_back(&Self::kill_anchor);
  }
  if (options.has_faulty_memory) {
    faults_.insert(faults_.end(), 6, &Self::flip_stored_bit);
  }
  do {
    for (const Fault kind : kinds) {
      faults_.insert(faults_.end(), random_.draw_choice({0, 0, 1, 3}), kind);
    }
  } while (faults_.empty());
  network_.set_frame_filter(
      [this](const Host& source, const Host& destination, const Frame& frame) {
        observe_frame(source, destination, frame);
        return FrameAction::kDeliver;
      });
}

void FaultInjector::start_faults() {
  is_active_ = true;
  schedule_fault();
}

void FaultInjector::stop_faults() {
  cluster_.get_scheduler().trace_event("faults", "stop");
  ++stop_count_;
  is_active_ = false;
  trigger_.reset();
  for (const auto& [undo_id, undo] : std::exchange(undo_actions_, {})) {
    undo();
  }
  // Otherwise the old heartbeats of a failed leader could arrive throughout the check of progress.
  network_.release_delayed_frames();
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.crash_daemon_at_store(0);
  }
}

void FaultInjector::disable_node() {
  SimulatedNode& node = options_.has_faulty_memory ? cluster_.get_node(0) : draw_node();
  // A leader with corrupt pages must not keep one follower while it cannot reach the other.
  const std::size_t variant = random_.draw_index(options_.has_faulty_memory ? 4 : 5);
  if (variant == 0) {
    node.pause_host(random_.draw_choice({ClockMode::kRunning, ClockMode::kFrozen}));
    return schedule_undo(kUnlimited, [&node] { node.resume_host(); });
  }
  if (variant == 1) {
    node.stop_daemon();
    return schedule_undo(kUnlimited, [&node] { node.start_daemon(); });
  }
  // The node cannot receive, or cannot send, or has lost its links to some of the other nodes.
  for (const SimulatedNode& other : cluster_.get_nodes()) {
    const bool is_cut = variant == 4 && random_.draw_boolean(0.5);
    if (variant == 2 || is_cut) {
      block_link(other, node, kUnlimited);
    }
    if (variant == 3 || is_cut) {
      block_link(node, other, kUnlimited);
    }
  }
}

void FaultInjector::break_path() {
  const Host* source = &draw_node();
  std::vector<Host*> hosts = list_hosts();
  if (options_.cluster.has_root) {
    hosts.push_back(&cluster_.get_operator_client());
  }
  std::erase_if(hosts, [&](const Host* host) {
    const auto* client = dynamic_cast<const SimulatedClient*>(host);
    return host == source || (client != nullptr && client->get_options().colocated_node == source);
  });
  const Host* destination = random_.draw_element(hosts);
  if (random_.draw_boolean(0.5)) {
    std::swap(source, destination);
  }
  block_link(*source, *destination, kUnlimited);
  if (random_.draw_boolean(0.5)) {
    block_link(*destination, *source, kUnlimited);
  }
}

void FaultInjector::schedule_fault() {
  const Duration mean = options_.mean_fault_interval;
  // Crashes must leave time for a heartbeat, or else an election is legitimate.
  const Duration minimum = options_.fault_profile == FaultProfile::kWarmRestart ? 150ms : 1ms;
  schedule_action(minimum + Duration(random_.draw_index(2 * mean.count())), [this] {
    const Fault fault = random_.draw_element(faults_);
    if (trigger_ || random_.draw_boolean(0.5)) {
      trigger_.reset();
      (this->*fault)(draw_node());
    } else if (options_.cluster.has_root && random_.draw_boolean(0.25)) {
      trigger_ = {FrameType::kControl, random_.draw_log_uniform(1, 3), fault, true};
    } else {
      trigger_ = {random_.draw_choice({FrameType::kRaftMessage, FrameType::kCopyResponse,
                                       FrameType::kClientRequest, FrameType::kClientResponse,
                                       FrameType::kHello, FrameType::kControl}),
                  random_.draw_log_uniform(1, 16), fault};
    }
    schedule_fault();
  });
}

void FaultInjector::observe_frame(const Host& source, const Host& destination, const Frame& frame) {
  if (!trigger_ || frame.type != trigger_->frame_type ||
      (trigger_->hits_gateway && !is_root_mutation(frame)) || --trigger_->frame_count > 0) {
    return;
  }
  const Fault fault = trigger_->fault;
  const bool hits_source = std::exchange(trigger_, {})->hits_gateway || random_.draw_boolean(0.5);
  const Host* target = hits_source ? &source : &destination;
  if (dynamic_cast<const SimulatedNode*>(target) == nullptr) {
    target = target == &source ? &destination : &source;
  }
  SimulatedNode& node =
      *std::ranges::find(cluster_.get_nodes(), target->get_address(), &SimulatedNode::get_address);
  schedule_action(random_.draw_duration(1us, 4 * options_.cluster.network.max_latency),
                  [this, fault, &node] { (this->*fault)(node); });
}

// The probability falls with each repetition of a branch, so that all branches get a similar share.
void FaultInjector::observe_branch(std::string_view name) {
  if (!is_active_ || name.starts_with("sim.") ||
      !random_.draw_boolean(further_fault_probability_ /
                            static_cast<double>(1 + ++branch_counts_[name]))) {
    return;
  }
  auto& nodes = cluster_.get_nodes();
  const auto node =
      std::ranges::find(nodes, cluster_.get_scheduler().get_running_host(), &Host::get_name);
  if (node != nodes.end() && random_.draw_boolean(0.6)) {
    crash_at_store(*node);
  } else {
    schedule_further_fault();
  }
}

void FaultInjector::schedule_further_fault() {
  schedule_action(random_.draw_duration(1us, 4 * options_.cluster.network.max_latency), [this] {
    ++rare_event_count_;
    (this->*random_.draw_element(faults_))(draw_node());
  });
}

SimulatedNode& FaultInjector::draw_node() {
  SimulatedNode* leader =
      cluster_.find_leader(random_.draw_element(workload_.get_volumes()).volume_id);
  return leader != nullptr && random_.draw_boolean(0.4)
             ? *leader
             : random_.draw_element(cluster_.get_nodes());
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_boolean(0.1) ? random_.draw_duration(9s, 14s)
                                   : options_.scale_duration(random_.draw_duration(50ms, 5s));
}

void FaultInjector::schedule_action(Duration delay, std::function<void()> action) {
  cluster_.get_scheduler().schedule_after(
      delay, [this, action = std::move(action), stop_count = stop_count_] {
        if (stop_count == stop_count_) {
          action();
        }
      });
}

void FaultInjector::schedule_undo(Duration duration, std::function<void()> undo) {
  undo_actions_.emplace(++last_undo_id_, std::move(undo));
  schedule_action(duration,
                  [this, undo_id = last_undo_id_] { undo_actions_.extract(undo_id).mapped()(); });
}

void FaultInjector::crash_daemon(SimulatedNode& node) { node.crash_daemon(); }

void FaultInjector::crash_all_daemons(SimulatedNode& /*node*/) {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.crash_daemon();
  }
}

void FaultInjector::crash_at_store(SimulatedNode& node) {
  node.crash_daemon_at_store(random_.draw_log_uniform(1, options_.is_heavy ? 50'000 : 1000),
                             [this, &node] {
                               ++rare_event_count_;
                               if (random_.draw_boolean(further_fault_probability_ / 2)) {
                                 schedule_further_fault();
                               }
                               if (random_.draw_boolean(0.4)) {
                                 node.crash_daemon_at_store(random_.draw_log_uniform(1, 30));
                               }
                             });
}

void FaultInjector::stop_daemon(SimulatedNode& node) {
  node.stop_daemon();
  schedule_undo(draw_fault_duration(), [&node] { node.start_daemon(); });
}

void FaultInjector::pause_daemon(SimulatedNode& node) {
  node.pause_host(random_.draw_choice({ClockMode::kRunning, ClockMode::kFrozen}));
  schedule_undo(draw_fault_duration(), [&node] { node.resume_host(); });
}

// A leader resumes without having noticed its successor, and some clients still reach only it.
void FaultInjector::depose_leader(SimulatedNode& /*node*/) {
  SimulatedNode* leader =
      cluster_.find_leader(random_.draw_element(workload_.get_volumes()).volume_id);
  if (leader == nullptr) {
    return;
  }
  const Duration timeout = options_.cluster.tuning.election_timeout;
  const Duration pause_duration = 250ms + timeout * random_.draw_integer(2, 3);
  const Duration duration = pause_duration + timeout;
  std::vector<Host*> near_hosts = {leader};
  for (Host* host : list_hosts()) {
    const bool is_client = dynamic_cast<SimulatedClient*>(host) != nullptr;
    if (host != leader && random_.draw_boolean(is_client ? 0.4 : 0.1)) {
      near_hosts.push_back(host);
    }
  }
  separate_hosts(near_hosts, duration);
  // The paused clients begin reads after the successor's writes, with their connections intact.
  for (Host* host : near_hosts) {
    if (std::ranges::count(silent_clients_, host) == 0) {
      host->pause_host(ClockMode::kFrozen);
      schedule_undo(pause_duration, [this, host] {
        if (std::ranges::count(silent_clients_, host) == 0) {
          host->resume_host();
        }
      });
    }
  }
}

void FaultInjector::advance_clock(SimulatedNode& node) {
  const Duration step = random_.draw_duration(10ms, 20s);
  cluster_.get_scheduler().trace_event(node.get_name(), "clock jumps by {} s", to_seconds(step));
  node.get_clock().reset_time(node.get_clock().read_time() + step);
}

void FaultInjector::kill_anchor(SimulatedNode& node) {
  if (!node.has_anchor() || !can_lose_node(node)) {
    return;
  }
  mark_rare_branch("sim.anchor_loss");
  node.kill_anchor(random_.draw_choice({AnchorLoss::kKill, AnchorLoss::kPowerLoss}));
  schedule_undo(draw_fault_duration(), [&node] { node.replace_anchor(); });
}

void FaultInjector::flip_stored_bit(SimulatedNode& /*node*/) {
  cluster_.get_node(0).flip_stored_bit(random_);
}

void FaultInjector::isolate_node(SimulatedNode& node) {
  network_.isolate_host(node);
  schedule_undo(draw_fault_duration(), [this, &node] { network_.reconnect_host(node); });
}

void FaultInjector::block_links(SimulatedNode& node) {
  const Duration duration = draw_fault_duration();
  const double inbound_probability = random_.draw_choice({0.0, 0.5, 1.0});
  for (const Host* other : list_hosts()) {
    if (random_.draw_boolean(inbound_probability)) {
      block_link(*other, node, duration);
    }
    if (random_.draw_boolean(1 - inbound_probability)) {
      block_link(node, *other, duration);
    }
  }
}

void FaultInjector::split_network(SimulatedNode& node) {
  std::vector<Host*> hosts = list_hosts();
  std::erase_if(hosts,
                [&](const Host* host) { return host != &node && random_.draw_boolean(0.7); });
  separate_hosts(hosts, draw_fault_duration());
}

void FaultInjector::separate_hosts(const std::vector<Host*>& near_hosts, Duration duration) {
  for (const Host* far_host : list_hosts()) {
    if (std::ranges::count(near_hosts, far_host) == 0) {
      for (const Host* near_host : near_hosts) {
        block_link(*near_host, *far_host, duration);
        block_link(*far_host, *near_host, duration);
      }
    }
  }
}

void FaultInjector::reset_connections(SimulatedNode& node) {
  network_.reset_connections(node, random_.draw_choice({0.3, 1.0}));
}

void FaultInjector::corrupt_frames(SimulatedNode& /*node*/) {
  const auto draw_probability = [this] { return random_.draw_choice({0.0, 0.02, 0.3}); };
  const FrameFaults faults{.drop_probability = draw_probability(),
                           .repeat_probability = draw_probability(),
                           .delay_probability = draw_probability(),
                           .max_delay = random_.draw_duration(1ms, 12s),
                           .payload_flip_probability = draw_probability()};
  cluster_.get_scheduler().trace_event(
      "faults", "frames: drop={} repeat={} delay={} payload_flip={}", faults.drop_probability,
      faults.repeat_probability, faults.delay_probability, faults.payload_flip_probability);
  network_.set_frame_faults(faults);
  schedule_undo(draw_fault_duration(), [this] { network_.set_frame_faults({}); });
}

void FaultInjector::silence_client(SimulatedNode& /*node*/) {
  SimulatedClient& client = *random_.draw_element(workload_.get_clients());
  if (std::ranges::count(silent_clients_, &client) > 0) {
    return;
  }
  silent_clients_.push_back(&client);
  if (random_.draw_boolean(0.3)) {
    network_.isolate_host(client);
  } else {
    client.pause_host(random_.draw_choice({ClockMode::kRunning, ClockMode::kFrozen}));
  }
  const Duration duration =
      random_.draw_boolean(0.5) ? random_.draw_duration(9s, 13s) : draw_fault_duration();
  schedule_undo(duration, [this, &client, start_time = cluster_.get_time()] {
    const bool was_any_clock_frozen = std::ranges::any_of(
        cluster_.get_nodes(),
        [&](const SimulatedNode& node) { return node.get_freeze_end_time() > start_time; });
    if (cluster_.get_time() - start_time >= kLapseSilence && !was_any_clock_frozen &&
        options_.cluster.max_clock_rate_error <= kMaxAccurateClockRateError) {
      mark_rare_branch("sim.certain_lapse");
      client.record_lapse();
    }
    std::erase(silent_clients_, &client);
    network_.reconnect_host(client);
    client.resume_host();
  });
}

void FaultInjector::restart_client(SimulatedNode& /*node*/) {
  workload_.restart_client(*random_.draw_element(workload_.get_clients()));
}

void FaultInjector::block_link(const Host& source, const Host& destination, Duration duration) {
  if (&source != &destination) {
    network_.block_link(source, destination);
    schedule_undo(duration, [&] { network_.unblock_link(source, destination); });
  }
}

std::vector<Host*> FaultInjector::list_hosts() const {
  std::vector<Host*> hosts(workload_.get_clients().begin(), workload_.get_clients().end());
  for (SimulatedNode& node : cluster_.get_nodes()) {
    hosts.push_back(&node);
  }
  return hosts;
}

bool FaultInjector::can_lose_node(const SimulatedNode& node) const {
  if (options_.has_faulty_memory && &node != &cluster_.get_node(0)) {
    return false;
  }
  if (options_.fault_profile == FaultProfile::kMajorityLoss) {
    return &node != &cluster_.get_node(0);  // A recovery of the root needs one former member.
  }
  return std::ranges::none_of(cluster_.list_groups(), [&](VolumeId volume_id) {
    return cluster_.count_lost_members(volume_id) > 0 &&
           std::ranges::count(cluster_.get_configuration(volume_id).get_members(),
                              node.get_incarnation(), &Member::incarnation) > 0;
  });
}

}  // namespace ramvol::sim
