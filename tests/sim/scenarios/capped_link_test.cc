// R7 at a small scale: one machine's link is capped to a quarter of what its load needs. That
// causes no election by timeout, expiry or error, the link stays used, and other volumes keep their
// latency.
#include <fmt/ranges.h>

#include <deque>

#include "sim/check/payload_pool.h"
#include "sim/cluster/handovers.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kMachineCount = 5;
constexpr std::size_t kNodesPerMachine = 6;
constexpr std::size_t kCappedVolumeCount = 72;
constexpr std::size_t kOtherVolumeCount = 24;
constexpr std::uint64_t kMaxOperationBytes = 512 * kKiB;
constexpr Duration kMeanOperationInterval = 500ms;  // Of one volume.
constexpr int kMaxOpenOperations = 3;               // Of one volume.
constexpr Duration kCapDuration = 16s;

// What the capped machine holds of the volumes that use it.
enum class CappedRole : std::uint8_t { kLeaders, kFollowers, kWriters, kReaders, kAll };

struct CappedLinkParameters {
  CappedRole role;
  bool restarts_daemons;
};

class CappedLink : public testing::TestWithParam<CappedLinkParameters> {
 protected:
  struct Job {
    VolumeId volume_id;
    Attachment writer;
    bool is_capped;
    bool has_capped_leader;
    bool is_reading;
    std::uint64_t max_operation_bytes;
    int open_count = 0;
  };

  CappedLink() {
    for (std::size_t index = 0; index < cluster.get_nodes().size(); ++index) {
      cluster.get_node(index).machine_link = &links[index / kNodesPerMachine];
    }
    for (std::size_t index = 0; index < kCappedVolumeCount + kOtherVolumeCount; ++index) {
      const CappedRole role = GetParam().role == CappedRole::kAll
                                  ? static_cast<CappedRole>(index % 4)
                                  : GetParam().role;
      add_job(index < kCappedVolumeCount ? std::optional(role) : std::nullopt);
    }
    // A few volumes with small writes have their leader there, so a lost heartbeat has an effect.
    for (std::size_t index = 0; index < kNodesPerMachine * 2; ++index) {
      add_job(CappedRole::kLeaders, kPageSize);
    }
    for (Job& job : jobs) {
      schedule_operation(job);
    }
  }

  // Machine 0 is the capped one. Each job is a client process of its own.
  void add_job(std::optional<CappedRole> role,
               std::uint64_t max_operation_bytes = kMaxOperationBytes) {
    const std::size_t rotation = random.draw_index(kMachineCount - 1);
    std::array<std::size_t, 4> machines{};  // Of the leader, the two followers and the client.
    for (std::size_t index = 0; index < machines.size(); ++index) {
      machines[index] = 1 + (rotation + index) % (kMachineCount - 1);
    }
    if (role == CappedRole::kLeaders) {
      machines[0] = 0;
    } else if (role == CappedRole::kFollowers) {
      machines[1] = 0;
    } else if (role) {
      machines[3] = 0;
    }
    if (role != CappedRole::kWriters && role != CappedRole::kReaders && random.draw_boolean(0.5)) {
      machines[3] = machines[0];
    }
    VolumeOptions options{.size_bytes = kMaxOperationBytes, .kind = VolumeKind::kBlock};
    for (std::size_t index = 0; index < options.node_indexes.size(); ++index) {
      options.node_indexes[index] =
          machines[index] * kNodesPerMachine + random.draw_index(kNodesPerMachine);
    }
    const VolumeId volume_id = cluster.create_volume(options).value();
    SimulatedClient& client = cluster.add_client(
        {.data_client = {.read_cache_bytes = 0}, .max_operation_duration = 2 * kCapDuration});
    client.machine_link = &links[machines[3]];
    jobs.push_back({volume_id, client.start_attach(volume_id, true).wait_for_result().value(),
                    role.has_value(), machines[0] == 0, role == CappedRole::kReaders,
                    max_operation_bytes});
  }

  // An open loop, with a limit on the open operations.
  void schedule_operation(Job& job) {
    const Duration delay(random.draw_index(2 * kMeanOperationInterval.count()));
    job.writer.get_client().post_task(
        [this, &job] {
          if (job.open_count < kMaxOpenOperations) {
            start_operation(job);
          }
          schedule_operation(job);
        },
        delay);
  }

