#include "ramvold/page_populator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "anchor/options.h"
#include "ramvold/populator_process.h"

namespace ramvol {
namespace {

constexpr std::size_t kSegmentBytes = 256 * kMiB;

template <typename Condition>
bool wait_until(Condition condition) {
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (!condition() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  return condition();
}

std::size_t get_mapped_bytes(std::string_view field_name) {
  std::ifstream file("/proc/self/smaps_rollup");
  std::string word;
  while (file >> word && word != field_name) {
  }
  std::size_t size_kib = 0;
  file >> size_kib;
  return size_kib * kKiB;
}

std::size_t get_huge_mapped_bytes() { return get_mapped_bytes("ShmemPmdMapped:"); }

class PagePopulatorTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(ftruncate(segment_.get(), kSegmentBytes), 0);
    remap_segment();
  }

  // Does to the page tables what a daemon restart does.
  void remap_segment() {
    mapping_ =
        SegmentMapping::create(FileDescriptor(dup(segment_.get())), PROT_READ | PROT_WRITE).value();
  }

  [[nodiscard]] std::size_t get_resident_bytes() const {
    struct stat status{};
    fstat(segment_.get(), &status);
    return status.st_blocks * 512;
  }

  void fill_pattern(std::size_t end_offset) const {
    for (std::size_t offset = 0; offset < end_offset; offset += 4 * kKiB) {
      std::memcpy(&mapping_->get_memory()[offset], &offset, sizeof(offset));
    }
  }

  void expect_pattern(std::size_t end_offset) const {
    for (std::size_t offset = 0; offset < end_offset; offset += 4 * kKiB) {
      Bytes input = mapping_->get_memory().subspan(offset);
      ASSERT_EQ(consume_record<std::size_t>(input), offset);
    }
  }

  FileDescriptor segment_{memfd_create("test", MFD_CLOEXEC)};
  std::unique_ptr<SegmentMapping> mapping_;
};

class HugePageTest : public PagePopulatorTest {
 protected:
  void SetUp() override {
    PagePopulatorTest::SetUp();
    FileDescriptor probe(memfd_create("probe", MFD_CLOEXEC));
    ASSERT_EQ(ftruncate(probe.get(), kHugePageBytes), 0);
    if (const auto result =
            SegmentMapping::create(std::move(probe), PROT_READ).value()->collapse_chunks({0});
        !result) {
      GTEST_SKIP() << "this kernel provides no huge pages: " << result.error().message;
    }
  }
};

class SmallPageTest : public PagePopulatorTest {
 protected:
  SmallPageTest() { prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); }
  ~SmallPageTest() override { prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0); }
};

TEST_F(PagePopulatorTest, KeepsOneChunkAheadOfASlowAllocator) {
  PagePopulator populator(*mapping_, 0);
  for (ChunkIndex chunk = 1; chunk <= 5; ++chunk) {
    populator.set_unused_chunk(chunk, Time(chunk * 10s));
    ASSERT_TRUE(wait_until([&] { return get_resident_bytes() >= (chunk + 2) * kHugePageBytes; }));
  }
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(get_resident_bytes(), 7 * kHugePageBytes);
}

TEST_F(PagePopulatorTest, PopulatesFurtherAheadOfAFastAllocatorUpToTheLimit) {
  PagePopulator populator(*mapping_, 0,
                          {.max_lookahead_bytes = 32 * kMiB, .inherited_chunk_delay = 0s});
  for (ChunkIndex chunk = 1; chunk <= 32; ++chunk) {
    populator.set_unused_chunk(chunk, Time(chunk * 1ms));
  }
  EXPECT_TRUE(wait_until([&] { return get_resident_bytes() >= (64 + 24) * kMiB; }));
  std::this_thread::sleep_for(100ms);
  EXPECT_LE(get_resident_bytes(), (64 + 2 + 32) * kMiB);
}

TEST_F(PagePopulatorTest, StopsAtTheEndOfTheSegment) {
  PagePopulator populator(*mapping_, mapping_->get_chunk_count() - 1);
  ASSERT_TRUE(wait_until([&] { return get_resident_bytes() == kHugePageBytes; }));
  populator.set_unused_chunk(mapping_->get_chunk_count(), Time(1s));
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(get_resident_bytes(), kHugePageBytes);
}

TEST_F(PagePopulatorTest, FindsOnlyChunksWithoutHoles) {
  const MutableBytes memory = mapping_->get_memory();
  std::ranges::fill(memory.subspan(1 * kMiB, 8 * kMiB), std::byte{1});
  std::ranges::fill(memory.subspan(10 * kMiB, 4 * kMiB), std::byte{1});
  EXPECT_THAT(mapping_->find_full_chunks(/*end=*/6, /*max_range_length=*/2),
              testing::ElementsAre(ChunkRange{1, 2}, ChunkRange{3, 1}, ChunkRange{5, 1}));
}

TEST_F(HugePageTest, NextMappingGetsHugePagesOnFirstAccess) {
  fill_pattern(8 * kMiB);
  for (ChunkIndex chunk = 0; chunk < 4; ++chunk) {
    ASSERT_TRUE(wait_until([&] { return mapping_->collapse_chunks({chunk}).has_value(); }));
  }
  remap_segment();
  EXPECT_EQ(get_huge_mapped_bytes(), 0);
  expect_pattern(8 * kMiB);
  EXPECT_EQ(get_huge_mapped_bytes(), 8 * kMiB);
}

TEST_F(HugePageTest, CollapsesWhatAnEarlierDaemonLeftOnSmallPages) {
  fill_pattern(32 * kMiB);
  remap_segment();
  const PagePopulator populator(*mapping_, /*unused_chunk=*/16, {.inherited_chunk_delay = 0s});
  EXPECT_TRUE(wait_until([&] { return get_huge_mapped_bytes() == 36 * kMiB; }));
  expect_pattern(32 * kMiB);
}

TEST_F(HugePageTest, LosesNoStoreThatRacesWithACollapseInThePopulatorProcess) {
  PopulatorProcess populator = PopulatorProcess::spawn(segment_).value();
  for (std::size_t offset = 0; offset < kSegmentBytes; offset += 4 * kKiB) {
    std::memcpy(&mapping_->get_memory()[offset], &offset, sizeof(offset));
    // Reports late, so that the process works on chunks that this loop is still filling.
    populator.set_unused_offset(offset - std::min(offset, 3 * kMiB));
  }
  EXPECT_TRUE(wait_until([&] {
    expect_pattern(kSegmentBytes);
    return get_huge_mapped_bytes() == kSegmentBytes;
  }));
}

TEST_F(SmallPageTest, PopulatesAheadWithoutHugePages) {
  const PagePopulator populator(*mapping_, 0);
  EXPECT_TRUE(wait_until([&] { return get_resident_bytes() == 2 * kHugePageBytes; }));
  EXPECT_EQ(get_huge_mapped_bytes(), 0);
}

TEST_F(SmallPageTest, MapsWhatAnEarlierDaemonLeft) {
  fill_pattern(32 * kMiB);
  remap_segment();
  const PagePopulator populator(*mapping_, /*unused_chunk=*/16, {.inherited_chunk_delay = 0s});
  EXPECT_TRUE(wait_until([&] { return get_mapped_bytes("Pss_Shmem:") == 36 * kMiB; }));
}

}  // namespace
}  // namespace ramvol
