// Idle readers of a sealed volume, whose node renews for them, or that renew by themselves.
#include <list>

#include "sim/scenarios/node_cache_scenario.h"
#include "wire/frame_type.h"

namespace ramvol::sim {
namespace {

struct NodeRenewalScenario : NodeCacheScenario {
  static constexpr std::size_t kReaderCount = 8;

  // --gtest_random_seed=N varies the seed.
  explicit NodeRenewalScenario(std::uint32_t feature_level = kMaxFeatureLevel)
      : NodeCacheScenario(
            {}, {.seed = 1U + GTEST_FLAG_GET(random_seed), .feature_level = feature_level}) {
    for (SimulatedNode& any_node : cluster.get_nodes()) {
      any_node.cpu_costs = {.handshake = 2ms, .received_frame = 20us, .written_connection = 20us};
    }
    add_readers(red, kReaderCount);
    cluster.advance_time(10s);
    network.set_frame_filter([this](const Host& source, const Host& target, const Frame& frame) {
      if (frame.type == FrameType::kHello && &target != &node && is_reader(source)) {
        ++remote_connection_counts[&source];
      }
      forwarded_count += frame.type == FrameType::kForwardedRenewal ? 1 : 0;
      return FrameAction::kDeliver;
    });
  }

  ~NodeRenewalScenario() { network.set_frame_filter({}); }

  void add_readers(const Caller& caller, std::size_t count) {
    for (; count > 0; --count) {
      SimulatedClient& client = add_local_client(node, caller);
      client.store_volume_key(caller.call_root(&RootClient::find_volume, "hot").value());
      readers.push_back(
          client.start_attach(volume_id, /*is_writer=*/false).wait_for_result().value());
      cluster.advance_time(170ms);
    }
  }

  [[nodiscard]] bool is_reader(const Host& host) const {
    return std::ranges::any_of(
        readers, [&](const Attachment& reader) { return &reader.get_client() == &host; });
  }

  void set_short_ttl() {
    ASSERT_OK(red.call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 1s}));
  }

  bool is_retired() {
    return std::ranges::any_of(replicas, [this](const SimulatedNode* replica) {
      const auto status = replica->get_status(volume_id);
      return !status || status->is_retired;
    });
  }

  void cut_node_from_cluster() {
    for (const SimulatedNode& other : cluster.get_nodes()) {
      network.partition_hosts(node, other);
    }
  }

  std::size_t count_remote_connections() {
    std::size_t count = 0;
    for (const Attachment& reader : readers) {
      count += std::ranges::count_if(Network::list_connected_hosts(reader.get_client()),
                                     [this](const Host* host) { return host != &node; });
    }
    return count;
  }

  static std::optional<ErrorCode> find_credential_error(const Attachment& reader) {
    SimulatedClient& client = reader.get_client();
    return client
        .start_operation<std::optional<ErrorCode>>([&client](const auto& callback) {
          const Error* error = client.get_runtime().find_credential_error();
          callback(error != nullptr ? std::optional(error->code) : std::nullopt);
        })
        .wait_for_result()
        .value();
  }

  SimulatedNode& node = *other_nodes[0];
  const std::vector<SimulatedNode*> replicas = get_voters(volume_id);
  std::vector<Attachment> readers;
  std::map<const Host*, int> remote_connection_counts;  // That the readers have opened.
  int forwarded_count = 0;
};

class NodeRenewals : public testing::Test, protected NodeRenewalScenario {};

TEST_F(NodeRenewals, KeepAVolumeWithoutAnyRemoteConnectionOfItsReaders) {
  set_short_ttl();

  cluster.advance_time(25s);

  EXPECT_FALSE(is_retired());
  EXPECT_EQ(count_remote_connections(), 0);
  EXPECT_THAT(remote_connection_counts, testing::IsEmpty());
  EXPECT_LE(forwarded_count, 11 * 3) << "one for each interval and replica";
}

