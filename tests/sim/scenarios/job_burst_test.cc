// More job starts than the root leader's CPU can serve. Each job has its own client of the root
// group, creates a volume, and deletes it. With RAMVOL_SIM_NODE_COUNT=1000, a burst has 40,000
// jobs.
#include <absl/strings/numbers.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <list>

#include "base/error.h"
#include "sim/runtime/log_listener.h"
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kBurstJobsPerNode = 40;

std::size_t get_burst_node_count() {
  const char* text = std::getenv("RAMVOL_SIM_NODE_COUNT");
  std::size_t node_count = 0;
  return text != nullptr && absl::SimpleAtoi(text, &node_count) ? node_count : 40;
}

class JobStarts : public RootScenario {
 public:
  explicit JobStarts(std::uint32_t feature_level = kMaxFeatureLevel,
                     std::size_t node_count = get_burst_node_count())
      : RootScenario({.node_count = node_count,
                      .segment_bytes = kGiB,
                      .feature_level = feature_level,
                      .checks_every_step = false}) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (!node.get_status(get_root_id())) {
        machines_.push_back(&cluster.add_client({.colocated_node = &node}));
      }
    }
    network.set_latency(500us);
    cluster.advance_time(2s);
  }

  // With a factor of 1, a frame and a handshake cost about as much as on a real core.
  void set_voter_cpu_costs(double factor) {
    const auto scale = [=](Duration cost) {
      return std::chrono::duration_cast<Duration>(cost * factor);
    };
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (node.get_status(get_root_id())) {
        node.cpu_costs = {.step = scale(5us),
                          .handshake = scale(400us),
                          .received_frame = scale(15us),
                          .written_connection = scale(10us)};
      }
    }
  }

  void start_jobs(std::size_t job_count) {
    for (std::size_t count = 0; count < job_count; ++count) {
      SimulatedClient& machine = *machines_[started_count % machines_.size()];
      machine.post_task([this, &machine, index = started_count++] { run_job(machine, index); });
    }
  }

  // Returns the jobs per second that have succeeded, after the first second.
  double offer_jobs(std::size_t jobs_per_second, Duration duration) {
    std::size_t first_finished_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      first_finished_count = elapsed == 1s ? finished_count : first_finished_count;
      start_jobs(jobs_per_second / 100);
      cluster.advance_time(10ms);
    }
    return static_cast<double>(finished_count - errors.size() - first_finished_count) /
           to_seconds(duration - 1s);
  }

  testing::AssertionResult wait_for_jobs() {
    if (!cluster.poll_until([&] { return finished_count == started_count; }, 120s)) {
      return testing::AssertionFailure() << started_count - finished_count << " jobs are running";
    }
    if (!errors.empty()) {
      return testing::AssertionFailure()
             << errors.size() << " jobs have failed, the first with " << errors.front();
    }
    return testing::AssertionSuccess();
  }

  Duration call_timeout = RootClientOptions{}.operation_timeout;
  std::size_t started_count = 0;
  std::size_t finished_count = 0;
  Duration longest_start{};
  std::vector<std::string> errors;

 private:
  void run_job(SimulatedClient& machine, std::size_t index) {
    RootClientOptions options = machine.get_options().root_client;
    options.operation_timeout = call_timeout;
    const auto root = roots_.emplace(roots_.end(), machine.get_runtime(), options);
    const auto finish_job = [this, &machine, root](const auto& result) {
      if (!result) {
        errors.push_back(format_error(result.error()));
      }
      ++finished_count;
      machine.post_task([this, root] { roots_.erase(root); });
    };
    root->create_volume({fmt::format("job-{}", index), {kPageSize, {}, VolumeKind::kBlock}},
                        [=, this, start_time = cluster.get_time()](const auto& route) {
                          if (!route) {
                            return finish_job(route);
                          }
                          longest_start = std::max(longest_start, cluster.get_time() - start_time);
                          root->delete_volume_by_id(route->volume_id, finish_job);
                        });
  }

  std::vector<SimulatedClient*> machines_;
  std::list<RootClient> roots_;
};

