#include "volume/copy/copy_chunk_sizer.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

constexpr std::uint32_t kMaxPageCount = 64;

// The copies take turns, on a path whose fastest chunk has taken 50 us.
std::uint32_t compute_settled_page_count(std::uint64_t copy_count, Duration latency) {
  CopyChunkSizer sizer;
  sizer.record_chunk(VolumeId{1}, 50us, kMaxPageCount);
  for (std::uint64_t index = 0; index < 200; ++index) {
    sizer.record_chunk(VolumeId{1 + index / 2 % copy_count}, latency, kMaxPageCount);
  }
  return sizer.get_page_count();
}

TEST(CopyChunkSizer, GivesOnlyASoleCopyLargeChunksThatTakeOver400Microseconds) {
  EXPECT_GE(compute_settled_page_count(1, 700us), kMaxPageCount - 4);
  EXPECT_EQ(compute_settled_page_count(2, 700us), volume_tuning::kMinChunkPages);
}

TEST(CopyChunkSizer, KeepsTheChunksOfASoleCopySmallBehindAQueue) {
  EXPECT_EQ(compute_settled_page_count(1, 900us), volume_tuning::kMinChunkPages);
}

}  // namespace
}  // namespace ramvol
