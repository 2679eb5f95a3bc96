// The scenarios of ramvol-fleet-sim on a small fleet. Each checks its own counts.
#include <gmock/gmock.h>

#include "sim/fleet/fleet_scenarios.h"

namespace ramvol::sim {
namespace {

using Figures = std::map<std::string, double>;

constexpr FleetOptions kSmallFleet{.node_count = 30,
                                   .rack_count = 15,
                                   .volume_count = 100,
                                   .volume_bytes = 16 * kMiB,
                                   .fill_share = 0.7,
                                   .link_fault_duration = 8s};

Figures run_scenario(const std::string& name, const FleetOptions& options = kSmallFleet) {
  const FleetReport report = run_fleet_scenario(name, options);
  EXPECT_THAT(report.failures, testing::IsEmpty());
  return report.figures;
}

TEST(Fleet, UpgradesEveryDaemonUnderLoad) {
  EXPECT_GT(run_scenario("upgrade-1min").at("affected_operation_count"), 1000);
}

TEST(Fleet, SpreadsTheReadsOfOneSealedVolumeOverItsNodes) {
  FleetOptions options = kSmallFleet;
  options.hot_volume_bytes = 256 * kMiB;
  options.control_tuning.cell_size = 10;
  EXPECT_EQ(run_scenario("hot-volume", options).at("hot_sending_node_count"), options.node_count);
}

TEST(Fleet, ReplacesAPausedRootLeader) {
  EXPECT_GE(run_scenario("pause-root").at("root_election_count"), 1);
}

TEST(Fleet, CompletesABurstOfCreationsAcrossAPauseOfTheRootLeader) {
  const Figures figures = run_scenario("burst-pause-root");
  EXPECT_GT(figures.at("burst_open_count_at_failure"), 100);
  EXPECT_EQ(figures.at("burst_created_count"), 900);
}

TEST(Fleet, ServesEveryVolumeAcrossACutPair) {
  EXPECT_GT(run_scenario("cut-pair").at("affected_operation_count"), 100);
}

TEST(Fleet, KeepsItsAttachmentsWhileFivePercentOfTheDaemonsPause) {
  EXPECT_GT(run_scenario("pause-5-percent").at("affected_election_count"), 0);
}

TEST(Fleet, RefusesTheStaleWritesOfAWriterThatPausedWithItsDaemon) {
  const Figures figures = run_scenario("pause-both");
  EXPECT_GE(figures.at("takeover_count"), 3);
  EXPECT_EQ(figures.at("stale_write_refused_count"), figures.at("takeover_count"));
}

FleetReport lose_rack_of_full_fleet(std::size_t volume_count, std::uint64_t seed,
                                    std::size_t max_set_up_retry_count = 0) {
  FleetOptions options = kSmallFleet;
  options.max_set_up_retry_count = max_set_up_retry_count;
  options.seed = seed;
  options.rack_count = 20;
  options.node_count = 40;
  options.volume_count = volume_count;
  options.fill_share = 0.85;
  return run_fleet_scenario("lose-rack", options);
}

void check_rebuild_of_rack(const FleetReport& report) {
  EXPECT_THAT(report.failures, testing::IsEmpty());
  const Figures& figures = report.figures;
  EXPECT_EQ(figures.at("affected_rebuild_count"), figures.at("affected_volume_count"));
  const double volume_gb = static_cast<double>(kSmallFleet.volume_bytes) / 1e9;
  EXPECT_NEAR(figures.at("rebuild_gb") / figures.at("affected_rebuild_count"), volume_gb,
              volume_gb / 50);
}

// A node then has one replica slot left below 90%.
TEST(Fleet, RebuildsARackAtEightyFivePercentAndSendsEachByteOnce) {
  check_rebuild_of_rack(lose_rack_of_full_fleet(440, kSmallFleet.seed));
}

// These volumes need every slot below 90%. For a few seeds the last slots are in fewer than three
// failure domains, so a creation is rightly refused, and the last volumes are placed again.
TEST(Fleet, RebuildsARackIntoTheLastReplicaSlots) {
  for (const std::uint64_t seed : {1, 2, 3, 4}) {
    check_rebuild_of_rack(lose_rack_of_full_fleet(400, seed, /*max_set_up_retry_count=*/3));
  }
}

TEST(Fleet, SpreadsTheRebuildOfANodeOverTheSurvivors) {
  const Figures figures = run_scenario(
      "lose-node",
      {.node_count = 12, .volume_count = 132, .volume_bytes = 1 * kGiB, .fill_share = 0.7});
  const double mean_gb = figures.at("rebuild_gb") / 11;
  EXPECT_LE(figures.at("rebuild_busiest_source_gb"), 1.4 * mean_gb);
  EXPECT_LE(figures.at("rebuild_busiest_target_gb"), 1.4 * mean_gb);
}

TEST(Fleet, HasTheSameLoadPerNodeAtThreeTimesTheSize) {
  FleetOptions options = kSmallFleet;
  options.control_tuning.cell_size = 10;
  const Figures small = run_scenario("steady", options);
  options.node_count *= 3;
  options.volume_count *= 3;
  const Figures large = run_scenario("steady", options);
  for (const char* name : {"sent_frames_per_node_second", "root_received_frames_per_node_second",
                           "root_log_entries_per_node_second"}) {
    EXPECT_LE(large.at(name), small.at(name) * 1.25) << name;
  }
}

}  // namespace
}  // namespace ramvol::sim