// Returns the jobs per second that a leader with a thirtieth of a core serves.
double measure_throughput(std::size_t jobs_per_second) {
  JobStarts scenario(kMinFeatureLevel);
  scenario.set_voter_cpu_costs(30);
  const double throughput = scenario.offer_jobs(jobs_per_second, 5s);
  fmt::print("offered_per_s={} served_per_s={:.0f}\n", jobs_per_second, throughput);
  EXPECT_TRUE(scenario.wait_for_jobs());
  return throughput;
}

TEST(RootOverload, KeepsItsThroughputWithGateways) {
  const double capacity = measure_throughput(300);
  ASSERT_LT(capacity, 280) << "the load does not saturate the leader";

  EXPECT_GT(measure_throughput(600), 0.9 * capacity);
}

// The burst keeps the leader saturated for longer than a call's timeout.
class SaturatedRoot : public testing::Test, protected JobStarts {
 protected:
  void start_burst() {
    set_voter_cpu_costs(15);
    start_jobs(6000);
    cluster.advance_time(4s);
    filter_control_messages(
        [this](const Host& source, const Host& destination, const control::Envelope& envelope) {
          if (&source == &leader || &destination == &leader) {
            count_envelope(envelope);
          }
          if (&destination == &leader && envelope.stream_path() == control::STREAM_RELAYED) {
            relay = &source;
          }
          return FrameAction::kDeliver;
        });
  }

  void count_envelope(const control::Envelope& envelope) {
    notice_count += envelope.has_queue_notice() ? 1 : 0;
    probe_count += envelope.request().has_probe() ? 1 : 0;
    repeated_count += envelope.stream_path() == control::STREAM_REPEATED ? 1 : 0;
  }

  void TearDown() override { network.set_frame_filter({}); }

  SimulatedNode& leader = cluster.get_leader(get_root_id());
  const Host* relay = nullptr;
  std::size_t notice_count = 0;
  std::size_t probe_count = 0;
  std::size_t repeated_count = 0;
};

TEST_F(SaturatedRoot, SendsNoNoticesAndKeepsItsRelaysThroughAStall) {
  call_timeout = 3s;
  start_burst();
  cluster.advance_time(1s);
  ASSERT_NE(relay, nullptr);

  leader.pause_host();
  cluster.advance_time(400ms);
  leader.resume_host();
  cluster.advance_time(3s);

  EXPECT_EQ(notice_count, 0);
  EXPECT_EQ(probe_count, 0);
  EXPECT_EQ(repeated_count, 0);
  EXPECT_TRUE(wait_for_jobs());
  EXPECT_GT(longest_start, call_timeout);
}

TEST_F(SaturatedRoot, FailsNoJobIfARelayIsPaused) {
  start_burst();
  cluster.advance_time(1s);
  const auto node = std::ranges::find_if(
      cluster.get_nodes(), [this](const SimulatedNode& other) { return &other == relay; });
  ASSERT_NE(node, cluster.get_nodes().end());

  node->pause_host();
  cluster.advance_time(3s);
  node->resume_host();

  EXPECT_GT(repeated_count, 0);
  EXPECT_TRUE(wait_for_jobs());
}

// The standing credit of 200 gateways is more than the leader serves within the calls' timeout.
TEST(RootOverload, DefersAttemptsThatExpireInTheLeadersQueue) {
  JobStarts scenario(kMaxFeatureLevel, /*node_count=*/200);
  const Host* leader = &scenario.cluster.get_leader(scenario.get_root_id());
  std::size_t deferral_count = 0;
  scenario.filter_control_messages([&](const Host& source, const Host&, const auto& envelope) {
    deferral_count += &source == leader && envelope.response().has_deferred() ? 1 : 0;
    return FrameAction::kDeliver;
  });
  scenario.call_timeout = 3s;
  scenario.set_voter_cpu_costs(20);

  scenario.start_jobs(1200);

  EXPECT_TRUE(scenario.wait_for_jobs());
  EXPECT_GT(deferral_count, 0);
  scenario.network.set_frame_filter({});
}

