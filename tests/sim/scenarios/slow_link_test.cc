// Large writes on slow links cause no election, no expiry and no error, and starve no other volume.
#include "sim/cluster/handovers.h"
#include "sim/runtime/rare_branches.h"
#include "sim/scenarios/group_scenario.h"
#include "wire/client_messages.h"
#include "wire/frame_type.h"

namespace ramvol::sim {
namespace {

// One write of 1 MiB takes 2.5 s on each connection: longer than the election timeout, and than the
// time after which a silent link is replaced.
constexpr double kSlowBytesPerSecond = 0.4 * kMiB;
constexpr std::size_t kLargeSegmentBytes = 256 * kMiB;

std::vector<PendingResult<WriteResult>> start_large_writes(const Attachment& writer, int count) {
  std::vector<PendingResult<WriteResult>> writes;
  writes.reserve(count);
  for (int index = 0; index < count; ++index) {
    writes.push_back(writer.start_write(0, std::string(1 * kMiB, static_cast<char>('a' + index))));
  }
  return writes;
}

TEST(SlowLinks, CarryPipelinedLargeWritesWithoutAnElectionOrExpiry) {
  GroupScenario scenario(
      {.segment_bytes = kLargeSegmentBytes, .network = {.bytes_per_second = kSlowBytesPerSecond}},
      {.size_bytes = 4 * kMiB});
  const HandoverCounter handovers;
  for (const auto& write : start_large_writes(scenario.writer, 8)) {
    ASSERT_OK(write.wait_for_result(10s));
  }
  const std::uint64_t handover_count = handovers.get_count(scenario.volume_id);
  EXPECT_LE(handover_count, 1);
  EXPECT_EQ(scenario.cluster.get_raft_term(scenario.volume_id), RaftTerm{1 + handover_count});
  EXPECT_EQ(scenario.read_text(4), "hhhh");
}

TEST(SlowLinks, KeepAnAttachmentWhoseRenewalsTakeUpToSixSeconds) {
  GroupScenario scenario;
  ASSERT_OK(scenario.writer.release_attachment());
  const Attachment writer = scenario.cluster.attach_writer(scenario.volume_id).value();
  scenario.filter_frames(
      FrameAction::kHold, [&](const Host&, const Host& destination, const Frame& frame) {
        Bytes body = frame.body;
        return &destination == &writer.get_client() && frame.type == FrameType::kClientResponse &&
               consume_record<ClientResponse>(body)->tag.call_id != 0;
      });
  for (int count = 0; count < 5; ++count) {
    scenario.cluster.advance_time(6s);
    scenario.network.release_held_frames();
  }
  scenario.clear_frame_filter();
  EXPECT_OK(writer.write_bytes(0, "still attached"));
}

// The write takes 16 s to the leader, and as long again to a follower.
TEST(SlowLinks, CarryAWriteThatTakesLongerThanAnAttachmentLasts) {
  GroupScenario scenario({.network = {.bytes_per_second = 64 * kKiB}});
  SimulatedCluster& cluster = scenario.cluster;
  ASSERT_OK(scenario.writer.release_attachment());  // It does not check its deadline.
  const Attachment writer =
      cluster.attach_writer(scenario.volume_id, {}, {.max_operation_duration = 40s}).value();

  EXPECT_OK(writer.start_write(0, std::string(1 * kMiB, 'y')).wait_for_result(40s));
  EXPECT_OK(writer.write_bytes(0, "still attached"));
}

// P4: the progress of a call does not hide the loss of the majority.
TEST(SlowLinks, FailAWaitingWriteWithinTenSecondsOfTheLossOfTheMajority) {
  GroupScenario scenario({.network = {.bytes_per_second = 64 * kKiB}});
  SimulatedCluster& cluster = scenario.cluster;
  ASSERT_OK(scenario.writer.release_attachment());
  const Attachment writer =
      cluster.attach_writer(scenario.volume_id, {}, {.max_operation_duration = 40s}).value();
  const auto write = writer.start_write(0, std::string(1 * kMiB, 'y'));
  cluster.advance_time(11s);
  ASSERT_FALSE(write.is_ready());

  scenario.node_b.pause_host();
  scenario.node_c.pause_host();

  EXPECT_ERROR(write.wait_for_result(10s), ErrorCode::kUnknownOutcome);
  scenario.node_b.resume_host();
  scenario.node_c.resume_host();
}

// The control connection cannot open on such a link, so every answer waits behind the reply.
TEST(SlowLinks, CarryAReplyThatHoldsUpAllAnswersForLongerThanATimeout) {
  GroupScenario scenario;
  const Attachment reader = scenario.cluster.add_client({.max_operation_duration = 30s})
                                .start_attach(scenario.volume_id, /*is_writer=*/false)
                                .wait_for_result()
                                .value();
  ASSERT_OK(reader.start_read(0, 512 * kKiB).wait_for_result());
  scenario.filter_frames(FrameAction::kDrop, [&](const Host& source, const Host&,
                                                 const Frame& frame) {
    return &source == &reader.get_client() &&
           parse_client_request(frame).value_or(ClientRequest{.type = RequestType::kRead}).type !=
               RequestType::kRead;
  });
  for (const SimulatedNode& node : scenario.cluster.get_nodes()) {
    scenario.network.set_link_rate(node, reader.get_client(), 40 * kKiB);
  }
  const SimulatedTime start_time = scenario.cluster.get_time();

  EXPECT_OK(reader.start_read(512 * kKiB, 512 * kKiB).wait_for_result(30s));
  EXPECT_GT(scenario.cluster.get_time() - start_time, 10s);
  scenario.clear_frame_filter();
}

TEST(SlowLinks, DeferNoWriteOfAnAttachmentThatHasEnded) {
  GroupScenario scenario({.network = {.bytes_per_second = 64 * kKiB}});
  ASSERT_OK(scenario.writer.release_attachment());
  const Attachment writer = scenario.cluster.attach_writer(scenario.volume_id).value();
  scenario.filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_client_request(frame).value_or(ClientRequest{}).type == RequestType::kRenew;
  });

