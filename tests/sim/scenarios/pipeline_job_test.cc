// What the root leader does for jobs that each clone one of a few cache keys, and publish it and an
// output. RAMVOL_SIM_NODE_COUNT=800 gives the size of a fleet.
#include <absl/strings/numbers.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <list>
#include <map>

#include "base/error.h"
#include "sim/scenarios/root_scenario.h"
#include "wire/clocked_volume_io.h"

namespace ramvol::sim {
namespace {

std::size_t get_pipeline_node_count() {
  const char* text = std::getenv("RAMVOL_SIM_NODE_COUNT");
  std::size_t node_count = 0;
  return text != nullptr && absl::SimpleAtoi(text, &node_count) ? node_count : 40;
}

class PipelineJobs : public testing::Test, protected RootScenario {
 protected:
  static constexpr std::size_t kKeyCount = 16;
  static constexpr std::size_t kMaxKeptLayerCount = 3;

  PipelineJobs()
      : RootScenario({.node_count = get_pipeline_node_count(),
                      .segment_bytes = kGiB,
                      .failure_domain_count = 20,
                      .checks_every_step = false}) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (!node.get_status(get_root_id())) {
        job_nodes.push_back(&node);
        machines_.push_back(&cluster.add_client({.colocated_node = &node}));
      }
    }
    cluster.advance_time(2s);
  }

  // Each job that ends starts the next one, until `job_count` have started.
  void run_jobs(std::size_t job_count, std::size_t concurrency) {
    max_job_count_ = started_count_ + job_count;
    for (std::size_t index = 0; index < concurrency; ++index) {
      start_next_job(index % machines_.size());
    }
    ASSERT_TRUE(cluster.poll_until(
        [&] { return finished_count_ == max_job_count_ || !errors_.empty(); }, 120s));
    ASSERT_THAT(errors_, testing::IsEmpty());
  }

  // Counts the contents of the leader's envelopes, in both directions.
  void count_leader_messages() {
    filter_control_messages(
        [this](const Host& source, const Host& destination, const control::Envelope& envelope) {
          if (&source == &leader || &destination == &leader) {
            count_envelope(envelope);
          }
          return FrameAction::kDeliver;
        });
  }

  void TearDown() override { network.set_frame_filter({}); }

  SimulatedNode& leader = cluster.get_leader(get_root_id());
  std::vector<SimulatedNode*> job_nodes;
  std::map<std::string, std::size_t> message_counts;

 private:
  struct Job {
    std::size_t machine_index = 0;
    std::string name;
    std::string key;
    std::optional<RootClient> root;
    std::vector<VolumeRoute> routes;  // Of the output and the clone.
    std::size_t sealed_count = 0;
  };

  using JobHandle = std::list<Job>::iterator;

  void count_envelope(const control::Envelope& envelope) {
    ++message_counts["envelopes"];
    const control::NodeCommand& command = envelope.command();
    message_counts["requests"] += envelope.has_request() ? 1 : 0;
    message_counts["report_envelopes"] += envelope.has_report() ? 1 : 0;
    message_counts["replica_reports"] += envelope.report().replicas_size();
    message_counts["creations"] += command.has_create_replica() ? 1 : 0;
    message_counts["refreshes"] += command.has_refresh() ? 1 : 0;
    message_counts["updates"] += command.has_update_replica() ? 1 : 0;
    message_counts["deletions"] += command.has_delete_replica() ? 1 : 0;
  }

  template <typename Step>
  auto make_step(const Step& step) {
    return [this, step](const auto& result) {
      if (result) {
        step(result);
      } else {
        errors_.push_back(format_error(result.error()));
      }
    };
  }

  void start_next_job(std::size_t machine_index) {
    if (started_count_ == max_job_count_) {
      return;
    }
    SimulatedClient& machine = *machines_[machine_index];
    const auto job = jobs_.emplace(jobs_.end());
    job->machine_index = machine_index;
    job->name = fmt::format("output-{}", started_count_);
    // Every second job has the first key, every fourth the second, and so on.
    job->key = fmt::format("deps/{}", std::countr_one(started_count_++) % kKeyCount);
    machine.post_task([this, &machine, job] {
      job->root.emplace(machine.get_runtime(), machine.get_options().root_client);
      create_output(job);
    });
  }

