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

TEST(Overload, ASlowWriteCausesOneRoundOfProbes) {
  GroupScenario scenario({.network = {.min_latency = 150ms, .max_latency = 150ms}});
  ASSERT_OK(scenario.writer.write_bytes(0, "first"));
  int probe_count = 0;
  scenario.filter_frames(FrameAction::kDeliver, [&](const Host&, const Host&, const Frame& frame) {
    const auto request = parse_client_request(frame);
    probe_count += request && request->type == RequestType::kProbe ? 1 : 0;
    return false;
  });

  constexpr int kWriteCount = 10;
  for (int write_index = 0; write_index < kWriteCount; ++write_index) {
    ASSERT_OK(scenario.writer.write_bytes(0, "data"));
  }
  scenario.clear_frame_filter();

  EXPECT_LE(probe_count, 3 * kWriteCount);
}

TEST(Overload, AReplicaFreesItsOldLogBeforeItCopies) {
  GroupScenario scenario({.tuning = {.max_retained_pages = 8}},
                         {.size_bytes = 2 * kMiB, .kind = VolumeKind::kBlock});
  SimulatedCluster& cluster = scenario.cluster;
  const auto get_used_bytes = [&] {
    return scenario.node_a.get_data_plane()->get_segment_usage().used_bytes;
  };
  scenario.partition_from_peers(scenario.node_a);
  const auto write = scenario.writer.start_write(0, std::string(2 * kMiB, 'x'));
  ASSERT_OK(write.wait_for_result());  // Through the next leader. A keeps its uncommitted entry.
  cluster.advance_time(1s);
  ASSERT_GT(get_used_bytes(), 2 * kMiB);
  scenario.filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return frame.type == FrameType::kCopyRequest;
  });

  scenario.network.heal_partitions();

  // Such logs could otherwise fill the segment, so that no copy could store a page.
  EXPECT_TRUE(cluster.wait_until([&] { return get_used_bytes() < 64 * kKiB; }));
  scenario.clear_frame_filter();
  EXPECT_TRUE(cluster.poll_until([&] { return cluster.is_converged(scenario.volume_id); }, 10s));
}

TEST(Overload, TwoLeadersOnFullNodesLeaveSpaceForEachOthersEntries) {
  constexpr std::uint64_t kVolumeBytes = 4400 * kKiB;  // Three fill the smallest segment.
  SimulatedCluster cluster({});
  Random random(1);
  const auto start_write = [&](const Attachment& writer, std::uint64_t offset, std::size_t length) {
    return writer.start_write(offset, to_string_view(draw_payload(random, length)));
  };
  std::vector<Attachment> writers;
  for (const std::size_t leader_index : {0, 1, 2}) {
    const std::vector node_indexes{leader_index, (leader_index + 1) % 3, (leader_index + 2) % 3};
    const auto volume_id = cluster.create_volume(
        {.size_bytes = kVolumeBytes, .kind = VolumeKind::kBlock, .node_indexes = node_indexes});
    writers.push_back(cluster.attach_writer(*volume_id).value());
    for (std::uint64_t offset = 0; offset < kVolumeBytes; offset += kVolumeBytes / 4) {
      ASSERT_OK(start_write(writers.back(), offset, kVolumeBytes / 4).wait_for_result());
    }
  }
  cluster.advance_time(1s);
  cluster.get_node(2).kill_anchor();
  cluster.advance_time(1s);

  // After the elections, neither log commits until the other node has stored all of it.
  cluster.get_network().partition_hosts(cluster.get_node(0), cluster.get_node(1));
  std::vector<PendingResult<WriteResult>> writes;
  while (writes.size() < 16) {
    writes.push_back(start_write(writers[writes.size() % 2], 0, 1 * kMiB));
  }
  cluster.advance_time(2s);
  cluster.get_network().heal_partitions();

  for (const auto& write : writes) {
    EXPECT_OK(write.wait_for_result());
  }
  EXPECT_OK(cluster.check_consistency());
}

}  // namespace
}  // namespace ramvol::sim
