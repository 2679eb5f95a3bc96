// Many attachments offer more than the link of their leader carries. They are slowed down, with no
// expiry, election by timeout or error.
#include "sim/check/payload_pool.h"
#include "sim/cluster/handovers.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

// The load takes 12 s on one link, and writes take twice as long to reach both followers.
constexpr std::size_t kVolumeCount = 24;
constexpr std::size_t kOperationsPerVolume = 2;
constexpr std::size_t kOperationBytes = 1 * kMiB;
constexpr double kLinkBytesPerSecond = 4 * kMiB;
// What the link's rate forces, and a margin for what the daemon's restart makes it send again.
constexpr Duration kMaxReadDuration = 12s + 2s;
constexpr Duration kMaxWriteDuration = 24s + 8s;

// The parameter is the number of clients.
class SaturatedLink : public testing::TestWithParam<std::size_t> {
 protected:
  SaturatedLink() {
    SimulatedClient* client = nullptr;
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      client = index < GetParam()
                   ? &cluster.add_client({.max_operation_duration = kMaxWriteDuration})
                   : client;
      volume_ids.push_back(cluster.create_volume({.size_bytes = 2 * kOperationBytes}).value());
      writers.push_back(client->start_attach(volume_ids.back(), true).wait_for_result().value());
    }
  }

  template <typename Function>
  void run_load(Duration max_duration, Function start_operation) {
    const auto start_time = cluster.get_time();
    std::vector<decltype(start_operation(writers[0]))> operations;
    operations.reserve(kVolumeCount * kOperationsPerVolume);
    for (std::size_t index = 0; index < kVolumeCount * kOperationsPerVolume; ++index) {
      operations.push_back(start_operation(writers[index % kVolumeCount]));
    }
    cluster.advance_time(5s);
    cluster.get_node(0).crash_daemon();
    for (const auto& operation : operations) {
      ASSERT_OK(operation.wait_for_result());
    }
    EXPECT_LE(cluster.get_time() - start_time, max_duration);
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      EXPECT_OK(writers[index].release_attachment());
      const std::uint64_t handover_count = handovers.get_count(volume_ids[index]);
      EXPECT_LE(handover_count, 1);
      EXPECT_EQ(cluster.get_raft_term(volume_ids[index]), RaftTerm{1 + handover_count});
    }
  }

  SimulatedCluster cluster{
      {.segment_bytes = 2 * kGiB,
       .network = {.host_bytes_per_second = kLinkBytesPerSecond, .has_fair_host_queues = true},
       .checks_every_step = false}};
  HandoverCounter handovers;
  std::vector<VolumeId> volume_ids;
  std::vector<Attachment> writers;
};

TEST_P(SaturatedLink, SlowsDownWrites) {
  Random random(1);
  run_load(kMaxWriteDuration, [&](const Attachment& writer) {
    WriteBatch batch;
    batch.add_borrowed_write(0, 0, draw_payload(random, kOperationBytes));
    return writer.start_write(std::move(batch));
  });
}

TEST_P(SaturatedLink, SlowsDownReads) {
  run_load(kMaxReadDuration,
           [](const Attachment& writer) { return writer.start_read(0, kOperationBytes); });
}

INSTANTIATE_TEST_SUITE_P(ClientCounts, SaturatedLink, testing::Values(1, kVolumeCount));

// Append responses share their connection with the entries of the groups that the followers lead.
TEST(QueuedResponses, CauseNoElectionOrExpiry) {
  GroupScenario scenario({.segment_bytes = 1 * kGiB});
  scenario.cluster.advance_time(2s);
  const std::string data(2 * kMiB, 'x');
  std::vector<Attachment> other_writers;
  std::vector<VolumeId> other_ids;
  for (const std::size_t leader_index : {1, 2}) {
    const auto volume_id = scenario.cluster.create_volume(
        {.size_bytes = 4 * kMiB, .node_indexes = {leader_index, 3 - leader_index, 0}});
    other_ids.push_back(*volume_id);
    other_writers.push_back(scenario.cluster.attach_writer(*volume_id).value());
    for (int count = 0; count < 8; ++count) {  // Widens the windows.
      ASSERT_OK(other_writers.back().write_bytes(0, data));
    }
  }
  for (const SimulatedNode* follower : {&scenario.node_b, &scenario.node_c}) {
    scenario.network.set_link_rate(*follower, scenario.node_a, 100 * kKiB);
  }
  for (const Attachment& other_writer : other_writers) {
    ASSERT_OK(other_writer.write_bytes(0, data));  // Its copy occupies the connection for 20 s.
  }

  scenario.cluster.advance_time(12s);
  EXPECT_OK(scenario.writer.start_write(0, "later").wait_for_result(100ms));
  EXPECT_EQ(scenario.read_text(5), "later");
  for (const VolumeId other_id : other_ids) {
    EXPECT_FALSE(scenario.cluster.is_converged(other_id)) << "its copy no longer delays responses";
  }
  EXPECT_EQ(scenario.cluster.get_raft_term(scenario.volume_id), RaftTerm{1});
}

// The same, but those entries never arrive, and so neither do the responses behind them.
TEST(QueuedResponses, ThatNeverArriveCauseNoElectionOrExpiry) {
  GroupScenario scenario;
  scenario.cluster.advance_time(2s);
  for (const std::size_t leader_index : {1, 2}) {
    const auto volume_id =
        scenario.cluster.create_volume({.node_indexes = {leader_index, 3 - leader_index, 0}});
    const Attachment other_writer = scenario.cluster.attach_writer(*volume_id).value();
    scenario.network.block_large_packets(scenario.cluster.get_node(leader_index), scenario.node_a);
    ASSERT_OK(other_writer.write_bytes(0, std::string(256 * kKiB, 'x')));
  }

  scenario.cluster.advance_time(12s);
  EXPECT_OK(scenario.writer.write_bytes(0, "later"));
  EXPECT_EQ(scenario.read_text(5), "later");
  EXPECT_EQ(scenario.cluster.get_raft_term(scenario.volume_id), RaftTerm{1});
}

}  // namespace
}  // namespace ramvol::sim
