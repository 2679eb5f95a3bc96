// Every kind of credential sends the root leader random requests about the names and ids that
// earlier answers have revealed. Most are valid, so that they reach deep states. A failing check in
// a daemon ends the test.
#include <regex>

#include "control/rpc_channel.h"
#include "root_client/route_decoding.h"
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

// The parameters are the seed and the feature level.
class RandomRootRequests : public testing::TestWithParam<std::tuple<std::uint64_t, std::uint32_t>>,
                           protected TenantScenario {
 protected:
  struct Sender {
    Caller caller;
    std::optional<RpcChannel> channel;
  };

  RandomRootRequests()
      : TenantScenario({.seed = std::get<0>(GetParam()),
                        .node_count = 3,
                        .feature_level = std::get<1>(GetParam())}) {}

  void add_sender(const Caller& caller) {
    Sender& sender = senders.emplace_back(caller);
    caller.client->post_task(
        [&sender] { sender.channel.emplace(sender.caller.client->get_runtime()); });
  }

  // Prefers the latest elements, whose volumes usually still exist.
  template <typename T>
  const T& draw_recent_element(const std::vector<T>& elements) {
    return elements[elements.size() - random.draw_log_uniform(1, elements.size())];
  }

  std::string draw_name() {
    if (random.draw_boolean(0.5)) {
      return draw_recent_element(listed_volumes).name();
    }
    return random.draw_boolean(0.9)
               ? random.draw_choice<std::string>({"main", "pr-1", "pr-2", "pr-3"})
               : random.draw_choice<std::string>(
                     {"", "pr-*", "volume:main", "pr-" + std::string(125, 'a'),
                      std::string(5000, 'a'), draw_generated_name("layer."),
                      draw_generated_name("replaced."), draw_generated_name("cache.")});
  }

  std::string draw_generated_name(std::string_view prefix) {
    return random.draw_boolean(0.9) ? fmt::format("{}{:016x}", prefix, random.generate())
                                    : fmt::format("{}{:x}", prefix, draw_id());
  }

  std::uint64_t draw_id() {
    return random.draw_boolean(0.95)
               ? draw_recent_element(listed_volumes).volume_id()
               : random.draw_choice<std::uint64_t>({0, get_value(get_root_id()), tenant_id,
                                                    leader_clock.next_sequence(), UINT64_MAX});
  }

  std::int64_t draw_ttl_ns() {
    return random.draw_boolean(0.9)
               ? random.draw_choice<Duration>({0s, 1s, 15s, 15s, 1h}).count()
               : random.draw_choice<std::int64_t>({1, -1, INT64_MIN, INT64_MAX});
  }

  std::uint64_t draw_size_bytes() {
    return random.draw_boolean(0.9) ? random.draw_choice<std::uint64_t>({kMiB, kMiB, 4 * kMiB})
                                    : random.draw_choice<std::uint64_t>({0, 1, kGiB, UINT64_MAX});
  }

  void draw_creation(control::CreateVolumeRequest& creation, const std::string& name) {
    creation.mutable_label()->set_name(random.draw_boolean(0.9) ? name : draw_name());
    creation.set_request_key(encode_record(random.draw_integer(0, 200)));
    creation.set_accepts_existing(random.draw_boolean(0.1));
    creation.set_parameters(encode_record(
        VolumeParameters{draw_size_bytes(), Duration(draw_ttl_ns()),
                         random.draw_boolean(0.9) ? VolumeKind::kFiles : VolumeKind::kBlock}));
    while (random.draw_boolean(0.2)) {
      control::CacheKeyList& list = *creation.add_job_caches();
      while (random.draw_boolean(0.6)) {
        list.add_keys(draw_name());
      }
    }
    if (random.draw_boolean(0.05)) {
      creation.set_min_created_id(draw_id());
    }
  }

  void draw_clone(control::CreateVolumeRequest& creation) {
    control::CloneSource& source = *creation.mutable_source();
    const bool is_cache = random.draw_boolean(0.5);
    draw_creation(creation, is_cache ? draw_generated_name("cache.") : draw_name());
    source.set_size_bytes(random.draw_boolean(0.5) ? draw_size_bytes() : 0);
    source.set_job_kind(static_cast<control::CacheJobKind>(random.draw_integer(0, 5)));
    while (random.draw_boolean(is_cache ? 0.6 : 0.05)) {
      source.add_cache_keys(draw_name());
    }
    if (random.draw_boolean(0.2)) {
      source.set_first_key(draw_name());
    }
    if (random.draw_boolean(is_cache ? 0.05 : 0.8)) {
      source.set_parent_name(draw_name());
    }
    while (random.draw_boolean(is_cache ? 0.05 : 0.3)) {
      source.add_layer_ids(draw_id());
    }
  }

  void draw_publication(control::Request& request) {
    const control::VolumeSummary& volume = draw_recent_element(listed_volumes);
    const bool is_matching = random.draw_boolean(0.8);
    if (volume.output_name().empty() == is_matching) {
      control::PublishCacheRequest& publication = *request.mutable_publish_cache();
      publication.set_key(volume.clone_key().empty() ? draw_name() : volume.clone_key());
      publication.set_volume_id(volume.volume_id());
      publication.set_ttl_ns(draw_ttl_ns());
      publication.set_is_retry(random.draw_boolean(0.1));
    } else {
      control::PublishOutputRequest& publication = *request.mutable_publish_output();
      publication.set_name(is_matching ? volume.output_name() : draw_name());
      publication.set_volume_id(volume.volume_id());
      publication.set_ttl_ns(draw_ttl_ns());
      publication.set_is_retry(random.draw_boolean(0.1));
    }
  }

  void draw_token(control::CreateTokenRequest& token) {
    token.set_request_key(random.draw_integer(0, 200));
    token.set_ttl_ns(draw_ttl_ns());
    token.set_is_read_only(random.draw_boolean(0.3));
    if (random.draw_boolean(0.4)) {
      token.set_volume_id(draw_id());
    }
    while (random.draw_boolean(0.4)) {
      token.add_write_patterns(draw_name());
    }
  }

  // None of these may end a sender's credential, or stop a node.
  void draw_rare_request(control::Request& request) {
    switch (random.draw_integer(0, 11)) {
      case 0:
        return request.set_locate_volume_id(draw_id());
      case 1:
        return request.set_find_volume_name(draw_name());
      case 2:
        return request.set_inspect_volume_name(draw_name());
      case 3:
        return request.set_list_caches_after(draw_name());
      case 4:
        return request.set_find_cache_key(draw_name());
      case 5:
        return request.set_revoke_token_id(leader_clock.next_sequence() - 1);
      case 6:
        return request.mutable_create_tenant()->set_name(draw_name());
      case 7:
        return request.set_delete_tenant_id(leader_clock.next_sequence() -
                                            random.draw_integer(1, 5));
      case 8:
        request.mutable_update_tenant()->set_tenant_id(tenant_id);
        return request.mutable_update_tenant()->set_quota_bytes(
            random.draw_choice<std::uint64_t>({16 * kMiB, kGiB, UINT64_MAX}));
      case 9:
        return request.set_remove_node_name(draw_name());
      case 10:
        return request.mutable_rotate_secret()->set_new_secret("short");
      default:
        request.mutable_get_status();
    }
  }

  void draw_body(control::Request& request) {
    switch (random.draw_integer(0, 13)) {
      case 0:
        return draw_creation(*request.mutable_create_volume(), draw_name());
      case 1:
      case 2:
      case 3:
        return draw_clone(*request.mutable_clone_volume());
      case 4:
      case 5:
        draw_creation(*request.mutable_create_output(), draw_generated_name("unpublished."));
        request.mutable_create_output()->mutable_label()->set_output_name(draw_name());
        return request.mutable_create_output()->set_replaces_output(random.draw_boolean(0.8));
      case 6:
      case 7:
        return draw_publication(request);
      case 8:
        return request.set_delete_volume_id(draw_id());
      case 9:
        request.mutable_update_volume()->set_volume_id(draw_id());
        return random.draw_boolean(0.5)
                   ? request.mutable_update_volume()->set_ttl_ns(draw_ttl_ns())
                   : request.mutable_update_volume()->set_size_bytes(draw_size_bytes());
      case 10:
        request.mutable_delete_cache()->set_key(draw_name());
        request.mutable_delete_cache()->set_spares_later_version(random.draw_boolean(0.3));
        return request.mutable_delete_cache()->set_max_publication_id(draw_id());
      case 11: {
        const control::VolumeSummary& version = draw_recent_element(listed_volumes);
        request.mutable_mark_full_version()->set_first_key(draw_name());
        request.mutable_mark_full_version()->set_restored_key(version.cache_key());
        request.mutable_mark_full_version()->set_version_id(version.volume_id());
        return request.mutable_mark_full_version()->set_size_bytes(draw_size_bytes());
      }
      case 12:
        return draw_token(*request.mutable_create_token());
      default:
        return draw_rare_request(request);
    }
  }

  PendingResult<control::Response> start_request(Sender& sender, control::Request request) {
    request.set_tenant_id(tenant_id);
    request.set_takes_exact_ttl(true);
    request.set_accepts_gateway(true);
    request.mutable_attempt()->set_operation_id(random.generate());
    request.mutable_attempt()->set_number(random.draw_integer(1, 2));
    *request.mutable_attempt()->mutable_deadline() = leader_clock;
    request.mutable_attempt()->mutable_deadline()->set_time_ns(INT64_MAX);
    const Path path{cluster.get_leader(get_root_id()).get_address()};
    return sender.caller.client->start_operation<control::Response>(
        [&sender, path, request](const Callback<control::Response>& callback) {
          sender.channel->send_request(path, request, 9s, [callback](const RpcResult& result) {
            callback(result.value_or(control::Response()));
          });
        });
  }

  void handle_response(const control::Response& response) {
    leader_clock = response.has_leader_clock() ? response.leader_clock() : leader_clock;
    const VolumeId volume_id{response.route().volume_id()};
    if (!response.route().is_created() || cluster.get_volumes().contains(volume_id)) {
      return;
    }
    ++creation_count;
    register_volume(cluster.get_volumes(), decode_route(response.route()));
    if (random.draw_boolean(0.8)) {
      std::ignore = cluster.get_operator_client()
                        .start_attach(volume_id, /*is_writer=*/true)
                        .wait_for_result()
                        .and_then([](const Attachment& writer) {
                          return writer.start_release(ReleaseAction::kSeal).wait_for_result();
                        });
    }
  }

  void update_listed_volumes() {
    listed_volumes = senders.front().caller.call_root(&RootClient::list_volumes).value();
    listed_volumes.emplace_back();  // draw_recent_element() needs one.
    std::ranges::sort(listed_volumes, {}, &control::VolumeSummary::volume_id);
  }

  Random random{std::get<0>(GetParam())};
  std::deque<Sender> senders;
  std::uint64_t tenant_id = 0;
  std::vector<control::VolumeSummary> listed_volumes;
  control::LeaderClock leader_clock;
  std::size_t creation_count = 0;
};

