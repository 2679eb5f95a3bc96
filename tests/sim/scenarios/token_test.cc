// Tokens of tenants: their keys on the data path, their expiry and their revocation.
#include "auth/ticket.h"
#include "control/token_limits.h"
#include "sim/cluster/raw_connection.h"
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

using testing::HasSubstr;

struct TokenScenario : TenantScenario {
  using TenantScenario::TenantScenario;

  VolumeId create_named_volume(const std::string& name) {
    VolumeRoute route =
        red.call_root(&RootClient::create_volume, CreateVolumeOptions{name, {kMiB}}).value();
    route.volume_key = {};
    register_volume(cluster.get_volumes(), route);
    return route.volume_id;
  }

  // Asks the root for the route, which has the caller's key.
  static void look_up(const Caller& caller, const std::string& name) {
    caller.client->store_volume_key(caller.call_root(&RootClient::find_volume, name).value());
  }

  static Result<Attachment> attach_as(const Caller& caller, VolumeId volume_id, bool is_writer) {
    return caller.client->start_attach(volume_id, is_writer).wait_for_result();
  }

  // Returns a new process with the token of `caller`, which knows nothing of a revocation.
  Caller restart_holder(const Caller& caller, const VolumeRoute& route) {
    SimulatedClient& client =
        cluster.add_client({.principal = caller.client->get_options().principal});
    client.store_volume_key(route);
    return {&client};
  }

  static std::string describe_listing(const Caller& caller) {
    const auto volumes = caller.call_root(&RootClient::list_volumes);
    return volumes ? "success" : format_error(volumes.error());
  }

  Result<void> revoke_token(const Caller& caller) {
    return call_root(&RootClient::revoke_token, caller.get_token_id());
  }

  // Returns whether `node` answers a new connection of `caller`.
  bool is_accepted_by(const Caller& caller, SimulatedNode& node) {
    SimulatedClient& client =
        cluster.add_client({.principal = caller.client->get_options().principal});
    const RawConnection connection(client, node);
    cluster.advance_time(200ms);
    return client.get_runtime().find_credential_error() == nullptr;
  }

  std::size_t count_accepting_nodes(const Caller& caller) {
    return std::ranges::count_if(cluster.get_nodes(),
                                 [&](SimulatedNode& node) { return is_accepted_by(caller, node); });
  }

  Caller red = create_tenant("red");
  VolumeId volume_id = create_named_volume("main");
};

class Tokens : public testing::Test, protected TokenScenario {};

TEST_F(Tokens, UseOnlyTheVolumesAndTheAccessOfTheirKeys) {
  const VolumeId other_id = create_named_volume("other");
  const Caller reader = add_token_holder("red", {"main"});
  const Caller blue = create_tenant("blue");
  const VolumeRoute write_route = red.call_root(&RootClient::find_volume, "main").value();
  VolumeRoute read_route = reader.call_root(&RootClient::find_volume, "main").value();
  red.client->store_volume_key(write_route);
  reader.client->store_volume_key(read_route);
  const Attachment writer = attach_as(red, volume_id, /*is_writer=*/true).value();
  ASSERT_OK(writer.write_bytes(0, std::string(200 * kKiB, 'x')));
  ASSERT_OK(writer.release_attachment());

  EXPECT_EQ(attach_as(reader, volume_id, false).value().read_bytes(0, 2).value(), "xx");
  EXPECT_ERROR(attach_as(reader, volume_id, /*is_writer=*/true), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(attach_as(red, other_id, /*is_writer=*/false),
               ErrorCode::kPermissionDenied);  // Without any key.
  read_route.volume_id = other_id;
  reader.client->store_volume_key(read_route);
  EXPECT_ERROR(attach_as(reader, other_id, /*is_writer=*/false), ErrorCode::kPermissionDenied);
  for (const Caller& other_holder : {reader, blue}) {
    EXPECT_ERROR(attach_as(restart_holder(other_holder, write_route), volume_id, true),
                 ErrorCode::kPermissionDenied);
  }
}

TEST_F(Tokens, AreRefusedADeletionThatAnotherClientHasJustMade) {
  const Caller reader = add_token_holder("red", {"*"});
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope& envelope) {
    return &source == reader.client && envelope.request().has_delete_volume_id()
               ? FrameAction::kHold
               : FrameAction::kDeliver;
  });
  const auto deletion = reader.client->call_root(&RootClient::delete_volume, "main");
  cluster.advance_time(100ms);
  ASSERT_OK(red.call_root(&RootClient::delete_volume, "main"));
  network.set_frame_filter({});
  network.release_held_frames();

  EXPECT_ERROR(deletion.wait_for_result(), ErrorCode::kPermissionDenied);
}

