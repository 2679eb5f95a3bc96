// Expiry of attachments: it follows the log, whatever happens to leaders, clocks and messages.
#include "sim/scenarios/group_scenario.h"
#include "wire/volume_state.h"

namespace ramvol::sim {
namespace {

// The parameter is the feature level. Below kRenewalRoundFeatureLevel, renewals are log entries.
class Fencing : public testing::TestWithParam<std::uint32_t>, protected GroupScenario {
 protected:
  Fencing() : GroupScenario({.node_count = 5, .feature_level = GetParam()}) {}
};

INSTANTIATE_TEST_SUITE_P(FeatureLevels, Fencing,
                         testing::Values(kRenewalRoundFeatureLevel - 1, kRenewalRoundFeatureLevel));

TEST_P(Fencing, KeepsALiveWriterAttachedThroughALongPauseOfTheLeader) {
  node_a.pause_host();
  EXPECT_TRUE(write_within_failover("during"));
  cluster.advance_time(12s);

  node_a.resume_host();
  EXPECT_ERROR(cluster.attach_writer(volume_id, /*busy_timeout=*/15s), ErrorCode::kBusy);

  EXPECT_OK(writer.write_bytes(0, "after"));
  EXPECT_EQ(node_a.get_status(volume_id)->writer_term, WriterTerm{1});
}

TEST_P(Fencing, DoesNotExtendAnAttachmentAcrossLeaderChanges) {
  const SimulatedTime pause_time = cluster.get_time();
  writer.get_client().pause_host(ClockMode::kFrozen);
  for (int change_count = 0; change_count < 3; ++change_count) {
    cluster.advance_time(3s);
    transfer_leadership();
  }

  const Attachment successor = cluster.attach_writer(volume_id, 20s).value();

  EXPECT_LT(cluster.get_time() - pause_time, 10s);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{4});
  EXPECT_OK(successor.write_bytes(0, "current"));
}

// docs/jobs.md states this bound for a retried job.
TEST_P(Fencing, DelaysASuccessorByOneElectionIfTheLeaderFailsNearTheExpiry) {
  const SimulatedTime pause_time = cluster.get_time();
  writer.get_client().pause_host(ClockMode::kFrozen);
  cluster.advance_time(kAttachmentDuration - 100ms);
  node_a.pause_host();

  const Attachment successor = cluster.attach_writer(volume_id, 20s).value();

  EXPECT_OK(successor.write_bytes(0, "current"));
  EXPECT_LT(cluster.get_time() - pause_time, 12s);
}

TEST_P(Fencing, ReportsAnUnknownOutcomeForAWriteThatWasInFlightAtTheLapse) {
  writer.get_client().pause_host();
  cluster.advance_time(4s);  // The attachment now lapses before the write's timeout.
  node_b.pause_host();
  node_c.pause_host();
  writer.get_client().resume_host();

  EXPECT_ERROR(writer.write_bytes(0, "in flight"), ErrorCode::kUnknownOutcome);
  EXPECT_ERROR(writer.release_attachment(), ErrorCode::kUnknownOutcome);
  node_b.resume_host();
  node_c.resume_host();
}

TEST_P(Fencing, AdmitsASuccessorInTimeAlthoughTheLastRenewalWasDelayed) {
  HostClock& client_clock = writer.get_client().get_clock();
  client_clock.reset_time(client_clock.read_time() +
                          2 * kRenewalInterval);  // As after hours of drift.
  cluster.advance_time(10ms);
  ASSERT_OK(writer.write_bytes(0, "previous"));
  cluster.advance_time(2 * kRenewalInterval);
  filter_frames(FrameAction::kHold, [&](const Host& source, const Host&, const Frame&) {
    return &source == &writer.get_client();
  });
  cluster.advance_time(kRenewalInterval + 10ms);
  const SimulatedTime pause_time = cluster.get_time();
  writer.get_client().pause_host(ClockMode::kFrozen);
  cluster.advance_time(3s);
  clear_frame_filter();
  network.release_held_frames();

  const Attachment successor = cluster.attach_writer(volume_id, 20s).value();

  EXPECT_OK(successor.write_bytes(0, "current"));
  EXPECT_GT(cluster.get_time() - pause_time, 9s);  // The delayed renewal did count.
  EXPECT_LT(cluster.get_time() - pause_time, 10s);
}

TEST_P(Fencing, AdmitsASuccessorInTimeAlthoughTheNextLeaderGotTheRenewalLate) {
  filter_frames(FrameAction::kHold, [&](const Host& source, const Host& target, const Frame&) {
    return &source == &node_a && &target == &node_b;
  });
  cluster.advance_time(kRenewalInterval + 100ms);
  const SimulatedTime pause_time = cluster.get_time();
  writer.get_client().pause_host(ClockMode::kFrozen);
  cluster.advance_time(3s);
  clear_frame_filter();
  network.release_held_frames();
  cluster.advance_time(500ms);
  transfer_leadership(ReplicaId{2});
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader(volume_id) == &node_b; }, 1s));

  const Attachment successor = cluster.attach_writer(volume_id, 20s).value();

  EXPECT_OK(successor.write_bytes(0, "current"));
  EXPECT_LT(cluster.get_time() - pause_time, 10s);
}