TEST_P(RandomRootRequests, ReachNoFailingCheckAndKeepNoVolumeUnderAGeneratedName) {
  const Caller owner = create_tenant("acme", 32 * kMiB);
  tenant_id = get_tenant("acme").tenant_id();
  const VolumeId volume_id = create_as(owner, {"pr-0", {kMiB}}).value().volume_id;
  add_sender({&cluster.get_tenant_client("acme")});
  add_sender(owner);
  add_sender(add_token_holder("acme", {"main"}, {"pr-*"}));
  add_sender(add_token_holder("acme", {"*"}));
  add_sender(create_token_holder(owner, {.write_patterns = {"*"}}));
  add_sender(create_token_holder(owner, {.volume_id = volume_id}));
  add_sender(create_tenant("other", 8 * kMiB));
  control::Request probe;
  probe.mutable_probe();

  for (int round = 0; round < 1000; ++round) {
    if (round % 250 == 0) {  // The next leader loads the records.
      cluster.get_leader(get_root_id()).crash_daemon();
      cluster.advance_time(2s);
      handle_response(start_request(senders.front(), probe).wait_for_result().value());
    }
    update_listed_volumes();
    std::vector<PendingResult<control::Response>> responses;
    for (std::size_t count = random.draw_integer(1, 4); count > 0; --count) {
      control::Request request;
      draw_body(request);
      responses.push_back(start_request(senders[random.draw_index(senders.size())], request));
    }
    for (const PendingResult<control::Response>& response : responses) {
      handle_response(response.wait_for_result().value());
    }
    cluster.advance_time(random.draw_duration(1ms, 200ms));
  }
  for (Sender& sender : senders) {
    sender.caller.client->post_task([&sender] { sender.channel.reset(); });
  }
  cluster.advance_time(1min);

  EXPECT_GT(creation_count, 50);
  EXPECT_TRUE(wait_until_settled());
  update_listed_volumes();
  const std::regex generated_name(R"((cache|layer|unpublished|replaced)\.[0-9a-f]{13}.*)");
  for (const control::VolumeSummary& volume : listed_volumes) {
    // A credential without patterns may change the ttl of a clone.
    EXPECT_TRUE(!std::regex_match(volume.name(), generated_name) || volume.deleted() ||
                !volume.cache_key().empty() || !volume.clone_key().empty() ||
                volume.name().starts_with("cache.") || !volume.output_name().empty())
        << volume.name();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRootRequests,
                         testing::Combine(testing::Range<std::uint64_t>(1, 4),
                                          testing::Values(kMinFeatureLevel, kMaxFeatureLevel)));

}  // namespace
}  // namespace ramvol::sim
