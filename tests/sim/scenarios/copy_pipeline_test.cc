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

}  // namespace
}  // namespace ramvol::sim
