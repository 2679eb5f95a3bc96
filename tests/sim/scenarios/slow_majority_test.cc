// A reachable majority whose follower is slow.
#include "sim/scenarios/group_scenario.h"
#include "wire/volume_state.h"

namespace ramvol::sim {
namespace {

class SlowMajority : public testing::Test {
 protected:
  // Starts a writer of 1 MiB after each `interval`.
  void start_writer(std::vector<std::size_t> node_indexes, Duration interval) {
    const VolumeId volume_id =
        cluster.create_volume({.kind = VolumeKind::kBlock, .node_indexes = std::move(node_indexes)})
            .value();
    write_repeatedly(cluster.attach_writer(volume_id, {}, {.max_operation_duration = 60s}).value(),
                     interval);
  }

  void write_repeatedly(const Attachment& writer, Duration interval) {
    const auto write = [=, this] {
      WriteBatch batch;
      batch.add_borrowed_write(0, 0, to_bytes(data));
      writer.get_volume_io()->write_async(std::move(batch), [=, this](const auto& result) {
        if (result) {
          write_repeatedly(writer, interval);
        } else {
          ++error_count;
        }
      });
    };
    writer.get_client().post_task(write, interval);
  }

  SlowMajority() {
    for (std::size_t index = 0; index < links.size(); ++index) {
      cluster.get_node(index).machine_link = &links[index];
    }
  }

  const std::string data = std::string(1 * kMiB, 'x');
  int error_count = 0;
  std::array<MachineLink, 5> links;
  SimulatedCluster cluster{{.node_count = 5,
                            .segment_bytes = 16 * kGiB,

                            .checks_every_step = false}};
};

TEST_F(SlowMajority, KeepsItsAttachmentsWhenTheFastFollowerPauses) {
  for (int count = 0; count < 6; ++count) {
    start_writer({0, 1, 2}, 30ms);
  }
  cluster.advance_time(500ms);
  links[1].set_rate(10e6);
  cluster.advance_time(4s);

  cluster.get_node(2).pause_host();
  cluster.advance_time(12s);
  cluster.get_node(2).resume_host();
  cluster.advance_time(2s);

  EXPECT_EQ(error_count, 0);
}

TEST_F(SlowMajority, DoesNotDelayAHealthyVolumeOfItsLeader) {
  const VolumeId healthy_id =
      cluster.create_volume({.kind = VolumeKind::kBlock, .node_indexes = {0, 3, 4}}).value();
  const Attachment writer = cluster.attach_writer(healthy_id).value();
  for (int count = 0; count < 20; ++count) {
    start_writer({0, 1, 2}, 500ms);
  }
  cluster.advance_time(1s);
  cluster.get_node(2).pause_host();
  links[1].set_rate(1.5e6);

  for (int count = 0; count < 18; ++count) {
    cluster.advance_time(1s);
    ASSERT_OK(writer.start_write(0, data).wait_for_result(2s));
  }
}

TEST_F(SlowMajority, WithTwoSlowFollowersDoesNotDelayAHealthyVolumeOfItsLeader) {
  const VolumeId healthy_id =
      cluster.create_volume({.kind = VolumeKind::kBlock, .node_indexes = {0, 3, 4}}).value();
  const Attachment writer = cluster.attach_writer(healthy_id).value();
  for (int count = 0; count < 20; ++count) {
    start_writer({0, 1, 2}, 500ms);
  }
  cluster.advance_time(1s);
  links[1].set_rate(1.5e6);
  links[2].set_rate(1.5e6);

  for (int count = 0; count < 18; ++count) {
    cluster.advance_time(1s);
    ASSERT_OK(writer.start_write(0, data).wait_for_result(2s));
  }
}

TEST_F(SlowMajority, DoesNotDelayAHealthyVolumeOfTheSameClient) {
  SimulatedClient& client = cluster.add_client({.max_operation_duration = 600s});
  const auto attach_new_volume = [&](std::vector<std::size_t> node_indexes) {
    const VolumeOptions options{.kind = VolumeKind::kBlock,
                                .node_indexes = std::move(node_indexes)};
    return client.start_attach(cluster.create_volume(options).value(), /*is_writer=*/true)
        .wait_for_result()
        .value();
  };
  const Attachment writer = attach_new_volume({0, 3, 4});
  std::vector<Attachment> slow_writers;
  slow_writers.reserve(20);
  for (int count = 0; count < 20; ++count) {
    slow_writers.push_back(attach_new_volume({0, 1, 2}));
  }
  cluster.get_node(2).pause_host();
  links[1].set_rate(1.5e6);
  cluster.advance_time(2s);
  for (const Attachment& slow_writer : slow_writers) {
    for (int count = 0; count < 8; ++count) {
      write_repeatedly(slow_writer, 0s);
    }
  }

  for (int count = 0; count < 18; ++count) {
    cluster.advance_time(1s);
    ASSERT_OK(writer.start_write(0, count % 2 == 0 ? "small" : data).wait_for_result(2s));
  }
  EXPECT_EQ(error_count, 0);
}

// The outage starts just before a renewal is due.
TEST(LongOutage, WithinTheFailoverBoundKeepsAnAttachment) {
  GroupScenario scenario;
  scenario.cluster.advance_time(kRenewalInterval - 100ms);
  scenario.network.isolate_host(scenario.writer.get_client());
  scenario.cluster.advance_time(8s);
  scenario.network.heal_partitions();

  EXPECT_TRUE(scenario.write_within_failover("data"));
}

}  // namespace
}  // namespace ramvol::sim
