// A tenant sends the root leader random requests, which no client of this project would make.
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "control/rpc_channel.h"
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

// The parameter is the seed. With an even one, the hostile token has patterns, and belongs to the
// tenant of the protected volumes.
class HostileTenant : public testing::TestWithParam<std::uint64_t>, protected TenantScenario {
 protected:
  HostileTenant() : TenantScenario({.seed = GetParam(), .node_count = 3}) {}

  std::string draw_name() {
    return random.draw_choice<std::string>({"", "shared", "own", "own2", "own/key", "default",
                                            "cache.0123456789abcdef", "layer.1000000000000",
                                            std::string(200, 'o'), "own\n"});
  }

  // Also draws the ids that the next volumes will get.
  std::uint64_t draw_id() {
    return random.draw_boolean(0.1)
               ? random.draw_choice<std::uint64_t>({0, get_value(get_root_id()), UINT64_MAX})
           : random.draw_boolean(0.5) ? first_id + random.draw_integer(0, 30)
                                      : last_id + random.draw_integer(0, 6) - 3;
  }

  void draw_creation(control::CreateVolumeRequest& creation) {
    creation.mutable_label()->set_name(draw_name());
    creation.mutable_label()->set_tenant_id(first_id);
    creation.mutable_label()->set_creator_id(1);
    creation.set_accepts_existing(random.draw_boolean(0.5));
    creation.set_request_key(encode_record(random.draw_integer(0, 3)));
    creation.set_parameters(encode_record(
        VolumeParameters{random.draw_choice<std::uint64_t>({kMiB, kMiB, kGiB, UINT64_MAX}),
                         random.draw_choice<Duration>({0s, 1s, 15s, -1s})}));
    if (random.draw_boolean(0.3)) {
      creation.mutable_source()->set_parent_name(draw_name());
    }
    while (random.draw_boolean(0.3)) {
      creation.mutable_source()->add_cache_keys(draw_name());
    }
    while (random.draw_boolean(0.2)) {
      creation.mutable_source()->add_layer_ids(draw_id());
      creation.mutable_source()->set_size_bytes(kMiB);
    }
  }

  // Gives each field of Request, also one that is added later, a value of a random type.
  control::Request draw_any_request() {
    std::string bytes;
    {
      google::protobuf::io::StringOutputStream stream(&bytes);
      google::protobuf::io::CodedOutputStream output(&stream);
      const auto wire_type = random.draw_choice<std::uint32_t>({0, 1, 2, 2});
      output.WriteTag(static_cast<std::uint32_t>(random.draw_integer(4, 127)) << 3 | wire_type);
      if (wire_type == 0) {
        output.WriteVarint64(draw_id());
      } else if (wire_type == 1) {
        output.WriteLittleEndian64(draw_id());
      } else {
        const std::string name = draw_name();
        output.WriteVarint32(static_cast<std::uint32_t>(name.size()));
        output.WriteString(name);
      }
    }
    control::Request request;
    return request.ParseFromString(bytes) ? request : control::Request();
  }

  control::Request draw_request() {
    control::Request request;
    switch (random.draw_integer(0, 8)) {
      case 0:
        draw_creation(*request.mutable_create_volume());
        break;
      case 1:
        draw_creation(*request.mutable_clone_volume());
        break;
      case 2:
        request.mutable_update_volume()->set_volume_id(draw_id());
        request.mutable_update_volume()->set_ttl_ns(Duration(1s).count());
        break;
      case 3:
        request.mutable_publish_cache()->set_key(draw_name());
        request.mutable_publish_cache()->set_volume_id(draw_id());
        request.mutable_publish_cache()->set_ttl_ns(Duration(1h).count());
        break;
      case 4:
        request.mutable_delete_cache()->set_key(draw_name());
        request.mutable_delete_cache()->set_max_publication_id(UINT64_MAX);
        break;
      case 5:
        random.draw_boolean(0.5) ? request.set_delete_volume_id(draw_id())
                                 : request.set_locate_volume_id(draw_id());
        break;
      default:
        request = draw_any_request();
    }
    request.set_tenant_id(first_id);
    request.set_takes_exact_ttl(true);
    request.mutable_attempt()->set_operation_id(random.draw_integer(0, UINT64_MAX - 1));
    request.mutable_attempt()->set_number(1);
    *request.mutable_attempt()->mutable_deadline() = leader_clock;
    request.mutable_attempt()->mutable_deadline()->set_time_ns(INT64_MAX);
    return request;
  }

  Random random{GetParam()};
  std::uint64_t first_id = 0;  // That of the protected tenant, which precedes those of its volumes.
  std::uint64_t last_id = 0;
  control::LeaderClock leader_clock;
};

TEST_P(HostileTenant, NeitherSeesNorChangesWhatItMayNotUse) {
  const Caller victim = create_tenant("hidden");
  first_id = last_id = get_tenant("hidden").tenant_id();
  for (const char* name : {"shared", "hidden-volume"}) {
    ASSERT_OK(write_and_release(create_as(victim, {name, {kMiB}}).value().volume_id, "contents"));
    publish_as(victim, {name}, "contents", 64 * kKiB);
  }
  const std::vector<std::string> expected_names = victim.list_volume_names();
  const bool has_patterns = GetParam() % 2 == 0;
  const Caller attacker =
      has_patterns ? add_token_holder("hidden", {}, {"own*"}) : create_tenant("attacker", 8 * kMiB);
  const Path leader_path{cluster.get_leader(get_root_id()).get_address()};
  std::optional<RpcChannel> channel;
  attacker.client->post_task([&] { channel.emplace(attacker.client->get_runtime()); });

  std::size_t route_count = 0;
  for (int count = 0; count < 3000; ++count) {
    control::Request request;
    request.mutable_probe();
    if (count > 0) {
      request = draw_request();
      request.set_accepts_gateway(true);
    }
    const auto send_request = [&](const Callback<control::Response>& callback) {
      channel->send_request(leader_path, request, 10s,
                            [callback](const RpcResult& result) { callback(result.value()); });
    };
    const control::Response response =
        attacker.client->start_operation<control::Response>(send_request).wait_for_result().value();
    ASSERT_THAT(response.SerializeAsString(),
                testing::Not(testing::HasSubstr(has_patterns ? "hidden-volume" : "hidden")));
    leader_clock = response.has_leader_clock() ? response.leader_clock() : leader_clock;
    route_count += response.has_route() ? 1 : 0;
    last_id = std::max(last_id, response.route().volume_id());
  }
  attacker.client->post_task([&] { channel.reset(); });
  cluster.advance_time(20s);

  EXPECT_GT(route_count, 10);
  EXPECT_THAT(victim.list_volume_names(), testing::IsSupersetOf(expected_names));
  EXPECT_EQ(read_as(victim, "shared"), "contents");
  EXPECT_EQ(read_as(victim, "hidden-volume"), "contents");
  EXPECT_TRUE(has_patterns || victim.list_volume_names() == expected_names);
  EXPECT_TRUE(wait_until_settled());
}

INSTANTIATE_TEST_SUITE_P(Seeds, HostileTenant, testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace ramvol::sim
