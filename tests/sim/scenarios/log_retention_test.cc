// With a full log pool, a leader keeps its entries for slow followers, and not for failed ones.
#include "sim/cluster/simulated_cluster.h"
#include "sim/runtime/rare_branches.h"
#include "sim/scenarios/assertions.h"

namespace ramvol::sim {
namespace {

// The log pool of each node is 16 MiB.
class LogRetention : public testing::Test {
 protected:
  using Writes = std::vector<PendingResult<WriteResult>>;

  void add_writer(std::vector<std::size_t> node_indexes, std::uint64_t size_bytes = 1 * kMiB) {
    const VolumeOptions options{.size_bytes = size_bytes,
                                .kind = VolumeKind::kBlock,
                                .node_indexes = std::move(node_indexes)};
    volume_ids.push_back(cluster.create_volume(options).value());
    writers.push_back(cluster.attach_writer(volume_ids.back()).value());
  }

  // Every writer submits `write_count` writes of 1 MiB at once.
  Writes start_writes(int write_count) {
    Writes writes;
    for (int count = 0; count < write_count; ++count) {
      for (const Attachment& writer : writers) {
        writes.push_back(writer.start_write(0, data));
      }
    }
    return writes;
  }

  static void expect_success(const Writes& writes, Duration timeout) {
    for (const auto& write : writes) {
      EXPECT_OK(write.wait_for_result(timeout));
    }
  }

  void expect_convergence() {
    for (const VolumeId volume_id : volume_ids) {
      EXPECT_TRUE(cluster.poll_until([&] { return cluster.is_converged(volume_id); }, 30s));
    }
  }

  SimulatedCluster cluster{{.segment_bytes = 64 * kMiB}};
  Network& network = cluster.get_network();
  SimulatedNode& leader = cluster.get_node(0);
  SimulatedNode& slow_follower = cluster.get_node(2);
  const std::string data = std::string(1 * kMiB, 'x');
  std::vector<VolumeId> volume_ids;
  std::vector<Attachment> writers;
  std::map<std::string, int> branch_counts;
  const RareBranchListener listener{[this](const char* name) { ++branch_counts[name]; }};
};

// Entries, and the renewals of idle volumes, wait in the link's queue for over 2 s.
TEST_F(LogRetention, NeedsNoCopyPassWhileEntriesQueueForSeconds) {
  network.set_link_rate(leader, slow_follower, 2.5 * kMiB);
  for (int count = 0; count < 6; ++count) {
    add_writer({0, 1, 2});
  }
  expect_success(start_writes(5), 5s);
  expect_convergence();
  EXPECT_EQ(branch_counts["raft.start_copy"], 0);
}

TEST_F(LogRetention, NeedsNoCopyPassWhileResponsesTakeHalfASecond) {
  add_writer({0, 1, 2});
  network.set_link_rate(leader, slow_follower, 16 * kMiB);
  const Writes writes = start_writes(24);
  cluster.advance_time(200ms);
  slow_follower.pause_host();
  cluster.advance_time(500ms);
  slow_follower.resume_host();
  expect_success(writes, 1s);
  expect_convergence();
  EXPECT_EQ(branch_counts["raft.start_copy"], 0);
}

TEST_F(LogRetention, WaitsForAPausedFollowerForOneElectionTimeout) {
  add_writer({0, 1, 2});
  slow_follower.pause_host();
  expect_success(start_writes(24), 1100ms);
}

TEST_F(LogRetention, DoesNotWaitForAKilledFollower) {
  add_writer({0, 1, 2});
  slow_follower.stop_daemon();
  expect_success(start_writes(24), 50ms);
}

// One entry takes 5 s to reach the follower.
TEST_F(LogRetention, DelaysAWriteForAtMostTheThrottleTime) {
  add_writer({0, 1, 2});
  network.set_link_rate(leader, slow_follower, 0.2 * kMiB);
  network.set_link_rate(cluster.get_node(1), slow_follower, 0.2 * kMiB);
  expect_success(start_writes(8), 2100ms);
  cluster.advance_time(1s);
  for (int count = 0; count < 4; ++count) {
    expect_success(start_writes(1), 2100ms);
  }
  EXPECT_GT(branch_counts["volume.throttle_timeout"], 0);
}

// Each node leads one volume and follows the others, and only its log pool is free.
TEST_F(LogRetention, CommitsWhileFullNodesKeepEntriesForEachOther) {
  constexpr std::uint64_t kVolumeBytes = 14 * kMiB;
  for (std::size_t index = 0; index < 3; ++index) {
    add_writer({index, (index + 1) % 3, (index + 2) % 3}, kVolumeBytes);
    for (std::uint64_t offset = 0; offset < kVolumeBytes; offset += data.size()) {
      ASSERT_OK(writers.back().write_bytes(offset, data));
    }
  }
  for (std::size_t index = 0; index < 3; ++index) {
    network.set_link_rate(cluster.get_node(index), cluster.get_node((index + 2) % 3), 8 * kMiB);
  }
  expect_success(start_writes(24), 2100ms);
  expect_convergence();
  EXPECT_EQ(branch_counts["raft.start_copy"], 0);
}

}  // namespace
}  // namespace ramvol::sim
