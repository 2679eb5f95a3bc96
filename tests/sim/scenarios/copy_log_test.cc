// A voter that stores and acknowledges entries while it copies.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

constexpr std::uint64_t kCopiedVolumeBytes = 16 * kMiB;
constexpr double kCopyBytesPerSecond = 0.4e6;  // The copy takes over 40 s.
constexpr double kFullBytesPerSecond = 1e9;

// Node C has missed the whole volume, and has just started to copy it over slow links.
class CopyLog : public testing::Test, protected GroupScenario {
 protected:
  explicit CopyLog(std::uint32_t feature_level = kMaxFeatureLevel)
      : GroupScenario({.node_count = 4,
                       .segment_bytes = 256 * kMiB,
                       .tuning = {.max_retained_pages = 8},
                       .feature_level = feature_level},
                      {.size_bytes = kCopiedVolumeBytes}) {
    node_c.stop_daemon();
    for (std::uint64_t offset = 0; offset < kCopiedVolumeBytes; offset += kMiB) {
      EXPECT_OK(writer.write_bytes(offset, std::string(kMiB, 'x')));
    }
    set_copy_rate(kCopyBytesPerSecond);
    node_c.start_daemon();
    cluster.advance_time(2s);
    EXPECT_OK(writer.write_bytes(0, "x"));  // A copy log thus starts after the pass's state.
  }

  void set_copy_rate(double bytes_per_second) {
    for (const SimulatedNode* source : {&node_a, &node_b}) {
      network.set_link_rate(*source, node_c, bytes_per_second);
    }
  }

  [[nodiscard]] bool is_complete(const SimulatedNode& node) const {
    return node.get_status(volume_id).value().is_complete;
  }

  // Writes more pages than a leader retains for a silent member. The last text is "text-19".
  void write_texts() {
    for (int index = 0; index < 20; ++index) {
      ASSERT_TRUE(write_within_failover(fmt::format("text-{:02}", index)));
    }
  }

  // Node A then has only the copy log of node C beside it.
  void write_texts_without_node_b() {
    node_b.stop_daemon();
    write_texts();
    ASSERT_FALSE(is_complete(node_c));
  }

  // Entries pass at the full rate, and the copy waits for clear_frame_filter().
  void suspend_copy() {
    set_copy_rate(kFullBytesPerSecond);
    filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
      return frame.type == FrameType::kCopyRequest;
    });
  }

  void finish_copy() {
    set_copy_rate(kFullBytesPerSecond);
    EXPECT_TRUE(cluster.poll_until([&] { return cluster.is_converged(volume_id); }, 10s));
  }
};

TEST_F(CopyLog, LetsAGroupFailOverDuringACopy) {
  node_a.kill_anchor();

  EXPECT_EQ(read_text(1), "x");
  write_texts();

  EXPECT_FALSE(is_complete(node_c));
  finish_copy();
  EXPECT_EQ(read_text(7), "text-19");
}

TEST_F(CopyLog, IsNotUsedWhileTheOtherVotersTakeEntries) {
  const LogIndex last_index = node_c.get_data_plane()->inspect_replica(volume_id)->last_index;
  write_texts();
  cluster.advance_time(2s);
  EXPECT_EQ(node_c.get_data_plane()->inspect_replica(volume_id)->last_index, last_index);
}

TEST_F(CopyLog, SuppliesItsEntriesToTheCompleteVoterAfterTheLossOfTheLeader) {
  write_texts_without_node_b();
  node_c.crash_daemon();
  node_a.kill_anchor();
  node_b.start_daemon();

  EXPECT_EQ(read_text(7), "text-19");
  EXPECT_EQ(&cluster.get_leader(volume_id), &node_b);
  EXPECT_TRUE(write_within_failover("final"));
  EXPECT_FALSE(is_complete(node_c));
  finish_copy();
}

TEST_F(CopyLog, MakesNoClientRepeatItsReadWithoutADelayWhileItSupplies) {
  write_texts_without_node_b();
  node_a.kill_anchor();
  int read_count = 0;
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host&, const Frame& frame) {
    const auto request = parse_client_request(frame);
    read_count += request && request->type == RequestType::kRead ? 1 : 0;
    const auto message = parse_raft_message(frame);
    return message && message->type == RaftMessageType::kTimeoutNow;
  });
  node_b.start_daemon();
  ASSERT_TRUE(
      cluster.wait_until([&] { return node_c.get_status(volume_id)->leader_id == ReplicaId{3}; }));

  const auto read = writer.start_read(0, 7);
  cluster.advance_time(500ms);
  clear_frame_filter();

  EXPECT_LT(read_count, 50);
  EXPECT_OK(read.wait_for_result());
  finish_copy();
}