TEST_F(NodeRenewals, KeepAReplacedVolumeOnlyForItsReaders) {
  SimulatedClient& client = add_local_client(node, red);
  client.store_volume_key(red.call_root(&RootClient::find_volume, "hot").value());
  const CreateOutputOptions options{"hot", {kMiB, 15s}, /*replaces_existing=*/true};
  const VolumeRoute output = red.call_root(&RootClient::create_output, options).value();
  register_volume(cluster.get_volumes(), output);
  ASSERT_OK(write_and_release(output.volume_id, "job data"));
  ASSERT_OK(red.call_root(&RootClient::publish_output, "hot", output.volume_id, 0s));

  cluster.advance_time(40s);

  EXPECT_FALSE(is_retired());
  EXPECT_THAT(remote_connection_counts, testing::IsEmpty());
  EXPECT_ERROR(client.start_attach(volume_id, /*is_writer=*/false).wait_for_result(),
               ErrorCode::kNotFound);
}

// A second client stands in for the thread of the standby.
TEST_F(NodeRenewals, AlsoServeTheStandbyOfABlockedReader) {
  SimulatedClient& client = add_local_client(node, red);
  SimulatedClient& standby = add_local_client(node, red);
  standby.get_clock().reset_time(client.get_clock().read_time());
  const AttachRequest request{red.call_root(&RootClient::find_volume, "hot").value()};
  std::shared_ptr<VolumeIo> attachment;
  client.post_task([&] {
    client.get_data_client().attach(request,
                                    [&](const auto& result) { attachment = result.value(); });
  });
  ASSERT_TRUE(cluster.wait_until([&] { return attachment != nullptr; }));
  standby.post_task([&] { standby.get_data_client().start_standby_renewal(*attachment); });
  set_short_ttl();
  cluster.advance_time(4s);

  client.pause_host();
  for (const Attachment& reader : readers) {
    reader.get_client().pause_host();
  }
  cluster.advance_time(25s);

  EXPECT_FALSE(is_retired());
  EXPECT_THAT(Network::list_connected_hosts(standby), testing::ElementsAre(&node));
  client.resume_host();
  client.post_task([&] { attachment.reset(); });
  EXPECT_TRUE(cluster.wait_until([&] { return is_retired(); }, 15s));
}

// New readers attach with the root's route, as jobs do.
class NodeAttaches : public NodeRenewals {
 protected:
  struct NewReader {
    SimulatedClient& client;
    std::optional<Result<std::shared_ptr<VolumeIo>>> result;
  };

  void TearDown() override {
    for (NewReader& reader : new_readers) {
      reader.client.post_task([&reader] { reader.result.reset(); });
    }
    cluster.advance_time(10ms);
  }

  void start_attach() {
    NewReader& reader = new_readers.emplace_back(NewReader{add_local_client(node, red), {}});
    reader.client.post_task([this, &reader] {
      reader.client.get_data_client().attach(
          request, [&reader](const auto& result) { reader.result = result; });
    });
  }

  // Returns the number of successes.
  std::size_t wait_for_attaches() {
    EXPECT_TRUE(cluster.wait_until(
        [this] {
          return std::ranges::all_of(
              new_readers, [](const NewReader& reader) { return reader.result.has_value(); });
        },
        10s));
    return std::ranges::count_if(
        new_readers, [](const NewReader& reader) { return reader.result && *reader.result; });
  }

  std::size_t count_remotely_connected_readers() {
    return std::ranges::count_if(new_readers, [this](const NewReader& reader) {
      return std::ranges::any_of(Network::list_connected_hosts(reader.client),
                                 [this](const Host* host) { return host != &node; });
    });
  }

  void pause_idle_readers() {
    for (const Attachment& reader : readers) {
      reader.get_client().pause_host();
    }
  }

  const AttachRequest request{red.call_root(&RootClient::find_volume, "hot").value()};
  std::list<NewReader> new_readers;
};

TEST_F(NodeAttaches, ConnectOnlyTheFirstReaderOfAMachineAndKeepAShortTtl) {
  pause_idle_readers();
  cluster.advance_time(20s);

  for (std::size_t index = 0; index < kReaderCount; ++index) {
    start_attach();
  }

  ASSERT_EQ(wait_for_attaches(), kReaderCount);
  EXPECT_EQ(count_remotely_connected_readers(), 1);
  set_short_ttl();
  cluster.advance_time(25s);
  EXPECT_FALSE(is_retired());
}

