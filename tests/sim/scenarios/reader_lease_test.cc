// A new leader waits for the lease of a reader that cannot report to it, whatever the clocks do.
#include "sim/scenarios/group_scenario.h"
#include "wire/registration.h"

namespace ramvol::sim {
namespace {

class ReaderLease : public testing::TestWithParam<std::size_t>, protected GroupScenario {
 protected:
  static constexpr std::uint64_t kStreamId = 7;

  ReaderLease() { renew_lease(); }

  void renew_lease() {
    EXPECT_OK(reader.get_client()
                  .start_operation<std::optional<LogIndex>>([&](const auto& callback) {
                    get_io(reader).report_files({{kStreamId, kStreamId}}, /*current_index=*/0,
                                                /*renews_lease=*/true, callback);
                  })
                  .wait_for_result());
  }

  static RegistrationIo& get_io(const Attachment& attachment) {
    return *attachment.get_volume_io()->get_wrapped_volume_io().get_registration_io();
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

  const Attachment reader = cluster.attach_reader(volume_id).value();
};

// The parameter is the index of the faulty node. Node 0 leads.
TEST_P(ReaderLease, IsNotShortenedByAClockJump) {
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    auto& clock = cluster.get_node(GetParam()).get_clock();
    clock.reset_time(clock.read_time() + (restart_count == 0 ? 5s : 2s));
    node_a.crash_daemon();

    EXPECT_TRUE(must_next_write_wait()) << "restart_count=" << restart_count;
  }
}

INSTANTIATE_TEST_SUITE_P(Nodes, ReaderLease, testing::Values(0, 2));

TEST_F(ReaderLease, IsNotShortenedBecauseItsReaderWasMissing) {
  node_a.crash_daemon();
  ASSERT_TRUE(must_next_write_wait());
  cluster.advance_time(1400ms);
  renew_lease();
  node_a.crash_daemon();
  cluster.advance_time(1200ms);

  EXPECT_TRUE(must_next_write_wait());
}

TEST_F(ReaderLease, IsNotRenewedByRestarts) {
  for (int restart_count = 0; restart_count < 6; ++restart_count) {
    node_a.crash_daemon();
    cluster.advance_time(1s);
  }

  EXPECT_FALSE(must_next_write_wait());
}

TEST_F(ReaderLease, OutlastsThePagesDespiteAModeratelyFastClock) {
  EXPECT_GT(to_seconds(measure_lease_duration(1.25)), to_seconds(kReaderPageTimeout));
}

TEST_F(ReaderLease, DISABLED_OutlastsThePagesDespiteADoubledClockRate) {
  EXPECT_GT(to_seconds(measure_lease_duration(2)), to_seconds(kReaderPageTimeout));
}

}  // namespace
}  // namespace ramvol::sim
