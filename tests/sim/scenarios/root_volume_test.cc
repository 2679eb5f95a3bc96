// Creating, finding and deleting volumes, also while nodes fail.
#include <gmock/gmock.h>

#include <set>

#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

using testing::HasSubstr;

TEST_F(RootTest, CreatesFindsAndDeletesAVolume) {
  const SimulatedTime start_time = cluster.get_time();
  const VolumeRoute route = create_volume("cache", 1 * kMiB, "node-6").value();
  EXPECT_LT(cluster.get_time() - start_time, 5ms);
  for (const Member& member : route.configuration.get_members()) {
    EXPECT_TRUE(cluster.find_node(member)->get_status(route.volume_id));
  }
  cluster.advance_time(2ms);
  EXPECT_EQ(get_volume("cache").leader(), "node-6");
  EXPECT_EQ(get_volume("cache").state(), control::VOLUME_HEALTHY);
  EXPECT_ERROR(create_volume("cache"), ErrorCode::kAlreadyExists);
  EXPECT_EQ(call_root(&RootClient::find_volume, "cache")->volume_id, route.volume_id);

  ASSERT_OK(call_root(&RootClient::delete_volume, "cache"));
  EXPECT_ERROR(call_root(&RootClient::delete_volume, "cache"), ErrorCode::kNotFound);
  EXPECT_ERROR(call_root(&RootClient::locate_volume, route.volume_id), ErrorCode::kNotFound);
  EXPECT_NE(create_volume("cache")->volume_id, route.volume_id);
  EXPECT_TRUE(wait_until_settled(1s));
}

TEST_F(RootTest, PutsTheLeaderOnTheMachineOfTheCreator) {
  CreateVolumeOptions options{.parameters = {1 * kMiB}};
  Address address = cluster.get_node(5).get_address();
  address.port = 0;
  options.near_addresses = {Address{}, address};
  const auto create_and_get_leader = [&](const std::string& name) {
    options.name = name;
    EXPECT_OK(call_root(&RootClient::create_volume, options));
    cluster.advance_time(2ms);
    return get_volume(name).leader();
  };
  EXPECT_EQ(create_and_get_leader("first"), "node-5");
  EXPECT_EQ(create_and_get_leader("second"), "node-5");
  options.near_node = "node-2";
  EXPECT_EQ(create_and_get_leader("named"), "node-2");
}

