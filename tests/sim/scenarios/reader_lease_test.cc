// A new leader waits for the lease of a reader that cannot report to it, whatever the clocks do.
// A stalled data connection does not delay the renewal of a lease.
#include "sim/cluster/registered_reader.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

// The parameter is the feature level.
class ReaderLease : public testing::TestWithParam<std::uint32_t>, protected GroupScenario {
 protected:
  static constexpr std::uint64_t kStreamId = 7;

  ReaderLease() : GroupScenario({.node_count = 5, .feature_level = GetParam()}) { renew_lease(); }

  void renew_lease() { registered_reader.renew_lease(); }

  static ReaderSessionIo& get_io(const Attachment& attachment) {
    return *attachment.get_volume_io()->get_reader_session_io();
  }

  bool must_next_write_wait() {
    const LogIndex log_index = writer.write_bytes(0, "data").value().log_index;
    return get_io(writer).get_flagged_writes().has_missing_readers == log_index;
  }

  // Returns the time from a renewal until the leader lets a write pass the silent reader.
  Duration measure_lease_duration(double leader_clock_rate) {
    node_a.get_clock().set_rate(leader_clock_rate);
    const SimulatedTime start_time = cluster.get_time();
    renew_lease();
    const ReaderQuery query{kStreamId, writer.write_bytes(0, "data").value().log_index};
    const auto send_query = [&](const auto& callback) {
      get_io(writer).await_readers(query, callback);
    };
    for (int query_count = 0; query_count < 3; ++query_count) {
      if (writer.get_client().start_operation<bool>(send_query).wait_for_result().value()) {
        return cluster.get_time() - start_time;
      }
    }
    ADD_FAILURE() << "the lease has not expired: leader_clock_rate=" << leader_clock_rate;
    return {};
  }

  void restart_after_clock_jumps(SimulatedNode& node) {
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      auto& clock = node.get_clock();
      clock.reset_time(clock.read_time() + (restart_count == 0 ? 5s : 2s));
      node_a.crash_daemon();

      EXPECT_TRUE(must_next_write_wait()) << "restart_count=" << restart_count;
    }
  }

  const Attachment reader = cluster.attach_reader(volume_id).value();
  RegisteredReader registered_reader{reader, kStreamId};
};

const auto kFeatureLevels = testing::Values(kMinFeatureLevel, kMaxFeatureLevel);
INSTANTIATE_TEST_SUITE_P(Levels, ReaderLease, kFeatureLevels);

TEST_P(ReaderLease, IsNotShortenedByAJumpOfTheLeadersClock) { restart_after_clock_jumps(node_a); }

TEST_P(ReaderLease, IsNotShortenedByAJumpOfAFollowersClock) { restart_after_clock_jumps(node_c); }

TEST_P(ReaderLease, IsNotShortenedBecauseItsReaderWasMissing) {
  node_a.crash_daemon();
  ASSERT_TRUE(must_next_write_wait());
  cluster.advance_time(1400ms);
  renew_lease();
  node_a.crash_daemon();
  cluster.advance_time(1200ms);

  EXPECT_TRUE(must_next_write_wait());
}

TEST_P(ReaderLease, IsNotRenewedByRestarts) {
  for (int restart_count = 0; restart_count < 6; ++restart_count) {
    node_a.crash_daemon();
    cluster.advance_time(1s);
  }

  EXPECT_FALSE(must_next_write_wait());
}

TEST_P(ReaderLease, OutlastsThePagesDespiteAModeratelyFastClock) {
  EXPECT_GT(to_seconds(measure_lease_duration(1.25)), to_seconds(kReaderPageTimeout));
}

TEST_P(ReaderLease, DISABLED_OutlastsThePagesDespiteADoubledClockRate) {
  EXPECT_GT(to_seconds(measure_lease_duration(2)), to_seconds(kReaderPageTimeout));
}

class StalledDataConnection : public ReaderLease {
 protected:
  static constexpr std::size_t kDataBytes = 16 * kKiB;
  static constexpr Duration kMaxRenewalTime = 100ms;

  StalledDataConnection() { EXPECT_OK(writer.write_bytes(0, std::string(kDataBytes, 'a'))); }

  // The report follows the reads before the client can detect the stall.
  Duration measure_renewal_time() {
    for (const SimulatedNode* node : {&node_a, &node_b, &node_c}) {
      network.block_large_packets(*node, reader.get_client());
    }
    std::vector reads{reader.start_read(0, kDataBytes)};
    while (reads.size() < 10) {  // Enough to reach every replica.
      cluster.advance_time(1ms);
      reads.push_back(reader.start_read(0, kDataBytes));
    }
    const auto start_time = cluster.get_time();
    renew_lease();
    const Duration renewal_time = cluster.get_time() - start_time;
    EXPECT_FALSE(reads.front().is_ready());
    network.heal_partitions();
    for (const auto& read : reads) {
      EXPECT_OK(read.wait_for_result());
    }
    return renewal_time;
  }
};

INSTANTIATE_TEST_SUITE_P(Levels, StalledDataConnection, kFeatureLevels);

TEST_P(StalledDataConnection, DoesNotDelayAReport) {
  for (int report_count = 0; report_count < 3; ++report_count) {
    cluster.advance_time(kReaderPollDuration);
    renew_lease();
  }

  EXPECT_LT(measure_renewal_time(), kMaxRenewalTime);
}

TEST_P(StalledDataConnection, NeedsNoHandshakeAfterTheFirstReport) {
  cluster.advance_time(10ms);
  filter_frames(FrameAction::kHold, [](const Host&, const Host&, const Frame& frame) {
    return frame.type == FrameType::kHello;
  });

  EXPECT_LT(measure_renewal_time(), kMaxRenewalTime);
  clear_frame_filter();
  network.release_held_frames();
}

}  // namespace
}  // namespace ramvol::sim