TEST_F(NodeAttaches, WaitForASlowGroupWithoutConnecting) {
  for (SimulatedNode* replica : replicas) {
    replica->pause_host();
  }
  cluster.advance_time(3s);

  for (std::size_t index = 0; index < kReaderCount; ++index) {
    start_attach();
  }
  cluster.advance_time(2s);

  EXPECT_EQ(count_remotely_connected_readers(), 0);
  for (SimulatedNode* replica : replicas) {
    replica->resume_host();
  }
  EXPECT_EQ(wait_for_attaches(), kReaderCount);
}

TEST_F(NodeAttaches, SucceedBesideAPausedNode) {
  node.pause_host();
  start_attach();
  EXPECT_EQ(wait_for_attaches(), 1);
}

TEST_F(NodeAttaches, SucceedBesideANodeThatIsCutOff) {
  cut_node_from_cluster();
  cluster.advance_time(3s);
  start_attach();
  EXPECT_EQ(wait_for_attaches(), 1);
}

TEST_F(NodeAttaches, FailInTimeWithoutAMajority) {
  replicas[0]->pause_host();
  replicas[1]->pause_host();
  cluster.advance_time(3s);
  start_attach();
  ASSERT_EQ(wait_for_attaches(), 0);
  EXPECT_EQ(new_readers.back().result->error().code, ErrorCode::kNoQuorum);
}

TEST_F(NodeRenewals, EndWithTheLastReader) {
  set_short_ttl();
  cluster.advance_time(5s);

  for (const Attachment& reader : readers) {
    reader.get_client().pause_host();
  }

  EXPECT_TRUE(cluster.wait_until([&] { return is_retired(); }, 11s));
}

TEST_F(NodeRenewals, CostTheReadersNoConnectionInARollingRestart) {
  for (SimulatedNode& any_node : cluster.get_nodes()) {
    any_node.crash_daemon();
    cluster.advance_time(700ms);
  }
  cluster.advance_time(5s);

  EXPECT_THAT(remote_connection_counts, testing::IsEmpty());
}

TEST_F(NodeRenewals, LetOnlyOneReaderProbeASilentGroup) {
  for (SimulatedNode* replica : replicas) {
    replica->pause_host();
  }
  cluster.advance_time(12s);
  for (SimulatedNode* replica : replicas) {
    replica->resume_host();
  }

  // The hellos of the probes are sent once their connections are accepted.
  cluster.advance_time(100ms);
  EXPECT_LE(remote_connection_counts.size(), 1);
  cluster.advance_time(20s);
  EXPECT_EQ(count_remote_connections(), 0);
}

TEST_F(NodeRenewals, PassToAnotherReaderIfTheDelegateIsPaused) {
  set_short_ttl();
  cut_node_from_cluster();

  // A reader connects to other nodes for its root client too, but sends them no kHello.
  for (std::size_t paused_count = 0; paused_count < 3; ++paused_count) {
    ASSERT_TRUE(cluster.wait_until([&] { return remote_connection_counts.size() > paused_count; }));
    for (const Attachment& reader : readers) {
      if (remote_connection_counts.contains(&reader.get_client())) {
        reader.get_client().pause_host();
      }
    }
  }
  cluster.advance_time(12s);

  EXPECT_FALSE(is_retired());
  EXPECT_EQ(remote_connection_counts.size(), 4);
  network.heal_partitions();
}

TEST_F(NodeRenewals, LetTheDelegateReachTheLeaderThroughAFollower) {
  cut_node_from_cluster();
  for (const Attachment& reader : readers) {
    network.partition_hosts(reader.get_client(), *replicas[0]);
  }
  set_short_ttl();

  cluster.advance_time(25s);

  EXPECT_FALSE(is_retired());
  network.heal_partitions();
}

