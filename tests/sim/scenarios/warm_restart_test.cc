// Daemon crashes. The segment survives, so nothing may be lost and no term may change.
#include "sim/cluster/simulated_cluster.h"
#include "sim/scenarios/assertions.h"

namespace ramvol::sim {
namespace {

TEST(WarmRestart, KeepsAnAcknowledgedWriteWhenAllDaemonsCrash) {
  SimulatedCluster cluster({});
  const VolumeId volume_id = cluster.create_volume().value();
  const Attachment writer = cluster.attach_writer(volume_id).value();
  ASSERT_OK(writer.write_bytes(0, "acknowledged"));

  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash_daemon();
  }

  EXPECT_EQ(cluster.attach_reader(volume_id)->read_bytes(0, 12).value(), "acknowledged");
  EXPECT_OK(writer.write_bytes(0, "next"));
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
  EXPECT_OK(cluster.check_consistency());
}

}  // namespace
}  // namespace ramvol::sim
