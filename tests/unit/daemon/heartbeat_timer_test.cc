#include "daemon/heartbeat_timer.h"

#include <gmock/gmock.h>

#include <vector>

namespace ramvol {
namespace {

constexpr Duration kInterval = 250ms;
constexpr Incarnation kLowestNode{0, 1};
constexpr Incarnation kLowNode{0, 2};
constexpr Incarnation kOwnNode{0, 3};
constexpr Incarnation kHighNode{0, 4};

struct Peer {
  Incarnation node;
  Duration phase;
  Duration stop_time = Duration::max();
};

// Returns the phase of the last expiry within 10 s, and checks the gaps between expiries.
Duration get_final_phase(const std::vector<Peer>& peers) {
  HeartbeatTimer timer(kInterval, kOwnNode);
  std::optional<Duration> expiry_time;
  for (Duration time = 10s; time < 20s; time += 1ms) {
    const auto peer = std::ranges::find_if(peers, [&](const Peer& other) {
      return time % kInterval == other.phase && time < other.stop_time;
    });
    const auto sender = peer != peers.end() ? std::optional(peer->node) : std::nullopt;
    if (timer.check_expiry(Time(time), sender)) {
      EXPECT_THAT(time - expiry_time.value_or(time - kInterval),
                  testing::AllOf(testing::Ge(kInterval / 2), testing::Le(kInterval * 11 / 10)));
      expiry_time = time;
    }
  }
  return expiry_time.value() % kInterval;
}

TEST(HeartbeatTimer, AdoptsEveryPhaseOfTheLowestPeer) {
  for (Duration phase = 0ms; phase < kInterval; phase += 10ms) {
    EXPECT_EQ(get_final_phase({{kLowestNode, phase}, {kLowNode, 77ms}, {kHighNode, 199ms}}), phase);
  }
}

TEST(HeartbeatTimer, IgnoresHigherPeers) { EXPECT_EQ(get_final_phase({{kHighNode, 199ms}}), 0ms); }

TEST(HeartbeatTimer, LeavesThePhaseOfADroppedReference) {
  HeartbeatTimer timer(kInterval, kOwnNode);
  ASSERT_TRUE(timer.check_expiry(Time(10s), kLowNode));
  ASSERT_TRUE(timer.is_reference(kLowNode));

  timer.drop_reference(Duration(30ms).count());

  EXPECT_FALSE(timer.is_reference(kLowNode));
  EXPECT_EQ(timer.get_deadline(), Time(10s + kInterval / 2 + 30ms));
}

TEST(HeartbeatTimer, ReplacesASilentReference) {
  EXPECT_EQ(get_final_phase({{kLowestNode, 20ms, 13s}, {kLowNode, 77ms}}), 77ms);
}

}  // namespace
}  // namespace ramvol
