// Root requests that go through the node on their client's machine, and the faults of that node.
#include <set>

#include "sim/cluster/handovers.h"
#include "sim/runtime/frame_description.h"
#include "sim/scenarios/root_new_nodes.h"
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

struct GatewayScenario : TenantScenario {
  explicit GatewayScenario(const ClusterOptions& options = {.node_count = 7})
      : TenantScenario(options) {}

  Caller add_local_client(Principal principal = Principal::make_node()) {
    return {&cluster.add_client({.principal = std::move(principal), .colocated_node = &gateway})};
  }

  Caller add_local_token_holder(const std::string& tenant_name) {
    return add_local_client(create_tenant(tenant_name).client->get_options().principal);
  }

  // Runs the simulation until `source` has sent a request that changes something, and applies
  // `action` to that frame.
  void wait_for_attempt(const Host& source, FrameAction action = FrameAction::kDeliver) {
    bool is_sent = false;
    filter_control_messages([&](const Host& sender, const Host&, const auto& envelope) {
      const bool is_attempt = &sender == &source && envelope.request().has_attempt();
      is_sent |= is_attempt;
      return is_attempt ? action : FrameAction::kDeliver;
    });
    ASSERT_TRUE(cluster.wait_until([&] { return is_sent; }));
    network.set_frame_filter({});
  }

  SimulatedNode& leader = cluster.get_leader(get_root_id());
  SimulatedNode& gateway = cluster.get_node(6);  // No root voter, and no seed.
};

class Gateways : public testing::Test, protected GatewayScenario {};

TEST_F(Gateways, AreTheOnlyNodesThatTheirClientsContact) {
  const Caller job = add_local_client();
  std::set<const Host*> contacted_hosts;
  filter_control_messages([&](const Host& source, const Host& destination, const auto&) {
    if (&source == job.client) {
      contacted_hosts.insert(&destination);
    }
    return FrameAction::kDeliver;
  });

  ASSERT_OK(create_as(job, {"volume", {kMiB}}));
  cluster.advance_time(10s);
  ASSERT_OK(job.call_root(&RootClient::delete_volume, "volume"));

  EXPECT_THAT(contacted_hosts, testing::ElementsAre(&gateway));
  network.set_frame_filter({});
}

// Forwards creations until the gateway has no credit left, and drops the leader's answers to them.
class GatewayWithoutCredit : public testing::Test, protected GatewayScenario {
 protected:
  GatewayWithoutCredit() : GatewayScenario({.node_count = 32}) {
    volume_id = create_volume("volume").value().volume_id;
    filter_control_messages([this](const Host& source, const Host&, const auto& envelope) {
      if (&source == &gateway && envelope.request().has_create_volume()) {
        forwarded_names.push_back(envelope.request().create_volume().label().name());
      }
      return &source == &leader && envelope.response().has_route() ? FrameAction::kDrop
                                                                   : FrameAction::kDeliver;
    });
  }

  void start_creations(const std::vector<std::string>& names) {
    SimulatedClient& client = *add_local_client().client;
    for (const std::string& name : names) {
      std::ignore = client.call_root(&RootClient::create_volume, CreateVolumeOptions{name, {kMiB}});
    }
    cluster.advance_time(20ms);
  }

  void TearDown() override { network.set_frame_filter({}); }

  VolumeId volume_id{};
  std::vector<std::string> forwarded_names;
};

TEST_F(GatewayWithoutCredit, StillForwardsTheRestOfAJobsStartAndTheEndOfAJob) {
  for (const std::string name : {"a", "b", "c"}) {
    start_creations({name});
  }
  start_creations({"d1", "d2", "d3", "d4", "d5"});
  start_creations({"e"});

  const auto deletion =
      add_local_client().client->call_root(&RootClient::delete_volume_by_id, volume_id);
  cluster.advance_time(100ms);

  EXPECT_THAT(forwarded_names, testing::ElementsAre("a", "b", "c", "d1", "d2", "d3", "d4"));
  ASSERT_TRUE(deletion.is_ready());
  EXPECT_OK(deletion.wait_for_result());
}

