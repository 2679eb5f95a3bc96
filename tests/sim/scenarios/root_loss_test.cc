// Unavailable and lost groups, the root group among them.
#include <gmock/gmock.h>

#include "sim/scenarios/root_scenario.h"
#include "wire/temporary_marker.h"

namespace ramvol::sim {
namespace {

using testing::HasSubstr;

// Node 0 to 4 are the root voters.
std::vector<SimulatedNode*> get_root_majority(SimulatedCluster& cluster) {
  return {&cluster.get_node(0), &cluster.get_node(1), &cluster.get_node(2)};
}

TEST_F(RootTest, SilenceMakesAVolumeUnavailableAndNeverLost) {
  const VolumeId volume_id = create_volume("volume")->volume_id;
  const Attachment writer = cluster.attach_writer(volume_id).value();
  ASSERT_OK(writer.write_bytes(0, "saved"));
  const std::vector<SimulatedNode*> voters = get_voters(volume_id);
  voters[0]->pause_host();
  voters[1]->pause_host();
  ASSERT_TRUE(wait_for_state("volume", control::VOLUME_UNAVAILABLE));
  cluster.advance_time(60s);
  EXPECT_EQ(get_status().unavailable_volume_count(), 1);
  EXPECT_EQ(get_volume("volume").leader(), "");
  EXPECT_FALSE(call_root(&RootClient::find_volume, "volume")->is_lost);
  voters[0]->resume_host();
  voters[1]->resume_host();
  ASSERT_TRUE(wait_until_settled(15s));
  EXPECT_EQ(cluster.attach_reader(volume_id)->read_bytes(0, 5).value(), "saved");
}

TEST_F(RootTest, ASilentLeaderWithOneFollowerHasAMajority) {
  ASSERT_OK(cluster.create_volume({.name = "volume", .node_indexes = {6}}));
  SimulatedNode& leader = cluster.get_node(6);
  std::vector<SimulatedNode*> followers = get_voters(VolumeId{get_volume("volume").volume_id()});
  std::erase(followers, &leader);
  std::erase(followers, &cluster.get_leader(get_root_id()));
  followers.front()->pause_host();
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope&) {
    return &source == &leader ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  cluster.advance_time(15s);
  EXPECT_EQ(get_volume("volume").state(), control::VOLUME_DEGRADED);

  leader.pause_host();
  cluster.advance_time(8s);
  EXPECT_EQ(get_volume("volume").state(), control::VOLUME_UNAVAILABLE);
}

TEST(RootSessionPath, LeavesItsProxyAfterARepair) {
  RootScenario scenario({.node_count = 3});
  auto& cluster = scenario.cluster;
  std::vector<SimulatedNode*> followers = scenario.get_voters(scenario.get_root_id());
  SimulatedNode& leader = cluster.get_leader(scenario.get_root_id());
  std::erase(followers, &leader);
  scenario.network.partition_hosts(leader, *followers[0]);
  cluster.advance_time(6s);
  scenario.network.heal_partitions();
  cluster.advance_time(15s);

  followers[1]->pause_host();
  cluster.add_client().call_root(&RootClient::create_volume, CreateVolumeOptions{"new", {kMiB}});

  EXPECT_FALSE(cluster.poll_until([&] { return scenario.get_status().suspect_node_count() > 1; },
                                  5s, 100ms));
}

TEST_F(RootTest, AVolumeWhoseLeaderOnlyTheRootCannotReachIsNotUnavailable) {
  ASSERT_OK(cluster.create_volume({.name = "volume", .node_indexes = {6}}));
  SimulatedNode& leader = cluster.get_node(6);
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope&) {
    return &source == &leader ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  cluster.advance_time(15s);
  EXPECT_EQ(get_volume("volume").state(), control::VOLUME_DEGRADED);
  network.set_frame_filter({});
  network.reset_connections(leader);  // A connection that has lost data does not continue.
  EXPECT_TRUE(wait_until_settled(5s));
}

TEST_F(RootTest, TwoReplacedAnchorsMakeAVolumeLost) {
  const VolumeId volume_id = create_volume("volume")->volume_id;
  const std::vector<SimulatedNode*> voters = get_voters(volume_id);
  voters[1]->replace_anchor();
  voters[2]->replace_anchor();
  ASSERT_TRUE(wait_for_state("volume", control::VOLUME_LOST));
  cluster.get_leader(get_root_id()).crash_daemon();
  cluster.advance_time(30s);
  EXPECT_EQ(get_status().lost_volume_count(), 1);
  EXPECT_THAT(get_volume("volume").reason(), HasSubstr("ramvol volume salvage"));
  EXPECT_ERROR(cluster.attach_writer(volume_id), ErrorCode::kLost);
  EXPECT_TRUE(voters[0]->get_status(volume_id)) << "the last replica must be kept";

  ASSERT_OK(call_root(&RootClient::delete_volume, "volume"));
  EXPECT_TRUE(wait_until_settled(2s));
}

class LostVolumeTtl : public RootTest {
 protected:
  void lose_volume_with_ttl(Duration ttl) {
    const CreateVolumeOptions options{.name = "volume", .parameters = {1 * kMiB, ttl}};
    volume_id = call_root(&RootClient::create_volume, options)->volume_id;
    voters = get_voters(volume_id);
    voters[1]->replace_anchor();
    voters[2]->replace_anchor();
    ASSERT_TRUE(wait_for_state("volume", control::VOLUME_LOST));
  }

