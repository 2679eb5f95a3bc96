// The follower in the quorum passes large entries on to the standby, so the leader sends them once.
#include <map>

#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kRelayedBytes = 512 * kKiB;

class Relay : public GroupTest {
 protected:
  // The first relay request only connects the two followers.
  Relay() {
    for (int attempt = 0; attempt < 3; ++attempt) {
      cluster.advance_time(1500ms);
      write_large_entry();
    }
    cluster.advance_time(10ms);
    filter_frames(FrameAction::kDeliver, [&](const Host& source, const Host&, const Frame& frame) {
      sent_bytes[&source] += parse_raft_message(frame) ? frame.payload.size() : 0;
      return false;
    });
    write_large_entry();
    cluster.advance_time(10ms);
    relay = sent_bytes[&node_b] > 0 ? &node_b : &node_c;
    standby = relay == &node_b ? &node_c : &node_b;
  }
  ~Relay() override { clear_frame_filter(); }

  void write_large_entry() {
    EXPECT_OK(writer.write_bytes(0, std::string(kRelayedBytes, ++letter)));
  }

  [[nodiscard]] bool is_standby_current() const {
    return standby->get_data_plane()->inspect_replica(volume_id)->last_index ==
           node_a.get_data_plane()->inspect_replica(volume_id)->last_index;
  }

  const Tuning tuning;
  std::map<const Host*, std::size_t> sent_bytes;
  SimulatedNode* relay = nullptr;
  SimulatedNode* standby = nullptr;
  char letter = 'a';
};

TEST_F(Relay, SendsEachPayloadOnceFromTheLeaderAndOnceFromAFollower) {
  constexpr std::size_t kWriteCount = 20;
  sent_bytes.clear();
  for (std::size_t write_index = 0; write_index < kWriteCount; ++write_index) {
    write_large_entry();
    ASSERT_OK(writer.write_bytes(0, "small"));  // It must not overtake the large entry.
  }
  ASSERT_TRUE(cluster.wait_until([&] { return is_standby_current(); }, 1s));

  EXPECT_EQ(sent_bytes[&node_a] / kRelayedBytes, kWriteCount);
  EXPECT_EQ(sent_bytes[relay] / kRelayedBytes, kWriteCount);
}

TEST_F(Relay, LeaderResendsWhatTheStandbyDoesNotGet) {
  filter_frames(FrameAction::kDrop, [&](const Host& source, const Host& receiver, const Frame&) {
    return &source == relay && &receiver == standby;
  });
  write_large_entry();
  cluster.advance_time(10ms);
  ASSERT_FALSE(is_standby_current());

  EXPECT_TRUE(cluster.wait_until([&] { return is_standby_current(); },
                                 tuning.heartbeat_interval + 2 * tuning.tick_interval));
}

TEST_F(Relay, SilentRelayWithUnsentEntriesCostsOneHedgeDelay) {
  filter_frames(FrameAction::kDrop, [&](const Host& source, const Host&, const Frame& frame) {
    return &source == relay && !frame.payload.empty();
  });
  write_large_entry();
  cluster.advance_time(1ms);
  relay->pause_host();
  const SimulatedTime start_time = cluster.get_time();
  ASSERT_OK(writer.write_bytes(0, "hedged"));

  EXPECT_LT(cluster.get_time() - start_time, 2 * tuning.min_hedge_delay);
  EXPECT_TRUE(is_standby_current());
}

}  // namespace
}  // namespace ramvol::sim