TEST_F(Gateways, GiveATokenOnlyItsOwnRights) {
  const VolumeId volume_id = create_volume("volume").value().volume_id;
  const Caller holder = add_local_token_holder("tenant");

  EXPECT_ERROR(holder.call_root(&RootClient::find_volume, "volume"), ErrorCode::kNotFound);
  EXPECT_ERROR(holder.call_root(&RootClient::delete_volume_by_id, volume_id),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(holder.call_root(&RootClient::drain_node, "node-5", true),
               ErrorCode::kPermissionDenied);
  ASSERT_OK(create_as(holder, {"own", {kMiB}}));
  EXPECT_EQ(get_tenant("tenant").volume_count(), 1);
}

TEST_F(Gateways, GiveATokenOfThePreviousReleaseOnlyItsVolume) {
  const VolumeId volume_id = create_volume("volume").value().volume_id;
  ASSERT_OK(create_volume("other"));
  const Caller holder = add_local_client(Principal::make_volume_holder(volume_id));

  EXPECT_OK(holder.call_root(&RootClient::find_volume, "volume"));
  EXPECT_ERROR(holder.call_root(&RootClient::find_volume, "other"), ErrorCode::kPermissionDenied);
}

TEST_F(Gateways, CannotBeImitatedByAToken) {
  ASSERT_OK(create_volume("volume"));
  Caller holder = create_tenant("tenant");
  struct Counter final : ConnectionHandler {
    void handle_frame(ConnectionId, const Frame&) override { ++frame_count; }
    void handle_close(ConnectionId, CloseReason) override {}
    int frame_count = 0;
  } counter;
  control::Envelope envelope;
  envelope.mutable_caller()->set_caller_id(1);
  envelope.mutable_caller()->mutable_cluster_secret();
  envelope.mutable_request()->set_inspect_volume_name("volume");

  holder.client->post_task([&] {
    Runtime& runtime = holder.client->get_runtime();
    send_envelope(runtime, runtime.connect(leader.get_address(), counter), envelope);
  });
  cluster.advance_time(1s);

  EXPECT_EQ(counter.frame_count, 0);
  holder.client->restart_client();
}

TEST_F(Gateways, StartNoRequestOfATokenThatWasRevokedMeanwhile) {
  const Caller holder = add_local_token_holder("tenant");
  const auto creation =
      holder.client->call_root(&RootClient::create_volume, CreateVolumeOptions{"late", {kMiB}});
  wait_for_attempt(gateway, FrameAction::kHold);
  const auto revocation =
      cluster.get_operator_client().call_root(&RootClient::revoke_token, holder.get_token_id());
  cluster.advance_time(100ms);

  network.release_held_frames();

  ASSERT_OK(revocation.wait_for_result());
  EXPECT_FALSE(creation.wait_for_result());
  EXPECT_EQ(get_tenant("tenant").volume_count(), 0);
}

TEST_F(Gateways, ReportARootWithoutAMajorityAsNoQuorum) {
  const Caller job = add_local_client();
  ASSERT_OK(create_as(job, {"first", {kMiB}}));
  for (SimulatedNode* voter : get_voters(get_root_id())) {
    voter->pause_host();
  }

  EXPECT_ERROR(create_as(add_local_client(), {"second", {kMiB}}), ErrorCode::kNoQuorum);

  for (SimulatedNode& node : cluster.get_nodes()) {
    node.resume_host();
  }
}

// The client probes again whenever its request is late, so a call can end in a search without
// answers.
TEST_F(Gateways, BlameTheLeaderForARequestThatOnlyItHasNotAnswered) {
  const Caller job = add_local_client();
  network.set_latency(50ms);
  report_followers_as_slow(network);
  filter_control_messages([&](const Host&, const Host& destination, const auto& envelope) {
    return &destination == &leader && envelope.request().has_find_volume_name()
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });

  for (int call_index = 0; call_index < 8; ++call_index) {
    const Result<VolumeRoute> route = job.call_root(&RootClient::find_volume, "volume");
    ASSERT_TRUE(is_error(route, ErrorCode::kNoQuorum));
    EXPECT_THAT(route.error().message, testing::HasSubstr("did not answer in time"));
  }
  network.set_frame_filter({});
}

TEST_F(Gateways, AreBypassedIfTheirPathDropsLargeAnswers) {
  ASSERT_EQ(create_volumes("volume", 30, 64 * kKiB), 30);
  cluster.advance_time(1s);
  network.block_large_packets(leader, gateway);
  const SimulatedTime start_time = cluster.get_time();

  const auto volumes = add_local_client().call_root(&RootClient::list_volumes);

  ASSERT_OK(volumes);
  EXPECT_EQ(volumes->size(), 30);
  EXPECT_LT(cluster.get_time() - start_time, 3s);
  network.heal_partitions();
}

// Five root voters and 19 other nodes, and a job whose gateway has peers.
class WaitingJob : public testing::Test, protected GatewayScenario {
 protected:
  WaitingJob() : GatewayScenario({.seed = 1U + GTEST_FLAG_GET(random_seed), .node_count = 24}) {
    // A client tries no peer early that is a root voter, and placement is random.
    while (testing::Value(
        get_voters(create_volume("neighbour", kMiB, gateway.get_name()).value().volume_id),
        testing::Contains(testing::AnyOfArray(voters)))) {
      EXPECT_OK(call_root(&RootClient::delete_volume, "neighbour"));
      cluster.advance_time(2s);
    }
    filter_control_messages([this](const Host& source, const Host& destination, const auto&) {
      if (&source == job.client && &destination != &gateway &&
          std::ranges::count(contacted_hosts, &destination) == 0) {
        contacted_hosts.push_back(&destination);
      }
      return FrameAction::kDeliver;
    });
  }

  ~WaitingJob() override {
    network.set_frame_filter({});
    network.heal_partitions();
    for (SimulatedNode* voter : voters) {
      voter->resume_host();
    }
  }

  std::vector<SimulatedNode*> voters = get_voters(get_root_id());
  Caller job = add_local_client();
  std::vector<const Host*> contacted_hosts;  // Without the gateway.
};

TEST_F(WaitingJob, StaysWithItsGatewayThroughALongElection) {
  for (const SimulatedNode* first : voters) {
    for (const SimulatedNode* second : voters) {
      network.partition_hosts(*first, *second);
    }
  }
  cluster.advance_time(2s);
  const auto creation =
      job.client->call_root(&RootClient::create_volume, CreateVolumeOptions{"volume", {kMiB}});
  cluster.advance_time(5s);
  network.heal_partitions();

  EXPECT_OK(creation.wait_for_result());
  EXPECT_THAT(contacted_hosts, testing::IsEmpty());
}

TEST_F(WaitingJob, TriesFewOtherGatewaysAndNoVoterIfTheRootHasNoMajority) {
  for (SimulatedNode* voter : std::span(voters).first(3)) {
    voter->pause_host();
  }

  const Result<VolumeRoute> route = create_as(job, {"volume", {kMiB}});

  ASSERT_TRUE(is_error(route, ErrorCode::kNoQuorum));
  EXPECT_THAT(route.error().message,
              testing::HasSubstr(fmt::format("{} is silent", voters[0]->get_address())));
  EXPECT_LE(contacted_hosts.size(), 7);
  EXPECT_THAT(contacted_hosts, testing::Each(testing::Not(testing::AnyOfArray(voters))));
}

TEST_F(WaitingJob, StaysWithASlowGatewayThatHasAnsweredTheHandshake) {
  filter_control_messages([this](const Host& source, const Host&, const auto&) {
    return &source == &gateway ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const auto listing = job.client->call_root(&RootClient::list_volumes);
  cluster.advance_time(900ms);

  EXPECT_THAT(Network::list_connected_hosts(*job.client), testing::Each(&gateway));
  network.set_frame_filter({});
  network.release_held_frames();
  EXPECT_OK(listing.wait_for_result());
}

TEST_F(WaitingJob, ConnectsEverMoreSlowlyToNodesThatAcceptAndStaySilent) {
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.pause_host();
  }
  const auto listing = job.client->call_root(&RootClient::list_volumes);
  cluster.advance_time(2500ms);

  EXPECT_LE(Network::list_connected_hosts(*job.client).size(), 4);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.resume_host();
  }
  EXPECT_OK(listing.wait_for_result());
}

TEST_F(WaitingJob, TriesAPeerOfItsGatewayFirst) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    network.partition_hosts(gateway, node);
  }

  EXPECT_OK(job.call_root(&RootClient::list_volumes));

  EXPECT_THAT(contacted_hosts, testing::ElementsAre(testing::AnyOfArray(
                                   get_voters(VolumeId{get_volume("neighbour").volume_id()}))));
}

