// A broken path is bypassed also if the nodes to which a process has links cannot forward for it.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

// The links to the nodes of the other volumes stand for those to the layers of a clone.
TEST(ProxySelection, PrefersTheMembersOfATokensVolume) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    GroupScenario scenario({.seed = seed, .node_count = 24});
    SimulatedCluster& cluster = scenario.cluster;
    ASSERT_OK(scenario.writer.release_attachment());
    const Attachment writer =
        cluster
            .attach_writer(scenario.volume_id, {},
                           {.principal = Principal::make_volume_holder(scenario.volume_id)})
            .value();
    for (std::size_t index = 3; index < cluster.get_nodes().size(); ++index) {
      const VolumeId other_id = cluster.create_volume({.node_indexes = {index}}).value();
      ASSERT_FALSE(writer.get_client().start_attach(other_id, false).wait_for_result());
    }

    scenario.network.partition_hosts(writer.get_client(), scenario.node_a);

    EXPECT_OK(writer.start_write(0, "data").wait_for_result(3s));
  }
}

// The client has a link only to the leader of its other volume, which is on its own machine.
TEST(ProxySelection, ConnectsToTheMembersOfAnotherVolume) {
  GroupScenario scenario({.node_count = 6});
  SimulatedCluster& cluster = scenario.cluster;
  ASSERT_OK(scenario.writer.write_bytes(0, "data"));
  const VolumeId other_id = cluster.create_volume({.node_indexes = {3, 4, 5}}).value();
  const Attachment other_writer =
      cluster.attach_writer(other_id, {}, {.colocated_node = &cluster.get_node(3)}).value();
  SimulatedClient& client = other_writer.get_client();
  const Attachment reader =
      client.start_attach(scenario.volume_id, /*is_writer=*/false).wait_for_result().value();
  cluster.advance_time(10s);

  for (const SimulatedNode* node : {&scenario.node_a, &scenario.node_b, &scenario.node_c}) {
    scenario.network.partition_hosts(client, *node);
  }

  EXPECT_OK(reader.start_read(0, 4).wait_for_result(10s));
}

TEST(ProxySelection, GivesACopyTheProxyOfItsLeader) {
  GroupScenario scenario({.node_count = 5});
  SimulatedCluster& cluster = scenario.cluster;
  ASSERT_OK(
      cluster.create_volume({.node_indexes = {0, 1, 4}}));  // The leader has a link to node 4.
  ASSERT_OK(scenario.writer.write_bytes(0, "data"));
  scenario.node_c.kill_anchor();
  cluster.advance_time(20s);  // The leader has released its log.
  SimulatedNode& target = cluster.get_node(3);
  scenario.network.partition_hosts(target, scenario.node_a);
  scenario.network.partition_hosts(target, scenario.node_b);

  const Member learner = *cluster.create_joining_replica(scenario.volume_id, target);
  scenario.request_replacement(scenario.node_a, 1, ReplicaId{3}, learner);

  EXPECT_TRUE(cluster.wait_until(
      [&] {
        return cluster.get_configuration(scenario.volume_id).find_member(ReplicaId{3}) == nullptr;
      },
      15s));
}

}  // namespace
}  // namespace ramvol::sim
