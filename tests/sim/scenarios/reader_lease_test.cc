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

}  // namespace
}  // namespace ramvol::sim
