// The node cache: who fetches from whom, and that its faults cost only time.
#include <ranges>

#include "sim/scenarios/node_cache_scenario.h"

namespace ramvol::sim {
namespace {

using Counters = NodeCacheCounters;

constexpr NodeCacheTuning kOnlyThroughOwners{.direct_share = 0};

class NodeCaches : public testing::Test, protected NodeCacheScenario {};

class NodeCacheOwners : public testing::Test, protected NodeCacheScenario {
 protected:
  NodeCacheOwners() : NodeCacheScenario(kOnlyThroughOwners) {}

  SimulatedNode& get_busiest_owner() {
    return *std::ranges::max(
        other_nodes, {}, [](const SimulatedNode* node) { return get_counters(*node).peer_bytes; });
  }

  void start_jobs_and_wait_for_a_third() {
    start_job_on_each_node();
    ASSERT_TRUE(cluster.wait_until([&] {
      return sum_counter(&Counters::client_bytes) > other_nodes.size() * stored_bytes / 3;
    }));
  }

  // Gives every node a directory with three cells, in which the first `home_owner_count` of
  // other_nodes form the volume's home cell.
  void set_home_cell(std::size_t home_owner_count) {
    const auto encode_entries = [&](std::uint32_t home_cell) {
      std::string entries;
      for (const SimulatedNode& node : cluster.get_nodes()) {
        const std::size_t index = std::ranges::find(other_nodes, &node) - other_nodes.begin();
        const std::uint32_t cell =
            index < home_owner_count ? home_cell : (home_cell + index % 2) % 3 + 1;
        const NodeEntry entry{node.get_incarnation(), node.get_address(), 1, cell};
        entries += to_string_view(get_record_bytes(entry));
      }
      return entries;
    };
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.call_data_plane([&](DataPlane& data_plane) {
        NodeDirectory& directory = data_plane.get_node_cache().get_directory();
        directory.request_entries = nullptr;
        directory.handle_entries(to_bytes(encode_entries(1)));
        directory.handle_entries(to_bytes(encode_entries(directory.select_home_cell(volume_id))));
      });
    }
  }

