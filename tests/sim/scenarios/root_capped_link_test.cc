// R7 on the root leader's machine: writers fill its link, while every client creates and deletes a
// burst of volumes.
#include <fmt/ranges.h>

#include <map>

#include "control/encoding.h"
#include "sim/check/payload_pool.h"
#include "sim/cluster/handovers.h"
#include "sim/scenarios/assertions.h"
#include "sim/scenarios/root_new_nodes.h"

namespace ramvol::sim {
namespace {

struct BurstSize {
  std::size_t machine_count;
  std::size_t nodes_per_machine;
  std::size_t clients_per_machine;
  std::size_t volumes_per_client;
  double cap_bytes_per_second;
  bool fills_volumes;
};

constexpr std::size_t kFillBytes = 64 * kKiB;
constexpr std::size_t kWriteBytes = 128 * kKiB;

class RootCappedLink : public testing::TestWithParam<BurstSize> {
 protected:
  RootCappedLink() {
    for (std::size_t index = 0; index < fleet.nodes.size(); ++index) {
      fleet.nodes[index].machine_link = &links[index / size.nodes_per_machine];
    }
  }

  SimulatedClient& add_client(std::size_t machine_index) {
    SimulatedClient& client = fleet.add_client(0, fleet.nodes.size());
    client.machine_link = &links[machine_index];
    return client;
  }

  // Returns a callback that counts an error, or runs `next_step`.
  template <typename T>
  Callback<T> continue_with(const char* step, Callback<T> next_step) {
    ++open_count;
    return [this, step, next_step = std::move(next_step)](const Result<T>& result) {
      --open_count;
      if (result) {
        next_step(result);
      } else {
        ++error_counts[fmt::format("{} {}", step, get_error_name(result.error().code))];
      }
    };
  }

  void create_and_delete_volume(SimulatedClient& client, const std::string& name) {
    client.get_root_client().create_volume(
        {name, {1 * kMiB}},
        continue_with<VolumeRoute>("create", [this, &client](const auto& route) {
          size.fills_volumes ? fill_and_delete_volume(client, *route)
                             : delete_volume(client, route->volume_id);
        }));
  }

  void fill_and_delete_volume(SimulatedClient& client, const VolumeRoute& route) {
    const auto fill_volume = [this, &client, volume_id = route.volume_id](const auto& writer) {
      WriteBatch batch;
      batch.add_borrowed_write(0, 0, draw_payload(random, kFillBytes));
      (*writer)->write_async(std::move(batch), continue_with<WriteResult>(
                                                   "fill", [this, &client, volume_id](const auto&) {
                                                     delete_volume(client, volume_id);
                                                   }));
    };
    client.get_data_client().attach(
        {route, /*is_writer=*/true},
        continue_with<std::shared_ptr<VolumeIo>>("attach", fill_volume));
  }

  void delete_volume(SimulatedClient& client, VolumeId volume_id) {
    client.get_root_client().delete_volume_by_id(volume_id,
                                                 continue_with<void>("delete", [](const auto&) {}));
  }

  // Writes to a volume that `node` leads, for as long as the burst lasts.
  void start_writer(const SimulatedNode& node, std::size_t machine_index) {
    SimulatedClient& client = add_client(machine_index);
    const CreateVolumeOptions options{
        node.get_name(), {.size_bytes = kWriteBytes, .kind = VolumeKind::kBlock}, node.get_name()};
    const VolumeRoute route =
        client.call_root(&RootClient::create_volume, options).wait_for_result().value();
    const auto attach = [&](Callback<std::shared_ptr<VolumeIo>> callback) {
      client.get_data_client().attach({route, /*is_writer=*/true}, std::move(callback));
    };
    writers.push_back(
        client.start_operation<std::shared_ptr<VolumeIo>>(attach).wait_for_result().value());
    client.post_task([this, &writer = *writers.back()] { write_next_block(writer); }, 1s);
  }

  void write_next_block(VolumeIo& writer) {
    WriteBatch batch;
    batch.add_borrowed_write(0, 0, draw_payload(random, kWriteBytes));
    writer.write_async(std::move(batch), [this, &writer](const Result<WriteResult>& result) {
      if (result) {
        write_next_block(writer);
      } else {
        ++error_counts[fmt::format("write {}", get_error_name(result.error().code))];
      }
    });
  }

