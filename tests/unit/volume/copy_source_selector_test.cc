#include "volume/copy/copy_source_selector.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

// Returns how many of 200 batches come from the leader.
int count_leader_batches(CopySourceSelector& selector, Duration named_latency,
                         Duration leader_latency) {
  int leader_count = 0;
  for (int index = 0; index < 200 * CopySourceSelector::kBatchChunkCount; ++index) {
    leader_count += selector.is_leader_selected() ? 1 : 0;
    selector.record_chunk(selector.is_leader_selected() ? leader_latency : named_latency);
  }
  return leader_count / CopySourceSelector::kBatchChunkCount;
}

TEST(CopySourceSelector, FollowsTheFasterSourceWhenTheLoadChanges) {
  CopySourceSelector selector;
  EXPECT_FALSE(selector.is_leader_selected());
  EXPECT_LE(count_leader_batches(selector, 1ms, 4ms), 2);
  EXPECT_GE(count_leader_batches(selector, 4ms, 1ms), 195);
  EXPECT_LE(count_leader_batches(selector, 1ms, 4ms), 5);
}

TEST(CopySourceSelector, SwitchesRarelyBetweenEqualSources) {
  CopySourceSelector selector;
  int switch_count = 0;
  for (int index = 0; index < 200 * CopySourceSelector::kBatchChunkCount; ++index) {
    const bool was_leader_selected = selector.is_leader_selected();
    selector.record_chunk(1ms);
    switch_count += selector.is_leader_selected() != was_leader_selected ? 1 : 0;
  }
  EXPECT_GE(switch_count, 2);
  EXPECT_LE(switch_count, 6);
}

TEST(CopySourceSelector, AvoidsALeaderThatTimedOut) {
  CopySourceSelector selector;
  while (!selector.is_leader_selected()) {
    selector.record_chunk(1ms);
  }
  selector.record_timeout(20s);
  EXPECT_FALSE(selector.is_leader_selected());
  EXPECT_EQ(count_leader_batches(selector, 1ms, 1ms), 0);
}

TEST(CopySourceSelector, KeepsAskingANamedSourceThatRefuses) {
  CopySourceSelector selector;
  selector.record_refusal(1ms);
  EXPECT_FALSE(selector.is_leader_selected());
}

TEST(CopySourceSelector, AsksTheLeaderAfterATimeoutOfTheNamedSource) {
  CopySourceSelector selector;
  selector.record_timeout(2s);
  EXPECT_TRUE(selector.is_leader_selected());
}

}  // namespace
}  // namespace ramvol