  EXPECT_ERROR(writer.start_write(0, std::string(1 * kMiB, 'y')).wait_for_result(10s),
               ErrorCode::kUnknownOutcome);
}

TEST(SlowLinks, LetARenewalPassTheLargeEntryOfAnotherVolume) {
  GroupScenario scenario({.segment_bytes = kLargeSegmentBytes});
  ASSERT_OK(scenario.writer.release_attachment());  // It does not check its deadline.
  const Attachment writer = scenario.cluster.attach_writer(scenario.volume_id).value();
  const VolumeId volume_id = scenario.cluster.create_volume({.size_bytes = 4 * kMiB}).value();
  const Attachment other_writer =
      scenario.cluster.attach_writer(volume_id, {}, {.max_operation_duration = 22s}).value();
  scenario.cluster.advance_time(1s);
  for (const SimulatedNode* follower : {&scenario.node_b, &scenario.node_c}) {
    scenario.network.set_link_rate(scenario.node_a, *follower, 100 * kKiB);
  }
  // It occupies both links for 20 s.
  EXPECT_OK(other_writer.start_write(0, std::string(2 * kMiB, 'x')).wait_for_result(22s));
  EXPECT_OK(writer.write_bytes(0, "still attached"));
}

TEST(SlowLinks, CarryACopyWhoseChunksTakeLongerThanTheirRetryTime) {
  GroupScenario scenario({.segment_bytes = kLargeSegmentBytes,
                          .tuning = {.max_retained_pages = 8, .copy_chunk_pages = 256},
                          .network = {.bytes_per_second = kSlowBytesPerSecond}},
                         {.size_bytes = 4 * kMiB});
  scenario.node_c.stop_daemon();
  ASSERT_OK(scenario.writer.write_bytes(0, std::string(1 * kMiB, 'x')));
  scenario.node_c.start_daemon();
  EXPECT_TRUE(scenario.cluster.poll_until(
      [&] { return scenario.cluster.is_converged(scenario.volume_id); }, 10s));
}