  void start_operation(Job& job) {
    const auto complete = [this, &job, start_time = cluster.get_time()](const auto& result) {
      --job.open_count;
      if (!result) {
        ++error_counts[std::string(get_error_name(result.error().code))];
      } else if (!job.is_capped) {
        other_latencies.push_back(cluster.get_time() - start_time);
      }
    };
    ++job.open_count;
    const std::uint64_t length = random.draw_log_uniform(kPageSize, job.max_operation_bytes);
    if (job.is_reading) {
      job.writer.get_volume_io()->read_async({.extents = {{.length = length}}}, complete);
    } else {
      WriteBatch batch;
      batch.add_borrowed_write(0, 0, draw_payload(random, length));
      job.writer.get_volume_io()->write_async(std::move(batch), complete);
    }
  }

  struct Measurement {
    double bytes_per_second;  // In the busier direction of the capped machine's link.
    Duration other_p99;
  };

  // With restarts, every daemon restarts once, as in a rolling upgrade.
  Measurement run_load(Duration duration) {
    links[0].uplink.carried_bytes = links[0].downlink.carried_bytes = 0;
    other_latencies.clear();
    const std::size_t node_count = cluster.get_nodes().size();
    for (std::size_t index = 0; index < node_count; ++index) {
      cluster.advance_time(duration / node_count);
      if (GetParam().restarts_daemons) {
        cluster.get_node(index % kMachineCount * kNodesPerMachine + index / kMachineCount)
            .crash_daemon();
      }
    }
    std::ranges::sort(other_latencies);
    return {static_cast<double>(
                std::max(links[0].uplink.carried_bytes, links[0].downlink.carried_bytes)) /
                to_seconds(duration),
            other_latencies.at(other_latencies.size() * 99 / 100)};
  }

  // Each volume that the capped machine leads may be handed over once, which takes up to two terms.
  [[nodiscard]] std::uint64_t count_elections() {
    std::uint64_t election_count = 0;
    for (const Job& job : jobs) {
      const std::uint64_t term_count = get_value(cluster.get_raft_term(job.volume_id)) - 1;
      election_count +=
          term_count - (job.has_capped_leader
                            ? std::min({handovers.get_count(job.volume_id), 2UL, term_count})
                            : 0);
    }
    return election_count;
  }

  const std::uint64_t seed = 1 + GTEST_FLAG_GET(random_seed);  // --gtest_random_seed=N varies it.
  std::array<MachineLink, kMachineCount> links;
  SimulatedCluster cluster{{.seed = seed,
                            .node_count = kMachineCount * kNodesPerMachine,
                            .segment_bytes = 1 * kGiB,
                            .network = {.min_latency = 500us, .max_latency = 700us},
                            .checks_every_step = false}};
  HandoverCounter handovers;
  Random random{seed};
  std::deque<Job> jobs;
  std::map<std::string, int> error_counts;
  std::vector<Duration> other_latencies;
};

TEST_P(CappedLink, CausesNoElectionExpiryOrError) {
  cluster.advance_time(1s);
  const Measurement uncapped = run_load(6s);
  const double cap = uncapped.bytes_per_second / 4;
  links[0].set_rate(cap);
  const Measurement capped = run_load(kCapDuration);
  const std::uint64_t dropped_count =
      links[0].uplink.dropped_count + links[0].downlink.dropped_count;
  links[0].set_rate(LinkQueue().bytes_per_second);
  cluster.advance_time(1s);

  fmt::print(
      "cap_mb_s={:.1f} utilization={:.2f} dropped_count={} election_count={} errors={} "
      "other_p99_ms={:.1f}->{:.1f}\n",
      cap / 1e6, capped.bytes_per_second / cap, dropped_count, count_elections(), error_counts,
      1e3 * to_seconds(uncapped.other_p99), 1e3 * to_seconds(capped.other_p99));
  EXPECT_EQ(count_elections(), 0);
  EXPECT_TRUE(error_counts.empty());
  EXPECT_GE(capped.bytes_per_second, 0.8 * cap);
  EXPECT_LE(capped.other_p99, 2 * uncapped.other_p99);
}

INSTANTIATE_TEST_SUITE_P(Roles, CappedLink,
                         testing::Values(CappedLinkParameters{CappedRole::kLeaders, true},
                                         CappedLinkParameters{CappedRole::kFollowers, true},
                                         CappedLinkParameters{CappedRole::kWriters, false},
                                         CappedLinkParameters{CappedRole::kReaders, false},
                                         CappedLinkParameters{CappedRole::kAll, false},
                                         CappedLinkParameters{CappedRole::kAll, true}));