  std::uint64_t count_replica_bytes_beside_paused_owner(std::size_t home_owner_count) {
    set_home_cell(home_owner_count);
    start_jobs_and_wait_for_a_third();

    other_nodes[0]->pause_host();

    EXPECT_TRUE(wait_for_jobs(2s));
    EXPECT_GT(sum_counter(&Counters::bypass_count), 0);
    const std::uint64_t bytes = sum_counter(&Counters::received_replica_bytes);
    other_nodes[0]->resume_host();
    return bytes;
  }
};

TEST_F(NodeCaches, FetchTheChunksOfASingleJobOnceAndFromTheReplicas) {
  start_job(*other_nodes[0], red, plan);
  start_job(*other_nodes[0], red, plan);
  ASSERT_TRUE(wait_for_jobs());
  start_job(*other_nodes[0], red, plan);
  ASSERT_TRUE(wait_for_jobs());

  EXPECT_EQ(get_counters(*other_nodes[0]).received_replica_bytes, stored_bytes);
  EXPECT_EQ(sum_counter(&Counters::cached_bytes), stored_bytes);
  EXPECT_GE(get_counters(*other_nodes[0]).hit_count, plan.reads.size());
  EXPECT_EQ(sum_direct_read_bytes(), 0);
}

TEST_F(NodeCaches, FetchASmallVolumeFromOneReplica) {
  std::vector<Extent> files;
  for (std::uint64_t stream_id = 100; stream_id < 112; ++stream_id) {
    files.push_back({stream_id, 0, 1000});
  }
  const ReadPlan small_plan = create_sealed_volume(red, "small", files);
  const SimulatedNode& node = *list_nodes_without_replica(small_plan.route.volume_id).front();
  std::set<const Host*> sources;
  network.set_frame_filter([&](const Host&, const Host& target, const Frame& frame) {
    if (frame.type == FrameType::kCacheRequest) {
      sources.insert(&target);
    }
    return FrameAction::kDeliver;
  });

  start_job(node, red, small_plan);
  EXPECT_TRUE(wait_for_jobs());

  network.set_frame_filter({});
  EXPECT_EQ(sources.size(), 1);
}

TEST_F(NodeCaches, SpreadTheLoadOfManyJobsOverTheNodes) {
  for (int round = 0; round < 3; ++round) {
    start_job_on_each_node();
  }
  ASSERT_TRUE(wait_for_jobs());

  for (const SimulatedNode* replica : get_voters(volume_id)) {
    EXPECT_LT(get_counters(*replica).peer_bytes, stored_bytes * 11 / 10);
    EXPECT_EQ(get_counters(*replica).client_bytes, 0);
  }
  for (const SimulatedNode* node : other_nodes) {
    const Counters& counters = get_counters(*node);
    EXPECT_EQ(counters.cached_bytes, stored_bytes);
    EXPECT_LT(counters.received_owner_bytes + counters.received_replica_bytes,
              stored_bytes * 11 / 10);
    EXPECT_LT(counters.peer_bytes, 3 * stored_bytes);
  }
  EXPECT_EQ(sum_counter(&Counters::bypass_count), 0);
}

TEST_F(NodeCaches, ReturnZerosForHolesAndAnyUnalignedRange) {
  ReadPlan ranges = plan;
  ranges.reads = {{{1, kCacheChunkBytes - 3, 7}, {7, 5, 100}, {1, 1, kMiB}, {1, 9, 0}},
                  {{1, kMaxStreamBytes - 10, 10}, {1, 6 * kMiB, kMiB}}};
  ranges.get_contents = [&](const Extent& extent) {
    return extent.stream_id == 1 && extent.offset < 6 * kMiB ? plan.get_contents(extent)
                                                             : std::string(extent.length, '\0');
  };
  start_job(*other_nodes[0], red, ranges);

  ASSERT_TRUE(wait_for_jobs());
  EXPECT_EQ(sum_direct_read_bytes(), 0);
}

TEST_F(NodeCaches, FetchSmallFilesInGroupsOnlyForAJobThatReadsMany) {
  constexpr Duration kRoundTripTime = 10ms;
  std::vector<Extent> files;
  files.reserve(2000);
  for (std::uint64_t index = 0; index < 2000; ++index) {
    files.push_back({100 + index * 733 % 2000, 0, 1000});
  }
  ReadPlan all_files = create_sealed_volume(red, "small-files", files);
  all_files.max_open_read_count = 1;
  ReadPlan some_files = all_files;
  some_files.reads.resize(20);
  const SimulatedNode& node = *list_nodes_without_replica(all_files.route.volume_id).front();
  network.set_latency(kRoundTripTime / 2);

  start_job(node, red, some_files);
  ASSERT_TRUE(wait_for_jobs());
  EXPECT_EQ(get_counters(node).cached_bytes, 20 * kPageSize);
  start_job(node, red, all_files);
  ASSERT_TRUE(wait_for_jobs(60s));

  EXPECT_LT(get_counters(node).miss_count, files.size() / 10);
}

TEST_F(NodeCaches, FailAReadWithinTheBoundIfNoReplicaAnswers) {
  ReadPlan one_read = plan;
  one_read.reads.resize(1);
  ReadJob& job = start_job(*other_nodes[0], red, one_read);
  ASSERT_TRUE(wait_for_jobs());
  const std::vector<SimulatedNode*> replicas = get_voters(volume_id);
  for (SimulatedNode* replica : replicas) {
    replica->pause_host();
  }
  cluster.advance_time(node_cache_tuning::kPermitDuration);

  job.repeat_reads();

  ASSERT_TRUE(cluster.wait_until([&] { return job.is_finished(); }, 10s));
  EXPECT_EQ(job.error.value().code, ErrorCode::kNoQuorum);
  std::ranges::for_each(replicas, &Host::resume_host);
}

TEST_F(NodeCaches, FetchEachChunkAboutOnceOverAFullLink) {
  std::deque<MachineLink> links;
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.machine_link = &links.emplace_back();
  }
  SimulatedNode& node = *other_nodes[0];
  node.machine_link->set_rate(100e3);
  plan.reads = {{{1, 0, 1 * kMiB}}};
  SimulatedClient& client = add_local_client(node, red);
  client.machine_link = node.machine_link;
  jobs.emplace_back(client, std::make_shared<ReadPlan>(plan));

