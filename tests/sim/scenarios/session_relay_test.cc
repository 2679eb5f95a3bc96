// Sessions that take a relay while the root leader is busy, and the faults of that relay.
#include <set>

#include "control/session_stream.h"
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

struct RelayScenario : TenantScenario {
  explicit RelayScenario(std::uint32_t feature_level = kMaxFeatureLevel)
      : TenantScenario({.node_count = 12,
                        .control_tuning = {.busy_answers_per_second = 1,
                                           .min_relayed_node_count = 3,
                                           .relay_count = 1},
                        .feature_level = feature_level}) {
    look_up_repeatedly();
    cluster.advance_time(3s);
    relay = find_relay();
    for (SimulatedNode& node : cluster.get_nodes()) {
      gateway = &node != relay && !node.get_status(get_root_id()) ? &node : gateway;
    }
    job = {&cluster.add_client({.colocated_node = gateway})};
  }

  void look_up_repeatedly() {
    other_client.post_task(
        [this] {
          other_client.get_root_client().find_volume("absent",
                                                     [this](const auto&) { look_up_repeatedly(); });
        },
        100ms);
  }

  // Returns the node that passes the most heartbeats to the leader.
  SimulatedNode* find_relay() {
    std::map<std::string, int> heartbeat_counts;
    filter_control_messages([&](const Host& source, const Host& destination, const auto& envelope) {
      if (&destination == &leader && is_relayed(envelope) && envelope.report().is_heartbeat()) {
        ++heartbeat_counts[source.get_name()];
      }
      return FrameAction::kDeliver;
    });
    cluster.advance_time(2s);
    network.set_frame_filter({});
    return &*std::ranges::max_element(cluster.get_nodes(), {}, [&](const SimulatedNode& node) {
      return heartbeat_counts[node.get_name()];
    });
  }

  // The job's volumes avoid the relay, whose faults would delay them as one of their nodes.
  void drain_relay() { EXPECT_OK(call_root(&RootClient::drain_node, relay->get_name(), true)); }

  SimulatedNode& leader = cluster.get_leader(get_root_id());
  SimulatedClient& other_client = cluster.add_client({.colocated_node = &leader});
  SimulatedNode* relay = nullptr;
  SimulatedNode* gateway = nullptr;
  Caller job{};
};

class SessionRelays : public testing::Test, protected RelayScenario {};

TEST_F(SessionRelays, AreTheOnlyNodesThatExchangeEnvelopesWithABusyLeader) {
  std::set<const Host*> peers;
  filter_control_messages([&](const Host& source, const Host& destination, const auto& envelope) {
    if (envelope.stream_id() != 0 && (&source == &leader) != (&destination == &leader)) {
      peers.insert(&source == &leader ? &destination : &source);
    }
    return FrameAction::kDeliver;
  });

  for (int index = 0; index < 10; ++index) {
    ASSERT_OK(create_as(job, {"volume", {kMiB}}));
    cluster.advance_time(400ms);
    ASSERT_OK(job.call_root(&RootClient::delete_volume, "volume"));
  }

  network.set_frame_filter({});
  EXPECT_THAT(peers, testing::ElementsAre(relay));
  EXPECT_FALSE(relay->get_status(get_root_id())) << "the relay is a root voter";
}

// A leader of release 0.4.0 answers no relay probe, and a relay of that release forwards nothing.
TEST(SessionStreams, AreUnusedAtFeatureLevelThree) {
  RelayScenario scenario(/*feature_level=*/3);
  int stream_envelope_count = 0;
  scenario.filter_control_messages([&](const Host&, const Host&, const auto& envelope) {
    stream_envelope_count += envelope.stream_id() != 0 ? 1 : 0;
    return FrameAction::kDeliver;
  });

  scenario.cluster.advance_time(5s);

  scenario.network.set_frame_filter({});
  EXPECT_EQ(stream_envelope_count, 0);
}