TEST_F(WaitingJob, LearnsFromItsGatewayThatTheRootIsLost) {
  for (SimulatedNode* voter : std::span(voters).first(3)) {
    voter->replace_anchor();
  }

  EXPECT_ERROR(job.call_root(&RootClient::list_volumes), ErrorCode::kLost);

  EXPECT_THAT(contacted_hosts, testing::Each(testing::Not(testing::AnyOfArray(voters))));
}

TEST(LocalNode, OfAnotherClusterWithTheSameSecretIsNoGateway) {
  NewNodes fleet(6);
  ASSERT_OK(fleet.add_client(0, 3).call_root(&RootClient::init_cluster).wait_for_result());
  ASSERT_OK(fleet.add_client(3, 6).call_root(&RootClient::init_cluster).wait_for_result());
  const Caller job{&fleet.cluster.add_client(
      {.root_client = {{fleet.nodes[0].get_address()}}, .colocated_node = &fleet.nodes[5]})};

  ASSERT_OK(job.call_root(&RootClient::create_volume, CreateVolumeOptions{"volume", {kMiB}}));

  EXPECT_THAT(Caller{&fleet.add_client(0, 3)}.list_volume_names(), testing::ElementsAre("volume"));
  EXPECT_THAT(Caller{&fleet.add_client(3, 6)}.list_volume_names(), testing::IsEmpty());
}

