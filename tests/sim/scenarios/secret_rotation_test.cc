// The rotation of the cluster secret, under load and through faults.
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

using testing::HasSubstr;

constexpr Key kOldSecret{};
constexpr Key kNewSecret{std::byte{1}};

struct RotationScenario : TenantScenario {
  using TenantScenario::TenantScenario;

  Caller add_secret_holder(const Key& secret) { return {&cluster.add_client({.secret = secret})}; }

  PendingResult<TokenId> start_rotation(bool revokes_tokens = false) {
    return cluster.add_client({.credential_sources = {[] { return kNewSecret; }}})
        .call_root(&RootClient::rotate_secret, kNewSecret, revokes_tokens);
  }

  // The clients of later checks need the new secret.
  Result<TokenId> finish_rotation(const PendingResult<TokenId>& rotation) {
    Result<TokenId> result = rotation.wait_for_result(60s);
    if (result) {
      cluster.set_secret(kNewSecret);
    }
    return result;
  }

  void expect_only_new_secret() {
    EXPECT_ERROR(add_secret_holder(kOldSecret).call_root(&RootClient::list_nodes),
                 ErrorCode::kPermissionDenied);
    EXPECT_OK(add_secret_holder(kNewSecret).call_root(&RootClient::list_nodes));
  }

  std::vector<RaftTerm> list_raft_terms() {
    std::vector<RaftTerm> terms;
    for (const VolumeId volume_id : cluster.list_groups()) {
      terms.push_back(cluster.get_raft_term(volume_id));
    }
    return terms;
  }
};

class SecretRotation : public testing::Test, protected RotationScenario {};

TEST_F(SecretRotation, NeedsNoElectionAndFailsNoWriterOrToken) {
  const Caller red = create_tenant("red");
  start_load(6);
  const std::vector<RaftTerm> terms = list_raft_terms();

  ASSERT_OK(finish_rotation(start_rotation()));
  cluster.advance_time(15s);

  EXPECT_EQ(list_raft_terms(), terms);
  EXPECT_TRUE(check_load());
  EXPECT_OK(create_as(red, {"volume", {kMiB}}));
  expect_only_new_secret();
}

// A client that the rotation disconnects repeats its request with the interim token.
TEST_F(SecretRotation, DoesNotMakeACreationFindItsOwnVolumeExisting) {
  control::Request request;
  request.mutable_create_volume()->set_request_key("12345678");
  request.mutable_create_volume()->mutable_label()->set_name("volume");
  request.mutable_create_volume()->set_parameters(encode_record(VolumeParameters{kMiB}));
  ASSERT_OK(add_secret_holder(kOldSecret).send_request(request));

  const Result<control::Response> retry = add_token_holder("default").send_request(request);

  ASSERT_OK(retry);
  EXPECT_TRUE(retry->route().is_created());
}

TEST_F(SecretRotation, OutlastsTheAnchorsSecretInARestartWithoutTheRoot) {
  start_load(3);
  ASSERT_OK(finish_rotation(start_rotation()));
  filter_control_messages([](auto&, auto&, const control::Envelope& envelope) {
    return envelope.has_command() ? FrameAction::kDrop : FrameAction::kDeliver;
  });

  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash_daemon();
  }

  EXPECT_TRUE(check_load());
  EXPECT_ERROR(add_secret_holder(kOldSecret).call_root(&RootClient::list_nodes),
               ErrorCode::kPermissionDenied);
  network.set_frame_filter(nullptr);
}

TEST_F(SecretRotation, GivesRunningClientsATokenThatCannotChangeTheClusterAndCanBeRevoked) {
  start_load(1);
  const Caller running_client{&volumes.front().writer.get_client()};
  const TokenId interim_id = finish_rotation(start_rotation()).value();

  EXPECT_OK(running_client.call_root(&RootClient::list_volumes));
  EXPECT_ERROR(running_client.call_root(&RootClient::start_upgrade, "/bin/true", 1.0),
               ErrorCode::kPermissionDenied);
  ASSERT_OK(add_secret_holder(kNewSecret).call_root(&RootClient::revoke_token, interim_id));
  EXPECT_TRUE(cluster.wait_until([&] { return volumes.front().write_error.has_value(); }, 5s));
}