TEST_P(Fencing, ReleasesAGrantThatArrivedAfterItsClientsDeadline) {
  ASSERT_OK(writer.release_attachment());
  SimulatedClient& client = cluster.add_client();
  filter_frames(FrameAction::kHold, [&](const Host& source, const Host&, const Frame& frame) {
    Bytes body = frame.body;
    return &source == &client && frame.type == FrameType::kClientRequest &&
           consume_record<ClientRequest>(body)->type == RequestType::kGrant;
  });
  const auto attachment = client.start_attach(volume_id, /*is_writer=*/true);
  cluster.advance_time(10ms);
  client.get_clock().reset_time(client.get_clock().read_time() + 10s);  // As in a pause.
  clear_frame_filter();
  network.release_held_frames();

  EXPECT_ERROR(attachment.wait_for_result().value().release_attachment(), ErrorCode::kExpired);

  cluster.advance_time(10ms);
  EXPECT_FALSE(node_a.get_status(volume_id)->is_attached);
}

TEST_P(Fencing, RefusesAWriteAfterTheLapseAlthoughNoSuccessorExists) {
  writer.get_client().pause_host(ClockMode::kFrozen);
  for (int change_count = 0; change_count < 4; ++change_count) {
    transfer_leadership();
    cluster.advance_time(3s);
  }
  writer.get_client().resume_host();

  EXPECT_ERROR(writer.write_bytes(0, "late"), ErrorCode::kExpired);
  EXPECT_EQ(read_text(4), std::string(4, '\0'));
}

TEST_P(Fencing, RefusesAWriteAndARenewalThatArriveAfterTheSuccessor) {
  filter_frames(FrameAction::kHold, [&](const Host& source, const Host&, const Frame&) {
    return &source == &writer.get_client();
  });
  cluster.advance_time(kRenewalInterval);
  const auto write = writer.start_write(0, "delayed");
  cluster.advance_time(10ms);
  writer.get_client().pause_host(ClockMode::kFrozen);
  const Attachment successor = cluster.attach_writer(volume_id, 20s).value();
  ASSERT_OK(successor.write_bytes(0, "current"));

  clear_frame_filter();
  network.release_held_frames();
  writer.get_client().resume_host();

  EXPECT_ERROR(write.wait_for_result(), ErrorCode::kExpired);
  EXPECT_ERROR(writer.write_bytes(0, "another"), ErrorCode::kExpired);
  EXPECT_EQ(successor.read_bytes(0, 7), "current");
}

TEST_P(Fencing, RefusesTheWriteThatAFrozenLeaderHadInItsSocket) {
  node_a.pause_host(ClockMode::kFrozen);
  const auto write = writer.start_write(0, "expired");
  cluster.advance_time(10ms);
  writer.get_client().pause_host(ClockMode::kFrozen);
  const SimulatedTime pause_time = cluster.get_time();
  const Attachment successor = cluster.attach_writer(volume_id, 20s).value();
  ASSERT_OK(successor.write_bytes(0, "current"));
  EXPECT_LT(cluster.get_time() - pause_time, 10s);
  cluster.advance_time(2s);

  node_a.resume_host();
  writer.get_client().resume_host();

  EXPECT_ERROR(write.wait_for_result(), ErrorCode::kExpired);
  EXPECT_EQ(read_text(7), "current");
}

TEST_P(Fencing, NeverCompletesAWriteThatOnlyTheDeposedLeaderStored) {
  partition_from_peers(node_a);
  const auto write = writer.start_write(0, "only on A");
  cluster.advance_time(10ms);
  writer.get_client().pause_host(ClockMode::kFrozen);
  node_a.pause_host(ClockMode::kFrozen);
  const Attachment successor = cluster.attach_writer(volume_id, 20s).value();

  // A and C could be a majority for the old write, if C had not taken part in the takeover.
  network.heal_partitions();
  network.partition_hosts(node_a, node_b);
  node_a.resume_host();
  writer.get_client().resume_host();

  EXPECT_ERROR(write.wait_for_result(), ErrorCode::kExpired);
  EXPECT_EQ(successor.read_bytes(0, 9), std::string(9, '\0'));
}

}  // namespace
}  // namespace ramvol::sim
