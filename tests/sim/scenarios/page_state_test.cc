// The pages of a replica during copy passes, repairs, interrupted applies and queued sends.
#include <algorithm>

#include "sim/cluster/raw_connection.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

const std::string kOldPage(kPageSize, 'o');
const std::string kNewPage(kPageSize, 'n');

struct PageScenario : GroupScenario {
  using GroupScenario::GroupScenario;

  [[nodiscard]] ReplicaUsage get_usage(const SimulatedNode& node) const {
    return node.get_data_plane()->get_usage(volume_id).value();
  }

  [[nodiscard]] bool wait_for_convergence() {
    return cluster.poll_until([&] { return cluster.is_converged(volume_id); }, 5s);
  }

  // Stops the daemon for longer than a leader keeps the log for it.
  void make_replica_need_copy(SimulatedNode& node) {
    EXPECT_OK(writer.write_bytes(0, kOldPage + kOldPage));
    EXPECT_TRUE(wait_for_convergence());
    node.stop_daemon();
    EXPECT_OK(writer.write_bytes(0, kOldPage + kOldPage));
    cluster.advance_time(20s);
  }

  void drop_entries_to(const SimulatedNode& node) {
    filter_frames(FrameAction::kDrop,
                  [&](const Host&, const Host& destination, const Frame& frame) {
                    return &destination == &node && parse_entry_header(frame);
                  });
  }
};

void corrupt_old_page(const SimulatedNode& node) {
  const std::size_t offset = to_string_view(node.get_segment()).find(kOldPage);
  ASSERT_NE(offset, std::string_view::npos);
  node.get_segment()[offset + 1] ^= std::byte{1};
}

class PageState : public testing::Test, protected PageScenario {
 protected:
  PageState() : PageScenario({.tuning = {.max_uncommitted_pages = 1, .copy_chunk_pages = 1}}) {}
};

TEST_F(PageState, LosesTheDiscardedPagesInACopyPass) {
  make_replica_need_copy(node_c);
  WriteBatch batch;
  batch.add_discard(0, 0, kPageSize);
  ASSERT_OK(writer.start_write(std::move(batch)).wait_for_result());

  node_c.start_daemon();

  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(get_usage(node_c).used_bytes, kPageSize);
}

TEST_F(PageState, IsNotCompleteUntilTheLogIsReplayedOverTheCopy) {
  make_replica_need_copy(node_c);
  int request_count = 0;
  filter_frames(FrameAction::kHold, [&](const Host&, const Host&, const Frame& frame) {
    if (frame.type != FrameType::kCopyRequest) {
      return false;
    }
    ++request_count;
    // The two requests that follow the first chunk are sent together.
    return request_count == 2 || request_count == 3;
  });
  node_c.start_daemon();
  ASSERT_TRUE(cluster.wait_until([&] { return request_count == 3; }));
  const LogIndex write_index = writer.write_bytes(0, kNewPage + kNewPage).value().log_index;
  cluster.advance_time(300ms);  // The source applies it.

  drop_entries_to(node_c);
  network.release_held_frames();
  cluster.advance_time(100ms);

  ASSERT_EQ(get_usage(node_c).applied_index, write_index - 1);
  EXPECT_FALSE(node_c.get_status(volume_id)->is_complete);  // One page is old, and one is new.
  clear_frame_filter();
  EXPECT_TRUE(wait_for_convergence());
}

// The segment cannot hold the pages of both streams, and the pass reaches the new stream first.
TEST(CopyTarget, StaysWithinItsReservationWhenTheDataHasMovedToLowerKeys) {
  constexpr std::uint64_t kVolumeBytes = 28 * kMiB;
  PageScenario scenario({.segment_bytes = 48 * kMiB}, {.size_bytes = kVolumeBytes});
  const std::string data(kMiB, 'x');
  const auto replace_contents = [&](std::uint64_t stream_id) {
    for (std::uint64_t offset = 0; offset < kVolumeBytes; offset += data.size()) {
      WriteBatch batch;
      batch.add_discard(stream_id + 1, offset, data.size());
      batch.add_write(stream_id, offset, to_bytes(data));
      ASSERT_OK(scenario.writer.start_write(std::move(batch)).wait_for_result());
    }
  };
  replace_contents(/*stream_id=*/2);
  ASSERT_TRUE(scenario.wait_for_convergence());
  scenario.node_c.stop_daemon();
  replace_contents(/*stream_id=*/1);
  scenario.cluster.advance_time(20s);

  scenario.node_c.start_daemon();

  EXPECT_TRUE(scenario.wait_for_convergence());
  EXPECT_LT(scenario.node_c.get_data_plane()->get_unused_offset(), kVolumeBytes + 8 * kMiB);
}

// Otherwise it would report a floor to a deposed leader, which commits its own entries up to there.
TEST(CopyTarget, AdoptsTheTermOfItsSource) {
  PageScenario scenario({.node_count = 5}, {.node_indexes = {0, 1, 2, 3, 4}});
  SimulatedCluster& cluster = scenario.cluster;
  SimulatedNode& target = cluster.get_node(4);
  scenario.make_replica_need_copy(target);
  bool has_request = false;
  scenario.network.set_frame_filter(
      [&](const Host& source, const Host& destination, const Frame& frame) {
        if (frame.type == FrameType::kCopyRequest && !std::exchange(has_request, true)) {
          return FrameAction::kHold;
        }
        const bool is_dropped =
            &destination == &target && &source != &scenario.node_a && parse_raft_message(frame);
        return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
      });
  target.start_daemon();
  ASSERT_TRUE(cluster.wait_until([&] { return has_request; }));
  scenario.node_a.pause_host(ClockMode::kFrozen);
  target.pause_host(ClockMode::kFrozen);
  ASSERT_TRUE(scenario.write_within_failover("new"));

  scenario.network.release_held_frames();
  target.resume_host();
  cluster.advance_time(100ms);

  ASSERT_TRUE(target.get_status(scenario.volume_id)->is_complete);
  EXPECT_EQ(target.get_status(scenario.volume_id)->raft_term,
            cluster.get_raft_term(scenario.volume_id));
}

