// Daemons without seeds, which belong to no cluster until a test creates one. Their replicas are
// not checked after every step, so a fleet of any size is fast enough.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "sim/cluster/simulated_cluster.h"

namespace ramvol::sim {

struct NewNodes {
  explicit NewNodes(std::size_t node_count, std::uint64_t seed = 1, std::size_t domain_count = 100,
                    std::size_t segment_bytes = kMinSegmentBytes)
      : cluster({.seed = seed, .node_count = 0, .segment_bytes = segment_bytes}) {
    for (std::size_t index = 0; index < node_count; ++index) {
      add_node(fmt::format("node-{}", index),
               fmt::format("rack-{}", index * domain_count / node_count));
    }
  }

  ~NewNodes() { cluster.get_network().shut_down(); }

  SimulatedNode& add_node(const std::string& name, const std::string& failure_domain,
                          const std::vector<Address>& seeds = {}) {
    return nodes.emplace_back(cluster.get_network(), name,
                              NodeOptions{.segment_bytes = cluster.get_options().segment_bytes,
                                          .control_tuning = ControlTuning{},
                                          .failure_domain = failure_domain,
                                          .get_seed_addresses = [seeds] { return seeds; }});
  }

  SimulatedClient& add_client(std::size_t first_index, std::size_t end_index) {
    ClientOptions options;
    for (std::size_t index = first_index; index < end_index; ++index) {
      options.root_client.seed_addresses.push_back(nodes[index].get_address());
    }
    return cluster.add_client(options);
  }

  Result<ClusterId> init_cluster() {
    return add_client(0, nodes.size()).call_root(&RootClient::init_cluster).wait_for_result();
  }

  std::vector<control::NodeSummary> list_nodes() {
    return add_client(0, 3).call_root(&RootClient::list_nodes).wait_for_result().value();
  }

  SimulatedCluster cluster;
  std::deque<SimulatedNode> nodes;
};

}  // namespace ramvol::sim
