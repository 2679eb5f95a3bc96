#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

using Salvages = GroupTest;

// The root gives such a route for a layer that it no longer knows.
TEST_F(Salvages, ReportALayerWithoutMembersAsLost) {
  SimulatedClient& client = writer.get_client();
  std::optional<Result<SalvageResult>> result;
  client.post_task([&] {
    client.get_data_client().salvage_volume(
        {.is_lost = true}, /*needs_seal=*/true, writer.get_volume_io(),
        [&](const Result<SalvageResult>& value) { result = value; });
  });
  cluster.advance_time(10s);

  ASSERT_TRUE(result);
  EXPECT_ERROR(*result, ErrorCode::kLost);
}

}  // namespace
}  // namespace ramvol::sim
