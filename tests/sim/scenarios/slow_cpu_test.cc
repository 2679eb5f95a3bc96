// Nodes whose CPUs are so slow that a few handshakes outlast the timeout of a silent link.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class SlowCpu : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowCpu, testing::Range<std::uint64_t>(1, 4));

// Each attempt that is given up has cost its handshake, and delays the next ones.
TEST_P(SlowCpu, ServesAgainWithinTheFailoverBoundAfterAPauseOfAllReplicas) {
  SimulatedCluster cluster({.seed = GetParam()});
  const VolumeId volume_id = cluster.create_volume().value();
  const Attachment writer = cluster.attach_writer(volume_id).value();
  ASSERT_OK(writer.write_bytes(0, "data"));
  cluster.advance_time(3s);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.cpu_costs = {.step = 5ms, .handshake = 900ms};
    node.pause_host();
  }
  cluster.advance_time(4s);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.resume_host();
  }

  const Result<Attachment> reader = cluster.attach_reader(volume_id);

  ASSERT_OK(reader);
  EXPECT_EQ(reader->read_bytes(0, 4).value(), "data");
}

}  // namespace
}  // namespace ramvol::sim