TEST_F(CopyLog, SuppliesBothVotersIfTheLongerLogHasACorruptEntry) {
  write_texts_without_node_b();
  node_c.stop_daemon();
  writer.start_write(kPageSize, "uncommitted text");
  cluster.advance_time(50ms);
  for (const std::string_view text : {"text-00", "uncommitted text"}) {
    const std::string_view segment = to_string_view(node_a.get_segment());
    for (std::size_t offset = 0; (offset = segment.find(text, offset)) != std::string_view::npos;) {
      node_a.get_segment()[offset] ^= std::byte{1};
    }
  }
  suspend_copy();
  node_c.start_daemon();
  cluster.advance_time(1s);
  network.set_link_rate(node_c, node_b, 100 * kKiB);  // Node A thus answers long before node B.
  node_b.start_daemon();

  EXPECT_EQ(read_text(7), "text-19");
  clear_frame_filter();
  finish_copy();
}

void corrupt_texts(SimulatedNode& node) {
  const std::string_view segment = to_string_view(node.get_segment());
  for (std::size_t offset = 0;
       (offset = segment.find("text-", offset)) != std::string_view::npos;) {
    node.get_segment()[offset] ^= std::byte{1};
  }
}

// Node B cannot store those entries, and node C cannot copy their page before it is repaired.
TEST_F(CopyLog, SuppliesCommittedEntriesThatAreCorruptOnTheLeader) {
  write_texts_without_node_b();
  suspend_copy();
  corrupt_texts(node_a);
  node_b.start_daemon();

  EXPECT_EQ(read_text(7), "text-19");
  clear_frame_filter();
  finish_copy();
}

TEST_F(CopyLog, SuppliesCommittedEntriesThatAreCorruptOnTheLeaderAfterItsOwnOutage) {
  write_texts_without_node_b();
  suspend_copy();
  node_c.stop_daemon();
  corrupt_texts(node_a);
  node_b.start_daemon();
  cluster.advance_time(5s);  // While node C is silent, an election would only stop all reads.
  EXPECT_OK(writer.start_read(kMiB, 1).wait_for_result(100ms));
  node_c.start_daemon();

  EXPECT_EQ(read_text(7), "text-19");
  clear_frame_filter();
  finish_copy();
}

// If node B had to copy too, the loss of node A would leave no complete replica.
TEST_F(CopyLog, MakesTheLeaderKeepItsLogForTheSilentVoter) {
  write_texts_without_node_b();
  node_a.crash_daemon();
  cluster.advance_time(1s);
  node_b.start_daemon();
  cluster.advance_time(500ms);

  EXPECT_EQ(node_b.get_data_plane()->get_counters().copied_bytes, 0);
  node_a.kill_anchor();
  EXPECT_EQ(read_text(7), "text-19");
  finish_copy();
}

TEST_F(CopyLog, SurvivesTheEndOfItsPass) {
  write_texts_without_node_b();
  set_copy_rate(kFullBytesPerSecond);
  ASSERT_TRUE(cluster.wait_until([&] { return is_complete(node_c); }));
  node_a.kill_anchor();
  node_b.start_daemon();

  EXPECT_EQ(read_text(7), "text-19");
  finish_copy();
}

// The first pass has captured a state from before the copy log, so a second one follows.
TEST_F(CopyLog, KeepsEntriesThatFollowItsLastPass) {
  write_texts_without_node_b();
  suspend_copy();
  for (std::uint64_t offset = kMiB; offset <= 4 * kMiB; offset += kMiB) {
    ASSERT_OK(writer.write_bytes(offset, std::string(kMiB, 'y')));
  }
  const DataPlane& data_plane = *node_c.get_data_plane();
  const auto finish_pass = [&] {
    clear_frame_filter();
    const LogIndex index = data_plane.get_usage(volume_id)->applied_index;
    return cluster.wait_until(
        [&] { return data_plane.get_usage(volume_id)->applied_index > index; });
  };
  ASSERT_TRUE(finish_pass());
  const std::uint64_t copied_bytes = data_plane.get_counters().copied_bytes;
  ASSERT_TRUE(
      cluster.wait_until([&] { return data_plane.get_counters().copied_bytes > copied_bytes; }));
  suspend_copy();
  ASSERT_OK(writer.write_bytes(0, "text-20"));
  ASSERT_FALSE(is_complete(node_c));

  ASSERT_TRUE(finish_pass());
  node_a.kill_anchor();
  node_b.start_daemon();

  EXPECT_EQ(read_text(7), "text-20");
}

