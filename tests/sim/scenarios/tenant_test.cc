// Tenants: their records, their separate names, and the authorization of requests to the root.
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "auth/audit_log.h"
#include "base/feature_level.h"
#include "control/rpc_channel.h"
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr std::optional<std::uint64_t> kUnlimited;
constexpr ErrorCode kDenied = ErrorCode::kPermissionDenied;

class Tenants : public testing::Test, protected TenantScenario {
 protected:
  Caller red = create_tenant("red", 64 * kMiB);
  Caller blue = create_tenant("blue");
};

TEST_F(Tenants, HaveTheirOwnVolumesAndCachesUnderEqualNames) {
  const VolumeId default_id = create_files_volume({"shared", {kMiB}}).value().volume_id;
  const VolumeId red_id = create_as(red, {"shared", {kMiB}}).value().volume_id;
  const VolumeId blue_id = create_as(blue, {"shared", {kMiB}}).value().volume_id;
  publish_as(red, {"deps"}, "red text");
  EXPECT_EQ(read_as(blue, "deps"), "empty");
  publish_as(blue, {"deps"}, "bluetext");

  cluster.get_leader(get_root_id()).crash_daemon();

  EXPECT_EQ(call_root(&RootClient::find_volume, "shared").value().volume_id, default_id);
  EXPECT_EQ(red.call_root(&RootClient::find_volume, "shared").value().volume_id, red_id);
  EXPECT_EQ(read_as(red, "deps"), "red text");
  EXPECT_OK(red.call_root(&RootClient::delete_volume, "shared"));
  EXPECT_OK(red.call_root(&RootClient::delete_cache, "deps"));
  EXPECT_EQ(blue.call_root(&RootClient::find_volume, "shared").value().volume_id, blue_id);
  EXPECT_EQ(read_as(blue, "deps"), "bluetext");
  EXPECT_EQ(get_tenant("red").quota_bytes(), 64 * kMiB);
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(Tenants, LearnNoNameOfAnotherTenant) {
  const VolumeId volume_id = create_as(red, {"secret", {kMiB}}).value().volume_id;
  ASSERT_OK(write_and_release(volume_id, "contents"));
  publish_as(red, {"secret"});
  const VolumeId clone_id = restore_as(blue, {"key"}).value().route.volume_id;
  const auto expect_refusal = [](const auto& result) {
    ASSERT_TRUE(is_error(result, kDenied));
    EXPECT_THAT(result.error().message, Not(HasSubstr("secret")));
  };

  EXPECT_EQ(blue.list_volume_names().size(), 1);
  EXPECT_THAT(blue.list_keys(), IsEmpty());
  EXPECT_EQ(blue.call_root(&RootClient::list_tenants).value().size(), 1);
  EXPECT_ERROR(blue.call_root(&RootClient::get_volume_info, "secret"), ErrorCode::kNotFound);
  EXPECT_ERROR(blue.call_root(&RootClient::delete_cache, "secret"), ErrorCode::kNotFound);
  EXPECT_ERROR(create_as(blue, {.name = "copy", .parent_name = "secret"}), ErrorCode::kNotFound);
  expect_refusal(blue.call_root(&RootClient::locate_volume, volume_id));
  expect_refusal(blue.call_root(&RootClient::delete_volume_by_id, volume_id));
  expect_refusal(blue.call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 1s}));
  expect_refusal(blue.call_root(&RootClient::publish_cache, "key", volume_id, Duration(1h)));
  expect_refusal(create_as(blue, {.name = "copy", .parameters = {kMiB}, .layer_ids = {volume_id}}));
  expect_refusal(red.call_root(&RootClient::publish_cache, "key", clone_id, Duration(1h)));
  EXPECT_EQ(blue.call_root(&RootClient::find_tenant, "red").error().message,
            blue.call_root(&RootClient::find_tenant, "absent").error().message);
  EXPECT_OK(red.call_root(&RootClient::find_volume, "secret"));
}

// Volume ids are consecutive, so a tenant can guess those of another.
TEST_F(Tenants, LearnNoNameFromTheIdOfADeletedVolumeAsALayer) {
  const VolumeId volume_id = create_as(red, {"secret", {kMiB}}).value().volume_id;
  ASSERT_OK(red.call_root(&RootClient::delete_volume, "secret"));

  const auto copy =
      create_as(blue, {.name = "copy", .parameters = {kMiB}, .layer_ids = {volume_id}});

  ASSERT_FALSE(copy);
  EXPECT_THAT(copy.error().message, Not(HasSubstr("secret")));
}

