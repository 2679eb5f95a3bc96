// What a tenant that floods the root's queue or a link leaves to another tenant.
#include <deque>

#include "sim/check/payload_pool.h"
#include "sim/cluster/handovers.h"
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {
namespace {

class RootQueueFairness : public testing::Test, protected TenantScenario {
 protected:
  RootQueueFairness() : TenantScenario({.node_count = 5, .checks_every_step = false}) {}

  // Keeps one request open, and adds its answers to `answer_count`.
  void inspect_repeatedly(SimulatedClient& client, std::size_t& answer_count) {
    client.get_root_client().get_volume_info("volume",
                                             [this, &client, &answer_count](const auto& result) {
                                               answer_count += result ? 1 : 0;
                                               inspect_repeatedly(client, answer_count);
                                             });
  }

  void start_requests(const std::string& tenant_name, std::size_t connection_count,
                      std::size_t requests_per_connection, std::size_t& answer_count) {
    ASSERT_OK(create_as(create_tenant(tenant_name), {"volume", {kMiB}}));
    for (std::size_t count = 0; count < connection_count; ++count) {
      SimulatedClient& client = *add_token_holder(tenant_name).client;
      client.post_task([=, this, &client, &answer_count] {
        for (std::size_t index = 0; index < requests_per_connection; ++index) {
          inspect_repeatedly(client, answer_count);
        }
      });
    }
  }

  std::size_t flood_answer_count = 0;
  std::size_t other_answer_count = 0;
};

TEST_F(RootQueueFairness, GivesATenantWithOneConnectionAsMuchAsOneWithMany) {
  network.set_latency(40ms);
  start_requests("flood", 30, 100, flood_answer_count);
  start_requests("other", 1, 1000, other_answer_count);
  cluster.advance_time(2s);

  flood_answer_count = other_answer_count = 0;
  cluster.advance_time(2s);

  EXPECT_GT(other_answer_count, flood_answer_count * 8 / 10);
  EXPECT_GT(flood_answer_count, other_answer_count * 8 / 10);
}

TEST_F(RootQueueFairness, LimitsATenantsRateOnlyWhileAnotherUsesTheCluster) {
  constexpr std::size_t kMaxCount = ControlTuning::kMinTenantRequestsPerSecond / 4;
  const auto count_answers = [&] {
    flood_answer_count = 0;
    cluster.advance_time(250ms);
    return flood_answer_count;
  };
  ASSERT_OK(call_root(&RootClient::create_tenant, "idle", std::nullopt));
  start_requests("flood", 1, 16, flood_answer_count);
  EXPECT_GT(count_answers(), 2 * kMaxCount);

  ASSERT_OK(create_as(add_token_holder("idle"), {"volume", {kMiB}}));

  EXPECT_LT(count_answers(), kMaxCount * 11 / 10);
}

TEST_F(RootQueueFairness, RefusesOnlyTheTenantWhoseQueueIsFull) {
  const Caller flood = create_tenant("flood");
  const Caller other = create_tenant("other");
  ASSERT_OK(create_as(flood, {"volume", {kMiB}}));
  network.set_latency(40ms);
  const auto measure_creation = [&](const std::string& name) {
    EXPECT_OK(other.call_root(&RootClient::list_tenants));
    const SimulatedTime start_time = cluster.get_time();
    EXPECT_OK(create_as(other, {name, {kMiB}}));
    return cluster.get_time() - start_time;
  };
  const Duration idle_duration = measure_creation("first");
  std::size_t refusal_count = 0;
  flood.client->post_task([&] {
    for (std::size_t index = 0; index < 2 * ControlTuning::kMaxWaitingRequestsPerTenant; ++index) {
      flood.client->get_root_client().get_volume_info(
          "volume", [&](const auto& result) { refusal_count += result ? 0 : 1; });
    }
  });

  EXPECT_LT(measure_creation("second"), 2 * idle_duration);
  EXPECT_GT(refusal_count, ControlTuning::kMaxWaitingRequestsPerTenant / 2);
}

// Node 0 leads every volume. The parameter is the direction of its link that is the bottleneck: the
// downlink carries the clients' writes, and the uplink the entries for the followers.
class LinkFairness : public testing::TestWithParam<LinkQueue MachineLink::*> {
 protected:
  static constexpr std::size_t kWriteBytes = 128 * kKiB;

  void start_writer(const std::string& tenant_name, std::uint64_t& written_bytes) {
    const Caller holder = scenario.add_token_holder(tenant_name);
    const CreateVolumeOptions options{fmt::format("volume{}", writers.size()),
                                      {.size_bytes = kWriteBytes, .kind = VolumeKind::kBlock},
                                      "node-0"};
    const VolumeId volume_id = scenario.create_as(holder, options).value().volume_id;
    // The node sees the connection's tenant, and the attach needs no key.
    Principal principal = Principal::make_volume_holder(volume_id);
    principal.claims.tenant_id = holder.client->get_options().principal.claims.tenant_id;
    const Attachment& writer = writers.emplace_back(
        scenario.cluster
            .attach_writer(volume_id, {}, {.principal = principal, .max_operation_duration = 120s})
            .value());
    writer.get_client().machine_link = &links.emplace_back();
    for (int count = 0; count < 8; ++count) {
      writer.get_client().post_task([&] { write_repeatedly(writer, written_bytes); }, 1s);
    }
  }

  void write_repeatedly(const Attachment& writer, std::uint64_t& written_bytes) {
    WriteBatch batch;
    batch.add_borrowed_write(0, 0, draw_payload(random, kWriteBytes));
    writer.get_volume_io()->write_async(std::move(batch), [&](const auto& result) {
      ASSERT_OK(result);
      written_bytes += kWriteBytes;
      write_repeatedly(writer, written_bytes);
    });
  }

  // 15 volumes of one tenant and one volume of another share the link.
  void measure_shares() {
    scenario.create_tenant("flood");
    scenario.create_tenant("other");
    for (SimulatedNode& node : scenario.cluster.get_nodes()) {
      node.machine_link = &links.emplace_back();
    }
    for (int count = 0; count < 15; ++count) {
      start_writer("flood", flood_bytes);
    }
    start_writer("other", other_bytes);
    report_followers_as_slow(scenario.network);
    (links.front().*GetParam()).bytes_per_second = 200e6 / 8;
    scenario.cluster.advance_time(6s);

    flood_bytes = other_bytes = 0;
    scenario.cluster.advance_time(6s);

    fmt::print("flood_bytes={} other_bytes={}\n", flood_bytes, other_bytes);
  }

  std::deque<MachineLink> links;
  std::uint64_t flood_bytes = 0;
  std::uint64_t other_bytes = 0;
  TenantScenario scenario{{.node_count = 3, .segment_bytes = kGiB, .checks_every_step = false}};
  Random random{1};
  std::deque<Attachment> writers;
};

// Turns by volume would give the other tenant a sixteenth. It does not get half, because one volume
// commits through one connection (journal/design/tenant-fairness.md).
TEST_P(LinkFairness, GivesATenantWithOneVolumeMoreThanThatVolumesShare) {
  measure_shares();

  EXPECT_GT(other_bytes, (flood_bytes + other_bytes) / 8);
  EXPECT_GT(flood_bytes, (flood_bytes + other_bytes) / 3);
}

TEST_P(LinkFairness, DISABLED_GivesEachTenantTwoFifths) {
  measure_shares();

  EXPECT_GT(std::min(flood_bytes, other_bytes), (flood_bytes + other_bytes) * 2 / 5);
}

// The link's own limit tolerates a queue of 25 ms, in which the other tenant's writes would wait.
TEST_F(LinkFairness, KeepsAFloodsQueueShortOnAFastLink) {
  scenario.create_tenant("flood");
  const Caller other = scenario.create_tenant("other");
  const VolumeId volume_id =
      scenario
          .create_as(other,
                     {"small", {.size_bytes = kPageSize, .kind = VolumeKind::kBlock}, "node-0"})
          .value()
          .volume_id;
  const Attachment writer = scenario.cluster.attach_writer(volume_id).value();
  for (SimulatedNode& node : scenario.cluster.get_nodes()) {
    node.machine_link = &links.emplace_back();
  }
  constexpr double kLinkBytesPerSecond = 4e9 / 8;
  links.front().uplink.bytes_per_second = kLinkBytesPerSecond;
  for (int count = 0; count < 15; ++count) {
    start_writer("flood", flood_bytes);
  }
  scenario.cluster.advance_time(1200ms);

  flood_bytes = 0;
  const SimulatedTime start_time = scenario.cluster.get_time();
  constexpr int kWriteCount = 40;
  for (int count = 0; count < kWriteCount; ++count) {
    ASSERT_OK(writer.write_bytes(0, "small"));
  }

  const Duration duration = scenario.cluster.get_time() - start_time;
  fmt::print("write_ms={} flood_bytes={}\n", 1e3 * to_seconds(duration) / kWriteCount, flood_bytes);
  EXPECT_LT(duration / kWriteCount, 8ms);
  EXPECT_GT(static_cast<double>(flood_bytes), 0.4 * kLinkBytesPerSecond * to_seconds(duration));
}

INSTANTIATE_TEST_SUITE_P(Directions, LinkFairness,
                         testing::Values(&MachineLink::downlink, &MachineLink::uplink));

}  // namespace
}  // namespace ramvol::sim
