// A pause of the caller delays its requests to the root, and fails none.
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

using PausedRootClient = RootTest;

// The delays cover each step from the first probe to the last answer.
TEST_F(PausedRootClient, CompletesARequestAfterAPauseAtAnyStep) {
  SimulatedClient& client = cluster.add_client();
  int paused_count = 0;
  const auto call_with_pause = [&](Duration delay, auto method, const auto& argument) {
    client.restart_client();
    const auto result = client.call_root(method, argument);
    cluster.advance_time(delay);
    paused_count += result.is_ready() ? 0 : 1;
    client.pause_host();
    cluster.advance_time(12s);
    client.resume_host();
    return result.wait_for_result();
  };
  for (Duration delay = 50us; delay < 4ms; delay += delay / 2) {
    SCOPED_TRACE(delay.count());
    const CreateVolumeOptions creation{.name = "volume", .parameters = {1 * kMiB}};
    ASSERT_OK(call_with_pause(delay, &RootClient::create_volume, creation));
    ASSERT_OK(call_with_pause(delay, &RootClient::delete_volume, creation.name));
  }
  EXPECT_GE(paused_count, 10);
}

TEST_F(PausedRootClient, KeepsOnlyTheRestOfItsTimeout) {
  SimulatedClient& client = cluster.add_client();
  network.isolate_host(client);
  const auto result = client.call_root(&RootClient::find_volume, "volume");
  cluster.advance_time(5s);
  client.pause_host();
  cluster.advance_time(12s);
  client.resume_host();
  cluster.advance_time(3s);
  ASSERT_FALSE(result.is_ready());
  EXPECT_ERROR(result.wait_for_result(1s), ErrorCode::kNoQuorum);
}

}  // namespace
}  // namespace ramvol::sim
