// The size of a learner's chunks, and how many of them are in flight.
#include "sim/runtime/rare_branches.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

// The volume has many streams of one page, so a target cannot predict where a chunk ends.
class CopyPipeline : public testing::Test, protected GroupScenario {
 protected:
  static constexpr std::uint64_t kStreamCount = 560;
  static constexpr Duration kRoundTripTime = 4ms;

  CopyPipeline() : GroupScenario({.node_count = 4}, {.size_bytes = 8 * kMiB}) {
    for (std::uint64_t stream_id = 0; stream_id < kStreamCount; ++stream_id) {
      WriteBatch batch;
      batch.add_write(stream_id, 0, to_bytes("x"));
      EXPECT_OK(writer.start_write(std::move(batch)).wait_for_result());
    }
    cluster.advance_time(1s);
    network.set_latency(kRoundTripTime / 2);
  }

  // Holds the chunk with that number, counted from 1.
  void start_rebuild(std::size_t held_chunk_number = 0) {
    filter_frames(FrameAction::kHold, [=, this](const Host&, const Host&, const Frame& frame) {
      if (frame.type != FrameType::kCopyResponse) {
        return false;
      }
      chunk_page_counts.push_back(frame.payload.size() / kPageSize);
      return chunk_page_counts.size() == held_chunk_number;
    });
    request_replacement(node_a, 1, ReplicaId{3}, learner);
    ASSERT_TRUE(cluster.wait_until([&] { return !chunk_page_counts.empty(); }));
  }

  [[nodiscard]] bool wait_for_pass(Duration timeout) {
    return cluster.wait_until([&] { return branch_counts.contains("volume.finish_copy_pass"); },
                              timeout);
  }

  const Member learner = *cluster.create_joining_replica(volume_id, cluster.get_node(3));
  std::vector<std::size_t> chunk_page_counts;
  std::map<std::string, int> branch_counts;
  const RareBranchListener listener{[this](const char* name) { ++branch_counts[name]; }};
};

TEST_F(CopyPipeline, FetchesTwoSmallChunksInEachRoundTrip) {
  start_rebuild();
  ASSERT_EQ(chunk_page_counts.front(), 14);
  EXPECT_TRUE(wait_for_pass(kRoundTripTime * (kStreamCount / 14) * 2 / 3));
}

TEST_F(CopyPipeline, FetchesLargeChunksBesideLargeWrites) {
  const VolumeId other_id = cluster.create_volume({.node_indexes = {3, 0, 1}}).value();
  const Attachment other_writer = cluster.attach_writer(other_id).value();
  for (int count = 0; count < 32; ++count) {
    ASSERT_OK(other_writer.write_bytes(0, std::string(512 * kKiB, 'x')));
  }
  start_rebuild();
  EXPECT_EQ(chunk_page_counts.front(), Tuning{}.copy_chunk_pages);
}

TEST_F(CopyPipeline, DiscardsAChunkThatLeavesAGap) {
  start_rebuild(/*held_chunk_number=*/2);
  ASSERT_TRUE(wait_for_pass(1s));
  EXPECT_EQ(branch_counts["volume.copy_chunk_misaligned"], 1);
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.get_node(3).get_data_plane()->get_usage(volume_id).value().used_bytes,
            kStreamCount * kPageSize);
}

// A round trip above the CopyWindow's target leaves one chunk in flight for all paced copies of a
// node: 5 MB/s here, while their four volumes are overwritten at 8 MB/s.
TEST(RepeatedCopyPasses, EndWithoutThrottlingTheWritersOnAPathWithSpareCapacity) {
  constexpr std::uint64_t kVolumeBytes = 8 * kMiB;
  constexpr std::uint64_t kWriteBytes = 64 * kKiB;
  constexpr Duration kWriteInterval = 32ms;
  SimulatedCluster cluster({.node_count = 4,
                            .segment_bytes = 256 * kMiB,
                            .tuning = {.max_retained_pages = 256, .copy_chunk_pages = 16},
                            .network = {.host_bytes_per_second = 50e6},
                            .checks_every_step = false});
  std::vector<VolumeId> volume_ids;
  std::vector<Attachment> writers;
  for (int index = 0; index < 4; ++index) {
    volume_ids.push_back(cluster.create_volume({.size_bytes = kVolumeBytes}).value());
    writers.push_back(cluster.attach_writer(volume_ids.back()).value());
    for (std::uint64_t offset = 0; offset < kVolumeBytes; offset += kMiB) {
      ASSERT_OK(writers.back().write_bytes(offset, std::string(kMiB, 'x')));
    }
  }
  // Only a target with active clients paces its copies.
  const Attachment target_writer =
      cluster.attach_writer(cluster.create_volume({.node_indexes = {3, 0, 1}}).value()).value();
  cluster.get_network().set_latency(6ms);
  cluster.advance_time(1s);
  std::vector<Member> learners;
  for (const VolumeId volume_id : volume_ids) {
    learners.push_back(*cluster.create_joining_replica(volume_id, cluster.get_node(3)));
    const auto members = cluster.get_configuration(volume_id).get_members();
    const std::vector<Member> target{members[0], members[1], learners.back()};
    cluster.get_node(0).call_data_plane(
        [&](DataPlane& data_plane) { data_plane.reconfigure(volume_id, 1, target); });
  }
  const auto is_rebuilt = [&] {
    cluster.check_replicas();
    for (std::size_t index = 0; index < volume_ids.size(); ++index) {
      const Member* member =
          cluster.get_configuration(volume_ids[index]).find_member(learners[index].replica_id);
      if (member == nullptr || !member->is_voter()) {
        return false;
      }
    }
    return true;
  };

  Random random(1);
  std::deque<PendingResult<WriteResult>> writes;
  std::size_t max_pending_count = 0;
  const SimulatedTime start_time = cluster.get_time();
  for (int step = 0; step % 16 != 0 || !is_rebuilt(); ++step) {
    ASSERT_LT(cluster.get_time() - start_time, 20s);
    for (const Attachment& writer : writers) {
      writes.push_back(
          writer.start_write(random.draw_index(kVolumeBytes / kWriteBytes) * kWriteBytes,
                             std::string(kWriteBytes, 'y')));
    }
    writes.push_back(target_writer.start_write(0, "z"));
    cluster.advance_time(kWriteInterval);
    for (; !writes.empty() && writes.front().is_ready(); writes.pop_front()) {
      ASSERT_OK(writes.front().wait_for_result());
    }
    max_pending_count = std::max(max_pending_count, writes.size());
  }
  EXPECT_LE(max_pending_count, 3 * (writers.size() + 1));
}

}  // namespace
}  // namespace ramvol::sim
