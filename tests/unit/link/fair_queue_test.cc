#include "link/fair_queue.h"

#include <gtest/gtest.h>

#include <vector>

namespace ramvol {
namespace {

struct Sender {
  Flow flow;
  std::uint64_t payload_bytes;
  std::uint64_t sent_bytes = 0;
};

// The resource takes one payload in each poll. Every payload is a new flow, as a read is.
void run_polls(std::vector<Sender>& senders, int poll_count) {
  FairQueue queue(FlowTuning::kTurnSlackBytes);
  for (int count = 0; count < poll_count; ++count) {
    bool is_available = true;
    for (Sender& sender : senders) {
      while (queue.acquire_turn(sender.flow, sender.payload_bytes, is_available)) {
        sender.sent_bytes += sender.payload_bytes;
        sender.flow = {sender.flow.traffic_class};
        is_available = false;
      }
    }
    queue.finish_poll();
  }
}

double get_ratio(std::uint64_t first_bytes, std::uint64_t second_bytes) {
  return static_cast<double>(first_bytes) / static_cast<double>(second_bytes);
}

TEST(FairQueue, DoesNotStarveLargePayloadsBesideSmallOnes) {
  std::vector<Sender> senders{{{}, 4 * kKiB}, {{}, 1 * kMiB}};
  run_polls(senders, 20'000);
  EXPECT_NEAR(get_ratio(senders[1].sent_bytes, senders[0].sent_bytes), 1, 0.1);
}

TEST(FairQueue, DividesByClassWhateverItsNumberOfFlows) {
  std::vector<Sender> senders(50, {{TrafficClass::kFurtherReplica}, 128 * kKiB});
  senders.push_back({{TrafficClass::kBulk}, 128 * kKiB});
  senders.push_back({{TrafficClass::kFirstReplica}, 1 * kMiB});
  run_polls(senders, 5000);
  std::uint64_t further_bytes = 0;
  for (std::size_t index = 0; index < 50; ++index) {
    further_bytes += senders[index].sent_bytes;
  }
  EXPECT_NEAR(get_ratio(further_bytes, senders[50].sent_bytes), 8, 0.5);
  EXPECT_NEAR(get_ratio(senders[51].sent_bytes, further_bytes), 4, 0.25);
}

}  // namespace
}  // namespace ramvol
