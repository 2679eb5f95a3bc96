// One node cannot store the entries of its followers as fast as their groups write. Another node
// then pauses, so a few of those groups need the slow node for their quorum.
#include <deque>

#include "sim/check/payload_pool.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

// Node 0 is the slow one, and has a follower of every volume. Node 1 leads four of the volumes, and
// has a follower of four others. Together, the volumes write 2.1 MB/s.
class LaggingFollower : public testing::Test {
 protected:
  static constexpr std::size_t kFastNodeCount = 16;
  static constexpr std::size_t kVolumeCount = 64;
  static constexpr std::uint64_t kVolumePageCount = 16;
  static constexpr Duration kMeanWriteInterval = 125ms;  // Of one volume.

  struct Job {
    VolumeId volume_id;
    Attachment writer;
    bool has_failed = false;
  };

  LaggingFollower() {
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.machine_link = &links.emplace_back();
    }
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      const std::size_t leader_index = 1 + index % kFastNodeCount;
      const std::size_t follower_index =
          1 + (index + 1 + index / kFastNodeCount * 3) % kFastNodeCount;
      const VolumeOptions options{.size_bytes = kVolumePageCount * kPageSize,
                                  .kind = VolumeKind::kBlock,
                                  .node_indexes = {leader_index, 0, follower_index}};
      const VolumeId volume_id = cluster.create_volume(options).value();
      jobs.push_back(
          {volume_id,
           cluster.attach_writer(volume_id, {}, {.max_operation_duration = 60s}).value()});
    }
    for (Job& job : jobs) {
      schedule_write(job);
    }
    cluster.advance_time(2s);
  }
  ~LaggingFollower() override { cluster.get_network().set_frame_filter({}); }

  void schedule_write(Job& job) {
    job.writer.get_client().post_task(
        [this, &job] {
          WriteBatch batch;
          batch.add_borrowed_write(0, random.draw_index(kVolumePageCount) * kPageSize,
                                   draw_payload(random, kPageSize));
          job.writer.get_volume_io()->write_async(
              std::move(batch), [&job](const auto& result) { job.has_failed |= !result; });
          if (!job.has_failed) {
            schedule_write(job);
          }
        },
        Duration(random.draw_index(2 * kMeanWriteInterval.count())));
  }

  // The slow node's round trips exceed the target of its budget, so it gets only part of that rate.
  void create_lag(double link_bytes_per_second) {
    links[0].set_rate(link_bytes_per_second);
    cluster.get_node(0).cpu_costs = {.step = 50ms};
    cluster.advance_time(25s);
    EXPECT_GT(std::ranges::count_if(jobs, [&](const Job& job) { return has_long_lag(job); }),
              kVolumeCount / 2);
  }

  [[nodiscard]] bool has_long_lag(const Job& job) {
    const auto get_last_index = [&](SimulatedNode& node) {
      return node.get_data_plane()->inspect_replica(job.volume_id).value().last_index;
    };
    return get_last_index(cluster.get_leader(job.volume_id)) >
           get_last_index(cluster.get_node(0)) + Tuning().min_relay_pages;
  }

  void expect_no_failure_in_pause() {
    cluster.get_node(1).pause_host();
    cluster.advance_time(12s);
    cluster.get_node(1).resume_host();
    cluster.advance_time(3s);
    const auto failed_job_count = std::ranges::count_if(jobs, &Job::has_failed);
    EXPECT_EQ(failed_job_count, 0);
  }

  const std::uint64_t seed = 1 + GTEST_FLAG_GET(random_seed);  // --gtest_random_seed=N varies it.
  std::deque<MachineLink> links;
  SimulatedCluster cluster{{.seed = seed,
                            .node_count = 1 + kFastNodeCount,
                            .segment_bytes = 512 * kMiB,
                            .network = {.min_latency = 500us, .max_latency = 700us},
                            .checks_every_step = false}};
  Random random{seed};
  std::deque<Job> jobs;
};

TEST_F(LaggingFollower, GetsNoBacklogThroughARelay) {
  std::size_t relayed_append_count = 0;
  cluster.get_network().set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
    const auto message = parse_raft_message(frame);
    relayed_append_count += message && message->has_flag(RaftMessage::kIsRelayed) ? 1 : 0;
    return FrameAction::kDeliver;
  });

  create_lag(1.5e6);

  EXPECT_EQ(relayed_append_count, 0);
}

TEST_F(LaggingFollower, CatchesUpWithANewLeaderBeforeTheAttachmentLapses) {
  create_lag(1.5e6);
  expect_no_failure_in_pause();
}

// This is a known issue: the link needs longer for the lag than an attachment lasts.
TEST_F(LaggingFollower, DISABLED_EndsNoAttachmentIfItsLinkIsTooSlowForItsLag) {
  create_lag(0.5e6);
  expect_no_failure_in_pause();
}

}  // namespace
}  // namespace ramvol::sim