  VolumeId volume_id{};
  std::vector<SimulatedNode*> voters;
};

TEST_F(LostVolumeTtl, FreesItsNameAndKeepsItsLastReplica) {
  lose_volume_with_ttl(20s);

  cluster.advance_time(20s);
  EXPECT_EQ(get_volume("volume").state(), control::VOLUME_LOST);
  cluster.advance_time(20s);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "volume"), ErrorCode::kNotFound);
  EXPECT_OK(create_volume("volume"));

  cluster.get_leader(get_root_id()).crash_daemon();
  cluster.advance_time(1min);
  const std::string new_name = fmt::format("volume.{:x}", get_value(volume_id));
  EXPECT_EQ(get_volume(new_name).state(), control::VOLUME_LOST);
  EXPECT_EQ(voters[0]->get_status(volume_id).value().parameters.ttl, 0s);
  ASSERT_OK(call_root(&RootClient::delete_volume, new_name));
  EXPECT_TRUE(wait_until_settled(2s));
}

TEST_F(LostVolumeTtl, DeletesATemporaryVolume) {
  lose_volume_with_ttl(kTemporaryVolumeTtl);

  cluster.advance_time(30s);

  EXPECT_EQ(get_status().lost_volume_count(), 0);
  EXPECT_FALSE(voters[0]->get_status(volume_id));
}

TEST_F(LostVolumeTtl, DeletesAVolumeWithoutAnyReplica) {
  lose_volume_with_ttl(20s);
  voters[0]->replace_anchor();

  cluster.advance_time(40s);

  EXPECT_EQ(get_status().lost_volume_count(), 0);
}

TEST_F(RootTest, RemovingTwoSilentNodesMakesAVolumeLost) {
  const std::vector<SimulatedNode*> voters = get_voters(create_volume("volume")->volume_id);
  voters[0]->kill_anchor();
  voters[1]->kill_anchor();
  ASSERT_OK(call_root(&RootClient::remove_node, voters[0]->get_name()));
  EXPECT_EQ(get_volume("volume").state(), control::VOLUME_UNAVAILABLE);
  ASSERT_OK(call_root(&RootClient::remove_node, voters[1]->get_name()));
  EXPECT_EQ(get_volume("volume").state(), control::VOLUME_LOST);
}

