// A cluster of production daemons and clients in simulated time. Equal options and equal calls give
// an identical execution. A violated invariant throws Violation from the call that was running the
// simulation. With RAMVOL_SIM_TRACE=1 (events) or 2 (also frames) it prints a trace.
//
//   SimulatedCluster cluster({.seed = 17});
//   const VolumeId volume_id = cluster.create_volume().value();
//   const Attachment writer = cluster.attach_writer(volume_id).value();
//   cluster.get_leader(volume_id).pause_host();
//   ASSERT_OK(writer.write_bytes(0, "data"));
//   EXPECT_OK(cluster.check_consistency());
//
// Faults of one machine are methods of SimulatedNode, SimulatedClient and their base class Host.
// Faults of links and frames are methods of Network.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "sim/cluster/replica_checker.h"
#include "sim/cluster/simulated_client.h"
#include "sim/cluster/simulated_node.h"

namespace ramvol::sim {

// Returns the level that the environment variable RAMVOL_SIM_TRACE selects.
TraceLevel get_default_trace_level();

struct ClusterOptions {
  std::uint64_t seed = 1;
  std::size_t node_count = 3;
  std::size_t segment_bytes = kMinSegmentBytes;
  Tuning tuning;
  NodeCacheOptions node_cache;  // Only with a root.
  // Runs whole daemons, and creates a root group. Otherwise the nodes run only their data planes.
  bool has_root = false;
  ControlTuning control_tuning;
  // The level at which the cluster starts. RootClient::finalize_upgrade() raises it, or without a
  // root raise_feature_level().
  std::uint32_t feature_level = kMaxFeatureLevel;
  std::size_t failure_domain_count = 0;  // Node i is in domain i modulo this. 0: one for each node.
  NetworkOptions network;
  Duration restart_delay = 5ms;
  // Daemons that start together keep their timers in phase, which real ones never do.
  Duration max_start_delay{};
  // Each host's clock rate is drawn from 1 +- this. Above kMaxAccurateClockRateError, the checks
  // that depend on clocks are skipped.
  double max_clock_rate_error = 0;
  // Otherwise the replicas' statuses are checked, and known, only as of check_replicas().
  bool checks_every_step = true;
  TraceLevel trace_level = get_default_trace_level();
};

inline constexpr double kMaxAccurateClockRateError = 0.001;

struct VolumeOptions {
  std::uint64_t size_bytes = 1 * kMiB;
  VolumeKind kind = VolumeKind::kFiles;
  Duration ttl{};
  std::string name;  // Only with a root. Empty: a new name is generated.
  // The nodes of the replicas with ids 1, 2, 3; the first one leads term 1. With a root, that one
  // is the near node and the root chooses the others.
  std::vector<std::size_t> node_indexes = {0, 1, 2};
};

class SimulatedCluster {
 public:
  // Returns once every daemon runs and, with a root, is up.
  explicit SimulatedCluster(const ClusterOptions& options);
  ~SimulatedCluster();

  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  [[nodiscard]] Scheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] Network& get_network() { return network_; }

  [[nodiscard]] SimulatedTime get_time() const { return scheduler_.get_time(); }
  void advance_time(Duration duration);
  // Returns false if `timeout` elapses first. Evaluates `condition` after every event.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout = 10s);

  // Like wait_until(), but evaluates `condition` only once per `interval`. It may run the
  // simulation.
  [[nodiscard]] bool poll_until(const std::function<bool()>& condition, Duration timeout,
                                Duration interval = 50ms);

  // Nodes are named node-0, node-1 and so on. References to nodes and clients stay valid.
  [[nodiscard]] std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  [[nodiscard]] SimulatedNode& get_node(std::size_t node_index) { return nodes_.at(node_index); }
  SimulatedNode& add_node();
  SimulatedClient& add_client(ClientOptions options = {});