TEST_F(Tenants, LearnNoNameFromTheIdOfAnUnavailableVolumeAsALayer) {
  const VolumeId volume_id = create_as(red, {"secret", {kMiB}}).value().volume_id;
  // The root then gets no report of whether the volume is sealed.
  filter_control_messages([](auto&, auto&, const control::Envelope& envelope) {
    return envelope.has_command() ? FrameAction::kDrop : FrameAction::kDeliver;
  });

  const auto copy =
      create_as(blue, {.name = "copy", .parameters = {kMiB}, .layer_ids = {volume_id}});

  network.set_frame_filter(nullptr);
  ASSERT_FALSE(copy);
  EXPECT_THAT(copy.error().message, Not(HasSubstr("secret")));
}

TEST_F(Tenants, CannotSeeOrChangeTheCluster) {
  EXPECT_ERROR(red.call_root(&RootClient::get_status), kDenied);
  EXPECT_ERROR(red.call_root(&RootClient::list_nodes), kDenied);
  EXPECT_ERROR(red.call_root(&RootClient::drain_node, "node-0", true), kDenied);
  EXPECT_ERROR(red.call_root(&RootClient::start_upgrade, "/bin/true", 1.0), kDenied);
  EXPECT_ERROR(red.call_root(&RootClient::create_tenant, "green", kUnlimited), kDenied);
  EXPECT_ERROR(red.call_root(&RootClient::update_tenant, "red", kUnlimited), kDenied);
  EXPECT_ERROR(red.call_root(&RootClient::delete_tenant, "red"), kDenied);
}

TEST_F(Tenants, KeepAnOperatorWithinTheSelectedTenant) {
  const VolumeId volume_id = create_as(red, {"parent", {kMiB}}).value().volume_id;
  ASSERT_OK(write_and_release(volume_id, "contents"));
  const Caller red_operator{&cluster.get_tenant_client("red")};

  EXPECT_THAT(red_operator.list_volume_names(), ElementsAre("parent"));
  EXPECT_THAT(call_root(&RootClient::list_volumes).value(), IsEmpty());
  EXPECT_ERROR(call_root(&RootClient::publish_cache, "key", volume_id, Duration(1h)), kDenied);
  EXPECT_ERROR(
      create_files_volume({.name = "copy", .parameters = {kMiB}, .layer_ids = {volume_id}}),
      kDenied);
  EXPECT_ERROR(Caller{&cluster.get_tenant_client("absent")}.call_root(&RootClient::list_volumes),
               ErrorCode::kNotFound);
}

TEST_F(Tenants, LetAPullRequestReadTheMainCacheButNotPublishIt) {
  const Caller pull_request = add_token_holder("red", {"main"}, {"pr/*", "cache*"});
  const VolumeId main_id = publish_as(red, {"main"}, "trusted1");
  publish_as(red, {"release"});
  const VolumeRoute trusted_clone = restore_as(red, {"main"}).value().route;
  const VolumeId clone_id = restore_as(pull_request, {"main"}).value().route.volume_id;
  ASSERT_OK(fill_and_seal(clone_id, "poisoned", 64 * kKiB));

  EXPECT_ERROR(pull_request.call_root(&RootClient::publish_cache, "main", clone_id, Duration(1h)),
               kDenied);
  EXPECT_ERROR(pull_request.call_root(&RootClient::delete_cache, "main"), kDenied);
  EXPECT_ERROR(pull_request.call_root(&RootClient::delete_volume_by_id, main_id), kDenied);
  EXPECT_ERROR(restore_as(pull_request, {"pr/1", "release"}), kDenied);
  // The pattern `cache*` matches the generated name of the other job's clone.
  EXPECT_ERROR(pull_request.call_root(&RootClient::find_volume, trusted_clone.name), kDenied);
  EXPECT_ERROR(
      create_as(pull_request,
                {.name = trusted_clone.name, .parameters = {kMiB, 15s}, .accepts_existing = true}),
      kDenied);
  EXPECT_ERROR(
      pull_request.call_root(&RootClient::update_volume, clone_id, VolumeUpdate{.ttl = 0s}),
      kDenied);
  EXPECT_ERROR(create_as(pull_request, {"other", {kMiB}}), kDenied);

  EXPECT_OK(pull_request.call_root(&RootClient::publish_cache, "pr/1", clone_id, Duration(1h)));
  EXPECT_THAT(pull_request.list_keys(), ElementsAre("main", "pr/1"));
  EXPECT_EQ(pull_request.list_volume_names().size(), 2);
  EXPECT_EQ(read_as(pull_request, "main"), "trusted1");
}

