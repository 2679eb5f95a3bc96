// Only the clone of a cache and an unpublished output get a generated name from their client.
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

class GeneratedName : public testing::Test, protected TenantScenario {
 protected:
  GeneratedName() : TenantScenario({.node_count = 3, .feature_level = kMinFeatureLevel}) {}

  // RootClient would refuse the request before it sends it.
  static Result<void> create_output_without_validation(const Caller& caller,
                                                       const std::string& name) {
    control::Request request;
    control::CreateVolumeRequest& creation = *request.mutable_create_output();
    creation.mutable_label()->set_name("unpublished.0123456789abcdef");
    creation.mutable_label()->set_output_name(name);
    creation.set_parameters(encode_record(VolumeParameters{kMiB, 15s}));
    creation.set_replaces_output(true);
    return caller.send_request(request).map([](const control::Response& /*response*/) {});
  }
};

TEST_F(GeneratedName, OfALayerIsNoNameOfAnOutput) {
  create_tenant("acme");
  const Caller pull_request = add_token_holder("acme", {}, {"pr-*"});
  ASSERT_OK(
      write_and_release(create_as(pull_request, {"pr-parent", {kMiB}})->volume_id, "contents"));
  ASSERT_OK(create_as(pull_request, {.name = "pr-clone", .parent_name = "pr-parent"}));
  ASSERT_OK(pull_request.call_root(&RootClient::delete_volume, "pr-parent"));
  const std::string layer_name =
      pull_request.call_root(&RootClient::get_volume_info, "pr-clone")->layers(0);

  EXPECT_ERROR(create_output_without_validation(pull_request, layer_name),
               ErrorCode::kInvalidArgument);
}

TEST_F(GeneratedName, OfItsCloneGivesAReadOnlyTokenNoOutput) {
  create_tenant("acme");
  const Caller reader = add_token_holder("acme", {"main"});
  const std::string clone_name = restore_as(reader, {"main"})->route.name;

  EXPECT_ERROR(create_output_without_validation(reader, clone_name), ErrorCode::kInvalidArgument);
}

TEST_F(GeneratedName, IsRefusedForANewVolumeOrClone) {
  create_parent("parent", "contents");
  for (const std::string prefix : {"cache.", "layer.", "unpublished.", "replaced."}) {
    const std::string name = prefix + "0123456789abcdef";

    EXPECT_ERROR(create_volume(name), ErrorCode::kInvalidArgument);
    EXPECT_ERROR(clone_volume("parent", name), ErrorCode::kInvalidArgument);
    EXPECT_OK(create_volume(prefix + "1"));
  }
}

TEST_F(GeneratedName, OfAnOutputsGenerationIsNoCacheKey) {
  create_tenant("acme");
  const Caller release = add_token_holder("acme", {}, {"release"});
  const VolumeRoute output =
      release.call_root(&RootClient::create_output, CreateOutputOptions{"release", {kMiB, 15s}})
          .value();
  register_volume(cluster.get_volumes(), output);
  ASSERT_OK(write_and_release(output.volume_id, "contents"));
  control::Request request;
  request.mutable_delete_cache()->set_key("volume:release");

  EXPECT_ERROR(add_token_holder("acme", {}, {"v*"}).send_request(request),
               ErrorCode::kInvalidArgument);

  EXPECT_OK(release.call_root(&RootClient::publish_output, "release", output.volume_id, 0s));
}

}  // namespace
}  // namespace ramvol::sim
