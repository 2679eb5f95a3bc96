// Writers that offer more than their group can take. They are slowed down, and nothing fails.
#include "sim/check/payload_pool.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

// Submits the writes at once, and expects each to succeed. Returns how long that took.
Duration run_pipelined_writes(GroupScenario& scenario, std::size_t write_count) {
  const SimulatedTime start_time = scenario.cluster.get_time();
  Random random(1);
  std::vector<PendingResult<WriteResult>> writes;
  while (writes.size() < write_count) {
    WriteBatch batch;
    batch.add_borrowed_write(0, 0, draw_payload(random, random.draw_integer(1, 32 * kKiB)));
    writes.push_back(scenario.writer.start_write(std::move(batch)));
  }
  for (const auto& write : writes) {
    EXPECT_OK(write.wait_for_result());
  }
  return scenario.cluster.get_time() - start_time;
}

TEST(Overload, AFullQueueDoesNotKeepOutTheOldestWrite) {
  GroupScenario scenario({.tuning = {.max_uncommitted_pages = 1, .max_waiting_bytes = 64 * kKiB},
                          .network = {.min_latency = 1ms, .max_latency = 2ms}});

  EXPECT_LT(run_pipelined_writes(scenario, 256), 3s);
}

TEST(Overload, AWriteDoesNotTimeOutWhileEarlierWritesSucceed) {
  GroupScenario scenario({.tuning = {.max_uncommitted_pages = 1},
                          .network = {.min_latency = 25ms, .max_latency = 25ms}});

  EXPECT_GT(run_pipelined_writes(scenario, 256), DataClientOptions{}.operation_timeout);
}

}  // namespace
}  // namespace ramvol::sim