enum class GatewayFault : std::uint8_t {
  kCrashDaemon,
  kStopDaemon,
  kKillAnchor,
  kPause,
  kFreeze,
  kCutFromLeader,
  kCutFromAllNodes,
};

class GatewayFaults : public testing::TestWithParam<GatewayFault>, protected GatewayScenario {
 protected:
  void inject_fault() {
    switch (GetParam()) {
      case GatewayFault::kCrashDaemon:
        return gateway.crash_daemon();
      case GatewayFault::kStopDaemon:
        return gateway.stop_daemon();
      case GatewayFault::kKillAnchor:
        return gateway.kill_anchor();
      case GatewayFault::kPause:
        return gateway.pause_host();
      case GatewayFault::kFreeze:
        return gateway.pause_host(ClockMode::kFrozen);
      case GatewayFault::kCutFromLeader:
        return network.partition_hosts(gateway, leader);
      case GatewayFault::kCutFromAllNodes:
        for (const SimulatedNode& node : cluster.get_nodes()) {
          network.partition_hosts(gateway, node);
        }
    }
  }

  void end_fault() {
    network.heal_partitions();
    gateway.resume_host();
    gateway.start_daemon();
    cluster.advance_time(1s);
  }

  // The fault starts when `sender` has sent the creation.
  void check_creation(const Host& sender) {
    const auto creation = job.client->call_root(&RootClient::create_volume,
                                                CreateVolumeOptions{"volume", {kMiB}, "node-5"});
    wait_for_attempt(sender);
    inject_fault();

    ASSERT_TRUE(cluster.wait_until([&] { return creation.is_ready(); }, 3s));
    ASSERT_OK(creation.wait_for_result());
    EXPECT_TRUE(creation.wait_for_result()->is_created);
    EXPECT_THAT(job.list_volume_names(), testing::ElementsAre("volume"));
    end_fault();
  }

  Caller job = add_local_token_holder("tenant");
};

