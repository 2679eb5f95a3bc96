#include "sim/random/run_options.h"

namespace ramvol::sim {
namespace {

// Small limits make throttling, copy passes and blocked queues common.
Tuning draw_tuning(Random& random) {
  Tuning tuning;
  const auto vary = [&](auto& value, std::uint64_t minimum, std::uint64_t maximum) {
    if (random.draw_boolean(0.7)) {
      value = random.draw_log_uniform(minimum, maximum);
    }
  };
  if (random.draw_boolean(0.3)) {
    tuning.election_timeout = random.draw_duration(300ms, 1s);
    tuning.heartbeat_interval = tuning.election_timeout / 4;
  }
  vary(tuning.max_uncommitted_pages, 2, 128);
  vary(tuning.max_standby_lag_pages, 1, 256);
  vary(tuning.min_relay_pages, 1, 8);
  tuning.min_hedge_delay = random.draw_duration(1ns, 50ms);
  vary(tuning.max_follower_lag_pages, 2, 128);
  tuning.max_retained_pages = tuning.max_follower_lag_pages * random.draw_log_uniform(1, 8);
  FlowTuning& flow = tuning.flow;
  vary(flow.max_budget_bytes, 32 * kKiB, 4 * kMiB);
  vary(flow.min_budget_bytes, 1 * kKiB, 16 * kKiB);
  vary(flow.initial_budget_bytes, flow.min_budget_bytes, flow.max_budget_bytes);
  flow.initial_budget_bytes = std::min(flow.initial_budget_bytes, flow.max_budget_bytes);
  flow.max_floor_bytes = std::min(flow.max_floor_bytes, flow.max_budget_bytes);
  // A smaller window cannot carry the workload over the longest round trips.
  vary(flow.connection_window.max_bytes, 64 * kKiB, 512 * kKiB);
  vary(flow.connection_window.min_bytes, 1 * kKiB, 16 * kKiB);
  flow.connection_window.initial_bytes = flow.connection_window.min_bytes;
  vary(flow.admission_window.max_bytes, flow.admission_window.min_bytes, 1 * kMiB);
  flow.admission_window.initial_bytes = flow.admission_window.min_bytes;
  vary(tuning.max_waiting_bytes, 64 * kKiB, 4 * kMiB);
  vary(tuning.copy_chunk_pages, 1, 32);
  tuning.scrub_pages_per_second = random.draw_choice({20, 20, 200});
  return tuning;
}

ControlTuning draw_control_tuning(Random& random) {
  ControlTuning tuning;
  if (random.draw_boolean(0.8)) {
    tuning.dead_timeout = random.draw_duration(4s, 10s);
  }
  tuning.cell_size = random.draw_choice({3, 4, 33});
  tuning.max_copies_per_node = random.draw_choice({1, 2, 16});
  return tuning;
}

NetworkOptions draw_network_options(Random& random) {
  NetworkOptions options;
  options.min_latency = random.draw_duration(10us, 2ms);
  options.max_latency = options.min_latency * random.draw_log_uniform(1, 16);
  options.bytes_per_second = static_cast<double>(random.draw_log_uniform(20 * kMiB, 4 * kGiB));
  options.socket_buffer_bytes = random.draw_log_uniform(64 * kKiB, 4 * kMiB);
  options.has_retransmission_backoff = random.draw_boolean(0.5);
  return options;
}

void compress_time(RunOptions& options, Random& random) {
  options.time_scale = random.draw_choice({0.02, 0.05, 0.1});
  options.round_count = random.draw_integer(3, 8);
  options.fault_period = options.scale_duration(random.draw_duration(4s, 16s));
  options.mean_fault_interval = options.scale_duration(options.mean_fault_interval);
  options.volume_count = 1;
  Tuning& tuning = options.cluster.tuning;
  tuning.election_timeout = random.draw_duration(80ms, 200ms);
  tuning.heartbeat_interval = tuning.election_timeout / 4;
  tuning.tick_interval = tuning.election_timeout / 8;
  tuning.max_follower_lag_pages = random.draw_log_uniform(2, 32);
  tuning.max_retained_pages = tuning.max_follower_lag_pages;
  tuning.copy_chunk_pages = random.draw_log_uniform(1, 8);
  NetworkOptions& network = options.cluster.network;
  network.min_latency = random.draw_duration(50us, 500us);
  network.max_latency = network.min_latency * random.draw_log_uniform(1, 8);
  network.bytes_per_second = std::max(network.bytes_per_second, 100e6);
}

}  // namespace

RunOptions draw_run_options(std::uint64_t seed) {
  Random random(~seed);
  RunOptions options;
  const double profile_fraction = random.draw_fraction();
  options.fault_profile = profile_fraction < 0.1    ? FaultProfile::kWarmRestart
                          : profile_fraction < 0.95 ? FaultProfile::kMinorityLoss
                                                    : FaultProfile::kMajorityLoss;
  ClusterOptions& cluster = options.cluster;
  cluster.seed = seed;
  cluster.has_root = seed % 2 == 1;
  options.has_caches = seed % 4 == 3;
  if (profile_fraction >= 0.8 && profile_fraction < 0.95) {
    options.fault_profile = FaultProfile::kBrokenPath;
  }
  cluster.node_count = random.draw_integer(3, cluster.has_root ? 7 : 5);
  cluster.tuning = draw_tuning(random);
  cluster.control_tuning = draw_control_tuning(random);
  if (seed % 7 == 3) {
    cluster.tuning.max_discarded_pages_per_poll = 1;
  }
  if (seed % 3 != 0) {
    cluster.tuning.dormancy_delay = seed % 3 == 1 ? 1ms : 700ms;
    cluster.tuning.dormancy_refresh_interval = 5s;
  }
  if (seed % 16 >= 8) {
    cluster.control_tuning.busy_answers_per_second = 2;
    cluster.control_tuning.min_relayed_node_count = seed % 32 >= 16 ? 3 : 6;
    cluster.control_tuning.relay_count = 1;
  }
  cluster.failure_domain_count = random.draw_choice({0, 0, 3, 4});
  cluster.network = draw_network_options(random);
  cluster.restart_delay = random.draw_duration(100us, 30ms);
  cluster.max_clock_rate_error = random.draw_choice({0.0, 0.001, 0.001, 0.001, 0.2});
  if (options.forbids_errors()) {
    cluster.tuning.election_timeout = Tuning{}.election_timeout;
    cluster.tuning.heartbeat_interval = Tuning{}.heartbeat_interval;
    cluster.network.max_latency = std::min<Duration>(cluster.network.max_latency, 2ms);
  }
  options.round_count = random.draw_integer(1, 3);
  options.fault_period = random.draw_duration(8s, 40s) / options.round_count;
  options.mean_fault_interval = random.draw_duration(200ms, 3s);
  options.client_count = random.draw_integer(2, 4);
  options.volume_count = random.draw_choice({1, 1, 2, 3});
  options.has_faulty_memory =
      options.fault_profile == FaultProfile::kMinorityLoss && random.draw_boolean(0.15);
  options.is_heavy = !cluster.has_root && random.draw_boolean(0.01) &&
                     options.fault_profile != FaultProfile::kBrokenPath;
  if (options.is_heavy) {
    options.volume_count = 3;
    options.fault_period /= 2;
    cluster.tuning = {.scrub_pages_per_second = 200};
    cluster.network.bytes_per_second = std::max(cluster.network.bytes_per_second, 200e6);
  }
  if (!options.is_heavy && !options.forbids_errors() && random.draw_boolean(0.4)) {
    compress_time(options, random);
  }
  if (random.draw_boolean(0.4)) {
    // Without a root, a group can also start with the state of level 2.
    cluster.feature_level = kMinFeatureLevel - (cluster.has_root ? 0 : seed / 32 % 2);
    options.finalization_period = random.draw_choice({0, 1, 1}) * options.fault_period;
  }
  return options;
}

std::string format_run_options(const RunOptions& options) {
  const ClusterOptions& cluster = options.cluster;
  const Tuning& tuning = cluster.tuning;
  return fmt::format(
      "fault_profile={} has_root={} node_count={} failure_domain_count={} volume_count={} "
      "max_clock_rate_error={} election_timeout={}s max_uncommitted_pages={} "
      "max_follower_lag_pages={} max_retained_pages={} max_budget_bytes={} "
      "max_window_bytes={} max_waiting_bytes={} copy_chunk_pages={} max_latency={}s "
      "has_retransmission_backoff={} dead_timeout={}s cell_size={} is_heavy={} "
      "has_faulty_memory={} time_scale={} feature_level={} finalization_period={}s",
      static_cast<int>(options.fault_profile), cluster.has_root, cluster.node_count,
      cluster.failure_domain_count, options.volume_count, cluster.max_clock_rate_error,
      to_seconds(tuning.election_timeout), tuning.max_uncommitted_pages,
      tuning.max_follower_lag_pages, tuning.max_retained_pages, tuning.flow.max_budget_bytes,
      tuning.flow.connection_window.max_bytes, tuning.max_waiting_bytes, tuning.copy_chunk_pages,
      to_seconds(cluster.network.max_latency), cluster.network.has_retransmission_backoff,
      to_seconds(cluster.control_tuning.dead_timeout), cluster.control_tuning.cell_size,
      options.is_heavy, options.has_faulty_memory, options.time_scale, cluster.feature_level,
      to_seconds(options.finalization_period));
}

}  // namespace ramvol::sim
