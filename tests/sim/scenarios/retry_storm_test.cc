// A refusal under load makes a client repeat only what was refused.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

TEST(RetryStorm, ABurstOfReadsIsAnsweredOnce) {
  constexpr std::size_t kReadCount = 4096;
  constexpr std::size_t kReadBytes = 64 * kKiB;
  GroupScenario scenario({.network = {.bytes_per_second = 20e6}, .checks_every_step = false});
  ASSERT_OK(scenario.writer.release_attachment());
  const Attachment writer =
      scenario.cluster.attach_writer(scenario.volume_id, {}, {.max_operation_duration = 15s})
          .value();  // The link needs 13.4 s.
  std::size_t payload_bytes = 0;
  scenario.filter_frames(FrameAction::kDeliver, [&](const Host&, const Host&, const Frame& frame) {
    payload_bytes += frame.payload.size();
    return true;
  });
  std::vector<PendingResult<std::string>> reads;
  reads.reserve(kReadCount);
  while (reads.size() < kReadCount) {
    reads.push_back(writer.start_read(0, kReadBytes));
  }

  for (const auto& read : reads) {
    ASSERT_OK(read.wait_for_result());
  }
  EXPECT_EQ(payload_bytes, kReadCount * kReadBytes);
}

TEST(RetryStorm, ABurstOfReadsFailsInTimeWithoutAMajority) {
  GroupScenario scenario;
  const Attachment reader = scenario.cluster.attach_reader(scenario.volume_id).value();
  scenario.node_b.pause_host();
  scenario.node_c.pause_host();
  std::vector<PendingResult<std::string>> reads;
  reads.reserve(2000);
  while (reads.size() < 2000) {
    reads.push_back(reader.start_read(0, 1));
  }

  EXPECT_ERROR(reads.back().wait_for_result(10s), ErrorCode::kNoQuorum);
}

TEST(RetryStorm, WritesThatALeaderHasQueuedAreReplicatedOnce) {
  constexpr std::size_t kWriteCount = 128;
  constexpr std::size_t kWriteBytes = 64 * kKiB;
  GroupScenario scenario({.segment_bytes = 512 * kMiB,
                          .tuning = {.max_uncommitted_pages = 16, .max_waiting_bytes = 1 * kMiB}});
  for (const SimulatedNode* follower : {&scenario.node_b, &scenario.node_c}) {
    scenario.network.set_link_rate(scenario.node_a, *follower, 20e6);
  }
  const auto count_entries = [&] {
    return scenario.node_a.get_data_plane()->get_usage(scenario.volume_id)->applied_index;
  };
  const LogIndex initial_count = count_entries();
  std::vector<PendingResult<WriteResult>> writes;
  writes.reserve(kWriteCount);
  while (writes.size() < kWriteCount) {
    writes.push_back(scenario.writer.start_write(0, std::string(kWriteBytes, 'x')));
  }

  for (const auto& write : writes) {
    ASSERT_OK(write.wait_for_result());
  }
  scenario.cluster.advance_time(100ms);
  EXPECT_LE(count_entries() - initial_count, kWriteCount + 1);  // With a renewal.
}

}  // namespace
}  // namespace ramvol::sim