// The handshake counts as progress of the awaited chunk. When the link closes, it has been unused
// for over a second, so it does not reconnect by itself.
TEST(SlowLinks, ResumeACopyWhoseConnectionClosesBeforeItsChunk) {
  GroupScenario scenario({.tuning = {.max_retained_pages = 8}});
  scenario.node_c.stop_daemon();
  ASSERT_OK(scenario.writer.write_bytes(0, std::string(128 * kKiB, 'x')));
  scenario.cluster.advance_time(1s);
  scenario.filter_frames(FrameAction::kDrop,
                         [&](const Host& source, const Host& destination, const Frame& frame) {
                           return &source == &scenario.node_b && &destination == &scenario.node_c &&
                                  frame.type != FrameType::kHello;
                         });
  scenario.node_c.start_daemon();
  scenario.cluster.advance_time(1400ms);
  const auto is_complete = [&] {
    return scenario.node_c.get_status(scenario.volume_id)->is_complete;
  };
  ASSERT_FALSE(is_complete());

  scenario.clear_frame_filter();
  scenario.network.reset_connections(scenario.node_c, /*probability=*/1);

  EXPECT_TRUE(scenario.cluster.wait_until(is_complete, 5s));
}

TEST(SlowLinks, KeepTheSlowerFollowerCloseEnoughToReplaceTheFasterOne) {
  GroupScenario scenario(
      {.segment_bytes = 4 * kLargeSegmentBytes, .network = {.bytes_per_second = 8 * kMiB}},
      {.size_bytes = 4 * kMiB});
  scenario.network.set_link_rate(scenario.node_a, scenario.node_c, 1.5 * kMiB);
  const std::string data(1 * kMiB, 'x');
  for (int count = 0; count < 24; ++count) {
    ASSERT_OK(scenario.writer.write_bytes(0, data));
  }
  scenario.node_b.kill_anchor(AnchorLoss::kPowerLoss);
  EXPECT_OK(scenario.writer.start_write(0, data).wait_for_result(4s));
}

TEST(SlowLinks, KeepTheLogForAFollowerThatWasIdleWhileTheLogPoolIsFull) {
  GroupScenario scenario(
      {.segment_bytes = kLargeSegmentBytes, .network = {.bytes_per_second = 64 * kMiB}},
      {.size_bytes = 4 * kMiB});
  scenario.network.set_link_rate(scenario.node_a, scenario.node_c, 8 * kMiB);
  int copy_count = 0;
  const RareBranchListener listener(
      [&](std::string_view name) { copy_count += name == "raft.start_copy" ? 1 : 0; });
  const VolumeId volume_id = scenario.cluster.create_volume({.size_bytes = 4 * kMiB}).value();
  const Attachment idle_writer = scenario.cluster.attach_writer(volume_id).value();
  scenario.cluster.advance_time(1200ms);
  const auto writes = start_large_writes(scenario.writer, 24);
  scenario.cluster.advance_time(1s);  // The idle volume's last entry is now over 2 s old.
  ASSERT_OK(start_large_writes(idle_writer, 16).back().wait_for_result(10s));
  ASSERT_OK(writes.back().wait_for_result(10s));
  EXPECT_TRUE(
      scenario.cluster.poll_until([&] { return scenario.cluster.is_converged(volume_id); }, 10s));
  EXPECT_EQ(copy_count, 0);
}

TEST(SlowLinks, AreSharedByTheVolumesThatUseThem) {
  GroupScenario scenario(
      {.segment_bytes = kLargeSegmentBytes, .network = {.bytes_per_second = 16 * kMiB}},
      {.size_bytes = 4 * kMiB});
  std::vector<Attachment> writers;
  for (int count = 0; count < 4; ++count) {
    const VolumeId volume_id = scenario.cluster.create_volume({.size_bytes = 4 * kMiB}).value();
    writers.push_back(scenario.cluster.attach_writer(volume_id).value());
    start_large_writes(writers.back(), 24);
  }
  scenario.cluster.advance_time(1500ms);
  for (int count = 0; count < 5; ++count) {
    ASSERT_OK(scenario.writer.start_write(0, "small").wait_for_result(500ms));
  }
}

}  // namespace
}  // namespace ramvol::sim