TEST_F(RootTest, JobsContinueWhileTheRootMajorityIsPaused) {
  start_load(12);
  const std::vector<SimulatedNode*> majority = get_root_majority(cluster);
  // Only the volumes that keep their own majority can continue.
  const auto keeps_majority = [&](const LoadedVolume& volume) {
    return std::ranges::count_if(majority, [&](const SimulatedNode* node) {
             return node->get_status(volume.volume_id).has_value();
           }) <= 1;
  };
  std::vector<const LoadedVolume*> running_volumes;
  for (const LoadedVolume& volume : volumes) {
    if (keeps_majority(volume)) {
      running_volumes.push_back(&volume);
    }
  }
  ASSERT_THAT(running_volumes, testing::Not(testing::IsEmpty()));
  std::ranges::for_each(majority, [](SimulatedNode* node) { node->pause_host(); });

  const SimulatedTime start_time = cluster.get_time();
  const auto refusal =
      cluster.add_client()
          .call_root(&RootClient::create_volume, CreateVolumeOptions{"new", {kMiB}})
          .wait_for_result();
  EXPECT_LT(cluster.get_time() - start_time, 9s);
  EXPECT_ERROR(refusal, ErrorCode::kNoQuorum);
  EXPECT_THAT(refusal.error().message, HasSubstr("root group has no leader"));
  cluster.advance_time(25s);
  for (std::size_t index = 3; index < 7; ++index) {
    cluster.get_node(index).crash_daemon();
  }
  cluster.advance_time(26s);
  for (const LoadedVolume* volume : running_volumes) {
    EXPECT_FALSE(volume->write_error) << volume->name;
    EXPECT_GT(volume->acknowledged_data.size(), 500 * 8);
  }

  std::ranges::for_each(majority, [](SimulatedNode* node) { node->resume_host(); });
  ASSERT_TRUE(wait_until_settled(10s));
  EXPECT_EQ(get_status().healthy_volume_count(), 12);
  for (const VolumeId volume_id : cluster.list_groups()) {
    EXPECT_EQ(cluster.get_configuration(volume_id).version, 1);
  }
}

TEST_F(RootTest, ACreationThatReachedAFailingLeaderHasAnUnknownOutcome) {
  filter_control_messages([&](const Host&, const Host&, const control::Envelope& envelope) {
    if (envelope.command().has_create_replica()) {
      std::ranges::for_each(get_root_majority(cluster),
                            [&](const SimulatedNode* node) { network.isolate_host(*node); });
    }
    return FrameAction::kDeliver;
  });
  EXPECT_ERROR(create_volume("volume"), ErrorCode::kUnknownOutcome);
  network.set_frame_filter({});
  network.heal_partitions();
  cluster.advance_time(8s);
  EXPECT_TRUE(wait_until_settled(10s));
}

struct RootRecovery : RootScenario {
  RootRecovery() : RootScenario({.node_count = 12}) {
    EXPECT_EQ(create_volumes("volume", 30, 64 * kKiB), 30);
    // Placement is random, and this volume must remain.
    for (int attempt = 0; attempt < 20 && !volume_ids.contains("salvaged"); ++attempt) {
      EXPECT_OK(call_root(&RootClient::create_volume,
                          CreateVolumeOptions{"salvaged", {kMiB}, "node-9", false, true}));
      delete_volumes_that_need_the_majority();
    }
    EXPECT_TRUE(wait_until_settled(2s));
  }

  // Records the others in volume_ids.
  void delete_volumes_that_need_the_majority() {
    const auto summaries = call_root(&RootClient::list_volumes);
    for (const control::VolumeSummary& volume : summaries.value()) {
      const auto affected_count = std::ranges::count_if(majority, [&](const SimulatedNode* node) {
        return node->get_status(VolumeId{volume.volume_id()}).has_value();
      });
      if (affected_count >= 2) {
        EXPECT_OK(call_root(&RootClient::delete_volume, volume.name()));
      } else {
        volume_ids[volume.name()] = volume.volume_id();
      }
    }
  }

  void recover_root() {
    const Result<std::uint64_t> epoch = call_root(&RootClient::recover_root);
    ASSERT_OK(epoch);
    root_epoch = *epoch;
  }

  std::map<std::string, std::uint64_t> list_volume_ids() {
    std::map<std::string, std::uint64_t> listed_ids;
    const auto summaries = call_root(&RootClient::list_volumes);
    for (const control::VolumeSummary& volume : summaries.value()) {
      listed_ids[volume.name()] = volume.volume_id();
      EXPECT_EQ(volume.possibly_incomplete(), volume.name() == "salvaged");
    }
    return listed_ids;
  }

