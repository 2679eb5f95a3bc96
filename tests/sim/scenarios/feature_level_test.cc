// The switch of a group to the rules of kGroupFeatureLevel.
#include "sim/cluster/raw_connection.h"
#include "sim/scenarios/group_scenario.h"
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

constexpr std::uint32_t kPreviousLevel = kGroupFeatureLevel - 1;

std::uint32_t get_group_level(const SimulatedNode& node, VolumeId volume_id) {
  return node.get_data_plane()->get_usage(volume_id).value().feature_level;
}

std::uint32_t get_segment_level(const SimulatedNode& node) {
  return node.get_data_plane()->get_segment_usage().feature_level;
}

TEST(FeatureLevel, NewGroupHasTheLevelOfItsClusterBeforeItsFirstGrant) {
  GroupScenario scenario;
  EXPECT_EQ(get_group_level(scenario.node_a, scenario.volume_id), kMaxFeatureLevel);
}

TEST(FeatureLevel, GroupSwitchesWithoutAnElectionAndOnlyAfterTheFinalization) {
  GroupScenario scenario({.feature_level = kPreviousLevel});
  ASSERT_OK(scenario.writer.write_bytes(0, "old"));
  scenario.cluster.advance_time(3s);
  for (const SimulatedNode& node : scenario.cluster.get_nodes()) {
    EXPECT_EQ(get_group_level(node, scenario.volume_id), 0);
    EXPECT_LT(get_segment_level(node), kGroupFeatureLevel);
  }

  scenario.cluster.raise_feature_level();
  scenario.cluster.advance_time(1s);
  for (const SimulatedNode& node : scenario.cluster.get_nodes()) {
    EXPECT_EQ(get_group_level(node, scenario.volume_id), kMaxFeatureLevel);
    EXPECT_EQ(get_segment_level(node), kMaxFeatureLevel);
  }
  ASSERT_OK(scenario.writer.write_bytes(3, "new"));
  EXPECT_EQ(scenario.read_text(6), "oldnew");
  EXPECT_EQ(scenario.cluster.get_raft_term(scenario.volume_id), RaftTerm{1});
}

// Renewal rounds are not logged, so the logged expiry of this attachment has long passed.
TEST(FeatureLevel, AttachmentOutlastsTheSwitchFromALevelWithRenewalRounds) {
  GroupScenario scenario({.feature_level = kRenewalRoundFeatureLevel});
  ASSERT_OK(scenario.writer.write_bytes(0, "old"));
  scenario.cluster.advance_time(30s);

  scenario.cluster.raise_feature_level();
  scenario.cluster.advance_time(1s);

  EXPECT_EQ(get_group_level(scenario.node_a, scenario.volume_id), kMaxFeatureLevel);
  EXPECT_ERROR(scenario.cluster.attach_writer(scenario.volume_id), ErrorCode::kBusy);
  ASSERT_OK(scenario.writer.write_bytes(3, "new"));
  EXPECT_EQ(scenario.read_text(6), "oldnew");
}

// A client may have learned the new level from this leader's successor.
TEST(FeatureLevel, LeaderAtThePreviousLevelAsksForARetryOfALaterRequest) {
  GroupScenario scenario({.feature_level = kPreviousLevel});
  RawConnection connection(scenario.cluster.add_client(), scenario.node_a);
  std::vector<Verdict> verdicts;
  connection.response_observer = [&](const ClientResponse& response, Bytes /*payload*/) {
    verdicts.push_back(response.verdict);
  };

  for (const RequestType type : {RequestType::kPollSession, RequestType::kListHolds}) {
    connection.send_request(
        {.volume_id = scenario.volume_id, .replica_id = ReplicaId{1}, .type = type});
  }
  scenario.cluster.advance_time(100ms);

  EXPECT_EQ(verdicts, std::vector(2, Verdict::kRetry));
}

TEST(FeatureLevel, ReplicaThatMissesTheEntryGetsTheLevelFromACopy) {
  GroupScenario scenario({.feature_level = kPreviousLevel});
  scenario.node_c.stop_daemon();
  scenario.cluster.raise_feature_level();
  scenario.cluster.advance_time(20s);  // The leader keeps its log for a silent member for 15 s.
  ASSERT_OK(scenario.writer.write_bytes(0, "data"));

  scenario.node_c.start_daemon();
  ASSERT_TRUE(scenario.cluster.poll_until(
      [&] { return scenario.cluster.is_converged(scenario.volume_id); }, 5s));
  EXPECT_GT(scenario.node_c.get_data_plane()->get_counters().copied_bytes, 0);
  EXPECT_EQ(get_group_level(scenario.node_c, scenario.volume_id), kMaxFeatureLevel);
  EXPECT_EQ(get_segment_level(scenario.node_c), kMaxFeatureLevel);
}

TEST(FeatureLevel, UnavailableGroupKeepsItsDataAndSwitchesOnceItHasAMajority) {
  GroupScenario scenario({.feature_level = kPreviousLevel});
  ASSERT_OK(scenario.writer.write_bytes(0, "old"));
  scenario.node_a.stop_daemon();
  scenario.node_b.stop_daemon();
  scenario.cluster.raise_feature_level();
  scenario.cluster.advance_time(20s);
  ASSERT_EQ(get_group_level(scenario.node_c, scenario.volume_id), 0);

  scenario.node_b.start_daemon();

  const Attachment writer = scenario.cluster.attach_writer(scenario.volume_id, 20s).value();
  ASSERT_OK(writer.write_bytes(3, "new"));
  EXPECT_EQ(writer.read_bytes(0, 6), "oldnew");
  EXPECT_EQ(get_group_level(scenario.node_b, scenario.volume_id), kMaxFeatureLevel);
}

TEST(FeatureLevel, FinalizationSwitchesEveryGroupUnderLoad) {
  RootScenario scenario({.node_count = 5, .feature_level = kMinFeatureLevel});
  scenario.start_load(3);
  std::vector<VolumeId> volume_ids = scenario.cluster.list_groups();
  const auto count_switched_groups = [&] {
    return std::ranges::count_if(volume_ids, [&](VolumeId volume_id) {
      return std::ranges::all_of(scenario.get_voters(volume_id), [&](const SimulatedNode* node) {
        return get_group_level(*node, volume_id) == kMaxFeatureLevel;
      });
    });
  };
  scenario.cluster.advance_time(1s);
  EXPECT_EQ(count_switched_groups(), 0);

  ASSERT_TRUE(scenario.cluster.poll_until(
      [&] {
        return scenario.call_root(&RootClient::finalize_upgrade).value().feature_level() ==
               kMaxFeatureLevel;
      },
      5s));
  scenario.cluster.advance_time(2s);
  EXPECT_EQ(count_switched_groups(), std::ssize(volume_ids));
  EXPECT_TRUE(scenario.check_load());
  for (const VolumeId volume_id : volume_ids) {
    EXPECT_EQ(scenario.cluster.get_raft_term(volume_id), RaftTerm{1});
  }
}

}  // namespace
}  // namespace ramvol::sim
