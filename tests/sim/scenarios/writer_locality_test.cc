// The leadership moves to the machine of a new writer, at most once and never around a restart.
#include "sim/cluster/registered_reader.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class WriterLocality : public GroupTest {
 protected:
  void SetUp() override { ASSERT_OK(writer.release_attachment()); }

  Result<Attachment> attach_writer_on(const SimulatedNode& node) {
    return cluster.attach_writer(volume_id, {}, {.colocated_node = &node});
  }
};

TEST_F(WriterLocality, MovesTheLeaderOncePerAttachment) {
  const SimulatedTime start_time = cluster.get_time();
  const Attachment successor = attach_writer_on(node_b).value();
  ASSERT_OK(successor.write_bytes(0, "first"));
  EXPECT_LT(cluster.get_time() - start_time, 10ms);
  EXPECT_EQ(&cluster.get_leader(volume_id), &node_b);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{2});

  transfer_leadership(ReplicaId{3});
  cluster.advance_time(30s);
  ASSERT_OK(successor.write_bytes(0, "later"));
  EXPECT_EQ(&cluster.get_leader(volume_id), &node_c);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{3});
}

TEST_F(WriterLocality, IgnoresARefusedWriterAndOneWithoutALocalVoter) {
  const Attachment holder = attach_writer_on(cluster.get_node(4)).value();
  EXPECT_ERROR(attach_writer_on(node_b), ErrorCode::kBusy);
  cluster.advance_time(5s);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(WriterLocality, KeepsTheTermSoonAfterAnyRestart) {
  for (SimulatedNode* node : {&node_a, &node_b, &node_c}) {
    node->stop_daemon();
    node->start_daemon();
    cluster.advance_time(1s);
    const Attachment successor = attach_writer_on(node_b).value();
    ASSERT_OK(successor.write_bytes(0, "data"));
    cluster.advance_time(5s);
    ASSERT_OK(successor.release_attachment());
    EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1}) << node->get_name();
  }
}

TEST_F(WriterLocality, DoesNotWaitForAnElectionTimeoutIfTheSuccessorRestartsAsACandidate) {
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host&, const Frame& frame) {
    return parse_raft_message(frame).value_or(RaftMessage{}).type == RaftMessageType::kVoteResponse;
  });
  const Attachment successor = attach_writer_on(node_b).value();
  cluster.advance_time(2ms);
  ASSERT_EQ(node_b.get_status(volume_id)->raft_term, RaftTerm{2});
  node_b.stop_daemon();
  clear_frame_filter();
  node_b.start_daemon();
  EXPECT_OK(successor.start_write(0, "data").wait_for_result(150ms));
}

// Node B has just been copied, so as a leader it would await the leases of release 0.4.0.
TEST(WriterLocalityOfTakeover, DoesNotDelayTheFirstWriteBesideAReader) {
  GroupScenario scenario({.tuning = {.max_retained_pages = 8}, .feature_level = kMinFeatureLevel});
  SimulatedCluster& cluster = scenario.cluster;
  RegisteredReader reader(cluster.attach_reader(scenario.volume_id).value(), /*stream_id=*/1);
  scenario.partition_from_peers(scenario.node_b);
  ASSERT_OK(scenario.writer.write_bytes(0, std::string(64 * kKiB, 'x')));
  scenario.network.isolate_host(scenario.writer.get_client());
  cluster.advance_time(8s);
  reader.renew_lease();
  scenario.network.heal_partitions();
  scenario.network.isolate_host(scenario.writer.get_client());

  const Attachment successor =
      cluster.attach_writer(scenario.volume_id, 5s, {.colocated_node = &scenario.node_b}).value();
  const LogIndex index = successor.write_bytes(0, "data").value().log_index;
  const auto is_current =
      successor.get_client().start_operation<bool>([&](Callback<bool> callback) {
        successor.get_volume_io()->get_reader_session_io()->await_readers({0, index, index},
                                                                          std::move(callback));
      });

  EXPECT_TRUE(is_current.wait_for_result().value());
}

}  // namespace
}  // namespace ramvol::sim