// A node skips a creation that arrives after one with a higher sequence.
TEST_F(SessionRelays, ReorderNoCommandsIfOneIsLost) {
  bool has_dropped = false;
  filter_control_messages([&](const Host& source, const Host& destination, const auto& envelope) {
    const bool is_dropped = &source == relay && &destination == gateway &&
                            envelope.command().has_create_replica() &&
                            !std::exchange(has_dropped, true);
    return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  std::vector<decltype(job.client->call_root(&RootClient::create_volume, CreateVolumeOptions{}))>
      creations;
  for (const char* name : {"first", "second"}) {
    creations.push_back(job.client->call_root(
        &RootClient::create_volume, CreateVolumeOptions{name, {kMiB}, gateway->get_name()}));
    cluster.advance_time(20ms);
  }

  const Result<VolumeRoute> first = creations[0].wait_for_result();
  const Result<VolumeRoute> second = creations[1].wait_for_result();

  network.set_frame_filter({});
  ASSERT_TRUE(has_dropped);
  ASSERT_OK(first);
  ASSERT_OK(second);
  EXPECT_LT(first->volume_id, second->volume_id) << "the first plan was replaced";
  EXPECT_TRUE(gateway->get_status(first->volume_id));
}

TEST_F(SessionRelays, PassOnNothingFromAToken) {
  Caller holder = create_tenant("tenant");
  struct Sink final : ConnectionHandler {
    void handle_frame(ConnectionId, const Frame&) override {}
    void handle_close(ConnectionId, CloseReason) override {}
  } sink;
  constexpr std::uint64_t kStreamId = 77;
  control::Envelope forged;
  forged.set_stream_id(kStreamId);
  forged.set_stream_path(control::STREAM_RELAYED);
  std::set<const Host*> senders;
  filter_control_messages([&](const Host& source, const Host&, const auto& envelope) {
    if (envelope.stream_id() == kStreamId) {
      senders.insert(&source);
    }
    return FrameAction::kDeliver;
  });

  holder.client->post_task([&] {
    Runtime& runtime = holder.client->get_runtime();
    send_envelope(runtime, runtime.connect(relay->get_address(), sink), forged);
  });
  cluster.advance_time(1s);

  network.set_frame_filter({});
  EXPECT_THAT(senders, testing::ElementsAre(holder.client));
  holder.client->restart_client();
}

enum class RelayFault : std::uint8_t {
  kCrashDaemon,
  kKillAnchor,
  kPause,
  kCutFromLeader,
  kCutFromGateway,
  kDropAnswers,
};

class RelayFaults : public testing::TestWithParam<RelayFault>, protected RelayScenario {
 protected:
  void inject_fault() {
    switch (GetParam()) {
      case RelayFault::kCrashDaemon:
        return relay->crash_daemon();
      case RelayFault::kKillAnchor:
        return relay->kill_anchor();
      case RelayFault::kPause:
        return relay->pause_host();
      case RelayFault::kCutFromLeader:
        return network.partition_hosts(*relay, leader);
      case RelayFault::kCutFromGateway:
        return network.partition_hosts(*relay, *gateway);
      case RelayFault::kDropAnswers:
        drops_answers = true;
    }
  }

  bool drops_answers = false;
};

TEST_P(RelayFaults, DelayJobsBrieflyAndEndNoOtherSession) {
  drain_relay();
  int registration_count = 0;
  bool is_forwarded = false;
  filter_control_messages([&](const Host& source, const Host& destination, const auto& envelope) {
    const std::string& name = envelope.report().registration().name();
    registration_count += !name.empty() && name != relay->get_name() ? 1 : 0;
    is_forwarded |= &destination == relay && envelope.request().has_attempt();
    return drops_answers && &source == relay && &destination != &leader && is_relayed(envelope)
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
  const auto creation =
      job.client->call_root(&RootClient::create_volume, CreateVolumeOptions{"first", {kMiB}});
  ASSERT_TRUE(cluster.wait_until([&] { return is_forwarded; }));

  inject_fault();

  ASSERT_TRUE(cluster.wait_until([&] { return creation.is_ready(); }, 700ms));
  EXPECT_OK(creation.wait_for_result());
  for (int index = 0; index < 50; ++index) {
    const SimulatedTime start_time = cluster.get_time();
    EXPECT_OK(
        create_as(job, {fmt::format("volume{}", index), {kPageSize, {}, VolumeKind::kBlock}}));
    EXPECT_LT(cluster.get_time() - start_time, 700ms);
    cluster.advance_time(200ms);
  }
  network.set_frame_filter({});
  EXPECT_EQ(registration_count, 0);
  network.heal_partitions();
  relay->resume_host();
}

INSTANTIATE_TEST_SUITE_P(Kinds, RelayFaults,
                         testing::Values(RelayFault::kCrashDaemon, RelayFault::kKillAnchor,
                                         RelayFault::kPause, RelayFault::kCutFromLeader,
                                         RelayFault::kCutFromGateway, RelayFault::kDropAnswers));

}  // namespace
}  // namespace ramvol::sim
