// An anchor that restarts is a new node with an empty segment. It never stands in for the old one.
#include <gmock/gmock.h>

#include "control/encoding.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

using AnchorReplacement = GroupTest;

TEST_F(AnchorReplacement, IgnoresMessagesForThePreviousIncarnation) {
  transfer_leadership(ReplicaId{3});
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader(volume_id) == &node_c; }));
  node_b.replace_anchor();
  node_a.pause_host();
  std::size_t message_count = 0;
  filter_frames(FrameAction::kDeliver, [&](const Host& source, const Host&, const Frame& frame) {
    message_count += &source == &node_b && parse_raft_message(frame) ? 1 : 0;
    return true;
  });

  EXPECT_FALSE(writer.write_bytes(0, "no majority"));

  EXPECT_EQ(message_count, 0);
  EXPECT_EQ(cluster.find_leader(volume_id), nullptr);
}

TEST(RootAnchorReplacement, DoesNotRestoreTheMajorityOfTheRoot) {
  SimulatedCluster cluster({.has_root = true});
  cluster.get_node(1).pause_host();
  cluster.get_node(2).replace_anchor();

  cluster.advance_time(5s);

  SimulatedClient& client = cluster.get_operator_client();
  EXPECT_ERROR(client.call_root(&RootClient::get_status).wait_for_result(), ErrorCode::kNoQuorum);
  cluster.get_node(1).resume_host();
  EXPECT_OK(client.call_root(&RootClient::get_status).wait_for_result());
}

TEST_F(AnchorReplacement, DoesNotElectAReplicaThatLacksACommittedWrite) {
  partition_from_peers(node_c);
  ASSERT_OK(writer.write_bytes(0, "on A and B"));
  network.reset_connections(node_a);  // Drops the entry that is waiting for C.
  node_b.replace_anchor();
  node_a.pause_host();
  network.heal_partitions();

  EXPECT_EQ(read_text(10), "no_quorum");
  EXPECT_EQ(cluster.find_leader(volume_id), nullptr);

  node_a.resume_host();
  EXPECT_EQ(read_text(10), "on A and B");
}

TEST_F(AnchorReplacement, KeepsTheWriterAttachedWhenTheLeaderIsLost) {
  ASSERT_OK(writer.write_bytes(0, "before"));
  const SimulatedTime loss_time = cluster.get_time();

  node_a.kill_anchor();

  EXPECT_OK(writer.write_bytes(6, " after"));
  EXPECT_LT(cluster.get_time() - loss_time, 250ms);
  EXPECT_EQ(read_text(12), "before after");
}

TEST(MajorityLoss, IsReportedAsLostAndNeverAsZerosOrNotFound) {
  GroupScenario scenario({.node_count = 7, .has_root = true});
  SimulatedCluster& cluster = scenario.cluster;
  ASSERT_OK(scenario.writer.write_bytes(0, "data"));
  SimulatedNode& leader = cluster.get_leader(scenario.volume_id);

  for (SimulatedNode* follower : cluster.get_followers(scenario.volume_id)) {
    follower->replace_anchor();
  }

  EXPECT_FALSE(scenario.writer.write_bytes(0, "late"));
  EXPECT_EQ(scenario.read_text(4), "lost");
  cluster.advance_time(10s);  // The root group replaces its own lost members.
  leader.replace_anchor();
  EXPECT_EQ(scenario.read_text(4), "lost");
  EXPECT_ERROR(cluster.attach_writer(scenario.volume_id), ErrorCode::kLost);
}

TEST(MajorityLoss, IsReportedWhenTheRootIsLostToo) {
  GroupScenario scenario({.has_root = true});

  scenario.node_b.replace_anchor();
  scenario.node_c.replace_anchor();
  scenario.cluster.advance_time(2s);  // The root's leader steps down.

  EXPECT_EQ(scenario.read_text(4), "lost");
}

TEST(MajorityLoss, IsReportedWhenItHitsTheNewHalfOfAnUncommittedJointConfiguration) {
  GroupScenario scenario({.node_count = 8, .has_root = true});
  SimulatedCluster& cluster = scenario.cluster;
  const VolumeId volume_id = scenario.volume_id;
  const SimulatedNode& leader = cluster.get_leader(volume_id);
  const std::vector<SimulatedNode*> followers = cluster.get_followers(volume_id);
  // Once the leader has appended the joint configuration, it commits nothing more.
  scenario.filter_frames(
      FrameAction::kDrop, [&](const Host& source, const Host&, const Frame& frame) {
        return &source == &leader && leader.get_status(volume_id)->joint_version != 0 &&
               parse_raft_message(frame).value_or(RaftMessage{}).volume_id == volume_id;
      });
  ASSERT_OK(cluster.get_operator_client()
                .call_root(&RootClient::drain_node, followers[0]->get_name(), true)
                .wait_for_result());
  ASSERT_TRUE(cluster.wait_until([&] { return leader.get_status(volume_id)->joint_version != 0; }));

  followers[1]->replace_anchor();
  cluster.find_node(cluster.get_configuration(volume_id).get_members().back())->replace_anchor();
  scenario.clear_frame_filter();

  EXPECT_EQ(scenario.read_text(4), "lost");
}