TEST_F(Tokens, KeepTheirAttachmentsWithoutTheRoot) {
  look_up(red, "main");
  filter_control_messages([](auto&, auto&, auto&) { return FrameAction::kDrop; });
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash_daemon();
  }

  const Attachment writer = attach_as(red, volume_id, /*is_writer=*/true).value();
  cluster.advance_time(20s);

  EXPECT_OK(writer.write_bytes(0, "data"));
  network.set_frame_filter(nullptr);
}

TEST_F(Tokens, CreateOnlyTokensWithFewerRightsAndNoLaterExpiry) {
  const Caller runner = add_token_holder("red", {"main*"}, {"pr-*"});
  const auto create = [&](const CreateTokenOptions& options) {
    return runner.call_root(&RootClient::create_token, options).map([](const IssuedToken& token) {
      return token.credential.principal.claims;
    });
  };
  const Claims& claims = runner.client->get_options().principal.claims;

  EXPECT_EQ(create({}).value().write_patterns, claims.write_patterns);
  EXPECT_EQ(create({.ttl = 1000h}).value().expiry_time, claims.expiry_time);
  EXPECT_EQ(create({.volume_id = volume_id, .is_read_only = true}).value().expiry_time,
            claims.expiry_time);
  EXPECT_OK(create({.read_patterns = {"main", "pr-1*"}, .write_patterns = {"pr-1/*"}}));
  EXPECT_ERROR(create({.read_patterns = {"*"}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(create({.write_patterns = {"main"}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(create({.write_patterns = {"p*-"}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(create({.volume_id = volume_id}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(create({.volume_id = create_named_volume("other"), .is_read_only = true}),
               ErrorCode::kNotFound);
  EXPECT_ERROR(create_tenant("blue").call_root(&RootClient::create_token,
                                               CreateTokenOptions{.volume_id = volume_id}),
               ErrorCode::kNotFound);
  EXPECT_EQ(runner.call_root(&RootClient::list_tokens).value().size(), 5);
  EXPECT_ERROR(runner.call_root(&RootClient::revoke_token, red.get_token_id()),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(runner.call_root(&RootClient::rotate_secret, Key{std::byte{1}}, false),
               ErrorCode::kPermissionDenied);
}

TEST_F(Tokens, EndAtTheirExpiry) {
  const Caller job = create_token_holder(red, {.ttl = 20s});
  look_up(job, "main");
  const Attachment writer = attach_as(job, volume_id, /*is_writer=*/true).value();
  cluster.advance_time(19s);
  ASSERT_OK(writer.write_bytes(0, "early"));

  cluster.advance_time(3s);

  EXPECT_THAT(describe_listing(job), HasSubstr("expired at"));
  EXPECT_FALSE(writer.write_bytes(0, "later"));
  EXPECT_EQ(cluster.attach_reader(volume_id).value().read_bytes(0, 5).value(), "early");
}

TEST_F(Tokens, EndWithTheirRevocationOrThatOfTheirCreator) {
  const Caller child = create_token_holder(red, {});
  const Caller grandchild = create_token_holder(child, {.volume_id = volume_id});
  const Attachment writer = attach_as(grandchild, volume_id, /*is_writer=*/true).value();
  ASSERT_OK(writer.write_bytes(0, "early"));

  ASSERT_OK(red.call_root(&RootClient::revoke_token, child.get_token_id()));

  EXPECT_FALSE(writer.write_bytes(0, "later"));
  EXPECT_THAT(describe_listing(child), HasSubstr("was revoked"));
  EXPECT_EQ(count_accepting_nodes(grandchild), 0);
  EXPECT_EQ(count_accepting_nodes(red), cluster.get_nodes().size());
  EXPECT_EQ(cluster.attach_writer(volume_id, 11s).value().read_bytes(0, 5).value(), "early");
}

TEST_F(Tokens, EndWithTheirTenant) {
  const Caller blue = create_tenant("blue");

  ASSERT_OK(call_root(&RootClient::delete_tenant, "blue"));
  ASSERT_OK(call_root(&RootClient::create_tenant, "blue", std::optional<std::uint64_t>()));
  cluster.advance_time(100ms);

  EXPECT_EQ(count_accepting_nodes(blue), 0);
  EXPECT_THAT(describe_listing(blue), HasSubstr("its tenant was deleted"));
}

TEST_F(Tokens, AreRevokedAtTheNodeBehindAProxyThatHasNotHeardOfIt) {
  look_up(red, "main");
  SimulatedNode& leader = cluster.get_leader(volume_id);
  const std::vector<SimulatedNode*> proxies = cluster.get_followers(volume_id);
  network.partition_hosts(*red.client, leader);
  const Attachment writer = attach_as(red, volume_id, /*is_writer=*/true).value();
  ASSERT_OK(writer.write_bytes(0, "early"));
  filter_control_messages([&](auto&, const Host& destination, const control::Envelope& envelope) {
    return envelope.command().has_update_access() && std::ranges::count(proxies, &destination) > 0
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });

  const auto revocation =
      cluster.get_operator_client().call_root(&RootClient::revoke_token, red.get_token_id());
  cluster.advance_time(100ms);

  EXPECT_FALSE(writer.write_bytes(0, "later"));
  EXPECT_ERROR(revocation.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(cluster.attach_reader(volume_id).value().read_bytes(0, 5).value(), "early");
}

TEST_F(Tokens, AreRevokedOnANodeThatReturnsOrJoinsLater) {
  SimulatedNode& absent_node = *cluster.get_followers(volume_id).front();
  network.isolate_host(absent_node);
  const SimulatedTime start_time = cluster.get_time();

  const Result<void> revocation = revoke_token(red);

  ASSERT_TRUE(is_error(revocation, ErrorCode::kUnknownOutcome));
  EXPECT_THAT(revocation.error().message,
              HasSubstr("did not confirm it: " + absent_node.get_name()));
  EXPECT_GE(cluster.get_time() - start_time, 10s);
  cluster.get_leader(get_root_id()).crash_daemon();
  network.heal_partitions();
  cluster.add_node();
  EXPECT_OK(revoke_token(red));
  cluster.advance_time(5s);
  EXPECT_EQ(count_accepting_nodes(red), 0);
}

// This is a known issue: the node cannot tell a revocation from the root's silence.
TEST_F(Tokens, DISABLED_AreRevokedOnANodeThatOnlyClientsReach) {
  SimulatedNode& isolated_node = *cluster.get_followers(get_root_id()).front();
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (&node != &isolated_node) {
      network.partition_hosts(node, isolated_node);
    }
  }

  EXPECT_ERROR(revoke_token(red), ErrorCode::kUnknownOutcome);

  EXPECT_FALSE(is_accepted_by(red, isolated_node));
}

// The parameter is the number of stores after which one daemon dies.
class RevocationCrash : public testing::TestWithParam<int>, protected TokenScenario {};

TEST_P(RevocationCrash, LeavesARevocationThatSurvivesRestartsWithoutTheRoot) {
  const Caller other = add_token_holder("red");
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!node.get_status(get_root_id())) {
      node.crash_daemon_at_store(GetParam());
    }
  }
  ASSERT_OK(revoke_token(red));
  filter_control_messages([](auto&, auto&, auto&) { return FrameAction::kDrop; });

  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash_daemon();
  }

  EXPECT_EQ(count_accepting_nodes(red), 0);
  EXPECT_EQ(count_accepting_nodes(other), cluster.get_nodes().size());
  network.set_frame_filter(nullptr);
}

INSTANTIATE_TEST_SUITE_P(Stores, RevocationCrash, testing::Range(1, 14, 2));

TEST_F(Tokens, LeaveNoStateAfterTheirExpiry) {
  std::size_t erased_count = 0;
  filter_control_messages([&](auto&, const Host& destination, const control::Envelope& envelope) {
    if (&destination == &cluster.get_node(0)) {
      erased_count += envelope.command().update_access().erased_ids_size();
    }
    return FrameAction::kDeliver;
  });
  constexpr std::size_t kTokenCount = 80;  // The nodes rewrite their logs in between.
  const Caller permanent = create_token_holder({&cluster.get_operator_client()},
                                               {.volume_id = create_volume("v").value().volume_id});
  for (std::size_t index = 0; index < kTokenCount; ++index) {
    const IssuedToken token =
        red.call_root(&RootClient::create_token, CreateTokenOptions{.ttl = 30s}).value();
    ASSERT_OK(call_root(&RootClient::revoke_token, token.credential.principal.claims.token_id));
  }
  ASSERT_OK(revoke_token(permanent));
  EXPECT_EQ(call_root(&RootClient::list_tokens).value().size(), kTokenCount + 2);

  ASSERT_OK(call_root(&RootClient::delete_volume, "v"));
  cluster.get_scheduler().wall_time_offset = kRevocationMargin + 1min;
  ASSERT_TRUE(cluster.wait_until([&] { return erased_count == kTokenCount + 1; }, 60s));

  EXPECT_EQ(call_root(&RootClient::list_tokens).value().size(), 1);
}

// Otherwise a tenant could fill the table with the revocations of tokens that expire at once, and
// no other tenant could revoke a token.
TEST_F(Tokens, CountTowardTheRevocationLimitOfTheirTenantUntilTheRevocationIsErased) {
  const auto create_and_revoke_token = [](const Caller& creator) {
    const IssuedToken token =
        creator.call_root(&RootClient::create_token, CreateTokenOptions{.ttl = 1min}).value();
    return creator.call_root(&RootClient::revoke_token, token.credential.principal.claims.token_id);
  };
  for (std::size_t index = 0; index < kMaxDerivedRevocationsPerTenant; ++index) {
    ASSERT_OK(create_and_revoke_token(red));
  }

  cluster.get_scheduler().wall_time_offset = 2min;
  cluster.advance_time(5s);

  EXPECT_EQ(red.call_root(&RootClient::list_tokens).value().size(), 1);
  EXPECT_ERROR(create_and_revoke_token(red), ErrorCode::kNoSpace);
  EXPECT_OK(create_and_revoke_token(create_tenant("blue")));
  cluster.get_scheduler().wall_time_offset = kRevocationMargin + 2min;
  cluster.advance_time(5s);
  EXPECT_OK(create_and_revoke_token(red));
}

// The parameter is the number of the five root voters that are lost.
class TokenRecovery : public testing::TestWithParam<int>, protected TokenScenario {
 protected:
  TokenRecovery() : TokenScenario({.node_count = 12}) {}
};

TEST_P(TokenRecovery, KeepsRevocationsAndCanRevokeEarlierTokens) {
  const Caller kept = add_token_holder("red");
  ASSERT_OK(revoke_token(red));
  const std::vector<SimulatedNode*> voters = get_voters(get_root_id());
  std::for_each_n(voters.begin(), GetParam(), std::mem_fn(&SimulatedNode::replace_anchor));

  root_epoch = call_root(&RootClient::recover_root).value();
  ASSERT_TRUE(cluster.poll_until([&] { return get_status().up_node_count() == 12; }, 60s));

  EXPECT_EQ(count_accepting_nodes(red), 0);
  EXPECT_OK(kept.call_root(&RootClient::list_volumes));
  EXPECT_OK(revoke_token(kept));
  EXPECT_EQ(count_accepting_nodes(kept), 0);
}

INSTANTIATE_TEST_SUITE_P(LostVoters, TokenRecovery, testing::Values(3, 5));

}  // namespace
}  // namespace ramvol::sim
