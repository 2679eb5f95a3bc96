#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "scenario/result_formats.h"
#include "scenario/run_record.h"

namespace ramvol::scenario {
namespace {

using testing::HasSubstr;

// Nodes a and b are paused. Volume 0 has no replica on them, volume 1 has one, and volume 2 has
// two.
class ResultTest : public testing::Test {
 protected:
  ResultTest() {
    add_volume("cde");
    add_volume("ade");
    add_volume("abe");
    record.fault_nodes = {{"a", {}}, {"b", {}}};
    record.load_start_time = Time(100s);
    record.start_time = Time(101s);
    record.phases = {{"baseline", Time(101s), Time(102s), 1, {}, 1s},
                     {"pause", Time(102s), Time(106s), 1, {}, 4s}};
    record.load.sample_logs.resize(1);
  }

  // Each character of `node_names` names a node.
  void add_volume(std::string_view node_names) {
    const std::string name(node_names);
    control::VolumeSummary& volume = record.initial_state.volumes[name];
    for (const char node_name : node_names) {
      control::ReplicaSummary& replica = *volume.add_replicas();
      replica.set_node(std::string(1, node_name));
      replica.set_replica_id(volume.replicas_size());
    }
    record.final_state.volumes[name] = volume;
    record.load.measurements.volumes[record.volume_names.size()] = {};
    record.volume_names.push_back(name);
  }

  void add_write(std::uint32_t volume_index, Duration load_time, Duration latency) {
    record.load.sample_logs[0].push_back({std::chrono::floor<bench::Sample::Ticks>(load_time),
                                          latency, volume_index, 1, true, true});
  }

  void add_expiry(std::size_t volume_index) {
    bench::Measurements& measurements = record.load.measurements;
    measurements.record_error({ErrorCode::kExpired, "lapsed"});
    measurements.volumes[volume_index] = {.error_count = 1, .has_lost_attachment = true};
  }

  // Each call stands for another client.
  Json summarize_run() {
    ++record.client_id;
    return summarize_record(record, /*expected_restart_count=*/0);
  }