TEST_F(SecretRotation, KeepsAnIdleClientWorking) {
  const Caller idle_client{&cluster.add_client({.root_client = {.refreshes_view = true}})};
  ASSERT_OK(idle_client.call_root(&RootClient::list_volumes));
  cluster.advance_time(8200ms);  // Over 5 s after its first probe, and 1.8 s before the next.

  ASSERT_OK(finish_rotation(start_rotation()));

  EXPECT_OK(idle_client.call_root(&RootClient::list_volumes));
}

TEST_F(SecretRotation, EndsEveryTokenAndRunningClientOnRequest) {
  const Caller red = create_tenant("red");
  start_load(1);

  EXPECT_EQ(finish_rotation(start_rotation(/*revokes_tokens=*/true)).value(), kNoToken);

  EXPECT_ERROR(red.call_root(&RootClient::list_volumes), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(cluster.wait_until([&] { return volumes.front().write_error.has_value(); }, 15s));
  EXPECT_OK(add_token_holder("red").call_root(&RootClient::list_volumes));
}

TEST_F(SecretRotation, WaitsForAnIsolatedNodeInsteadOfLockingItOut) {
  start_load(3);
  SimulatedNode& absent_node = cluster.get_node(6);
  network.isolate_host(absent_node);

  const Result<TokenId> rotation = finish_rotation(start_rotation());

  ASSERT_TRUE(is_error(rotation, ErrorCode::kUnknownOutcome));
  EXPECT_THAT(rotation.error().message, HasSubstr("did not confirm it: node-6"));
  EXPECT_OK(add_secret_holder(kOldSecret).call_root(&RootClient::list_nodes));
  EXPECT_ERROR(call_root(&RootClient::rotate_secret, Key{std::byte{2}}, false), ErrorCode::kBusy);
  network.heal_partitions();
  ASSERT_OK(finish_rotation(start_rotation()));
  expect_only_new_secret();
  EXPECT_TRUE(check_load());
}

TEST_F(SecretRotation, SurvivesTheLossOfTheRoot) {
  ASSERT_OK(finish_rotation(start_rotation()));
  const std::vector<SimulatedNode*> voters = get_voters(get_root_id());
  std::for_each_n(voters.begin(), 3, std::mem_fn(&SimulatedNode::replace_anchor));

  root_epoch = add_secret_holder(kNewSecret).call_root(&RootClient::recover_root).value();
  cluster.advance_time(5s);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash_daemon();
  }

  expect_only_new_secret();
}

// The parameter is the seed, which selects the faults and their times.
class RotationFaults : public testing::TestWithParam<std::uint64_t>, protected RotationScenario {
 protected:
  RotationFaults() : RotationScenario({.seed = GetParam(), .node_count = 7}) {}
};

TEST_P(RotationFaults, DelayTheRotationButFailNoWriter) {
  Random random(GetParam());
  start_load(4);
  const auto rotation = start_rotation();

  for (int fault_index = 0; fault_index < 6; ++fault_index) {
    cluster.advance_time(Duration(random.generate() % (fault_index < 2 ? 2'000'000 : 400'000'000)));
    SimulatedNode& node = random.draw_boolean(0.5) ? cluster.get_leader(get_root_id())
                                                   : cluster.get_node(random.generate() % 7);
    if (random.draw_boolean(0.6)) {
      node.crash_daemon();
    } else {
      network.isolate_host(node);
      cluster.advance_time(Duration(random.generate() % 2'000'000'000));
      network.heal_partitions();
    }
  }

  ASSERT_OK(finish_rotation(rotation.wait_for_result(60s) ? rotation : start_rotation()));
  EXPECT_TRUE(check_load());
  expect_only_new_secret();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RotationFaults, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace ramvol::sim
