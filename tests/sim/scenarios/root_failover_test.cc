// The root leader fails while jobs start and end. No request fails, and no node is declared dead.
#include <deque>

#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

constexpr Duration kJobInterval = 5ms;  // 200 creations and deletions per second.
constexpr Duration kMaxCreationDelay = 3s;

enum class LeaderFault : std::uint8_t { kCrashDaemon, kKillAnchor, kPauseHost };

class RootFailover : public testing::TestWithParam<LeaderFault>, public RootScenario {
 protected:
  RootFailover() : RootScenario({.node_count = 12, .segment_bytes = 128 * kMiB}) {
    while (clients_.size() < 4) {
      clients_.push_back(&cluster.add_client());
    }
  }

  // Each job creates a volume, and deletes it at once.
  void run_jobs(Duration duration, std::size_t jobs_per_interval = 1) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kJobInterval) {
      for (std::size_t count = 0; count < jobs_per_interval; ++count) {
        SimulatedClient& client = *clients_[job_count_ % clients_.size()];
        const CreateVolumeOptions options{fmt::format("job-{}", job_count_++),
                                          {.size_bytes = kPageSize, .kind = VolumeKind::kBlock}};
        creations_.push_back(
            {&client, cluster.get_time(), client.call_root(&RootClient::create_volume, options)});
      }
      cluster.advance_time(kJobInterval);
      std::erase_if(creations_, [this](const Creation& creation) { return finish_job(creation); });
    }
  }

  void inject_fault() {
    SimulatedNode& leader = cluster.get_leader(get_root_id());
    if (GetParam() == LeaderFault::kCrashDaemon) {
      leader.crash_daemon();
    } else if (GetParam() == LeaderFault::kKillAnchor) {
      leader.kill_anchor();
    } else {
      leader.pause_host();
      paused_node_ = &leader;
    }
  }

  void check_outcome() {
    run_jobs(10s, /*jobs_per_interval=*/0);
    EXPECT_TRUE(creations_.empty());
    for (const PendingResult<void>& deletion : deletions_) {
      ASSERT_OK(deletion.wait_for_result());
    }
    EXPECT_EQ(get_status().up_node_count(), GetParam() == LeaderFault::kCrashDaemon ? 12 : 11);
    if (paused_node_ != nullptr) {
      paused_node_->resume_host();
    }
    EXPECT_TRUE(call_root(&RootClient::list_volumes)->empty());
  }

  Duration longest_creation{};

 private:
  struct Creation {
    SimulatedClient* client;
    SimulatedTime start_time;
    PendingResult<VolumeRoute> route;
  };

  bool finish_job(const Creation& creation) {
    if (!creation.route.is_ready()) {
      return false;
    }
    longest_creation = std::max(longest_creation, cluster.get_time() - creation.start_time);
    const Result<VolumeRoute> route = creation.route.wait_for_result();
    EXPECT_OK(route);
    if (route) {
      EXPECT_TRUE(route->is_created);  // Also if the request was repeated.
      deletions_.push_back(creation.client->call_root(&RootClient::delete_volume, route->name));
    }
    return true;
  }

  std::vector<SimulatedClient*> clients_;
  std::deque<Creation> creations_;
  std::vector<PendingResult<void>> deletions_;
  std::size_t job_count_ = 0;
  SimulatedNode* paused_node_ = nullptr;
};

TEST_P(RootFailover, DelaysAJobByAtMostThreeSeconds) {
  run_jobs(500ms);
  inject_fault();
  run_jobs(4s);
  check_outcome();
  EXPECT_LT(longest_creation, kMaxCreationDelay);
}

TEST_P(RootFailover, FailsNoRequestOfABurst) {
  run_jobs(kJobInterval, /*jobs_per_interval=*/1000);
  inject_fault();
  check_outcome();
}

INSTANTIATE_TEST_SUITE_P(Faults, RootFailover,
                         testing::Values(LeaderFault::kCrashDaemon, LeaderFault::kKillAnchor,
                                         LeaderFault::kPauseHost));

}  // namespace
}  // namespace ramvol::sim
