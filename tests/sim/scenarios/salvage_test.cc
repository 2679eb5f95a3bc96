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

TEST_F(Salvages, ReportASilentSurvivorAsUnavailableUntilItIsReplaced) {
  const VolumeRoute route{.volume_id = volume_id,
                          .configuration = cluster.get_configuration(volume_id),
                          .is_lost = true};
  SimulatedClient& client = writer.get_client();
  const auto run_salvage = [&] {
    return client
        .start_operation<SalvageResult>([&](Callback<SalvageResult> callback) {
          client.get_data_client().salvage_volume(route, /*needs_seal=*/false,
                                                  writer.get_volume_io(), std::move(callback));
        })
        .wait_for_result();
  };
  node_a.replace_anchor();
  node_b.replace_anchor();

  node_c.stop_daemon();
  EXPECT_ERROR(run_salvage(), ErrorCode::kNoQuorum);

  node_c.replace_anchor();
  EXPECT_ERROR(run_salvage(), ErrorCode::kLost);
}

}  // namespace
}  // namespace ramvol::sim
