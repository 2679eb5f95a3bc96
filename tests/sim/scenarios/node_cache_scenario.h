// The fixture of the node cache's scenarios: twelve nodes in three cells, and a sealed volume of
// the tenant `red` with one large file and many small ones.
#pragma once

#include <deque>
#include <set>

#include "node_cache/node_cache.h"
#include "sim/cluster/sealed_data.h"
#include "sim/scenarios/tenant_scenario.h"

namespace ramvol::sim {

// A slab whose bytes a test can change, as a memory error or the kernel's reclaim does.
class ExposedSlab final : public SlabMemory {
 public:
  explicit ExposedSlab(const std::shared_ptr<std::deque<std::weak_ptr<std::string>>>& slabs) {
    slabs->push_back(bytes_);
  }

  MutableBytes get_bytes() override { return std::as_writable_bytes(std::span(*bytes_)); }

 private:
  std::shared_ptr<std::string> bytes_ = std::make_shared<std::string>(kCacheSlabBytes, '\0');
};

struct NodeCacheScenario : TenantScenario {
  using Slabs = std::deque<std::weak_ptr<std::string>>;

  explicit NodeCacheScenario(NodeCacheTuning tuning = {}, ClusterOptions options = {})
      : NodeCacheScenario(tuning, std::move(options), std::make_shared<Slabs>()) {}

  // Returns the plan with which `caller` reads `extents` of a new sealed volume, each by itself.
  ReadPlan create_sealed_volume(const Caller& caller, const std::string& name,
                                const std::vector<Extent>& extents) {
    ReadPlan new_plan{create_as(caller, {name, {12 * kMiB}}).value(),
                      {},
                      make_distinct_contents(std::hash<std::string>()(name))};
    EXPECT_OK(write_and_seal(*caller.client, new_plan.route, extents, new_plan.get_contents));
    for (const Extent& extent : extents) {
      new_plan.reads.push_back({extent});
    }
    cluster.advance_time(1s);
    return new_plan;
  }

  static std::vector<Extent> list_default_extents() {
    std::vector<Extent> extents;
    for (std::uint64_t offset = 0; offset < 6 * kMiB; offset += 256 * kKiB) {
      extents.push_back({1, offset, 256 * kKiB});
    }
    for (std::uint64_t index = 0; index < 100; ++index) {
      extents.push_back({100 + index, 0, 1 + index * 397});
    }
    return extents;
  }

  std::vector<SimulatedNode*> list_nodes_without_replica(VolumeId volume_id) {
    std::vector<SimulatedNode*> nodes;
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (!node.get_status(volume_id)) {
        nodes.push_back(&node);
      }
    }
    // A fault of the first ones leaves the root group alone.
    std::ranges::stable_partition(
        nodes, [this](const SimulatedNode* node) { return !node->get_status(get_root_id()); });
    return nodes;
  }

  SimulatedClient& add_local_client(const SimulatedNode& node, const Caller& caller) {
    return cluster.add_client(
        {.principal = caller.client->get_options().principal, .colocated_node = &node});
  }

  ReadJob& start_job(const SimulatedNode& node, const Caller& caller, const ReadPlan& job_plan) {
    return jobs.emplace_back(add_local_client(node, caller), std::make_shared<ReadPlan>(job_plan));
  }

  void start_job_on_each_node() {
    for (const SimulatedNode& node : cluster.get_nodes()) {
      start_job(node, red, plan);
    }
  }

  testing::AssertionResult wait_for_jobs(Duration timeout = 10s) {
    if (!cluster.wait_until([&] { return std::ranges::all_of(jobs, &ReadJob::is_finished); },
                            timeout)) {
      return testing::AssertionFailure() << "a job has not finished";
    }
    const auto failed_job =
        std::ranges::find_if(jobs, [](const ReadJob& job) { return !!job.error; });
    return failed_job == jobs.end()
               ? testing::AssertionSuccess()
               : testing::AssertionFailure() << format_error(*failed_job->error);
  }

  // Gives `node` a directory in which `owner` owns all chunks, and keeps it from asking the root.
  void set_only_owner(SimulatedNode& node, const SimulatedNode& owner) {
    std::string entries;
    for (const SimulatedNode& other : cluster.get_nodes()) {
      const NodeEntry entry{other.get_incarnation(), other.get_address(), &other == &owner, 1};
      entries += to_string_view(get_record_bytes(entry));
    }
    node.call_data_plane([&](DataPlane& data_plane) {
      NodeDirectory& directory = data_plane.get_node_cache().get_directory();
      directory.request_entries = nullptr;
      directory.handle_entries(to_bytes(entries));
    });
  }

  static const NodeCacheCounters& get_counters(const SimulatedNode& node) {
    return node.get_data_plane()->get_counters().node_cache;
  }

  std::uint64_t sum_counter(std::uint64_t NodeCacheCounters::* counter) {
    std::uint64_t sum = 0;
    for (const SimulatedNode& node : cluster.get_nodes()) {
      sum += node.get_data_plane() != nullptr ? get_counters(node).*counter : 0;
    }
    return sum;
  }

  // Returns the bytes that clients have read from replicas, without a node cache.
  std::uint64_t sum_direct_read_bytes() {
    std::uint64_t sum = 0;
    for (const SimulatedNode& node : cluster.get_nodes()) {
      sum +=
          node.get_data_plane() != nullptr ? node.get_data_plane()->get_counters().read_bytes : 0;
    }
    return sum;
  }

  std::shared_ptr<Slabs> slabs;  // Of all nodes.
  Caller red = create_tenant("red");
  ReadPlan plan = create_sealed_volume(red, "hot", list_default_extents());
  const VolumeId volume_id = plan.route.volume_id;
  const std::uint64_t stored_bytes =
      get_voters(volume_id)[0]->get_data_plane()->get_usage(volume_id)->used_bytes;
  const std::vector<SimulatedNode*> other_nodes = list_nodes_without_replica(volume_id);
  std::deque<ReadJob> jobs;

 private:
  NodeCacheScenario(NodeCacheTuning tuning, ClusterOptions options,
                    const std::shared_ptr<Slabs>& all_slabs)
      : TenantScenario([&] {
          options.node_count = 12;
          options.segment_bytes = 64 * kMiB;
          options.control_tuning.cell_size = 4;
          options.node_cache = {tuning,
                                [all_slabs] { return std::make_unique<ExposedSlab>(all_slabs); }};
          return options;
        }()),
        slabs(all_slabs) {}
};

}  // namespace ramvol::sim
