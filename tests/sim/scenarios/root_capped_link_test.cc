// R7 on the root leader's machine: writers fill its link, while every client creates and deletes a
// burst of volumes.
#include <fmt/ranges.h>

#include <map>

#include "control/encoding.h"
#include "sim/check/payload_pool.h"
#include "sim/scenarios/assertions.h"
#include "sim/scenarios/root_new_nodes.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kBurstMachineCount = 6;
constexpr std::size_t kBurstNodesPerMachine = 5;
constexpr std::size_t kBurstClientCount = 24;
constexpr std::size_t kVolumesPerClient = 50;
constexpr double kCapBytesPerSecond = 2.5e6;
constexpr std::size_t kWriteBytes = 128 * kKiB;

class RootCappedLink : public testing::Test {
 protected:
  RootCappedLink() {
    for (std::size_t index = 0; index < fleet.nodes.size(); ++index) {
      fleet.nodes[index].machine_link = &links[index / kBurstNodesPerMachine];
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

  void create_and_delete_volume(RootClient& client, const std::string& name) {
    client.create_volume({name, {1 * kMiB}},
                         continue_with<VolumeRoute>("create", [this, &client](const auto& route) {
                           client.delete_volume_by_id(
                               route->volume_id, continue_with<void>("delete", [](const auto&) {}));
                         }));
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
  std::vector<MachineLink> links{kBurstMachineCount};
  NewNodes fleet{kBurstMachineCount * kBurstNodesPerMachine, seed, kBurstMachineCount, 4 * kGiB};
  SimulatedCluster& cluster = fleet.cluster;
  Random random{seed};
  std::vector<std::shared_ptr<VolumeIo>> writers;
  std::size_t open_count = 0;
  std::map<std::string, int> error_counts;
};

TEST_F(RootCappedLink, FailsNoCreationAndKillsNoNode) {
  ASSERT_OK(fleet.init_cluster());
  SimulatedClient& observer = add_client(1);
  const auto get_status = [&] {
    return observer.call_root(&RootClient::get_status).wait_for_result(60s).value();
  };
  ASSERT_EQ(get_status().root().leader(), "node-0");
  for (std::size_t index = 0; index < kBurstNodesPerMachine; ++index) {
    start_writer(fleet.nodes[index], 1 + index % (kBurstMachineCount - 1));
  }
  links[0].set_rate(kCapBytesPerSecond);
  cluster.advance_time(2s);

  const SimulatedTime start_time = cluster.get_time();
  for (std::size_t index = 0; index < kBurstClientCount; ++index) {
    SimulatedClient& client = add_client(index % kBurstMachineCount);
    client.post_task([this, &client, index] {
      for (std::size_t count = 0; count < kVolumesPerClient; ++count) {
        create_and_delete_volume(client.get_root_client(),
                                 fmt::format("burst-{}-{}", index, count));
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
  EXPECT_EQ(get_status().root().raft_term(), 1);
}

}  // namespace
}  // namespace ramvol::sim