  // Only without a root: tells each node that the cluster has kMaxFeatureLevel, as a finalization
  // does. Each group then switches at its leader's next heartbeat.
  void raise_feature_level();

  // The secret of the clients, and the replacements of anchors, that start from now on. A client
  // can choose another.
  void set_secret(const Key& secret);

  // A client for root calls, which no fault affects unless a test injects one.
  SimulatedClient& get_operator_client();
  // The same for an operator who has selected a tenant. It stays bound to that tenant's first id.
  SimulatedClient& get_tenant_client(const std::string& tenant_name);

  // Asks the root, or without one creates the replicas directly.
  Result<VolumeId> create_volume(const VolumeOptions& options = {});
  // Creates an empty replica that is not yet a member, for ReplicaHost::reconfigure().
  Result<Member> create_joining_replica(VolumeId volume_id, SimulatedNode& node);

  // Each attaches from a new client.
  Result<Attachment> attach_writer(VolumeId volume_id, Duration busy_timeout = {},
                                   ClientOptions options = {});
  Result<Attachment> attach_reader(VolumeId volume_id);

  [[nodiscard]] VolumeDirectory& get_volumes() { return volumes_; }
  // Returns the unpaused node that serves the highest term, or null.
  [[nodiscard]] SimulatedNode* find_leader(VolumeId volume_id);
  // Waits for one if necessary. None within 10 s is a violation.
  SimulatedNode& get_leader(VolumeId volume_id);
  // Waits likewise, and returns the nodes of the other members that still have their anchor.
  std::vector<SimulatedNode*> get_followers(VolumeId volume_id);
  // Returns the highest term of any running replica.
  [[nodiscard]] RaftTerm get_raft_term(VolumeId volume_id);
  // These two also know root groups, and volumes whose creation did not succeed.
  [[nodiscard]] std::vector<VolumeId> list_groups() const { return replica_checker_.list_groups(); }
  // Returns the latest committed configuration that any replica has shown.
  [[nodiscard]] const Configuration& get_configuration(VolumeId volume_id) const {
    return replica_checker_.get_configuration(volume_id);
  }
  // A member is lost if its anchor is gone or it has reported corrupt metadata.
  [[nodiscard]] bool is_member_lost(VolumeId volume_id, const Member& member);
  [[nodiscard]] std::size_t count_lost_members(VolumeId volume_id);
  // Counts in the root group of the latest epoch. Returns 0 if there is none.
  [[nodiscard]] std::size_t count_lost_root_members();
  // Returns whether a root group may have lost its majority, now or in an earlier epoch.
  [[nodiscard]] bool has_lost_root();
  // Returns null if the anchor of `member` is gone.
  [[nodiscard]] SimulatedNode* find_node(const Member& member);
  // Returns whether every member that still has its anchor runs, is complete and has applied the
  // same.
  [[nodiscard]] bool is_converged(VolumeId volume_id);

  // Checks the statuses and digests of the running replicas, and each node's page accounting.
  void check_replicas();
  // check_replicas(), then every check of history_checker.h on every volume.
  Result<void> check_consistency();

 private:
  void init_cluster();
  Result<VolumeId> create_volume_through_root(const VolumeOptions& options);
  [[nodiscard]] std::vector<Address> get_seed_addresses() const;
  void draw_clock_rate(Host& host);
  Result<void> create_replica(SimulatedNode& node, const ReplicaSpec& spec);

  ClusterOptions options_;
  Random random_;
  Scheduler scheduler_;
  Network network_;
  VolumeDirectory volumes_;
  ReplicaChecker replica_checker_{volumes_};
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedClient> clients_;
  SimulatedClient* operator_client_ = nullptr;
  std::map<std::string, SimulatedClient*> tenant_clients_;
  Key secret_{};
  std::uint64_t volume_name_count_ = 0;
  ReplicaId last_joining_replica_id_{kMaxMembers};
};

}  // namespace ramvol::sim