TEST_F(RootTest, RefusesInvalidRequests) {
  EXPECT_ERROR(create_volume("../escape"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(create_volume(std::string(129, 'a')), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(create_volume("empty", 0), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(create_volume("large", 1 * kGiB), ErrorCode::kNoSpace);
  EXPECT_ERROR(create_volume("far", 1 * kMiB, "node-99"), ErrorCode::kNotFound);
  EXPECT_ERROR(call_root(&RootClient::drain_node, "node-99", true), ErrorCode::kNotFound);
  EXPECT_ERROR(call_root(&RootClient::start_upgrade, "relative", 1.0), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(call_root(&RootClient::recover_root), ErrorCode::kInvalidArgument);
  EXPECT_THAT(call_root(&RootClient::list_volumes).value(), testing::IsEmpty());
}

TEST_F(RootTest, ConcurrentCreationsOfOneNameMakeOneVolume) {
  CreateVolumeOptions options{.name = "shared", .parameters = {1 * kMiB}};
  const auto first = cluster.add_client().call_root(&RootClient::create_volume, options);
  const auto second = cluster.add_client().call_root(&RootClient::create_volume, options);
  options.accepts_existing = true;
  cluster.advance_time(1ms);
  const auto third = cluster.add_client().call_root(&RootClient::create_volume, options);
  EXPECT_NE(first.wait_for_result().has_value(), second.wait_for_result().has_value());
  EXPECT_EQ(third.wait_for_result()->volume_id, VolumeId{get_volume("shared").volume_id()});
  EXPECT_TRUE(wait_until_settled(1s));
}

TEST_F(RootTest, ATokenLocatesOnlyItsOwnVolume) {
  const VolumeId own_id = create_volume("own")->volume_id;
  const VolumeId other_id = create_volume("other")->volume_id;
  SimulatedClient& job = cluster.add_client({.principal = Principal::make_volume_holder(own_id)});
  const auto call = [&](auto method, const auto&... arguments) {
    return job.call_root(method, arguments...).wait_for_result();
  };
  EXPECT_OK(call(&RootClient::locate_volume, own_id));
  EXPECT_OK(call(&RootClient::find_volume, "own"));
  constexpr ErrorCode kDenied = ErrorCode::kPermissionDenied;
  EXPECT_ERROR(call(&RootClient::locate_volume, other_id), kDenied);
  EXPECT_ERROR(call(&RootClient::find_volume, "other"), kDenied);
  EXPECT_ERROR(call(&RootClient::find_volume, "absent"), kDenied);
  EXPECT_ERROR(call(&RootClient::delete_volume, "own"), kDenied);
  EXPECT_ERROR(call(&RootClient::create_volume, CreateVolumeOptions{"new", {1 * kMiB}}), kDenied);
  EXPECT_ERROR(call(&RootClient::list_nodes), kDenied);
  EXPECT_ERROR(call(&RootClient::start_upgrade, "/tmp/ramvold", 1.0), kDenied);
  EXPECT_ERROR(call(&RootClient::init_cluster), kDenied);
  EXPECT_ERROR(call(&RootClient::recover_root), kDenied);
}

TEST(RootVolumes, FillsEachSegmentToNinetyPercentInDistinctDomains) {
  RootScenario scenario({.node_count = 9, .segment_bytes = 256 * kMiB, .failure_domain_count = 3});
  const std::uint64_t per_node_count = 256 * kMiB / 10 * 9 / get_reservation_bytes(8 * kMiB);
  EXPECT_EQ(scenario.create_volumes("volume", 100, 8 * kMiB), 3 * per_node_count);
  ASSERT_TRUE(scenario.wait_until_settled(2s));
  for (const auto& volume : scenario.call_root(&RootClient::list_volumes)
                                .value_or(std::vector<control::VolumeSummary>{})) {
    std::set<int> domains;
    for (const control::ReplicaSummary& replica : volume.replicas()) {
      domains.insert((replica.node().back() - '0') % 3);
    }
    EXPECT_EQ(domains.size(), 3);
  }
  for (const SimulatedNode& node : scenario.cluster.get_nodes()) {
    EXPECT_NEAR(scenario.get_node_summary(node).leader_count(), per_node_count / 3.0, 2.5);
  }
  // The space of a deleted volume is usable as soon as the deletion has returned.
  ASSERT_OK(scenario.call_root(&RootClient::delete_volume, "volume-0"));
  EXPECT_OK(scenario.create_volume("successor", 8 * kMiB));
}

TEST(RootVolumes, ListsMoreVolumesThanOnePageAndReloadsThemAfterAFailover) {
  RootScenario scenario({.node_count = 12});
  ASSERT_EQ(scenario.create_volumes("volume", 1200, kPageSize), 1200);
  scenario.cluster.get_leader(scenario.get_root_id()).crash_daemon();
  const auto summaries = scenario.call_root(&RootClient::list_volumes).value();
  EXPECT_EQ(summaries.size(), 1200);
  EXPECT_TRUE(std::ranges::is_sorted(summaries, {}, &control::VolumeSummary::name));
  EXPECT_TRUE(scenario.wait_until_settled(3s));
}

TEST(RootVolumes, CreatesPromptlyWhicheverNodeFailsDuringTheCreation) {
  const std::vector<std::pair<std::function<void(SimulatedNode&)>, Duration>> faults = {
      {[](SimulatedNode& node) { node.crash_daemon(); }, 100ms},
      {[](SimulatedNode& node) { node.kill_anchor(); }, 500ms},
      {[](SimulatedNode& node) { node.pause_host(); }, 3s}};
  for (const auto& [inject_fault, time_limit] : faults) {
    for (std::size_t step = 0; step < 25; ++step) {
      RootScenario scenario({.seed = step, .node_count = 5});
      SimulatedNode& node = scenario.cluster.get_node(step % 5);
      const auto result = scenario.cluster.get_operator_client().call_root(
          &RootClient::create_volume, CreateVolumeOptions{"volume", {1 * kMiB}});
      scenario.cluster.advance_time(step / 5 * 250us);
      inject_fault(node);
      ASSERT_OK(result.wait_for_result(time_limit)) << "step=" << step;
      node.resume_host();
      ASSERT_TRUE(scenario.wait_until_settled()) << "step=" << step;
      EXPECT_EQ(scenario.get_status().healthy_volume_count(), 1);
    }
  }
}

TEST(RootVolumes, RefusesACreationWithTwoNodesAndLeavesNothingBehind) {
  RootScenario scenario({.node_count = 3});
  SimulatedNode& node = *scenario.get_voters(scenario.get_root_id())[1];
  node.pause_host();
  // The paused node may be the operator's gateway, and an attempt that it holds has no outcome.
  SimulatedClient& client = scenario.cluster.add_client();
  EXPECT_ERROR(client.call_root(&RootClient::create_volume, CreateVolumeOptions{"volume", {kMiB}})
                   .wait_for_result(),
               ErrorCode::kNoQuorum);
  node.resume_host();
  ASSERT_TRUE(scenario.wait_until_settled(3s));
  EXPECT_ERROR(scenario.call_root(&RootClient::find_volume, "volume"), ErrorCode::kNotFound);
}

// The paused gateway forwards the attempt when it resumes, which is after the end of its call.
TEST(RootVolumes, LeavesNothingBehindOfACreationThatAPausedGatewayHolds) {
  RootScenario scenario({.node_count = 3});
  SimulatedNode& gateway = *scenario.get_voters(scenario.get_root_id())[1];
  SimulatedClient& client = scenario.cluster.add_client({.colocated_node = &gateway});
  bool has_sent_attempt = false;
  scenario.filter_control_messages([&](const Host& source, const Host&, const auto& envelope) {
    has_sent_attempt |= &source == &client && envelope.request().has_attempt();
    return FrameAction::kDeliver;
  });
  const auto creation =
      client.call_root(&RootClient::create_volume, CreateVolumeOptions{"volume", {kMiB}});
  ASSERT_TRUE(scenario.cluster.wait_until([&] { return has_sent_attempt; }));
  gateway.pause_host();
  scenario.network.set_frame_filter({});

  const Result<VolumeRoute> route = creation.wait_for_result();

  ASSERT_FALSE(route);
  EXPECT_THAT(route.error().code, testing::AnyOf(ErrorCode::kNoQuorum, ErrorCode::kUnknownOutcome));
  gateway.resume_host();
  scenario.cluster.advance_time(3s);
  ASSERT_TRUE(scenario.wait_until_settled(3s));
  EXPECT_ERROR(scenario.call_root(&RootClient::find_volume, "volume"), ErrorCode::kNotFound);
}

TEST_F(RootTest, AvoidsANodeThatCannotCreateAReplica) {
  // The root does not know this replica, which takes all of the node's capacity.
  cluster.get_node(6).call_data_plane([](DataPlane& data_plane) {
    const std::uint64_t size_bytes = data_plane.get_segment_usage().capacity_bytes / 100 * 95;
    ASSERT_OK(data_plane.create_replica(
        {VolumeId{get_epoch_base(1) + 999}, ReplicaId{1}, {size_bytes}}, 1));
  });
  const SimulatedTime start_time = cluster.get_time();
  ASSERT_OK(create_volume("volume", 1 * kMiB, "node-6"));
  EXPECT_LT(cluster.get_time() - start_time, 100ms);
  cluster.get_node(6).crash_daemon();
  cluster.advance_time(30s);
  EXPECT_THAT(cluster.get_node(6).get_data_plane()->list_volumes(), testing::SizeIs(1))
      << "an unknown replica must never be deleted";
}

TEST_F(RootTest, ARetriedDeletionKeepsALaterVolumeOfTheSameName) {
  ASSERT_OK(create_volume("name"));
  SimulatedClient& client = cluster.add_client();
  filter_control_messages([&](const Host&, const Host& destination, const auto& envelope) {
    return &destination == &client && envelope.response().has_done() ? FrameAction::kDrop
                                                                     : FrameAction::kDeliver;
  });
  const auto deletion = client.call_root(&RootClient::delete_volume, "name");
  cluster.advance_time(20ms);
  const VolumeId successor_id = create_volume("name")->volume_id;
  network.set_frame_filter({});
  network.reset_connections(client);
  EXPECT_OK(deletion.wait_for_result());
  EXPECT_EQ(call_root(&RootClient::find_volume, "name")->volume_id, successor_id);
}

TEST_F(RootTest, ReturnsAllMemoryAfterCyclesWithDaemonCrashes) {
  Random random(7);
  for (int cycle = 0; cycle < 300; ++cycle) {
    random.draw_element(cluster.get_nodes()).crash_daemon_at_store(1 + random.draw_index(300));
    const Result<VolumeRoute> route = create_volume("job");
    ASSERT_OK(route);
    ASSERT_OK(cluster.attach_writer(route->volume_id)->write_bytes(0, std::string(9000, 'x')));
    ASSERT_OK(call_root(&RootClient::delete_volume, "job"));
  }
  ASSERT_TRUE(wait_until_settled(5s));
  EXPECT_TRUE(cluster.poll_until([&] { return get_status().used_bytes() == 0; }, 5s));
  EXPECT_EQ(get_status().reserved_bytes(), 0);
}

TEST_F(RootTest, DeletesAVolumeOnlyAfterItsTtlHasPassedWithoutAnAttachment) {
  const VolumeId volume_id = cluster.create_volume({.ttl = 2s, .name = "job"}).value();
  const Attachment writer = cluster.attach_writer(volume_id).value();
  cluster.advance_time(30s);
  ASSERT_OK(writer.release_attachment());
  cluster.advance_time(1500ms);
  EXPECT_OK(call_root(&RootClient::find_volume, "job"));
  cluster.advance_time(2s);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "job"), ErrorCode::kNotFound);
  EXPECT_TRUE(wait_until_settled(1s));
}

TEST_F(RootTest, AnIdleFleetWritesNothingToTheRootLog) {
  start_load(5);
  cluster.advance_time(2s);
  const auto get_root_index = [&] {
    return cluster.get_leader(get_root_id())
        .get_data_plane()
        ->get_usage(get_root_id())
        ->applied_index;
  };
  const LogIndex index = get_root_index();
  std::size_t message_count = 0;
  filter_control_messages([&](const Host&, const Host&, const control::Envelope& envelope) {
    ++message_count;
    EXPECT_THAT(envelope.report().replicas(), testing::IsEmpty());
    return FrameAction::kDeliver;
  });
  cluster.advance_time(60s);
  network.set_frame_filter({});
  EXPECT_EQ(get_root_index(), index);
  EXPECT_LE(message_count, 2 * 60 * cluster.get_nodes().size());
}

TEST_F(RootTest, ShowsADaemonRestartAndAnAnchorLossAtOnce) {
  ASSERT_OK(create_volume("volume", 1 * kMiB, "node-6"));
  SimulatedNode& node = cluster.get_node(6);
  node.crash_daemon();
  EXPECT_EQ(get_node_summary(node).generation(), 2);
  node.kill_anchor();
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_SUSPECT);
  const control::VolumeSummary volume = get_volume("volume");
  EXPECT_NE(volume.leader(), "node-6");
  EXPECT_EQ(volume.state(), control::VOLUME_DEGRADED);
  EXPECT_THAT(volume.reason(), HasSubstr("node-6 is silent"));
}

}  // namespace
}  // namespace ramvol::sim
