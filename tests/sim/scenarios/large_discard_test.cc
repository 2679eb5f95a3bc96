// A replica applies a large discard over several polls, and nothing sees it in part.
#include "sim/runtime/rare_branches.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class LargeDiscard : public testing::Test, protected GroupScenario {
 protected:
  static constexpr std::uint64_t kSizeBytes = 8 * kMiB;

  LargeDiscard()
      : GroupScenario({.tuning = {.max_discarded_pages_per_poll = 1}}, {.size_bytes = kSizeBytes}) {
  }

  void SetUp() override {
    for (std::uint64_t offset = 0; offset < kSizeBytes; offset += kMiB) {
      ASSERT_OK(writer.write_bytes(offset, std::string(kMiB, 'x')));
    }
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.cpu_costs = {.step = 1ms};
    }
  }

  PendingResult<WriteResult> start_discard() {
    WriteBatch batch;
    batch.add_discard(0, 0, kSizeBytes);
    return writer.start_write(std::move(batch));
  }

  bool is_partly_discarded(const SimulatedNode& node) const {
    const std::uint64_t used_bytes = node.get_data_plane()->get_usage(volume_id)->used_bytes;
    return used_bytes > 0 && used_bytes < kSizeBytes;
  }
};

// The history's checker also refuses a read of zeros that is followed by one of the old data.
TEST_F(LargeDiscard, IsAtomicForAReader) {
  const Attachment reader = cluster.attach_reader(volume_id).value();
  const auto discard = start_discard();
  ASSERT_TRUE(cluster.wait_until([&] { return is_partly_discarded(node_a); }));

  EXPECT_EQ(reader.read_bytes(0, 1).value(), std::string(1, '\0'));
  EXPECT_EQ(reader.read_bytes(kSizeBytes - 1, 1).value(), std::string(1, '\0'));
  EXPECT_OK(discard.wait_for_result());
}

TEST_F(LargeDiscard, ContinuesAfterRestarts) {
  const auto discard = start_discard();

  for (SimulatedNode* node : {&node_a, &node_b, &node_c}) {
    ASSERT_TRUE(cluster.wait_until([&] { return is_partly_discarded(*node); }));
    node->crash_daemon();
  }

  EXPECT_OK(discard.wait_for_result());
  EXPECT_TRUE(cluster.poll_until([&] { return cluster.is_converged(volume_id); }, 5s));
}

}  // namespace
}  // namespace ramvol::sim