  RunRecord record;
};

TEST_F(ResultTest, AttributesSamplesToPhasesAndVolumeSets) {
  add_write(0, 500ms, 400ms);  // In the warm-up.
  add_write(1, 1500ms, 1ms);
  add_write(0, 2500ms, 1ms);
  add_write(1, 3500ms, 1s);
  add_write(1, 4s, 2s);  // It has waited for longer, but the volume has not stalled again.
  add_write(2, 5500ms, 3s);

  const Json phases = summarize_run()["phases"];

  EXPECT_EQ(phases[0]["fleet"]["writes"]["count"], 1);
  EXPECT_EQ(phases[1]["fleet"]["writes"]["count"], 4);
  EXPECT_NEAR(phases[1]["fleet"]["longest_stall_ms"], 3000, 1);
  EXPECT_EQ(phases[1]["affected"]["writes"]["count"], 2);
  EXPECT_NEAR(phases[1]["affected"]["writes"]["max_us"], 2e6, 1);
  EXPECT_NEAR(phases[1]["affected"]["longest_stall_ms"], 1000, 1);
}

TEST_F(ResultTest, IgnoresErrorsOnlyWithoutAMajority) {
  add_expiry(2);
  EXPECT_EQ(summarize_run()["counts"]["error_count"], 0);
  EXPECT_EQ(summarize_run()["counts"]["expiry_count"], 0);
  EXPECT_EQ(summarize_run()["volumes"]["without_majority"]["expiry_count"], 1);

  add_expiry(1);
  add_expiry(0);
  EXPECT_EQ(summarize_run()["counts"]["error_count"], 2);
  EXPECT_EQ(summarize_run()["counts"]["expiry_count"], 2);
  EXPECT_EQ(summarize_run()["volumes"]["affected"]["expiry_count"], 1);
}

TEST_F(ResultTest, MergeAddsLoadsAndKeepsQuantilesExact) {
  record.final_state.status.mutable_root()->set_raft_term(1);
  record.final_state.volumes["ade"].set_raft_term(2);
  add_write(0, 1500ms, 100ms);
  Json total = summarize_run();
  record.load.sample_logs[0].clear();
  for (int index = 0; index < 199; ++index) {
    add_write(0, 1500ms, 1ms);
  }

  ASSERT_TRUE(merge_result(total, summarize_run()));

  const Json writes = total["phases"][0]["fleet"]["writes"];
  EXPECT_EQ(writes["per_second"], 200);
  EXPECT_NEAR(writes["p99_us"], 1000, 10);
  EXPECT_EQ(writes["max_us"], 100'000);
  EXPECT_EQ(total["counts"]["election_count"], 4);
  EXPECT_EQ(total["counts"]["root_election_count"], 1);
  EXPECT_EQ(total["fault_nodes"], Json({"a", "b"}));
}

TEST_F(ResultTest, MergeRefusesAnotherScenarioAndAMalformedHistogram) {
  Json total = summarize_run();
  Json part = summarize_run();
  part["phases"][0]["fleet"]["writes"]["histogram"] = "1:x";
  EXPECT_THAT(merge_result(total, part).error().message, HasSubstr("1:x"));
  part = summarize_run();
  part["phases"][0]["name"] = "peak";
  EXPECT_THAT(merge_result(total, part).error().message, HasSubstr("peak"));
}

TEST_F(ResultTest, MergeRefusesARepeatedClient) {
  const Json part = summarize_run();
  Json total = summarize_run();
  ASSERT_TRUE(merge_result(total, part));
  EXPECT_THAT(merge_result(total, part).error().message, HasSubstr("client_id="));
  EXPECT_EQ(total["client_count"], 2);
}

TEST_F(ResultTest, MergeComparesEachStartWithTheFirst) {
  Json total = summarize_run();
  record.start_system_time += 400ms;
  ASSERT_TRUE(merge_result(total, summarize_run()));
  record.start_system_time += 400ms;
  EXPECT_THAT(merge_result(total, summarize_run()).error().message, HasSubstr("--start-at"));
}

TEST_F(ResultTest, MergeTakesTheMaximumOfDetailsAndRefusesAnUnknownNumber) {
  Json total = summarize_run();
  Json part = summarize_run();
  total["details"] = {{"rebuilt_bytes", 7}};
  part["details"] = {{"rebuilt_bytes", 5}, {"source_count", 2}};
  ASSERT_TRUE(merge_result(total, part));
  EXPECT_EQ(total["details"], Json({{"rebuilt_bytes", 7}, {"source_count", 2}}));

  part = summarize_run();
  total["new_count"] = part["new_count"] = 1;
  EXPECT_THAT(merge_result(total, part).error().message, HasSubstr("new_count"));
}

TEST_F(ResultTest, PlotEscapesText) {
  Json result = summarize_run();
  result["scenario"] = "<script>&";
  EXPECT_THAT(draw_latency_plot(result), HasSubstr("&lt;script&gt;&amp;"));
}

TEST(Audit, FindsEachDifferenceBetweenRecordAndGroup) {
  GroupState record{.leader_id = ReplicaId{1}};
  record.configuration.add_member({.replica_id = ReplicaId{1}});
  record.configuration.add_member({.replica_id = ReplicaId{2}});
  std::vector<GroupState> groups(6, record);
  std::swap(groups[0].configuration.members[0], groups[0].configuration.members[1]);
  groups[1].configuration.members[1].incarnation.low = 1;
  groups[2].configuration.version = 1;
  groups[3].leader_id = kNoReplica;
  groups[4].raft_term = RaftTerm{1};
  groups[5].writer_term = WriterTerm{1};
  for (std::size_t index = 0; index < groups.size(); ++index) {
    EXPECT_EQ(compare_record(record, groups[index]).has_value(), index == 0) << index;
  }
}

TEST(Audit, FindsADifferentSilentOrCorruptReplica) {
  const ReplicaDigest replica{.has_answered = true, .digest = 7};
  EXPECT_TRUE(compare_digests({.replicas = {replica, replica}}));
  EXPECT_FALSE(compare_digests({.replicas = {replica, {.has_answered = true, .digest = 8}}}));
  EXPECT_FALSE(compare_digests({.replicas = {replica, {.digest = 7}}}));
  EXPECT_FALSE(compare_digests(
      {.replicas = {replica, {.has_answered = true, .digest = 7, .repaired_page_count = 1}}}));
}

}  // namespace
}  // namespace ramvol::scenario