  EXPECT_TRUE(wait_for_jobs(30s));
  EXPECT_EQ(sum_direct_read_bytes(), 0);
  EXPECT_LE(sum_counter(&NodeCacheCounters::peer_bytes), 2 * kMiB);
}

TEST_F(NodeCaches, LeaveTheReadsOfASaturatedRootLeaderToTheReplicas) {
  SimulatedNode& node = *other_nodes[0];
  node.call_data_plane([](DataPlane& plane) { plane.set_root_load(RootLoad::kSaturated); });

  start_job(node, red, plan);

  EXPECT_TRUE(wait_for_jobs());
  EXPECT_EQ(get_counters(node).client_bytes, 0);
}

TEST_F(NodeCaches, GiveEachTenantAnEqualShareOfALink) {
  const Caller blue = create_tenant("blue");
  ReadPlan blue_plan = create_sealed_volume(blue, "other", list_default_extents());
  const auto has_no_replica = [&](const SimulatedNode* node) {
    return !node->get_status(blue_plan.route.volume_id);
  };
  const SimulatedNode& node = **std::ranges::find_if(other_nodes, has_no_replica);
  SimulatedNode& owner = **std::ranges::find_if(other_nodes | std::views::reverse, has_no_replica);
  for (SimulatedNode& other : cluster.get_nodes()) {
    set_only_owner(other, owner);
  }
  plan.max_open_read_count = blue_plan.max_open_read_count = 24;
  start_job(owner, red, plan);
  start_job(owner, blue, blue_plan);
  ASSERT_TRUE(wait_for_jobs());
  // These use up the replicas' budgets, so the next jobs get all chunks over the one slow link.
  for (const SimulatedNode* other : other_nodes) {
    if (other != &node) {
      start_job(*other, red, plan);
      start_job(*other, blue, blue_plan);
    }
  }
  ASSERT_TRUE(wait_for_jobs());
  network.set_link_rate(owner, node, 10e6);

  const ReadJob& red_job = start_job(node, red, plan);
  ASSERT_TRUE(cluster.wait_until([&] { return red_job.completed_count > 0; }));
  blue_plan.reads.resize(4);
  const ReadJob& blue_job = start_job(node, blue, blue_plan);

  ASSERT_TRUE(cluster.wait_until([&] { return blue_job.is_finished(); }));
  EXPECT_LT(red_job.completed_count, 18);
  EXPECT_TRUE(wait_for_jobs());
}

TEST_F(NodeCacheOwners, FetchEachChunkFromOneReplicaOnce) {
  start_job_on_each_node();

  ASSERT_TRUE(wait_for_jobs());
  EXPECT_EQ(sum_counter(&Counters::received_replica_bytes), stored_bytes);
}

TEST_F(NodeCacheOwners, DoNotWaitForEachOtherIfEachTakesTheOtherForTheOwner) {
  set_only_owner(*other_nodes[0], *other_nodes[1]);
  set_only_owner(*other_nodes[1], *other_nodes[0]);

  start_job(*other_nodes[0], red, plan);
  start_job(*other_nodes[1], red, plan);

  ASSERT_TRUE(wait_for_jobs());
  EXPECT_EQ(sum_counter(&Counters::bypass_count), 0);
  EXPECT_EQ(sum_direct_read_bytes(), 0);
}

// All nodes agree on the next owner, so only the chunks of the paused one are fetched again.
TEST_F(NodeCacheOwners, AreBypassedForAnotherOwnerOfTheHomeCellWhilePaused) {
  EXPECT_LT(count_replica_bytes_beside_paused_owner(/*home_owner_count=*/3), stored_bytes * 3 / 2);
}

// Each of the two other cells then fetches each chunk from the replicas.
TEST_F(NodeCacheOwners, AreBypassedOnceForEachCellWhileTheOnlyOneOfTheHomeCellIsPaused) {
  const std::uint64_t bytes = count_replica_bytes_beside_paused_owner(/*home_owner_count=*/1);

  EXPECT_GT(bytes, stored_bytes * 3 / 2);
  EXPECT_LE(bytes, 3 * stored_bytes);
}