// The only reader also writes another volume, whose nodes can be its proxies.
// The parameter says whether the node on its machine leads that volume.
class RenewalsThroughProxy : public NodeRenewals, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    for (const Attachment& reader : readers) {
      reader.get_client().pause_host();
    }
    writer =
        client.start_attach(create_other_volume(), /*is_writer=*/true).wait_for_result().value();
    readers.push_back(
        client.start_attach(volume_id, /*is_writer=*/false).wait_for_result().value());
    cluster.advance_time(10s);
  }

  void TearDown() override { network.heal_partitions(); }

  VolumeId create_nearby_volume(const std::string& name) {
    const CreateVolumeOptions options{name, {kMiB}, other_nodes[GetParam() ? 0 : 1]->get_name()};
    return create_files_volume(options).value().volume_id;
  }

  virtual VolumeId create_other_volume() { return create_nearby_volume("other"); }

  void cut_from_replicas(const Host& host) {
    for (const SimulatedNode* replica : replicas) {
      network.partition_hosts(host, *replica);
    }
  }

  SimulatedClient& client = add_local_client(node, {&cluster.get_operator_client()});
  std::optional<Attachment> writer;
};

INSTANTIATE_TEST_SUITE_P(IsLeaderLocal, RenewalsThroughProxy, testing::Bool());

TEST_P(RenewalsThroughProxy, HoldATtlThatIsAddedDuringTheFault) {
  cut_from_replicas(node);
  cut_from_replicas(client);
  set_short_ttl();

  cluster.advance_time(45s);

  EXPECT_FALSE(is_retired());
}

TEST_P(RenewalsThroughProxy, HoldATtlThatWasAddedWhileTheDelegateRenewed) {
  cut_from_replicas(node);
  set_short_ttl();
  cluster.advance_time(30s);

  cut_from_replicas(client);
  cluster.advance_time(30s);

  EXPECT_FALSE(is_retired());
}

// The other volume shares no node with the sealed one, so its writer needs no new connection.
class RenewalsBesideDisjointVolume : public RenewalsThroughProxy {
 protected:
  VolumeId create_other_volume() override {
    for (int index = 0;; ++index) {
      const VolumeId other_id = create_nearby_volume(fmt::format("other{}", index));
      if (std::ranges::find_first_of(replicas, get_voters(other_id)) == replicas.end()) {
        return other_id;
      }
    }
  }
};

INSTANTIATE_TEST_SUITE_P(IsLeaderLocal, RenewalsBesideDisjointVolume, testing::Bool());

// A call would try all voters and proxies at once.
TEST_P(RenewalsBesideDisjointVolume, TryOnePathAtATimeWhileTheGroupIsSilent) {
  for (SimulatedNode* replica : replicas) {
    network.isolate_host(*replica);
  }
  int attempt_count = 0;
  network.set_connect_observer(
      [&](const Host& source, const Host&) { attempt_count += &source == &client ? 1 : 0; });

  cluster.advance_time(15s);

  network.set_connect_observer({});
  EXPECT_GE(attempt_count, 2);
  EXPECT_LE(attempt_count, 12);
}

TEST_F(NodeRenewals, TellTheReadersWhereTheirVolumeHasMoved) {
  for (const SimulatedNode* replica : replicas) {
    ASSERT_OK(call_root(&RootClient::drain_node, replica->get_name(), true));
    ASSERT_TRUE(cluster.wait_until([&] { return !replica->get_status(volume_id); }, 30s));
    cluster.advance_time(15s);
  }
  remote_connection_counts.clear();

  cluster.advance_time(10s);

  EXPECT_THAT(remote_connection_counts, testing::IsEmpty());
}

TEST_F(NodeRenewals, EndOnlyTheReadersOfARevokedTokenOnANodeThatHasMissedTheRevocation) {
  const Caller other_holder = add_token_holder("red");
  add_readers(other_holder, 1);
  set_short_ttl();
  cluster.advance_time(10s);
  filter_control_messages([&](const Host&, const Host& target, const auto& envelope) {
    return &target == &node && envelope.command().has_update_access() ? FrameAction::kDrop
                                                                      : FrameAction::kDeliver;
  });

  std::ignore =
      cluster.get_operator_client().call_root(&RootClient::revoke_token, red.get_token_id());
  cluster.advance_time(3500ms);

  for (std::size_t index = 0; index < kReaderCount; ++index) {
    EXPECT_EQ(find_credential_error(readers[index]), ErrorCode::kPermissionDenied) << index;
  }
  EXPECT_EQ(find_credential_error(readers.back()), std::nullopt);
  cluster.advance_time(12s);
  EXPECT_FALSE(is_retired());
}

