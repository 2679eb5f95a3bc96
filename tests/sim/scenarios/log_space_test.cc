// Logs must leave room for writes on a node whose volumes fill their reservations.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class LogSpace : public testing::Test {
 protected:
  // Fills node 0 with the volumes that it leads.
  void fill_node(std::uint64_t volume_bytes) {
    while (const auto volume_id =
               cluster.create_volume({.size_bytes = volume_bytes, .kind = VolumeKind::kBlock})) {
      writers.push_back(cluster.attach_writer(*volume_id).value());
      ASSERT_OK(writers.back().write_bytes(0, std::string(volume_bytes, 'x')));
    }
    cluster.advance_time(1s);
  }

  SimulatedCluster cluster{
      {.node_count = 5, .segment_bytes = 128 * kMiB, .checks_every_step = false}};
  std::vector<Attachment> writers;
};

TEST_F(LogSpace, IsNotTakenByTheEntriesKeptForADeadFollower) {
  fill_node(512 * kKiB);
  cluster.get_node(2).kill_anchor();

  for (int round = 0; round < 40; ++round) {
    for (const Attachment& writer : writers) {
      ASSERT_OK(writer.write_bytes(0, std::string(kPageSize, 'y')));
    }
    ASSERT_OK(writers[0].start_write(0, std::string(512 * kKiB, 'z')).wait_for_result(1s));
  }
}

TEST_F(LogSpace, IsNotTakenByVolumesWithoutAMajority) {
  const std::string data(1 * kMiB, 'y');
  const VolumeId healthy_id =
      cluster.create_volume({.kind = VolumeKind::kBlock, .node_indexes = {0, 3, 4}}).value();
  const Attachment healthy_writer = cluster.attach_writer(healthy_id).value();
  fill_node(data.size());
  for (int round = 0; round < 3; ++round) {  // Widens the window of admission.
    for (std::size_t index = 0; index < 32; ++index) {
      writers[index].start_write(0, data);
    }
    cluster.advance_time(500ms);
  }

  cluster.get_node(1).pause_host();
  cluster.get_node(2).pause_host();
  for (std::size_t index = 0; index < 32; ++index) {
    writers[index].start_write(0, data);
  }
  cluster.advance_time(12s);

  EXPECT_OK(healthy_writer.start_write(0, data).wait_for_result(1s));
}

// Each loss is admitted half of the memory that the previous ones have left.
TEST_F(LogSpace, IsNotTakenByManySeparateLossesOfAMajority) {
  const std::string data(256 * kKiB, 'y');
  const VolumeId healthy_id =
      cluster.create_volume({.kind = VolumeKind::kBlock, .node_indexes = {0, 3, 4}}).value();
  const Attachment healthy_writer = cluster.attach_writer(healthy_id).value();
  std::vector<Attachment> failing_writers;
  for (std::size_t index = 5; index < 5 + 2 * 30; index += 2) {
    cluster.add_node();
    cluster.add_node();
    cluster.advance_time(10ms);
    const VolumeOptions options{.kind = VolumeKind::kBlock, .node_indexes = {0, index, index + 1}};
    failing_writers.push_back(
        cluster.attach_writer(cluster.create_volume(options).value()).value());
    ASSERT_OK(failing_writers.back().write_bytes(0, std::string(1 * kMiB, 'x')));
  }
  fill_node(1 * kMiB);

  for (std::size_t index = 0; index < failing_writers.size(); ++index) {
    cluster.get_node(5 + 2 * index).pause_host();
    cluster.get_node(6 + 2 * index).pause_host();
    for (int count = 0; count < 32; ++count) {
      failing_writers[index].start_write(0, data);
    }
    cluster.advance_time(4s);
  }

  EXPECT_OK(healthy_writer.start_write(0, std::string(1 * kMiB, 'z')).wait_for_result(1s));
}

}  // namespace
}  // namespace ramvol::sim