TEST_F(CopyLog, EndsWhenItsSourceHasAppliedLaterEntries) {
  write_texts_without_node_b();
  node_b.start_daemon();
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host& destination, const Frame& frame) {
    return &destination == &node_c && is_raft_message(frame, RaftMessageType::kAppend);
  });
  ASSERT_TRUE(write_within_failover("final"));

  set_copy_rate(kFullBytesPerSecond);
  ASSERT_TRUE(cluster.poll_until([&] { return is_complete(node_c); }, 5s));
  const ReplicaInspection replica = *node_c.get_data_plane()->inspect_replica(volume_id);
  EXPECT_EQ(replica.last_index, replica.applied_index);
  clear_frame_filter();
  finish_copy();
}

TEST_F(CopyLog, EndsWhenTheOtherVotersCommitWithoutIt) {
  write_texts_without_node_b();
  node_c.stop_daemon();
  node_b.start_daemon();
  write_texts();
  ASSERT_TRUE(write_within_failover("final"));
  node_c.start_daemon();
  cluster.advance_time(1s);
  node_b.kill_anchor();

  EXPECT_TRUE(write_within_failover("F"));  // With a second copy log.
  EXPECT_FALSE(is_complete(node_c));
  finish_copy();
  EXPECT_EQ(read_text(5), "Final");
}

TEST_F(CopyLog, LeavesMemoryForTheCopyAndForOtherVolumes) {
  node_a.kill_anchor();
  write_texts();
  const VolumeId other_id = cluster.create_volume({.node_indexes = {1, 2, 3}}).value();
  const Attachment other_writer = cluster.attach_writer(other_id).value();
  suspend_copy();

  // The log pool of these segments has 16 MiB.
  int acknowledged_mib = 0;
  std::optional<PendingResult<WriteResult>> write;
  for (; acknowledged_mib < 64; ++acknowledged_mib) {
    write.emplace(writer.start_write(0, std::string(kMiB, 'y')));
    if (!cluster.wait_until([&] { return write->is_ready(); }, 1s)) {
      break;
    }
    ASSERT_OK(write->wait_for_result());
  }

  EXPECT_GE(acknowledged_mib, 8);
  EXPECT_LE(acknowledged_mib, 10);
  EXPECT_OK(other_writer.start_write(0, std::string(kMiB, 'z')).wait_for_result(100ms));
  clear_frame_filter();
  EXPECT_OK(write->wait_for_result());
  finish_copy();
}

// This is a known issue: neither a copy log nor a pinned log shrinks before the end of the copy.
TEST_F(CopyLog, DISABLED_TakesMoreWritesThanFitItsShareOfThePool) {
  node_a.kill_anchor();
  write_texts();
  suspend_copy();

  for (int count = 0; count < 16; ++count) {
    ASSERT_OK(writer.write_bytes(0, std::string(kMiB, 'y')));
  }
}

TEST_F(CopyLog, LetsTheLostLeaderBeReplaced) {
  node_a.kill_anchor();
  write_texts();
  SimulatedNode& node_d = cluster.get_node(3);
  const Member successor = cluster.create_joining_replica(volume_id, node_d).value();
  request_replacement(node_b, /*intent_id=*/1, ReplicaId{1}, successor);
  ASSERT_TRUE(cluster.poll_until([&] { return is_complete(node_d); }, 5s));
  cluster.advance_time(1s);

  EXPECT_TRUE(write_within_failover("final"));
  finish_copy();
  EXPECT_TRUE(cluster.poll_until(
      [&] { return cluster.get_configuration(volume_id).find_member(ReplicaId{1}) == nullptr; },
      5s));
}

class CopyLogBeforeFinalization : public CopyLog {
 protected:
  CopyLogBeforeFinalization() : CopyLog(kCopyLogFeatureLevel - 1) {}
};

// After a rollback, a daemon of release 0.3.0 would discard the acknowledged entries.
TEST_F(CopyLogBeforeFinalization, IsNotUsed) {
  node_a.kill_anchor();
  cluster.advance_time(5s);
  EXPECT_EQ(cluster.find_leader(volume_id), nullptr);
  EXPECT_LT(node_c.get_data_plane()->get_segment_usage().feature_level, kCopyLogFeatureLevel);

  cluster.raise_feature_level();
  finish_copy();
}

}  // namespace
}  // namespace ramvol::sim