TEST_F(NodeRenewals, LetAReaderSeeADeletionAtItsNextRead) {
  ASSERT_OK(red.call_root(&RootClient::delete_volume, "hot"));

  EXPECT_ERROR(readers[0].read_bytes(0, 1), ErrorCode::kNotFound);
}

enum class RenewingNodeFault : std::uint8_t {
  kPause,
  kFreeze,
  kStopDaemon,
  kCrashLoop,
  kKillAnchor,
  kCutFromAllNodes,
};

// The second parameter shifts the fault against the renewals.
class NodeRenewalFaults : public testing::TestWithParam<std::tuple<RenewingNodeFault, int>>,
                          protected NodeRenewalScenario {};

// The ttl is added during the fault, so no reader knows of it.
TEST_P(NodeRenewalFaults, LetNoShortTtlEnd) {
  const auto [fault, phase] = GetParam();
  cluster.advance_time(phase * 900ms);
  switch (fault) {
    case RenewingNodeFault::kPause:
      node.pause_host();
      break;
    case RenewingNodeFault::kFreeze:
      node.pause_host(ClockMode::kFrozen);
      break;
    case RenewingNodeFault::kStopDaemon:
      node.stop_daemon();
      break;
    case RenewingNodeFault::kKillAnchor:
      node.kill_anchor();
      break;
    case RenewingNodeFault::kCrashLoop:  // Each daemon answers polls, and confirms nothing.
    case RenewingNodeFault::kCutFromAllNodes:
      cut_node_from_cluster();
  }
  set_short_ttl();

  for (int step = 0; step < 20; ++step) {
    cluster.advance_time(600ms);
    if (fault == RenewingNodeFault::kCrashLoop) {
      node.crash_daemon();
    }
  }
  network.heal_partitions();
  node.resume_host();
  node.start_daemon();
  cluster.advance_time(15s);

  EXPECT_FALSE(is_retired());
  if (fault != RenewingNodeFault::kKillAnchor) {
    remote_connection_counts.clear();
    cluster.advance_time(5s);
    EXPECT_THAT(remote_connection_counts, testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, NodeRenewalFaults,
    testing::Combine(testing::Values(RenewingNodeFault::kPause, RenewingNodeFault::kFreeze,
                                     RenewingNodeFault::kStopDaemon, RenewingNodeFault::kCrashLoop,
                                     RenewingNodeFault::kKillAnchor,
                                     RenewingNodeFault::kCutFromAllNodes),
                     testing::Values(0, 2)));

class MovedVolume : public testing::TestWithParam<std::uint32_t>, protected NodeRenewalScenario {
 protected:
  MovedVolume() : NodeRenewalScenario(/*feature_level=*/GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Levels, MovedVolume, testing::Values(3, kMaxFeatureLevel));

// The readers are paused, so that they learn neither the ttl nor any of the new members.
TEST_P(MovedVolume, OutlivesAShortTtlIfAllReplicasMoveBetweenTwoRenewals) {
  for (const Attachment& reader : readers) {
    reader.get_client().pause_host();
  }
  set_short_ttl();
  for (const SimulatedNode* replica : replicas) {
    ASSERT_OK(call_root(&RootClient::drain_node, replica->get_name(), true));
  }
  ASSERT_TRUE(cluster.wait_until(
      [this] {
        return std::ranges::none_of(replicas, [this](const SimulatedNode* replica) {
          return replica->get_status(volume_id).has_value();
        });
      },
      3s));
  for (const Attachment& reader : readers) {
    reader.get_client().resume_host();
  }

  cluster.advance_time(40s);

  EXPECT_OK(red.call_root(&RootClient::find_volume, "hot"));
}

// Below kNodeRenewalFeatureLevel, as during the upgrade from release 0.4.0.
class DirectRenewals : public testing::Test, protected NodeRenewalScenario {
 protected:
  DirectRenewals() : NodeRenewalScenario(/*feature_level=*/3) {}

  // The ttl is added during the fault, so no reader knows of it.
  void expect_short_ttl_not_to_end() {
    // The outcome is unknown while a replica is silent, but the others have the ttl.
    std::ignore = red.call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 1s});
    cluster.advance_time(15s);
    EXPECT_TRUE(std::ranges::all_of(std::span(replicas).subspan(1), [this](const auto* follower) {
      const auto status = follower->get_status(volume_id);
      return status && status->parameters.ttl == 1s && !status->is_retired;
    }));
    network.heal_partitions();
    leader.resume_host();
  }

  SimulatedNode& leader = *replicas[0];
};

TEST_F(DirectRenewals, EndWithTheFinalization) {
  cluster.advance_time(5s);
  EXPECT_EQ(forwarded_count, 0);
  EXPECT_EQ(count_remote_connections(), kReaderCount);

  ASSERT_TRUE(cluster.poll_until(
      [&] {
        const auto finalization = call_root(&RootClient::finalize_upgrade);
        return finalization && finalization->feature_level() == kMaxFeatureLevel;
      },
      30s));
  cluster.advance_time(15s);

  EXPECT_EQ(count_remote_connections(), 0);
}

TEST_F(DirectRenewals, ReconnectOnceAfterARestartAndNotAllAtOnce) {
  leader.crash_daemon();

  cluster.advance_time(500ms);
  EXPECT_LT(remote_connection_counts.size(), kReaderCount);
  cluster.advance_time(10s);

  EXPECT_THAT(remote_connection_counts, testing::SizeIs(kReaderCount));
  EXPECT_THAT(remote_connection_counts, testing::Each(testing::Pair(testing::_, 1)));
}

TEST_F(DirectRenewals, HaveOneConnectionWhileTheGroupIsBrieflySilent) {
  std::ranges::for_each(replicas, [](SimulatedNode* replica) { replica->pause_host(); });

  std::size_t max_connection_count = 0;
  for (int step = 0; step < 20; ++step) {
    cluster.advance_time(100ms);
    max_connection_count = std::max(max_connection_count, count_remote_connections());
  }

  for (SimulatedNode* replica : replicas) {
    replica->resume_host();
  }
  EXPECT_LE(max_connection_count, kReaderCount);
  expect_short_ttl_not_to_end();
}

TEST_F(DirectRenewals, FindTheSuccessorOfAPausedLeader) {
  leader.pause_host();
  expect_short_ttl_not_to_end();
}

TEST_F(DirectRenewals, FindTheSuccessorOfALostLeader) {
  leader.replace_anchor();
  expect_short_ttl_not_to_end();
}

// The parameter is the index of the follower that cannot forward to the leader.
class DirectRenewalsOnBrokenPath : public DirectRenewals,
                                   public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Followers, DirectRenewalsOnBrokenPath, testing::Values(1, 2));

