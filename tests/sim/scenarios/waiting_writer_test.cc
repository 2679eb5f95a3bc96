// Clients that wait for the write attachment, beside its holder.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

using WaitingWriters = GroupTest;

TEST_F(WaitingWriters, DoNotDelayAWriteNearTheQuota) {
  constexpr int kWaiterCount = 40;
  const std::string data(kMiB, 'x');
  ASSERT_OK(writer.write_bytes(0, data));
  network.set_latency(10ms);
  for (int index = 0; index < kWaiterCount; ++index) {
    cluster.add_client().start_attach(volume_id, /*is_writer=*/true, /*busy_timeout=*/60s);
    cluster.advance_time(2ms);
  }
  cluster.advance_time(1s);

  const PendingResult<WriteResult> write = writer.start_write(0, data);
  cluster.advance_time(1s);

  EXPECT_TRUE(write.is_ready());
  EXPECT_OK(write.wait_for_result());
}

}  // namespace
}  // namespace ramvol::sim
