// A token holder that does not follow the protocol cannot affect other attachments or volumes.
#include "sim/cluster/raw_connection.h"
#include "sim/scenarios/group_scenario.h"
#include "sim/scenarios/simulated_mount.h"

namespace ramvol::sim {
namespace {

class TokenHolder : public testing::Test, protected GroupScenario {
 protected:
  explicit TokenHolder(const Tuning& tuning = {.max_waiting_bytes = 4 * kMiB})
      : GroupScenario({.tuning = tuning}) {}

  SimulatedClient& add_token_holder(bool is_read_only) {
    return cluster.add_client(
        {.principal = Principal::make_volume_holder(volume_id, is_read_only)});
  }

  [[nodiscard]] ClientRequest create_request(RequestType type) const {
    return {.volume_id = volume_id, .replica_id = ReplicaId{1}, .type = type};
  }

  void send_reads(RawConnection& connection, std::size_t read_count, std::uint16_t extent_count) {
    const std::vector<Extent> extents(extent_count, {.length = kPageSize});
    ClientRequest request = create_request(RequestType::kRead);
    request.extent_count = extent_count;
    for (std::size_t index = 0; index < read_count; ++index) {
      connection.send_request(request, std::as_bytes(std::span(extents)));
    }
    cluster.advance_time(50ms);
  }

  // Returns the error of a read of another volume that has the same leader, or of its timeout.
  testing::AssertionResult read_other_volume() {
    const auto read = other_writer.start_read(0, 1);
    cluster.advance_time(100ms);
    return read.is_ready() ? is_success(read.wait_for_result())
                           : testing::AssertionFailure() << "the read took more than 100 ms";
  }

  const Attachment other_writer = cluster.attach_writer(cluster.create_volume().value()).value();
};

TEST_F(TokenHolder, CannotWriteWithAReadOnlyToken) {
  ASSERT_OK(writer.release_attachment());

  const auto attachment =
      add_token_holder(/*is_read_only=*/true).start_attach(volume_id, /*is_writer=*/true);

  EXPECT_ERROR(attachment.wait_for_result(), ErrorCode::kPermissionDenied);
}

TEST_F(TokenHolder, CannotAttachAnotherVolume) {
  const VolumeId other_volume_id = cluster.create_volume().value();
  SimulatedClient& client = add_token_holder(/*is_read_only=*/false);

  for (const bool is_writer : {false, true}) {
    EXPECT_ERROR(client.start_attach(other_volume_id, is_writer).wait_for_result(),
                 ErrorCode::kPermissionDenied);
  }
}

TEST_F(TokenHolder, CannotBlockTheWriterWithTheHighestSequenceNumber) {
  RawConnection connection(add_token_holder(/*is_read_only=*/false), node_a);
  ClientRequest request = create_request(RequestType::kWrite);
  request.writer_term = WriterTerm{1};
  request.argument = UINT64_MAX;

  connection.send_request(request);
  cluster.advance_time(10ms);

  EXPECT_OK(writer.write_bytes(0, "next"));
}

TEST_F(TokenHolder, CannotFillTheNodeWithReadsWhoseResponsesItDoesNotReceive) {
  SimulatedClient& client = add_token_holder(/*is_read_only=*/true);
  RawConnection connection(client, node_a);
  cluster.advance_time(10ms);
  network.block_link(node_a, client);

  send_reads(connection, /*read_count=*/1000, /*extent_count=*/kMaxBatchExtents);
  send_reads(connection, /*read_count=*/1000, /*extent_count=*/kMaxBatchExtents);
  send_reads(connection, /*read_count=*/1000, /*extent_count=*/1);

  EXPECT_TRUE(read_other_volume());
}

TEST_F(TokenHolder, CannotFillTheNodeWithWritesThatWaitForAQuorum) {
  RawConnection connection(add_token_holder(/*is_read_only=*/false), node_a);
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame) && parse_raft_message(frame)->volume_id == volume_id;
  });
  ClientRequest request = create_request(RequestType::kWrite);
  request.writer_term = WriterTerm{2};
  request.argument = 1;

  for (int write_count = 0; write_count < 50'000; ++write_count) {
    connection.send_request(request);
  }
  cluster.advance_time(200ms);

  EXPECT_TRUE(read_other_volume());
  clear_frame_filter();
}

// Each volume's backlog takes half of what the earlier ones have left.
TEST(Backlog, OfOtherVolumesEndsNoReaderSession) {
  GroupScenario scenario({.tuning = {.max_uncommitted_pages = 1, .max_waiting_bytes = 64 * kKiB}});
  SimulatedMount output(scenario.writer);
  ASSERT_TRUE(output.create_file("file", 0));
  SimulatedMount reader(scenario.cluster.attach_reader(scenario.volume_id).value());
  std::vector<Attachment> writers;
  while (writers.size() < 12) {
    writers.push_back(
        scenario.cluster.attach_writer(scenario.cluster.create_volume().value()).value());
  }
  scenario.cluster.advance_time(100ms);
  scenario.filter_frames(FrameAction::kDrop, [&](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame) && parse_raft_message(frame)->volume_id != scenario.volume_id;
  });
  for (const Attachment& writer : writers) {
    for (int write_count = 0; write_count < 256; ++write_count) {
      std::ignore = writer.start_write(0, "x");
    }
    scenario.cluster.advance_time(20ms);
  }
  const SimulatedTime start_time = scenario.cluster.get_time();

  reader.open_file("file");

  EXPECT_LT(scenario.cluster.get_time() - start_time, 100ms);
  scenario.clear_frame_filter();
}

class ConnectionShare : public TokenHolder {
 protected:
  ConnectionShare()
      : TokenHolder({.max_uncommitted_pages = 1, .max_connection_write_bytes = kMiB}) {}
};

TEST_F(ConnectionShare, BlockedReadsDoNotKeepOutOtherReadersOfTheVolume) {
  SimulatedClient& client = add_token_holder(/*is_read_only=*/true);
  RawConnection connection(client, node_a);
  RawConnection other_connection(add_token_holder(/*is_read_only=*/true), node_a);
  std::vector<Verdict> verdicts;
  other_connection.response_observer = [&](const ClientResponse& response, Bytes /*payload*/) {
    verdicts.push_back(response.verdict);
  };
  cluster.advance_time(10ms);
  network.block_link(node_a, client);

  send_reads(connection, /*read_count=*/32, /*extent_count=*/kMaxBatchExtents);
  send_reads(connection, /*read_count=*/20'000, /*extent_count=*/1);
  send_reads(other_connection, /*read_count=*/1, /*extent_count=*/1);

  EXPECT_EQ(verdicts, std::vector{Verdict::kOk});
}

TEST_F(ConnectionShare, WaitingWritesAreLimitedForEachConnection) {
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame) && parse_raft_message(frame)->volume_id == volume_id;
  });
  ClientRequest request = create_request(RequestType::kWrite);
  request.writer_term = WriterTerm{2};
  request.argument = 1;
  const auto count_refusals = [&](int write_count) {
    RawConnection connection(add_token_holder(/*is_read_only=*/false), node_a);
    int refusal_count = 0;
    connection.response_observer = [&](const ClientResponse& response, Bytes /*payload*/) {
      refusal_count += response.verdict == Verdict::kRetry ? 1 : 0;
    };
    for (int index = 0; index < write_count; ++index) {
      connection.send_request(request);
    }
    cluster.advance_time(100ms);
    return refusal_count;
  };

  EXPECT_GT(count_refusals(21'000), 10'000);
  EXPECT_EQ(count_refusals(1000), 0);
}

}  // namespace
}  // namespace ramvol::sim
