// The root answers, and deletes, only on reports that are later than the request.
#include <gmock/gmock.h>

#include <ranges>

#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

class RootEvidence : public testing::Test, protected CloneScenario {
 protected:
  Result<void> set_ttl(VolumeId volume_id, Duration ttl) {
    return call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = ttl});
  }

  SimulatedNode& find_follower_that_does_not_lead_the_root(VolumeId volume_id) {
    const std::vector<SimulatedNode*> voters = get_voters(volume_id);
    return *voters[voters[1] == &cluster.get_leader(get_root_id()) ? 2 : 1];
  }
};

TEST(VolumeIds, DifferBetweenClusters) {
  std::set<VolumeId> volume_ids;
  for (const std::uint64_t seed : {1, 2, 3}) {
    RootScenario scenario({.seed = seed});
    for (const std::string name : {"first", "second"}) {
      EXPECT_TRUE(volume_ids.insert(scenario.create_volume(name).value().volume_id).second);
    }
  }
}

TEST_F(RootEvidence, AnOldReportWithEqualValuesConfirmsNoUpdate) {
  const VolumeId volume_id = create_files_volume({"volume", {kMiB}}).value().volume_id;
  const Attachment writer = cluster.attach_writer(volume_id).value();
  SimulatedNode& follower = find_follower_that_does_not_lead_the_root(volume_id);
  follower.pause_host();
  EXPECT_ERROR(set_ttl(volume_id, 3s), ErrorCode::kUnknownOutcome);

  EXPECT_ERROR(set_ttl(volume_id, 0s), ErrorCode::kUnknownOutcome);

  follower.resume_host();
  EXPECT_OK(set_ttl(volume_id, 0s));
  EXPECT_EQ(follower.get_status(volume_id)->parameters.ttl, 0s);
}

TEST(RemovedMember, BlocksTheConfirmationOfAnUpdateUntilItIsReplaced) {
  CloneScenario scenario({.node_count = 3});
  const VolumeId volume_id = scenario.create_files_volume({"volume", {kMiB, 1h}}).value().volume_id;
  SimulatedNode& node = scenario.cluster.get_node(2);
  node.pause_host();
  scenario.cluster.advance_time(4s);
  ASSERT_OK(scenario.call_root(&RootClient::remove_node, node.get_name()));
  const VolumeUpdate removal{.ttl = 0s};

  EXPECT_ERROR(scenario.call_root(&RootClient::update_volume, volume_id, removal),
               ErrorCode::kUnknownOutcome);

  scenario.cluster.add_node();
  ASSERT_TRUE(scenario.wait_until_settled());
  EXPECT_OK(scenario.call_root(&RootClient::update_volume, volume_id, removal));
}

TEST_F(RootEvidence, TheSameTtlPostponesTheExpiryOfALostVolume) {
  const VolumeId volume_id = create_files_volume({"volume", {kMiB, 20s}}).value().volume_id;
  lose_volume(volume_id);
  ASSERT_TRUE(wait_for_state("volume", control::VOLUME_LOST));
  cluster.advance_time(20s);

  ASSERT_OK(set_ttl(volume_id, 20s));

  cluster.advance_time(20s);
  EXPECT_OK(call_root(&RootClient::find_volume, "volume"));
  cluster.advance_time(15s);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "volume"), ErrorCode::kNotFound);
}

// Only the volume's leader has applied the seal, and the root has no report of it.
class UnreportedSeal : public RootEvidence {
 protected:
  void SetUp() override {
    volume_id = create_files_volume({.name = "parent", .parameters = {kMiB}, .near_node = "node-6"})
                    .value()
                    .volume_id;
    const Attachment writer = cluster.attach_writer(volume_id).value();
    cluster.advance_time(1s);
    SimulatedNode& leader = cluster.get_leader(volume_id);
    ASSERT_OK(writer.start_release(ReleaseAction::kSeal).wait_for_result());
    leader.pause_host();
  }

  VolumeId volume_id{};
};

TEST_F(UnreportedSeal, PermitsAClone) { EXPECT_OK(clone_volume("parent", "clone")); }

TEST_F(UnreportedSeal, RefusesGrowth) {
  EXPECT_ERROR(
      call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.size_bytes = 2 * kMiB}),
      ErrorCode::kReadOnly);
}

TEST(LayerAboveALostLayer, IsRebuilt) {
  CloneScenario scenario({.node_count = 9});
  const VolumeId base_id = scenario.create_parent("base", "layer  0");
  const VolumeId middle_id = scenario.clone_volume("base", "middle").value().volume_id;
  ASSERT_OK(scenario.write_and_release(middle_id, "layer  1"));
  scenario.lose_volume(base_id);
  ASSERT_TRUE(scenario.wait_for_state("middle", control::VOLUME_LOST));

  for (int loss_count = 0; loss_count < 3; ++loss_count) {
    scenario.cluster.advance_time(10s);
    ASSERT_EQ(scenario.cluster.count_lost_members(middle_id), 0);
    scenario.cluster.get_leader(middle_id).replace_anchor();
  }
}

TEST(SealAfterTheLossOfANode, GivesBackTheReservation) {
  CloneScenario scenario({.node_count = 3});
  const VolumeId volume_id = scenario.create_files_volume({"volume", {4 * kMiB}}).value().volume_id;
  scenario.cluster.get_node(2).kill_anchor();
  ASSERT_OK(scenario.call_root(&RootClient::remove_node, "node-2"));

  ASSERT_OK(scenario.write_and_release(volume_id, "version1"));

  scenario.cluster.advance_time(1s);
  EXPECT_EQ(scenario.get_status().reserved_bytes(), 2 * get_reservation_bytes(kPageSize));
}

TEST(RootVoters, AreSpreadAgainOverEveryFailureDomain) {
  RootScenario scenario({.node_count = 12, .failure_domain_count = 3});
  const auto count_voters_by_domain = [&] {
    std::map<std::string, int> voter_counts;
    for (const SimulatedNode* node : scenario.get_voters(scenario.get_root_id())) {
      ++voter_counts[node->get_info().failure_domain];
    }
    std::multiset<int> sorted_counts;
    std::ranges::copy(std::views::values(voter_counts),
                      std::inserter(sorted_counts, sorted_counts.end()));
    return sorted_counts;
  };
  const auto set_draining = [&](bool is_draining) {
    for (const int index : {4, 5, 7, 8, 10, 11}) {  // Two domains keep one node each.
      ASSERT_OK(
          scenario.call_root(&RootClient::drain_node, fmt::format("node-{}", index), is_draining));
    }
    scenario.cluster.advance_time(10s);
  };
  set_draining(true);
  ASSERT_THAT(count_voters_by_domain(), testing::ElementsAre(1, 1, 3));

  set_draining(false);

  EXPECT_THAT(count_voters_by_domain(), testing::ElementsAre(1, 2, 2));
}

}  // namespace
}  // namespace ramvol::sim