TEST_F(Tenants, AreDeletedOnlyWhenEmptyAndNeverPassOnTheirId) {
  const std::uint64_t first_id = get_tenant("red").tenant_id();
  ASSERT_OK(create_as(red, {"volume", {kMiB}}));
  EXPECT_ERROR(call_root(&RootClient::create_tenant, "red", kUnlimited), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(call_root(&RootClient::delete_tenant, "red"), ErrorCode::kBusy);
  EXPECT_ERROR(call_root(&RootClient::delete_tenant, "default"), ErrorCode::kInvalidArgument);
  ASSERT_OK(red.call_root(&RootClient::delete_volume, "volume"));
  ASSERT_OK(call_root(&RootClient::delete_tenant, "red"));

  cluster.get_leader(get_root_id()).crash_daemon();
  const Caller successor = create_tenant("red");

  EXPECT_NE(get_tenant("red").tenant_id(), first_id);
  EXPECT_OK(create_as(successor, {"volume", {kMiB}}));
  EXPECT_ERROR(red.call_root(&RootClient::find_volume, "volume"), kDenied);
  EXPECT_ERROR(create_as(red, {"other", {kMiB}}), kDenied);
}

TEST_F(Tenants, AreCreatedOnceIfTheAnswerIsLost) {
  SimulatedNode& leader = cluster.get_leader(get_root_id());
  bool has_answered = false;
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope& envelope) {
    const bool is_answer = &source == &leader && envelope.response().has_tenant();
    return is_answer && !std::exchange(has_answered, true) ? FrameAction::kDrop
                                                           : FrameAction::kDeliver;
  });
  const auto creation =
      cluster.get_operator_client().call_root(&RootClient::create_tenant, "green", kUnlimited);
  ASSERT_TRUE(cluster.wait_until([&] { return has_answered; }));
  leader.crash_daemon();

  EXPECT_OK(creation.wait_for_result());
  EXPECT_EQ(call_root(&RootClient::list_tenants).value().size(), 4);
}

TEST_F(Tenants, DoNotShareTheIdsOfRequests) {
  std::optional<control::Request> red_request;
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope& envelope) {
    if (&source == red.client && envelope.request().has_create_volume()) {
      red_request = envelope.request();
    }
    return FrameAction::kDeliver;
  });
  const VolumeId red_id = create_as(red, {"volume", {kMiB}}).value().volume_id;
  ASSERT_OK(red.call_root(&RootClient::delete_volume, "volume"));
  red_request->set_tenant_id(get_tenant("red").tenant_id());
  const Path leader_path{cluster.get_leader(get_root_id()).get_address()};
  std::optional<RpcChannel> channel;

  const auto response =
      blue.client
          ->start_operation<control::Response>([&](const Callback<control::Response>& callback) {
            channel.emplace(blue.client->get_runtime())
                .send_request(leader_path, *red_request, 5s,
                              [callback](const RpcResult& result) { callback(result.value()); });
          })
          .wait_for_result();
  blue.client->post_task([&] { channel.reset(); });

  ASSERT_TRUE(response.value().has_route());
  EXPECT_NE(VolumeId{response->route().volume_id()}, red_id);
  EXPECT_THAT(blue.list_volume_names(), ElementsAre("volume"));
  EXPECT_THAT(red.list_volume_names(), IsEmpty());
}

TEST_F(Tenants, CannotFloodTheAuditLogOrForgeALine) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
  sink->set_pattern("%v");
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("audit", sink));
  const Path leader_path{cluster.get_leader(get_root_id()).get_address()};
  control::Request request;
  request.set_accepts_gateway(true);
  request.set_find_tenant_name("x\"\naudit: result=ok" + std::string(1000, 'y'));
  std::optional<RpcChannel> channel;

  red.client->post_task([&] {
    channel.emplace(red.client->get_runtime());
    for (int count = 0; count < 500; ++count) {
      channel->send_request(leader_path, request, 5s, [](const RpcResult& /*result*/) {});
    }
  });
  cluster.advance_time(100ms);
  EXPECT_ERROR(blue.call_root(&RootClient::get_status), kDenied);
  red.client->post_task([&] { channel.reset(); });
  cluster.advance_time(2s);
  spdlog::set_default_logger(previous_logger);

  const std::vector<std::string> lines = sink->last_formatted();
  ASSERT_EQ(lines.size(), AuditLog::kMaxFailuresPerSecond + 2);
  EXPECT_THAT(lines.front(), HasSubstr(R"(tenant="red" name="x\"\naudit: result=okyyy)"));
  EXPECT_LT(lines.front().size(), 600);
  EXPECT_THAT(lines[lines.size() - 2], HasSubstr(R"(tenant="blue")"));
  EXPECT_THAT(lines.back(), HasSubstr("suppressed_count=490"));
}

