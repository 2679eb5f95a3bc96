// An attachment survives a short outage, even one that starts just before a renewal.
#include "sim/scenarios/group_scenario.h"
#include "wire/volume_state.h"

namespace ramvol::sim {
namespace {

class ShortOutage : public testing::TestWithParam<std::uint64_t>, protected GroupScenario {
 protected:
  ShortOutage()
      : GroupScenario({.seed = GetParam(), .network = {.has_retransmission_backoff = true}}) {
    bool has_renewed = false;
    filter_frames(FrameAction::kDeliver, [&](const Host&, const Host&, const Frame& frame) {
      const auto request = parse_client_request(frame);
      return has_renewed |= request && request->type == RequestType::kRenew;
    });
    EXPECT_TRUE(cluster.wait_until([&] { return has_renewed; }, 2 * kRenewalInterval));
    clear_frame_filter();
    cluster.advance_time(kRenewalInterval - 20ms);
  }

  Result<WriteResult> write_after_next_expiry() {
    cluster.advance_time(kAttachmentDuration);
    return writer.write_bytes(0, "attached");
  }
};

TEST_P(ShortOutage, PauseOfTheWriterKeepsTheAttachment) {
  writer.get_client().pause_host(ClockMode::kRunning);
  cluster.advance_time(6900ms);
  writer.get_client().resume_host();

  EXPECT_OK(write_after_next_expiry());
}

TEST_P(ShortOutage, PartitionOfAllReplicasKeepsTheAttachment) {
  partition_from_peers(node_a);
  partition_from_peers(node_b);
  cluster.advance_time(5s);
  network.heal_partitions();

  EXPECT_OK(write_after_next_expiry());
}

TEST_P(ShortOutage, PauseOfAllNodesWithinTheTimeoutFailsNoCall) {
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.pause_host(ClockMode::kRunning);
  }
  const auto write = writer.start_write(0, "in flight");
  cluster.advance_time(7500ms);
  std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::resume_host);

  EXPECT_OK(write.wait_for_result());
  EXPECT_OK(write_after_next_expiry());
}

TEST_P(ShortOutage, PartitionOfSixSecondsKeepsTheAttachment) {
  partition_from_peers(node_a);
  partition_from_peers(node_b);
  cluster.advance_time(6s);
  network.heal_partitions();

  EXPECT_OK(write_after_next_expiry());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShortOutage, testing::Range<std::uint64_t>(1, 11));

}  // namespace
}  // namespace ramvol::sim
