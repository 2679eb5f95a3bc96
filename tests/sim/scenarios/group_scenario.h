// The fixture of the data plane's scenarios: one volume on three nodes, with a writer attached. The
// history and the replicas are checked at the end of each test.
#pragma once

#include <functional>

#include "sim/cluster/simulated_cluster.h"
#include "sim/runtime/frame_description.h"
#include "sim/scenarios/assertions.h"

namespace ramvol::sim {

// The writer skips its own deadline check, so that only the daemons fence it.
struct GroupScenario {
  explicit GroupScenario(const ClusterOptions& options = {.node_count = 5},
                         const VolumeOptions& volume_options = {});
  ~GroupScenario();

  // Applies `action` to the frames that `predicate` selects, and delivers the others.
  using FramePredicate = std::function<bool(const Host& source, const Host&, const Frame&)>;
  void filter_frames(FrameAction action, FramePredicate predicate);
  void clear_frame_filter() { network.set_frame_filter({}); }

  // Blocks both directions between `node` and every other node. Clients still reach it.
  void partition_from_peers(const SimulatedNode& node);

  // Asks the present leader to hand over. Does not wait.
  void transfer_leadership(ReplicaId successor = kNoReplica);
  // Asks `node` to replace the voter `replica_id` of the initial configuration by `successor`.
  void request_replacement(SimulatedNode& node, std::uint64_t intent_id, ReplicaId replica_id,
                           const Member& successor);

  // Reads until the client of `attachment` has connected to all voters.
  void open_all_links(const Attachment& attachment);

  // Reads stream 0 from offset 0 through a new client. Returns the error name on failure.
  std::string read_text(std::size_t length);

  // Writes through `writer`, and fails unless that succeeds within the failover bound of 10 s.
  testing::AssertionResult write_within_failover(std::string_view data);

  SimulatedCluster cluster;
  Network& network = cluster.get_network();
  const VolumeId volume_id;
  SimulatedNode& node_a = cluster.get_node(0);  // Replica 1, which leads term 1.
  SimulatedNode& node_b = cluster.get_node(1);  // Replica 2.
  SimulatedNode& node_c = cluster.get_node(2);  // Replica 3.
  const Attachment writer;
};

class GroupTest : public testing::Test, protected GroupScenario {};

}  // namespace ramvol::sim