  void create_output(JobHandle job) {
    job->root->create_output({.name = job->name,
                              .parameters = {.size_bytes = kMiB, .ttl = 1min},
                              .near_addresses = {job_nodes[job->machine_index]->get_address()}},
                             make_step([=, this](const auto& route) {
                               job->routes.push_back(*route);
                               clone_cache(job);
                             }));
  }

  void clone_cache(JobHandle job) {
    job->root->clone_cache({.keys = {job->key},
                            .default_size_bytes = kMiB,
                            .ttl = 1min,
                            .near_addresses = {job_nodes[job->machine_index]->get_address()}},
                           make_step([=, this](const auto& clone) {
                             job->routes.push_back(clone->route);
                             seal_volume(job, job->routes[0]);
                             seal_volume(job, job->routes[1]);
                           }));
  }

  void seal_volume(JobHandle job, const VolumeRoute& route) {
    const ReleaseAction action = route.layers.size() > kMaxKeptLayerCount
                                     ? ReleaseAction::kSealWithoutLayers
                                     : ReleaseAction::kSeal;
    machines_[job->machine_index]->get_data_client().attach(
        {.route = route, .is_writer = true}, make_step([=, this](const auto& writer) {
          dynamic_cast<ClockedVolumeIo&>(**writer).release_with_action(
              action, make_step([this, job, writer](const auto&) {
                if (++job->sealed_count == job->routes.size()) {
                  publish_volumes(job);
                }
              }));
        }));
  }

  void publish_volumes(JobHandle job) {
    job->root->publish_output(
        job->name, job->routes[0].volume_id, 0s, make_step([=, this](const auto&) {
          job->root->publish_cache(job->key, job->routes[1].volume_id, 1h,
                                   make_step([=, this](const auto&) { finish_job(job); }));
        }));
  }

  void finish_job(JobHandle job) {
    ++finished_count_;
    start_next_job(job->machine_index);
    machines_[job->machine_index]->post_task([this, job] { jobs_.erase(job); });
  }

  std::vector<SimulatedClient*> machines_;
  std::list<Job> jobs_;
  std::size_t max_job_count_ = 0;
  std::size_t started_count_ = 0;
  std::size_t finished_count_ = 0;
  std::vector<std::string> errors_;
};

// Each volume needs a creation on three nodes, at most one question for its seal, and updates for
// its publication and the end of its key.
TEST_F(PipelineJobs, CostABusyLeaderFewCommands) {
  const std::size_t concurrency = 5 * job_nodes.size();
  const std::size_t job_count = 3 * concurrency;
  run_jobs(concurrency, concurrency);
  count_leader_messages();

  run_jobs(job_count, concurrency);
  cluster.advance_time(2s);

  for (const auto& [name, count] : message_counts) {
    fmt::print("{}_per_job={:.1f}\n", name,
               static_cast<double>(count) / static_cast<double>(job_count));
  }
  EXPECT_EQ(message_counts["creations"], 6 * job_count);
  EXPECT_LE(message_counts["refreshes"], 2 * job_count);
  EXPECT_LE(message_counts["updates"], 9 * job_count);
}

TEST_F(RootTest, DeletionsThatWaitForSlowNodesLeaveTheWindow) {
  constexpr std::size_t kDeletionCount = ControlTuning::kMinVolumeRequestWindow + 8;
  std::vector<VolumeId> volume_ids;
  volume_ids.reserve(kDeletionCount);
  for (std::size_t index = 0; index < kDeletionCount; ++index) {
    volume_ids.push_back(
        create_volume(fmt::format("volume-{}", index), kPageSize).value().volume_id);
  }
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.command().has_delete_replica() ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  SimulatedClient& client =
      cluster.add_client({.colocated_node = &cluster.get_leader(get_root_id())});
  std::vector<PendingResult<void>> deletions;
  deletions.reserve(kDeletionCount);
  for (const VolumeId volume_id : volume_ids) {
    deletions.push_back(client.call_root(&RootClient::delete_volume_by_id, volume_id));
  }
  const auto creation =
      client.call_root(&RootClient::create_volume, CreateVolumeOptions{"job", {kMiB}});

  EXPECT_OK(creation.wait_for_result());

  cluster.advance_time(2 * RootClientOptions{}.operation_timeout);
  EXPECT_TRUE(std::ranges::none_of(deletions, &PendingResult<void>::is_ready));
  network.set_frame_filter({});
}

}  // namespace
}  // namespace ramvol::sim