// The parameter is the feature level.
class MinimalBudget : public testing::TestWithParam<std::uint32_t> {};

// Losses have left the nodes their minimum, at which the write would outlast the attachment.
TEST_P(MinimalBudget, CommitsALargeWriteBeforeALoggedRenewalIsLate) {
  const std::uint64_t budget_bytes = FlowTuning().min_budget_bytes;
  GroupScenario scenario({.tuning = {.flow = {.initial_budget_bytes = budget_bytes,
                                              .max_budget_bytes = budget_bytes,
                                              .max_floor_bytes = budget_bytes}},
                          .feature_level = GetParam(),
                          .network = {.min_latency = 80ms, .max_latency = 80ms}});
  SimulatedCluster& cluster = scenario.cluster;
  const Attachment writer =
      cluster
          .attach_writer(cluster.create_volume().value(), {}, {.colocated_node = &scenario.node_a})
          .value();

  EXPECT_OK(writer.write_bytes(0, std::string(1 * kMiB, 'x')));
  EXPECT_OK(writer.write_bytes(0, "next"));
}

INSTANTIATE_TEST_SUITE_P(LoggedRenewals, MinimalBudget,
                         testing::Values(kRenewalRoundFeatureLevel - 1));
INSTANTIATE_TEST_SUITE_P(RenewalRounds, MinimalBudget, testing::Values(kMaxFeatureLevel));

// Only the warning of another leader gets through.
// The parameter is whether the warning reaches the group's followers only through other nodes.
class LossWarning : public testing::TestWithParam<bool>, protected GroupScenario {
 protected:
  LossWarning() : GroupScenario({.node_count = 6}) {}
};

INSTANTIATE_TEST_SUITE_P(IsForwarded, LossWarning, testing::Bool());

TEST_P(LossWarning, MakesFollowersWaitLongerForAnotherSilentLeader) {
  const SimulatedNode& other_leader = cluster.get_node(3);
  if (GetParam()) {
    ASSERT_OK(cluster.create_volume({.node_indexes = {3, 4, 5}}));
    ASSERT_OK(cluster.create_volume({.node_indexes = {4, 1, 2}}));
  } else {
    ASSERT_OK(cluster.create_volume({.node_indexes = {3, 1, 2}}));
  }
  cluster.advance_time(500ms);
  network.set_packet_editor([&](const Host& source, const Host&, Packet& packet) {
    if (&source == &other_leader && packet.frame_type == FrameType::kRaftMessage) {
      auto message = load_record<RaftMessage>(packet.get_frame().body);
      message.flags |= message.type == RaftMessageType::kAppend ? RaftMessage::kIsLossy : 0;
      std::memcpy(packet.content.data(), &message, sizeof(message));
    }
  });
  cluster.advance_time(500ms);
  ASSERT_OK(writer.write_bytes(0, "data"));

  filter_frames(FrameAction::kDrop, [&](const Host& source, const Host&, const Frame& frame) {
    return &source == &node_a && frame.type == FrameType::kRaftMessage;
  });
  cluster.advance_time(1600ms);

  EXPECT_EQ(get_value(cluster.get_raft_term(volume_id)), 1);
  EXPECT_TRUE(
      cluster.wait_until([&] { return get_value(cluster.get_raft_term(volume_id)) > 1; }, 1500ms));
  clear_frame_filter();
  network.set_packet_editor({});
}

// A job's own download keeps the buffer of the leader's link nearly full, without any loss.
TEST(ForeignTraffic, DoesNotStarveALeader) {
  std::array<MachineLink, 3> links;
  SimulatedCluster cluster({.segment_bytes = 256 * kMiB});
  for (std::size_t index = 0; index < links.size(); ++index) {
    cluster.get_node(index).machine_link = &links[index];
  }
  const Attachment writer = cluster.attach_writer(cluster.create_volume().value()).value();
  LinkQueue& downlink = links[0].downlink;
  std::function<void()> fill_buffer = [&] {
    const Duration free_time = 40ms - downlink.get_delay(cluster.get_time());
    downlink.add_packet(
        cluster.get_time(),
        static_cast<std::size_t>(std::max(to_seconds(free_time), 0.0) * downlink.bytes_per_second));
    cluster.get_scheduler().schedule_after(1ms, fill_buffer);
  };
  fill_buffer();

  for (int count = 0; count < 8; ++count) {
    ASSERT_OK(writer.start_write(0, std::string(1 * kMiB, 'x')).wait_for_result(2s));
  }
}

}  // namespace
}  // namespace ramvol::sim