  const std::vector<SimulatedNode*> majority = get_root_majority(cluster);
  std::map<std::string, std::uint64_t> volume_ids;
};

class RootRecoveryTest : public testing::Test, protected RootRecovery {};

TEST_F(RootRecoveryTest, RebuildsTheRecordsFromTheNodes) {
  std::ranges::for_each(majority, [](SimulatedNode* node) { node->replace_anchor(); });
  const auto status = call_root(&RootClient::get_status);
  EXPECT_ERROR(status, ErrorCode::kLost);
  EXPECT_THAT(status.error().message, HasSubstr("ramvol cluster recover-root"));

  recover_root();
  EXPECT_EQ(list_volume_ids(), volume_ids);
  ASSERT_TRUE(wait_until_settled(10s));
  EXPECT_EQ(get_status().up_node_count(), 12);
  EXPECT_EQ(get_status().dead_node_count() + get_status().suspect_node_count(), 0);
  EXPECT_GT(get_value(create_volume("later")->volume_id), get_epoch_base(2));
  start_load(2);
  EXPECT_TRUE(check_load());
}

TEST_F(RootRecoveryTest, FencesTheOldRootGroupWhenItReturns) {
  std::ranges::for_each(majority, [](SimulatedNode* node) { node->pause_host(); });
  recover_root();
  // A node that missed this deletion must not bring the volume back.
  const auto deleted = std::ranges::find_if(volume_ids, [&](const auto& entry) {
    return majority[0]->get_status(VolumeId{entry.second}).has_value();
  });
  ASSERT_OK(call_root(&RootClient::delete_volume, deleted->first));
  volume_ids.erase(deleted);
  cluster.advance_time(40s);

  std::ranges::for_each(majority, [](SimulatedNode* node) { node->resume_host(); });
  ASSERT_TRUE(wait_until_settled(15s));
  EXPECT_EQ(list_volume_ids(), volume_ids);
  EXPECT_EQ(get_status().up_node_count(), 12);
  EXPECT_EQ(cluster.add_client().call_root(&RootClient::get_status).wait_for_result()->root_epoch(),
            2);
}

TEST_F(RootRecoveryTest, KeepsAVolumeWhoseNameWasTakenWhileItsNodesWereSilent) {
  const VolumeId volume_id{volume_ids.at("salvaged")};
  // No replica of the previous root group tells the new one of the name.
  std::vector<SimulatedNode*> silent_nodes = get_voters(volume_id);
  for (SimulatedNode* node : get_voters(get_root_id())) {
    if (!node->get_status(volume_id)) {
      node->replace_anchor();
    }
  }
  std::ranges::for_each(silent_nodes, [](SimulatedNode* node) { node->stop_daemon(); });
  recover_root();
  EXPECT_ERROR(call_root(&RootClient::locate_volume, volume_id), ErrorCode::kNoQuorum);
  EXPECT_ERROR(create_volume("salvaged"), ErrorCode::kNoQuorum);
  ASSERT_OK(call_root(&RootClient::release_names));
  const VolumeId successor_id = create_volume("salvaged").value().volume_id;

  std::ranges::for_each(silent_nodes, [](SimulatedNode* node) { node->start_daemon(); });
  cluster.advance_time(5s);
  // Those that had two replicas on the five root voters.
  for (const auto& [name, other_id] : volume_ids) {
    if (cluster.count_lost_members(VolumeId{other_id}) > 1) {
      ASSERT_OK(call_root(&RootClient::delete_volume_by_id, VolumeId{other_id}));
    }
  }
  ASSERT_TRUE(wait_until_settled(10s));
  EXPECT_EQ(call_root(&RootClient::find_volume, "salvaged")->volume_id, successor_id);
  EXPECT_THAT(call_root(&RootClient::locate_volume, volume_id)->name, HasSubstr("salvaged."));
}

}  // namespace
}  // namespace ramvol::sim