TEST_P(DirectRenewalsOnBrokenPath, ReachTheLeaderThroughTheOnlyReachableFollower) {
  for (const Attachment& reader : readers) {
    network.partition_hosts(reader.get_client(), leader);
    network.partition_hosts(reader.get_client(), *replicas[GetParam()]);
  }
  expect_short_ttl_not_to_end();
}

// As if that follower were on the readers' machine.
TEST_P(DirectRenewalsOnBrokenPath, ReachTheLeaderThroughTheOnlyFollowerThatForwards) {
  for (const Attachment& reader : readers) {
    network.partition_hosts(reader.get_client(), leader);
  }
  network.set_frame_filter([this](const Host& source, const Host& target, const Frame& frame) {
    const bool is_dropped =
        &source == replicas[GetParam()] && &target == &leader && frame.type == FrameType::kHello;
    return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  expect_short_ttl_not_to_end();
}

TEST_F(DirectRenewals, EndOnceTheVolumeIsDeleted) {
  ASSERT_OK(red.call_root(&RootClient::delete_volume, "hot"));
  cluster.advance_time(40s);
  remote_connection_counts.clear();

  cluster.advance_time(20s);

  EXPECT_THAT(remote_connection_counts, testing::IsEmpty());
}

}  // namespace
}  // namespace ramvol::sim
