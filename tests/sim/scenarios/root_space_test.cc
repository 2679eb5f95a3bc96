// The root group's records share their voters' segments with the volumes.
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

class RootSpace : public testing::Test, protected TenantScenario {
 protected:
  static constexpr int kMaxRequestCount = 4000;  // Their records would take 6 MiB.

  RootSpace() : TenantScenario({.node_count = 3}) {}

  // Leaves about `free_bytes` of each node unreserved.
  VolumeId fill_nodes(std::uint64_t free_bytes) {
    const std::uint64_t capacity_bytes = get_node_summary(cluster.get_node(0)).capacity_bytes();
    std::uint64_t size_bytes = capacity_bytes;
    while (get_reservation_bytes(size_bytes) + free_bytes > capacity_bytes) {
      size_bytes -= kPageSize;
    }
    return create_volume("data", size_bytes).value().volume_id;
  }

  // Returns the first error.
  Result<void> create_large_tokens(Duration ttl = 1h, int token_count = kMaxRequestCount) {
    CreateTokenOptions options{.ttl = ttl};
    for (int index = 0; index < 12; ++index) {
      options.write_patterns.push_back(fmt::format("{:02}{}*", index, std::string(125, 'p')));
    }
    for (int count = 0; count < token_count; ++count) {
      RAMVOL_RETURN_IF_ERROR(call_root(&RootClient::create_token, options));
    }
    return {};
  }
};

TEST_F(RootSpace, RefusesTokensWhileVolumesAndRevocationsStillFit) {
  const Caller holder = add_token_holder("default");
  fill_nodes(4 * kMiB);

  EXPECT_ERROR(create_large_tokens(), ErrorCode::kNoSpace);

  EXPECT_OK(create_volume("small", 64 * kKiB));
  EXPECT_OK(call_root(&RootClient::revoke_token, holder.get_token_id()));
  EXPECT_OK(call_root(&RootClient::delete_volume, "data"));
  EXPECT_TRUE(wait_until_settled());
  EXPECT_OK(create_large_tokens(1h, 1));
}

TEST_F(RootSpace, IsFreeAgainOnceTheTokensHaveExpired) {
  fill_nodes(2 * kMiB);
  EXPECT_ERROR(create_large_tokens(/*ttl=*/1min), ErrorCode::kNoSpace);
  EXPECT_ERROR(create_volume("small", kMiB), ErrorCode::kNoSpace);

  cluster.advance_time(70s);

  EXPECT_OK(create_volume("small", kMiB));
}

TEST_F(RootSpace, RefusesTenants) {
  fill_nodes(64 * kKiB);
  Result<control::TenantSummary> tenant;

  for (int count = 0; tenant && count < 15'000; ++count) {
    tenant = call_root(&RootClient::create_tenant, fmt::format("{:063}", count), std::nullopt);
  }

  EXPECT_ERROR(tenant, ErrorCode::kNoSpace);
}

TEST_F(RootSpace, IsNotTakenByTheGrowthOfAVolume) {
  const VolumeId volume_id = fill_nodes(8 * kMiB);
  ASSERT_OK(create_large_tokens(1h, 1500));
  const VolumeUpdate update{.size_bytes = get_volume("data").size_bytes() + 7 * kMiB};

  EXPECT_ERROR(call_root(&RootClient::update_volume, volume_id, update), ErrorCode::kNoSpace);
}

}  // namespace
}  // namespace ramvol::sim
