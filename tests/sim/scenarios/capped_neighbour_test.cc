// Rolling restarts while one machine's link is far too slow for its load. The other machines have
// round trips that vary as on busy CPUs, and must not take its losses for their own.
#include <fmt/ranges.h>

#include <deque>

#include "sim/check/payload_pool.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class CappedNeighbour : public testing::Test {
 protected:
  static constexpr std::size_t kLinkCount = 5;  // Link 0 is the capped one.
  static constexpr std::size_t kNodesPerLink = 6;
  static constexpr std::size_t kVolumesPerLink = 60;

  CappedNeighbour() {
    for (std::size_t index = 0; index < cluster.get_nodes().size(); ++index) {
      cluster.get_node(index).machine_link = &links[index % kLinkCount];
    }
    for (std::size_t link_index = 0; link_index < kLinkCount; ++link_index) {
      SimulatedClient& client = cluster.add_client({.max_operation_duration = 120s});
      client.machine_link = &links[link_index];
      for (std::size_t count = 0; count < kVolumesPerLink; ++count) {
        writers.push_back(
            client.start_attach(create_volume(link_index), true).wait_for_result().value());
      }
    }
    for (std::size_t index = 0; index < writers.size(); ++index) {
      schedule_write(index);
    }
  }

  VolumeId create_volume(std::size_t leader_link_index) {
    const std::size_t rotation = random.draw_index(kLinkCount - 1);
    VolumeOptions options{.size_bytes = 1 * kMiB, .kind = VolumeKind::kBlock};
    for (std::size_t index = 0; index < options.node_indexes.size(); ++index) {
      const std::size_t offset = index == 0 ? 0 : 1 + (rotation + index) % (kLinkCount - 1);
      options.node_indexes[index] =
          (leader_link_index + offset) % kLinkCount + kLinkCount * random.draw_index(kNodesPerLink);
    }
    return cluster.create_volume(options).value();
  }

  // Each writer has one write open, so the capped machine's queues stay bounded.
  void schedule_write(std::size_t writer_index) {
    const Attachment& writer = writers[writer_index];
    const auto write = [this, &writer, writer_index] {
      WriteBatch batch;
      batch.add_borrowed_write(0, 0,
                               draw_payload(random, random.draw_log_uniform(kPageSize, kMiB)));
      writer.get_volume_io()->write_async(
          std::move(batch), [=, this, start_time = cluster.get_time()](const auto& result) {
            if (writer_index >= kVolumesPerLink) {
              other_error_count += result ? 0 : 1;
              other_max_latency = std::max(other_max_latency, cluster.get_time() - start_time);
            }
            if (result) {
              schedule_write(writer_index);
            }
          });
    };
    writer.get_client().post_task(write, random.draw_duration(1ns, 1s));
  }

  const std::uint64_t seed = 1 + GTEST_FLAG_GET(random_seed);  // --gtest_random_seed=N varies it.
  std::array<MachineLink, kLinkCount> links;
  SimulatedCluster cluster{{.seed = seed,
                            .node_count = kLinkCount * kNodesPerLink,
                            .segment_bytes = 4 * kGiB,
                            .network = {.min_latency = 11ms, .max_latency = 30ms},
                            .checks_every_step = false}};
  Random random{seed};
  std::deque<Attachment> writers;
  int other_error_count = 0;
  Duration other_max_latency{};
};

TEST_F(CappedNeighbour, DoesNotStallTheOtherMachinesDuringAnUpgrade) {
  cluster.advance_time(2s);
  links[0].set_rate(70e6 / 8);
  cluster.advance_time(6s);
  for (std::size_t index = 0; index < 2 * cluster.get_nodes().size(); ++index) {
    cluster.get_node(index % cluster.get_nodes().size()).crash_daemon();
    cluster.advance_time(200ms);
  }
  cluster.advance_time(4s);
  links[0].set_rate(LinkQueue().bytes_per_second);
  cluster.advance_time(6s);

  fmt::print("other_error_count={} other_max_latency_s={:.1f}\n", other_error_count,
             to_seconds(other_max_latency));
  EXPECT_EQ(other_error_count, 0);
  EXPECT_LT(other_max_latency, 6s);
}

}  // namespace
}  // namespace ramvol::sim