TEST_F(PageState, IsRepairedBeforeAPartOfACorruptPageIsServed) {
  ASSERT_OK(writer.write_bytes(0, kOldPage));
  ASSERT_TRUE(wait_for_convergence());

  corrupt_old_page(node_a);

  EXPECT_EQ(writer.read_bytes(0, 3), "ooo");
  EXPECT_EQ(node_a.get_data_plane()->get_counters().repaired_page_count, 1);
}

TEST_F(PageState, IsRepairedAfterAReaderHasFoundAWholePageCorrupt) {
  ASSERT_OK(writer.write_bytes(0, kOldPage));
  for (SimulatedNode* node : {&node_a, &node_b}) {
    SimulatedClient& client = cluster.add_client({.colocated_node = node});
    const Attachment reader =
        client.start_attach(volume_id, /*is_writer=*/false).wait_for_result().value();
    ASSERT_TRUE(wait_for_convergence());
    cluster.advance_time(10ms);
    corrupt_old_page(*node);

    EXPECT_EQ(reader.read_bytes(0, kPageSize), kOldPage);
    cluster.advance_time(5ms);  // Too short for the scrub.
    EXPECT_EQ(node->get_data_plane()->get_counters().repaired_page_count, 1);
  }
}

TEST_F(PageState, IsNotRepairedWithAnotherVersionOfThePage) {
  ASSERT_OK(writer.write_bytes(0, kOldPage));
  ASSERT_TRUE(wait_for_convergence());
  drop_entries_to(node_c);
  ASSERT_OK(writer.write_bytes(0, kNewPage));
  cluster.advance_time(300ms);  // B applies it.

  corrupt_old_page(node_c);
  cluster.advance_time(1s);

  const DataPlaneCounters& counters = node_c.get_data_plane()->get_counters();
  ASSERT_EQ(counters.corrupt_page_count, 1);
  EXPECT_EQ(counters.repaired_page_count, 0);
}

// In one iteration of its loop, the leader queues a page, frees it and allocates a page.
TEST_F(PageState, KeepsAFreedPageUntilItsSendIsFlushed) {
  ASSERT_OK(writer.write_bytes(0, kOldPage));
  RawConnection connection(cluster.add_client(), node_a);
  std::string payload;
  connection.response_observer = [&](const auto&, Bytes bytes) { payload = to_string_view(bytes); };
  cluster.advance_time(10ms);
  filter_frames(FrameAction::kHold, [](const Host&, const Host&, const Frame& frame) {
    return is_raft_message(frame, RaftMessageType::kAppendResponse);
  });
  const auto overwrite = writer.start_write(0, kNewPage);
  const auto waiting_write = writer.start_write(kPageSize, kNewPage + kNewPage);
  cluster.advance_time(10ms);

  node_a.pause_host();
  clear_frame_filter();
  network.release_held_frames();
  connection.send_request(
      {.volume_id = volume_id, .replica_id = ReplicaId{1}, .type = RequestType::kSalvage},
      get_record_bytes(kFirstPageKey));
  cluster.advance_time(10ms);
  node_a.resume_host();

  EXPECT_OK(overwrite.wait_for_result());
  EXPECT_OK(waiting_write.wait_for_result());
  EXPECT_TRUE(payload == kOldPage);
}

// Each overwrite frees the page that the leader's I/O thread is still sending for the previous one.
TEST_F(PageState, KeepsAFreedPageUntilItsSendBarrierIsPassed) {
  node_a.send_barrier_delay = 20ms;
  for (int index = 0; index < 200; ++index) {
    const std::string page(kPageSize, static_cast<char>(index));
    ASSERT_OK(writer.write_bytes(0, page));
    ASSERT_TRUE(writer.read_bytes(0, kPageSize).value() == page);
  }
  EXPECT_TRUE(wait_for_convergence());
}

// Each insertion at the front of a leaf saves the leaf in the undo log, so the batch needs several
// transactions. The follower receives nothing after its restart, so only recovery can complete it.
TEST(InterruptedApply, IsCompletedByRecovery) {
  constexpr std::uint64_t kPageCount = 200;
  std::size_t completed_count = 0;
  for (std::uint64_t store_count = 1;; store_count += 101) {
    PageScenario scenario;
    SimulatedNode& node = scenario.node_b;
    WriteBatch batch;
    for (std::uint64_t page_number = kPageCount; page_number > 0; --page_number) {
      batch.add_write(0, page_number * kPageSize, to_bytes("data"));
    }
    ASSERT_OK(scenario.writer.start_write(std::move(batch)).wait_for_result());
    scenario.cluster.advance_time(10ms);
    ASSERT_EQ(scenario.get_usage(node).used_bytes, 0);  // The next heartbeat has the commit index.

    node.crash_daemon_at_store(store_count, [&] { scenario.partition_from_peers(node); });
    scenario.cluster.advance_time(300ms);
    if (node.get_crash_count() == 0) {
      break;
    }

    const std::uint64_t page_count = scenario.get_usage(node).used_bytes / kPageSize;
    ASSERT_TRUE(page_count == 0 || page_count == kPageCount) << "page_count=" << page_count;
    completed_count += page_count == kPageCount ? 1 : 0;
  }
  EXPECT_GT(completed_count, 5);
}

}  // namespace
}  // namespace ramvol::sim
