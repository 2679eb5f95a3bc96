// Nodes whose CPUs are so slow that a few handshakes outlast the timeout of a silent link.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class SlowCpu : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowCpu, testing::Range<std::uint64_t>(1, 4));

// Each attempt that is given up has cost its handshake, and delays the next ones.
TEST_P(SlowCpu, ServesAgainWithinTheFailoverBoundAfterAPauseOfAllReplicas) {
  SimulatedCluster cluster({.seed = GetParam()});
  const VolumeId volume_id = cluster.create_volume().value();
  const Attachment writer = cluster.attach_writer(volume_id).value();
  ASSERT_OK(writer.write_bytes(0, "data"));
  cluster.advance_time(3s);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.cpu_costs = {.step = 5ms, .handshake = 900ms};
    node.pause_host();
  }
  cluster.advance_time(4s);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.resume_host();
  }

  const Result<Attachment> reader = cluster.attach_reader(volume_id);

  ASSERT_OK(reader);
  EXPECT_EQ(reader->read_bytes(0, 4).value(), "data");
}

// Each step takes so long that the node's heartbeats only just prevent an election.
class StarvedNode : public testing::Test, protected GroupScenario {
 protected:
  static void starve_node(SimulatedNode& node) { node.cpu_costs = {.step = 300ms}; }
};

TEST_F(StarvedNode, HandsItsLeadershipToAVoterThatIsNotSlow) {
  starve_node(node_a);
  starve_node(node_b);

  cluster.advance_time(6s);

  EXPECT_EQ(&cluster.get_leader(volume_id), &node_c);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{2});
  EXPECT_TRUE(write_within_failover("data"));
  node_a.cpu_costs = node_b.cpu_costs = {};
}

TEST_F(StarvedNode, KeepsItsLeadershipIfAllVotersAreSlow) {
  for (SimulatedNode* node : {&node_a, &node_b, &node_c}) {
    node->cpu_costs = {.step = 200ms};
  }

  cluster.advance_time(20s);

  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(StarvedNode, GetsNoLeadershipFromAWriterOnItsMachine) {
  ASSERT_OK(writer.release_attachment());
  node_b.cpu_costs = {.step = 200ms};
  cluster.advance_time(3s);

  ASSERT_OK(cluster.attach_writer(volume_id, {}, {.colocated_node = &node_b}));
  cluster.advance_time(2s);

  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

}  // namespace
}  // namespace ramvol::sim