TEST(MajorityLoss, IsNotInferredFromAnOutdatedRoute) {
  GroupScenario scenario({.node_count = 7, .has_root = true});
  SimulatedCluster& cluster = scenario.cluster;
  const std::vector<SimulatedNode*> former_members = cluster.get_followers(scenario.volume_id);
  for (SimulatedNode* node : former_members) {
    node->replace_anchor();
    cluster.advance_time(10s);
    // The rebuild may have chosen the new anchor, which the client below can reach.
    ASSERT_OK(cluster.get_operator_client()
                  .call_root(&RootClient::drain_node, node->get_name(), true)
                  .wait_for_result());
    ASSERT_TRUE(cluster.poll_until([&] { return !node->get_status(scenario.volume_id); }, 10s));
  }
  ASSERT_EQ(cluster.count_lost_members(scenario.volume_id), 0);

  SimulatedClient& client = cluster.add_client({.uses_initial_routes = true});
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (std::ranges::count(former_members, &node) == 0) {
      scenario.network.partition_hosts(client, node);
    }
  }
  scenario.filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return frame.type == FrameType::kProxyRequest;
  });

  EXPECT_ERROR(client.start_attach(scenario.volume_id, /*is_writer=*/false).wait_for_result(),
               ErrorCode::kNoQuorum);
}

// The root group runs on 5 of the 12 nodes, and the volume starts on others.
class RootAndVolumeLoss : public testing::Test, protected GroupScenario {
 protected:
  RootAndVolumeLoss()
      : GroupScenario({.node_count = 12, .has_root = true}, {.node_indexes = {11}}) {}

  // Kills no member of the volume.
  void replace_root_majority() {
    std::size_t replaced_count = 0;
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (node.get_status(get_root_volume_id(1)) && !node.get_status(volume_id) &&
          replaced_count < 3) {
        node.replace_anchor();
        ++replaced_count;
      }
    }
    ASSERT_EQ(replaced_count, 3);
  }

  Result<Attachment> attach_with_initial_route() {
    return cluster.add_client({.uses_initial_routes = true})
        .start_attach(volume_id, /*is_writer=*/false)
        .wait_for_result();
  }

  void recover_root() {
    ASSERT_OK(cluster.get_operator_client().call_root(&RootClient::recover_root).wait_for_result());
  }

  const Configuration initial_configuration = cluster.get_configuration(volume_id);
};

TEST_F(RootAndVolumeLoss, AVolumeThatHasMovedOutOfReachIsNotLost) {
  for (const Member& member : initial_configuration.get_members()) {
    cluster.find_node(member)->replace_anchor();
    cluster.advance_time(10s);
  }
  // Placement is random, and three root voters must remain without a replica.
  const auto is_root_voter = [this](const Member& member) {
    return cluster.find_node(member)->get_status(get_root_volume_id(1)).has_value();
  };
  for (Configuration configuration = cluster.get_configuration(volume_id);
       std::ranges::all_of(configuration.get_members(), is_root_voter);
       configuration = cluster.get_configuration(volume_id)) {
    cluster.find_node(configuration.members[0])->replace_anchor();
    cluster.advance_time(10s);
  }
  replace_root_majority();
  ASSERT_EQ(cluster.count_lost_members(volume_id), 0);

  EXPECT_ERROR(attach_with_initial_route(), ErrorCode::kNoQuorum);
  recover_root();
  EXPECT_OK(attach_with_initial_route());
}

TEST_F(RootAndVolumeLoss, ALossIsDescribedAtOnceAndConfirmedByTheRecoveredRoot) {
  replace_root_majority();
  for (const Member& member : initial_configuration.get_members().first(2)) {
    cluster.find_node(member)->replace_anchor();
  }

  const Result<Attachment> attachment = attach_with_initial_route();
  EXPECT_ERROR(attachment, ErrorCode::kNoQuorum);
  EXPECT_THAT(attachment.error().message,
              testing::AllOf(testing::HasSubstr("gone for good"),
                             testing::HasSubstr("ramvol cluster recover-root")));
  recover_root();
  EXPECT_ERROR(attach_with_initial_route(), ErrorCode::kLost);
}

}  // namespace
}  // namespace ramvol::sim
