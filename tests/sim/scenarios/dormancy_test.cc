// Idle groups whose nodes exchange one heartbeat for all of them.
#include <gmock/gmock.h>

#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

struct DormantScenario : GroupScenario {
  explicit DormantScenario(const ClusterOptions& options = {.node_count = 5},
                           const VolumeOptions& volume_options = {})
      : GroupScenario(options, volume_options) {
    EXPECT_OK(writer.write_bytes(0, "stored"));
    EXPECT_OK(writer.release_attachment());
    cluster.advance_time(Tuning{}.dormancy_delay + 2s);
  }

  // Returns the number of the group's own messages in the next `duration`.
  int count_group_messages(Duration duration) {
    int message_count = 0;
    filter_frames(FrameAction::kDrop, [&](const Host&, const Host&, const Frame& frame) {
      const auto message = parse_raft_message(frame);
      message_count += message && message->volume_id == volume_id ? 1 : 0;
      return false;
    });
    cluster.advance_time(duration);
    clear_frame_filter();
    return message_count;
  }

  bool has_new_leader() { return cluster.get_raft_term(volume_id) > RaftTerm{1}; }
};

class DormantGroup : public testing::Test, protected DormantScenario {};

TEST_F(DormantGroup, SendsOnlyRefreshesAndReportsItsMembersAsCurrent) {
  EXPECT_EQ(count_group_messages(30s), 0);

  EXPECT_TRUE(
      std::ranges::all_of(node_a.get_status(volume_id)->members, &MemberStatus::is_current));
  EXPECT_EQ(node_b.get_status(volume_id)->leader_id, ReplicaId{1});
  // An awake group sends 16 in each second.
  EXPECT_THAT(count_group_messages(600s), testing::AllOf(testing::Gt(0), testing::Lt(400)));
  EXPECT_FALSE(has_new_leader());
}

TEST_F(DormantGroup, ServesAtOnce) {
  const SimulatedTime start_time = cluster.get_time();

  EXPECT_EQ(read_text(6), "stored");
  EXPECT_OK(cluster.attach_writer(volume_id).value().write_bytes(0, "second"));

  EXPECT_LT(cluster.get_time() - start_time, 50ms);
  cluster.advance_time(5s);
  EXPECT_FALSE(has_new_leader());
}

TEST_F(DormantGroup, SendsNothingTwoSecondsAfterItsSealUnlessItHasAReader) {
  const Attachment last_writer = cluster.attach_writer(volume_id).value();
  ASSERT_OK(last_writer.write_bytes(0, "sealed"));
  ASSERT_OK(last_writer.start_release(ReleaseAction::kSeal).wait_for_result());
  cluster.advance_time(2s);
  EXPECT_EQ(count_group_messages(5s), 0);

  EXPECT_EQ(read_text(6), "sealed");
  cluster.advance_time(2s);

  EXPECT_GT(count_group_messages(5s), 50);
}

TEST_F(DormantGroup, ReplacesASilentLeaderWithoutAClient) {
  node_a.pause_host();

  EXPECT_TRUE(cluster.wait_until([&] { return has_new_leader(); }, 4500ms));
  node_a.resume_host();
}

TEST_F(DormantGroup, DelaysAWriterByAtMostTwoSecondsIfItsLeaderIsSilent) {
  node_a.pause_host();
  const SimulatedTime start_time = cluster.get_time();

  EXPECT_OK(cluster.attach_writer(volume_id).value().write_bytes(0, "second"));

  EXPECT_LT(cluster.get_time() - start_time, 2s);
  node_a.resume_host();
}

TEST_F(DormantGroup, ReplacesALeaderThatSendsButDoesNotReceive) {
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host& destination, const Frame&) {
    return &destination == &node_a;
  });

  EXPECT_TRUE(cluster.wait_until([&] { return has_new_leader(); }));
  clear_frame_filter();
}

TEST_F(DormantGroup, ReportsASilentFollowerAndStaysAwakeUntilItReturns) {
  node_c.pause_host();
  cluster.advance_time(4s);

  EXPECT_EQ(
      std::ranges::count(node_a.get_status(volume_id)->members, true, &MemberStatus::is_responsive),
      2);
  EXPECT_GT(count_group_messages(20s), 150);
  node_c.resume_host();
  cluster.advance_time(5s);
  EXPECT_EQ(count_group_messages(20s), 0);
  EXPECT_FALSE(has_new_leader());
}

TEST_F(DormantGroup, ElectsNobodyAfterARestartOfAllDaemons) {
  cluster.advance_time(30s);

  node_a.stop_daemon();
  node_b.crash_daemon();
  node_c.crash_daemon();
  cluster.advance_time(300ms);
  node_a.start_daemon();

  cluster.advance_time(5s);
  EXPECT_FALSE(has_new_leader());
}

TEST_F(DormantGroup, ReplacesALeaderWhoseReplicaIsDeleted) {
  ASSERT_OK(cluster.create_volume());  // Its dormancy keeps the heartbeats of the nodes going.
  cluster.advance_time(Tuning{}.dormancy_delay + 2s);

  node_a.call_data_plane([&](DataPlane& plane) { plane.delete_replica(volume_id, ReplicaId{1}); });

  EXPECT_TRUE(cluster.wait_until([&] { return has_new_leader(); }, 2s));
}

TEST_F(DormantGroup, EndsATtlThatItGetsLater) {
  for (SimulatedNode* node : {&node_a, &node_b, &node_c}) {
    node->call_data_plane([&](DataPlane& plane) {
      VolumeParameters parameters = plane.get_usage(volume_id)->parameters;
      parameters.ttl = 30s;
      plane.update_replica(volume_id, parameters);
    });
  }

  cluster.advance_time(10s);
  EXPECT_FALSE(node_a.get_status(volume_id)->is_retired);
  EXPECT_TRUE(cluster.wait_until([&] { return node_a.get_status(volume_id)->is_retired; }, 10s));
}

// The clock gains over 9.5 s before the first refresh.
TEST(DormantClockDrift, DoesNotEndTheNextAttachment) {
  for (const std::size_t node_index : {0, 1, 2}) {
    for (const bool is_follower_first : {false, true}) {
      SCOPED_TRACE(
          fmt::format("node_index={} is_follower_first={}", node_index, is_follower_first));
      DormantScenario scenario;
      scenario.cluster.get_node(node_index).get_clock().set_rate(1.1);
      ASSERT_EQ(scenario.count_group_messages(100s), 0);
      scenario.filter_frames(FrameAction::kHold,
                             [&](const Host& source, const Host&, const Frame& frame) {
                               return &source == &scenario.node_c && parse_raft_message(frame);
                             });
      if (is_follower_first) {
        scenario.node_c.call_data_plane([&](DataPlane& plane) {
          plane.update_replica(scenario.volume_id, plane.get_usage(scenario.volume_id)->parameters);
        });
      }

      const Attachment writer = scenario.cluster.attach_writer(scenario.volume_id).value();
      scenario.clear_frame_filter();
      scenario.network.release_held_frames();
      scenario.cluster.advance_time(3s);

      EXPECT_OK(writer.write_bytes(0, "second"));
    }
  }
}

TEST(IdleGroup, StaysAwakeAtFeatureLevelThree) {
  DormantScenario scenario({.node_count = 5, .feature_level = 3});

  EXPECT_GT(scenario.count_group_messages(10s), 100);
}

}  // namespace
}  // namespace ramvol::sim
