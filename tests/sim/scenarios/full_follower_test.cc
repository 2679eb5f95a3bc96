// A node that follows several groups, whose uncommitted entries take all of its free pages.
#include <set>

#include "sim/check/payload_pool.h"
#include "sim/cluster/simulated_cluster.h"
#include "sim/runtime/frame_description.h"
#include "sim/runtime/rare_branches.h"
#include "sim/scenarios/assertions.h"

namespace ramvol::sim {
namespace {

class FullFollower : public testing::Test {
 protected:
  static constexpr std::size_t kGroupCount = 6;
  static constexpr std::uint64_t kVolumeBytes = 2 * kMiB;

  FullFollower() {
    for (std::size_t leader_index = 0; leader_index < kGroupCount; ++leader_index) {
      volume_ids.push_back(
          cluster
              .create_volume({.size_bytes = kVolumeBytes,
                              .kind = VolumeKind::kBlock,
                              .node_indexes = {leader_index, kGroupCount, kGroupCount + 1}})
              .value());
      writers.push_back(cluster.attach_writer(volume_ids.back()).value());
      EXPECT_OK(writers.back().write_bytes(0, data));
    }
    cluster.advance_time(1s);
  }

  // No leader of the groups from first_index on receives from a follower, so they commit nothing.
  void drop_responses(std::size_t first_index) {
    cluster.get_network().set_frame_filter(
        [=, this](const Host& source, const Host&, const Frame& frame) {
          const auto message = parse_raft_message(frame);
          const bool is_dropped = (&source == &full_follower || &source == &other_follower) &&
                                  message && message->volume_id >= volume_ids[first_index];
          return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
        });
  }

  void start_overwrites(std::size_t first_index) {
    for (std::size_t index = first_index; index < kGroupCount; ++index) {
      writes.push_back(writers[index].start_write(0, data));
      writes.push_back(writers[index].start_write(0, data));
    }
    cluster.advance_time(200ms);
  }

  void expect_recovery() {
    cluster.get_network().set_frame_filter({});
    for (const auto& write : writes) {
      EXPECT_OK(write.wait_for_result());
    }
    other_follower.start_daemon();
    for (const VolumeId volume_id : volume_ids) {
      EXPECT_TRUE(cluster.poll_until([&] { return cluster.is_converged(volume_id); }, 10s));
    }
    EXPECT_OK(cluster.check_consistency());
  }

  SimulatedCluster cluster{{.node_count = kGroupCount + 2, .tuning = {.max_retained_pages = 8}}};
  SimulatedNode& full_follower = cluster.get_node(kGroupCount);
  SimulatedNode& other_follower = cluster.get_node(kGroupCount + 1);
  std::vector<VolumeId> volume_ids;
  std::vector<Attachment> writers;
  std::vector<PendingResult<WriteResult>> writes;
  Random random{1};
  const std::string_view data = to_string_view(draw_payload(random, kVolumeBytes));
  std::set<std::string> branches;
  const RareBranchListener listener{[this](const char* name) { branches.insert(name); }};
};

TEST_F(FullFollower, CatchesUpOnceItsEntriesCommit) {
  other_follower.stop_daemon();
  drop_responses(0);
  start_overwrites(0);

  EXPECT_TRUE(branches.contains("raft.follower_full"));
  expect_recovery();
}

// Discards have no payload, so their records may take the pages that are kept for the index.
TEST_F(FullFollower, AppliesABatchOfManyExtentsOnceTheIndexHasSpace) {
  other_follower.stop_daemon();
  drop_responses(0);
  WriteBatch scattered_batch;
  for (std::size_t index = 0; index < kMaxBatchExtents; ++index) {
    scattered_batch.add_write(0, 2 * index * kPageSize, to_bytes("x"));
  }
  writes.push_back(writers[0].start_write(std::move(scattered_batch)));
  start_overwrites(1);
  for (int count = 0; count < 250; ++count) {
    WriteBatch batch;
    for (std::size_t index = 0; index < kMaxBatchExtents; ++index) {
      batch.add_discard(0, kPageSize, kPageSize);
    }
    writes.push_back(writers[0].start_write(std::move(batch)));
  }
  cluster.advance_time(100ms);
  drop_responses(1);

  EXPECT_TRUE(cluster.wait_until([&] { return branches.contains("volume.apply_waits"); }, 1s));
  expect_recovery();
}

TEST_F(FullFollower, ResumesACopyOnceItHasFreePages) {
  // It misses a write of group 0 that leaves the leader's log, and frees the pages of that volume.
  WriteBatch batch;
  batch.add_discard(0, 0, kVolumeBytes);
  ASSERT_OK(writers[0].start_write(std::move(batch)).wait_for_result());
  cluster.advance_time(1s);
  cluster.get_network().partition_hosts(cluster.get_node(0), full_follower);
  ASSERT_OK(writers[0].write_bytes(0, data));
  drop_responses(1);
  start_overwrites(1);

  cluster.get_network().heal_partitions();

  EXPECT_TRUE(cluster.wait_until([&] { return branches.contains("volume.copy_target_full"); }, 1s));
  expect_recovery();
}

}  // namespace
}  // namespace ramvol::sim