// The parameter is the number of the five root voters that are lost.
class TenantRecovery : public testing::TestWithParam<int>, protected TenantScenario {
 protected:
  TenantRecovery() : TenantScenario({.node_count = 14}) {}

  // Repeats `create` until its volume has no replica on a root voter.
  VolumeId place_volume(const Caller& caller, const std::function<VolumeId()>& create) {
    while (true) {
      const VolumeId volume_id = create();
      if (std::ranges::none_of(get_voters(volume_id), [&](const SimulatedNode* node) {
            return node->get_status(get_root_id()).has_value();
          })) {
        return volume_id;
      }
      EXPECT_OK(caller.call_root(&RootClient::delete_volume_by_id, volume_id));
      cluster.advance_time(100ms);
    }
  }

  void recover_root() {
    cluster.advance_time(2s);
    const std::vector<SimulatedNode*> voters = get_voters(get_root_id());
    std::for_each_n(voters.begin(), GetParam(), std::mem_fn(&SimulatedNode::replace_anchor));
    root_epoch = call_root(&RootClient::recover_root).value();
  }
};

TEST_P(TenantRecovery, KeepsTenantsWithTheirVolumesAndKeys) {
  const Caller red = create_tenant("red", 64 * kMiB);
  const Caller blue = create_tenant("blue");
  const Caller deleted = create_tenant("deleted");
  create_tenant("empty", kMiB);
  ASSERT_OK(call_root(&RootClient::delete_tenant, "deleted"));
  ASSERT_OK(call_root(&RootClient::update_tenant, "red", std::optional(32 * kMiB)));
  std::map<SimulatedClient*, VolumeId> volume_ids;
  for (const Caller& caller : {red, blue}) {
    volume_ids[caller.client] = place_volume(
        caller, [&] { return create_as(caller, {"shared", {kMiB}}).value().volume_id; });
  }
  const VolumeId version_id =
      place_volume(red, [&] { return restore_as(red, {"deps"}).value().route.volume_id; });
  ASSERT_OK(fill_and_seal(version_id, "red text", kMiB));
  ASSERT_OK(red.call_root(&RootClient::publish_cache, "deps", version_id, Duration(1h)));

  recover_root();

  for (const Caller& caller : {red, blue}) {
    EXPECT_EQ(caller.call_root(&RootClient::find_volume, "shared").value().volume_id,
              volume_ids[caller.client]);
  }
  EXPECT_EQ(read_as(red, "deps"), "red text");
  EXPECT_EQ(read_as(blue, "deps"), "empty");
  EXPECT_THAT(call_root(&RootClient::list_volumes).value(), IsEmpty());
  EXPECT_ERROR(create_as(deleted, {"volume", {kMiB}}), kDenied);
  EXPECT_EQ(get_tenant("red").quota_bytes(), 32 * kMiB);
  EXPECT_EQ(get_tenant("red").reserved_bytes(), 2 * kMiB);
  EXPECT_EQ(get_tenant("empty").quota_bytes(), kMiB);
}

// The survivors are the voters on standby, which have not applied the deletion.
TEST_P(TenantRecovery, KeepsADeletionThatOnlyTheAccessTablesHave) {
  create_tenant("deleted");
  cluster.advance_time(2s);
  ASSERT_OK(call_root(&RootClient::delete_tenant, "deleted"));
  std::vector<SimulatedNode*> voters = get_voters(get_root_id());
  std::ranges::stable_sort(voters, std::greater(), [this](const SimulatedNode* node) {
    return node->get_data_plane()->get_usage(get_root_id())->applied_index;
  });

  std::for_each_n(voters.begin(), GetParam(), std::mem_fn(&SimulatedNode::replace_anchor));
  root_epoch = call_root(&RootClient::recover_root).value();

  EXPECT_ERROR(call_root(&RootClient::find_tenant, "deleted"), ErrorCode::kNotFound);
}

INSTANTIATE_TEST_SUITE_P(LostVoters, TenantRecovery, testing::Values(3, 5));

}  // namespace
}  // namespace ramvol::sim