TEST_F(NodeCacheOwners, AreBypassedAtOnceAfterTheirAnchorWasKilled) {
  start_jobs_and_wait_for_a_third();

  get_busiest_owner().kill_anchor();

  EXPECT_TRUE(wait_for_jobs(300ms));
  EXPECT_GT(sum_counter(&Counters::bypass_count), 0);
}

TEST_F(NodeCacheOwners, AreBypassedWhileTheyAnswerSlowly) {
  SimulatedNode& owner = *other_nodes[0];
  set_only_owner(*other_nodes[1], owner);
  // Otherwise the owner may fetch through the job's node, which then has the data without the link.
  set_only_owner(owner, owner);
  network.set_link_rate(owner, *other_nodes[1], 400e3);

  start_job(*other_nodes[1], red, plan);

  EXPECT_TRUE(wait_for_jobs(6s));
  EXPECT_EQ(get_counters(*other_nodes[1]).bypass_count, 1);
}

TEST_F(NodeCacheOwners, ContinueAfterAllDaemonsHaveRestarted) {
  start_jobs_and_wait_for_a_third();

  std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::crash_daemon);

  EXPECT_TRUE(wait_for_jobs(2s));
}

TEST_F(NodeCacheOwners, UseTheOtherReplicasWhileOneIsPaused) {
  start_jobs_and_wait_for_a_third();
  SimulatedNode& replica = *get_voters(volume_id).back();

  replica.pause_host();

  EXPECT_TRUE(wait_for_jobs(3s));
  replica.resume_host();
}

TEST_F(NodeCacheOwners, KeepServingWithoutTheRoot) {
  start_jobs_and_wait_for_a_third();
  filter_control_messages([](auto&, auto&, auto&) { return FrameAction::kDrop; });
  ASSERT_TRUE(wait_for_jobs());
  cluster.advance_time(2 * node_cache_tuning::kDirectoryMaxAge);
  const std::uint64_t client_bytes = sum_counter(&Counters::client_bytes);

  std::ranges::for_each(jobs, &ReadJob::repeat_reads);

  EXPECT_TRUE(wait_for_jobs(1s));
  EXPECT_EQ(sum_counter(&Counters::client_bytes), 2 * client_bytes);
  network.set_frame_filter(nullptr);
}

TEST_F(NodeCacheOwners, FetchAChunkAgainAfterAPageWasCorruptedOrReclaimed) {
  start_job_on_each_node();
  ASSERT_TRUE(wait_for_jobs());
  const std::uint64_t direct_bytes = sum_direct_read_bytes();
  Random random(1);
  for (const std::weak_ptr<std::string>& slab : *slabs) {
    std::string& bytes = *slab.lock();
    for (int count = 0; count < 20; ++count) {
      bytes[random.draw_index(bytes.size())] ^= 1;
      std::fill_n(&bytes[random.draw_index(bytes.size() / kPageSize) * kPageSize], kPageSize, 0);
    }
  }

  for (std::size_t index = 0; index < jobs.size(); ++index) {
    if (!cluster.get_node(index).get_status(volume_id)) {
      jobs[index].repeat_reads();
    }
  }

  ASSERT_TRUE(wait_for_jobs());
  EXPECT_GT(sum_counter(&Counters::lost_chunk_count), 100);
  EXPECT_EQ(sum_direct_read_bytes(), direct_bytes);
}

TEST_F(NodeCacheOwners, DeliverNoPageThatWasCorruptedInTransit) {
  network.set_frame_faults({.payload_flip_probability = 0.05});

  start_job_on_each_node();

  EXPECT_TRUE(wait_for_jobs());
  network.set_frame_faults({});
}