  const std::uint64_t seed = 1 + GTEST_FLAG_GET(random_seed);  // --gtest_random_seed=N varies it.
  const BurstSize size = GetParam();
  std::vector<MachineLink> links{size.machine_count};
  NewNodes fleet{size.machine_count * size.nodes_per_machine, seed, size.machine_count, 4 * kGiB};
  SimulatedCluster& cluster = fleet.cluster;
  HandoverCounter handovers;
  Random random{seed};
  std::vector<std::shared_ptr<VolumeIo>> writers;
  std::size_t open_count = 0;
  std::map<std::string, int> error_counts;
};

class RootOnVerySlowLink : public RootCappedLink {};

// Only the leader's link is slow, so any other voter could serve these jobs at once.
TEST_P(RootOnVerySlowLink, FailsNoJobOfAnotherMachine) {
  ASSERT_OK(fleet.init_cluster());
  for (std::size_t index = 0; index < size.nodes_per_machine; ++index) {
    start_writer(fleet.nodes[index], 1 + index % (size.machine_count - 1));
  }
  links[0].set_rate(size.cap_bytes_per_second);
  cluster.advance_time(2s);

  for (std::size_t index = 0; index < size.machine_count * size.clients_per_machine; ++index) {
    SimulatedClient& client = add_client(1 + index % (size.machine_count - 1));
    client.post_task([this, &client, index] {
      for (std::size_t count = 0; count < size.volumes_per_client; ++count) {
        create_and_delete_volume(client, fmt::format("burst-{}-{}", index, count));
      }
    });
  }
  cluster.advance_time(1s);
  std::ignore = cluster.wait_until([this] { return open_count == 0; }, 20s);

  std::erase_if(error_counts, [](const auto& entry) { return entry.first.starts_with("write"); });
  EXPECT_TRUE(open_count == 0 && error_counts.empty())
      << fmt::format("late or failed jobs: open_count={} errors={}", open_count, error_counts);
}

INSTANTIATE_TEST_SUITE_P(Small, RootOnVerySlowLink,
                         testing::Values(BurstSize{6, 5, 4, 8, 5e5, false}));

TEST_P(RootCappedLink, FailsNoCreationAndKillsNoNode) {
  ASSERT_OK(fleet.init_cluster());
  SimulatedClient& observer = add_client(1);
  const auto get_status = [&] {
    return observer.call_root(&RootClient::get_status).wait_for_result(60s).value();
  };
  ASSERT_EQ(get_status().root().leader(), "node-0");
  for (std::size_t index = 0; index < size.nodes_per_machine; ++index) {
    start_writer(fleet.nodes[index], 1 + index % (size.machine_count - 1));
  }
  links[0].set_rate(size.cap_bytes_per_second);
  cluster.advance_time(2s);

  const SimulatedTime start_time = cluster.get_time();
  for (std::size_t index = 0; index < size.machine_count * size.clients_per_machine; ++index) {
    SimulatedClient& client = add_client(index % size.machine_count);
    client.post_task([this, &client, index] {
      for (std::size_t count = 0; count < size.volumes_per_client; ++count) {
        create_and_delete_volume(client, fmt::format("burst-{}-{}", index, count));
      }
    });
  }
  Duration longest_job{};
  std::uint32_t dead_node_count = 0;
  do {
    cluster.advance_time(500ms);
    const SimulatedTime job_time = cluster.get_time();
    const CreateVolumeOptions options{fmt::format("job-{}", job_time.count()), {1 * kMiB}};
    EXPECT_OK(add_client(2).call_root(&RootClient::create_volume, options).wait_for_result(60s));
    longest_job = std::max(longest_job, cluster.get_time() - job_time);
    dead_node_count += get_status().dead_node_count();
  } while (open_count > 0 && cluster.get_time() - start_time < 300s);

  fmt::print("seconds={:.1f} longest_job_seconds={:.2f} dropped_count={} errors={}\n",
             to_seconds(cluster.get_time() - start_time), to_seconds(longest_job),
             links[0].uplink.dropped_count + links[0].downlink.dropped_count, error_counts);
  EXPECT_EQ(open_count, 0);
  EXPECT_TRUE(error_counts.empty());
  EXPECT_EQ(dead_node_count, 0);
  EXPECT_LE(handovers.get_count(get_root_volume_id(1)), 1);
  EXPECT_EQ(get_status().root().raft_term(), 1 + handovers.get_count(get_root_volume_id(1)));
}

INSTANTIATE_TEST_SUITE_P(Small, RootCappedLink,
                         testing::Values(BurstSize{6, 5, 4, 50, 2.5e6, false}));
INSTANTIATE_TEST_SUITE_P(Filled, RootCappedLink,
                         testing::Values(BurstSize{6, 5, 4, 50, 2.5e6, true}));
// 300 nodes and 30,000 volumes take too long for every run.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, RootCappedLink,
                         testing::Values(BurstSize{10, 30, 10, 300, 12.5e6, false}));

}  // namespace
}  // namespace ramvol::sim
