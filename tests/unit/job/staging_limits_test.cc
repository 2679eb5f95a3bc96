#include "job/staging/staging_limits.h"

#include <gtest/gtest.h>

#include <random>

#include "fs/import/volume_builder.h"

namespace ramvol {
namespace {

std::uint64_t compute_import_bytes(TmpfsCounts counts) {
  return ImportCost::kFixedBytes + counts.page_count * ImportCost::kPageBytes +
         counts.inode_count * ImportCost::kInodeBytes;
}

TEST(StagingLimits, AlwaysFitIntoTheVolumeAndLetAnyMixFillIt) {
  std::mt19937_64 random(1);
  for (const std::uint64_t size_bytes : {kMinStagedVolumeBytes, 1 * kGiB + 1}) {
    for (const std::uint64_t pages_per_file : {0, 1, 5, 1000}) {
      TmpfsCounts usage{.inode_count = 1};
      TmpfsCounts limits = compute_tmpfs_limits(size_bytes, usage);
      while (usage.page_count + pages_per_file <= limits.page_count &&
             usage.inode_count < limits.inode_count) {
        std::uint64_t file_count =
            std::min(1 + random() % 5000, limits.inode_count - usage.inode_count);
        if (pages_per_file > 0) {
          file_count =
              std::min(file_count, (limits.page_count - usage.page_count) / pages_per_file);
        }
        usage = {usage.page_count + file_count * pages_per_file, usage.inode_count + file_count};
        const TmpfsCounts new_limits = compute_tmpfs_limits(size_bytes, usage);
        limits = should_update_limits(usage, limits, new_limits) ? new_limits : limits;
        ASSERT_LE(compute_import_bytes(limits), size_bytes);
        ASSERT_GE(limits.page_count, usage.page_count);
        ASSERT_GE(limits.inode_count, usage.inode_count);
      }
      EXPECT_GE(compute_import_bytes(usage), size_bytes - 10 * kMiB) << pages_per_file;
    }
  }
}

}  // namespace
}  // namespace ramvol