TEST_P(GatewayFaults, DelayACreationThatIsNotForwardedYet) { check_creation(*job.client); }

TEST_P(GatewayFaults, DelayACreationThatIsForwarded) { check_creation(gateway); }

TEST_P(GatewayFaults, DelayANewJob) {
  inject_fault();
  const SimulatedTime start_time = cluster.get_time();

  EXPECT_OK(create_as(job, {"volume", {kMiB}, "node-5"}));

  EXPECT_LT(cluster.get_time() - start_time, 3s);
  end_fault();
}

TEST_P(GatewayFaults, LetNoLateAttemptUndoALaterChange) {
  const VolumeId volume_id = create_as(job, {"volume", {kMiB}, "node-5"}).value().volume_id;
  ASSERT_OK(call_root(&RootClient::drain_node, gateway.get_name(), true));
  ASSERT_TRUE(
      cluster.poll_until([&] { return get_node_summary(gateway).replica_count() == 0; }, 10s));
  const auto update =
      job.client->call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 1h});
  wait_for_attempt(*job.client);
  inject_fault();
  ASSERT_OK(update.wait_for_result());
  ASSERT_OK(job.call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 0s}));

  end_fault();

  EXPECT_EQ(job.call_root(&RootClient::get_volume_info, "volume").value().ttl_ns(), 0);
}

INSTANTIATE_TEST_SUITE_P(Kinds, GatewayFaults,
                         testing::Values(GatewayFault::kCrashDaemon, GatewayFault::kStopDaemon,
                                         GatewayFault::kKillAnchor, GatewayFault::kPause,
                                         GatewayFault::kFreeze, GatewayFault::kCutFromLeader,
                                         GatewayFault::kCutFromAllNodes));

class BusyLeader : public testing::Test, protected GatewayScenario {
 protected:
  BusyLeader()
      : GatewayScenario({.node_count = 10, .control_tuning = {.busy_answers_per_second = 1}}) {
    look_up_repeatedly();
    cluster.advance_time(2s);
  }

  void look_up_repeatedly() {
    other_client.post_task(
        [this] {
          other_client.get_root_client().find_volume("absent",
                                                     [this](const auto&) { look_up_repeatedly(); });
        },
        100ms);
  }

  VolumeId create_and_retire(const std::string& name, Duration ttl = {}) {
    const VolumeId volume_id =
        create_as(job, {name, {kMiB, ttl}, gateway.get_name()}).value().volume_id;
    EXPECT_OK(write_and_release(volume_id, "contents", ReleaseAction::kRetire));
    return volume_id;
  }

  SimulatedClient& other_client = cluster.add_client({.colocated_node = &cluster.get_node(9)});
  Caller job = add_local_client();
};

// The parameter is the delay of the third replica's creation.
class BusyCreation : public BusyLeader, public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Delays, BusyCreation, testing::Values(1s, 20s));

TEST_P(BusyCreation, ReturnsWithThreeReplicasAndSuspectsOnlyAVeryLateNode) {
  const Host* late_node = nullptr;
  filter_control_messages([&](const Host&, const Host& target, const control::Envelope& envelope) {
    if (late_node == nullptr && envelope.command().create_replica().replica_id() == 3) {
      late_node = &target;
      return FrameAction::kHold;
    }
    return FrameAction::kDeliver;
  });
  bool is_released = false;
  cluster.get_scheduler().schedule_after(GetParam(), [&] {
    is_released = true;
    network.release_held_frames();
  });

  const VolumeId volume_id = create_as(job, {"volume", {kMiB}}).value().volume_id;

  EXPECT_EQ(std::ranges::count_if(
                cluster.get_nodes(),
                [&](const SimulatedNode& node) { return node.get_status(volume_id).has_value(); }),
            3);
  EXPECT_EQ(is_released, GetParam() < 2s);
  network.set_frame_filter({});
  ASSERT_TRUE(cluster.wait_until([&] { return is_released; }, 30s));
}