TEST(NodeCacheSizes, CostOnlyTimeIfTheVolumeDoesNotFit) {
  for (const std::uint64_t max_bytes : {std::size_t{0}, kCacheSlabBytes, 2 * kCacheSlabBytes}) {
    NodeCacheScenario scenario({.max_bytes = max_bytes, .direct_share = 0});

    scenario.start_job_on_each_node();
    scenario.start_job_on_each_node();

    ASSERT_TRUE(scenario.wait_for_jobs(1s));
    EXPECT_LE(scenario.get_counters(*scenario.other_nodes[0]).cached_bytes, max_bytes);
    EXPECT_EQ(scenario.sum_counter(&Counters::evicted_bytes) > 0, max_bytes > 0);
  }
}

// Fills the segments, replaces a node, and returns the time until its replicas are rebuilt.
Duration measure_rebuild_time(std::uint64_t cache_bytes) {
  NodeCacheScenario scenario({.max_bytes = cache_bytes, .overcommit_bytes = 0});
  scenario.start_job_on_each_node();
  EXPECT_TRUE(scenario.wait_for_jobs());
  std::vector<Extent> extents;
  extents.reserve(3);
  for (std::uint64_t index = 0; index < 3; ++index) {
    extents.push_back({0, index * kMiB, kMiB});
  }
  const auto is_85_percent_full = [&] {
    const control::ClusterStatus status = scenario.get_status();
    return status.reserved_bytes() * 100 >= status.capacity_bytes() * 85;
  };
  for (int index = 0; !is_85_percent_full(); ++index) {
    const VolumeRoute route =
        scenario.create_volume(fmt::format("filler-{}", index), 3 * kMiB + 64 * kKiB).value();
    EXPECT_OK(write_and_seal(scenario.cluster.get_operator_client(), route, extents,
                             scenario.plan.get_contents));
  }
  EXPECT_EQ(scenario.get_counters(*scenario.other_nodes[1]).cached_bytes > 0, cache_bytes > 0);
  const SimulatedTime start_time = scenario.cluster.get_time();

  scenario.other_nodes[0]->replace_anchor();

  EXPECT_TRUE(scenario.wait_until_settled());
  for (const SimulatedNode& node : scenario.cluster.get_nodes()) {
    EXPECT_LE(node.get_data_plane()->get_unused_offset() + scenario.get_counters(node).cached_bytes,
              node.get_segment().size());
  }
  return scenario.cluster.get_time() - start_time;
}

TEST(NodeCacheSizes, DoNotSlowARebuildAt85PercentFull) {
  EXPECT_LE(measure_rebuild_time(kGiB), measure_rebuild_time(0) * 11 / 10);
}

TEST(NodeCacheSizes, ShrinkAsTheSegmentTakesMemory) {
  NodeCacheScenario scenario({.overcommit_bytes = 0});
  SimulatedNode& node = *scenario.other_nodes[0];
  scenario.start_job(node, scenario.red, scenario.plan);
  ASSERT_TRUE(scenario.wait_for_jobs());
  for (int index = 0; scenario.get_counters(node).cached_bytes < 4 * scenario.stored_bytes;
       ++index) {
    const std::string name = fmt::format("cached-{}", index);
    scenario.start_job(
        node, scenario.red,
        scenario.create_sealed_volume(scenario.red, name, scenario.list_default_extents()));
    ASSERT_TRUE(scenario.wait_for_jobs());
    ASSERT_OK(scenario.red.call_root(&RootClient::delete_volume, name));
  }
  ASSERT_TRUE(scenario.wait_until_settled());
  ASSERT_EQ(scenario.get_counters(node).evicted_bytes, 0);
  std::vector<Extent> extents;
  extents.reserve(34);
  for (std::uint64_t index = 0; index < 34; ++index) {
    extents.push_back({0, index * kMiB, kMiB});
  }
  const VolumeRoute route = scenario.create_volume("large", 35 * kMiB, node.get_name()).value();
  ASSERT_TRUE(node.get_status(route.volume_id));

  ASSERT_OK(write_and_seal(scenario.cluster.get_operator_client(), route, extents,
                           scenario.plan.get_contents));

  EXPECT_GT(scenario.get_counters(node).evicted_bytes, 0);
  EXPECT_LE(node.get_data_plane()->get_unused_offset() + scenario.get_counters(node).cached_bytes,
            node.get_segment().size());
}

}  // namespace
}  // namespace ramvol::sim