// The heartbeats alone take a third of the leader's time, and a handshake takes 12 ms.
TEST(RootOverload, GetsFewConnectionsAndKeepsServingWithAThirtiethOfACore) {
  JobStarts scenario(kMaxFeatureLevel, /*node_count=*/400);
  const Host* leader = &scenario.cluster.get_leader(scenario.get_root_id());
  std::size_t connection_count = 0;
  scenario.network.set_connect_observer([&](const Host& source, const Host& destination) {
    connection_count += &source == leader || &destination == leader ? 1 : 0;
  });
  scenario.set_voter_cpu_costs(30);

  const double throughput = scenario.offer_jobs(200, 12s);

  scenario.network.set_connect_observer({});
  EXPECT_GT(throughput, 80);
  EXPECT_LT(connection_count, 100);
  EXPECT_TRUE(scenario.wait_for_jobs());
  EXPECT_EQ(scenario.cluster.get_raft_term(scenario.get_root_id()), RaftTerm{1});
}

// A known issue, which tests/system/test_core_known_issues.py runs.
TEST(RootOverload, DISABLED_FailsNoJobInAFailoverWithAThirtiethOfACore) {
  JobStarts scenario(kMaxFeatureLevel, /*node_count=*/400);
  scenario.set_voter_cpu_costs(30);
  scenario.offer_jobs(200, 5s);

  scenario.cluster.get_leader(scenario.get_root_id()).kill_anchor();
  scenario.offer_jobs(200, 15s);

  EXPECT_TRUE(scenario.wait_for_jobs());
  EXPECT_LT(scenario.longest_start, 10s);
}

TEST(RootOverload, MakesANewLeaderSuspectNoHealthyNode) {
  JobStarts scenario(kMaxFeatureLevel, /*node_count=*/200);
  scenario.set_voter_cpu_costs(20);
  scenario.offer_jobs(300, 3s);
  SimulatedNode& leader = scenario.cluster.get_leader(scenario.get_root_id());
  std::vector<std::string> lines;
  const LogListener listener([&](std::string_view line) {
    if (line.find(" is suspect") != std::string_view::npos &&
        !line.starts_with(fmt::format("node={} ", leader.get_name()))) {
      lines.emplace_back(line);
    }
  });

  leader.kill_anchor();
  scenario.offer_jobs(300, 6s);

  EXPECT_TRUE(scenario.wait_for_jobs());
  EXPECT_THAT(lines, testing::IsEmpty());
}

enum class BurstFault : std::uint8_t { kNone, kCrashDaemon, kKillAnchor, kPauseHost };

class JobBurst : public testing::TestWithParam<BurstFault>, protected JobStarts {
 protected:
  void inject_fault() {
    if (GetParam() == BurstFault::kCrashDaemon) {
      leader.crash_daemon();
    } else if (GetParam() == BurstFault::kKillAnchor) {
      leader.kill_anchor();
    } else if (GetParam() == BurstFault::kPauseHost) {
      leader.pause_host();
    }
  }

  void check_outcome() {
    ASSERT_TRUE(wait_for_jobs());
    fmt::print("job_count={} longest_start_s={:.3f}\n", started_count, to_seconds(longest_start));
    leader.resume_host();
    EXPECT_LE(get_status().dead_node_count(), GetParam() == BurstFault::kNone ? 0 : 1);
    EXPECT_TRUE(call_root(&RootClient::list_volumes)->empty());
  }

  SimulatedNode& leader = cluster.get_leader(get_root_id());
};

// The burst takes longer than a call's timeout at every size of the fleet.
TEST_P(JobBurst, FailsNoJob) {
  const std::size_t job_count =
      std::max<std::size_t>(kBurstJobsPerNode * cluster.get_nodes().size(), 3000);
  set_voter_cpu_costs(std::max(135'000.0 / static_cast<double>(job_count), 1.0));
  start_jobs(job_count);
  cluster.advance_time(5s);

  inject_fault();

  check_outcome();
  EXPECT_GT(longest_start, RootClientOptions{}.operation_timeout);
}

TEST_P(JobBurst, OfTwoHundredJobsPerSecondStartsAtMostThreeSecondsLate) {
  set_voter_cpu_costs(1);
  offer_jobs(200, 2s);

  inject_fault();
  offer_jobs(200, 4s);

  check_outcome();
  EXPECT_LT(longest_start, 3s);
}

INSTANTIATE_TEST_SUITE_P(Faults, JobBurst,
                         testing::Values(BurstFault::kNone, BurstFault::kCrashDaemon,
                                         BurstFault::kKillAnchor, BurstFault::kPauseHost));

}  // namespace
}  // namespace ramvol::sim