TEST_F(BusyLeader, GetsAboutOneReportForEachNewReplica) {
  constexpr int kJobCount = 50;
  int report_count = 0;
  int grant_count = 0;
  int answer_count = 0;
  filter_control_messages([&](const Host&, const Host&, const control::Envelope& envelope) {
    answer_count += envelope.has_response() && envelope.has_leader_status() ? 1 : 0;
    if (envelope.has_report() && !envelope.report().is_heartbeat()) {
      ++(envelope.report().has_lease_grant() ? grant_count : report_count);
    }
    return FrameAction::kDeliver;
  });

  for (int index = 0; index < kJobCount; ++index) {
    ASSERT_OK(job.call_root(&RootClient::delete_volume_by_id, create_and_retire("volume")));
    cluster.advance_time(50ms);
  }
  cluster.advance_time(3s);

  network.set_frame_filter({});
  // One more comes with the deletion's request. A leader that is not busy gets over 7 for each job.
  EXPECT_LE(report_count, kJobCount * 5);
  EXPECT_LE(grant_count, answer_count * 6);  // A round asks 6 of the 10 grantors.
  EXPECT_TRUE(wait_until_settled(0s));
}

TEST_F(BusyLeader, LearnsOfAVolumesLeaderWithinAHeartbeat) {
  const VolumeId volume_id = create_as(job, {"volume", {kMiB}}).value().volume_id;
  bool has_reported_leader = false;
  filter_control_messages([&](const Host&, const Host&, const control::Envelope& envelope) {
    for (const control::ReplicaReport& replica : envelope.report().replicas()) {
      has_reported_leader |= VolumeId{replica.volume_id()} == volume_id && replica.is_serving();
    }
    return FrameAction::kDeliver;
  });

  cluster.advance_time(1300ms);

  network.set_frame_filter({});
  EXPECT_TRUE(has_reported_leader);
  EXPECT_EQ(get_status().healthy_volume_count(), 1);
}

TEST_F(BusyLeader, CountsNoNewVolumeAsDegraded) {
  for (std::uint32_t volume_count = 1; volume_count <= 20; ++volume_count) {
    ASSERT_OK(create_as(job, {fmt::format("volume-{}", volume_count), {kMiB}}));

    const control::ClusterStatus status = get_status();
    EXPECT_EQ(status.healthy_volume_count(), volume_count);
    EXPECT_EQ(status.degraded_volume_count(), 0);
    EXPECT_EQ(status.unhealthy_volumes_size(), 0);
  }
}

TEST_F(BusyLeader, ReportsANewVolumeThatElectsNoLeader) {
  const VolumeId root_id = get_root_id();
  network.set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
    const auto message = parse_raft_message(frame);
    return message && message->volume_id != root_id ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  ASSERT_OK(create_as(job, {"volume", {kMiB}}));

  cluster.advance_time(ControlTuning::kElectionGracePeriod + 100ms);

  EXPECT_EQ(get_status().unavailable_volume_count(), 1);
  network.set_frame_filter({});
}

TEST_F(BusyLeader, GivesANewVolumeTheNameOfARetiredOne) {
  create_and_retire("volume", 1h);

  EXPECT_OK(create_as(job, {"volume", {kMiB}}));
}

TEST_F(BusyLeader, AnswersOnlyDeletionsThatNoRecoveryUndoes) {
  const std::vector<SimulatedNode*> root_voters = get_voters(get_root_id());
  VolumeId volume_id{};
  const auto has_replica = [&](const SimulatedNode* node) {
    return node->get_status(volume_id).has_value();
  };
  do {
    volume_id = create_and_retire(fmt::format("volume{}", get_value(volume_id)));
  } while (std::ranges::any_of(root_voters, has_replica));
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.command().has_delete_replica() ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  ASSERT_OK(job.call_root(&RootClient::delete_volume_by_id, volume_id));
  std::ranges::for_each(root_voters, &SimulatedNode::replace_anchor);
  network.set_frame_filter({});

  root_epoch = job.call_root(&RootClient::recover_root).value();

  EXPECT_ERROR(job.call_root(&RootClient::locate_volume, volume_id), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace ramvol::sim
