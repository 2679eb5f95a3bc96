#include "job/staging/staging_limits.h"

#include <algorithm>

#include "fs/import/volume_builder.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kMinSpareInodeCount = 32'768;
constexpr std::uint64_t kMaxStagedInodeCount = 2'000'000;
// Each thread that allocates during a remount can pass the new limit by one page.
constexpr std::uint64_t kRemountMarginBytes = 1 * kMiB;

}  // namespace

TmpfsCounts compute_tmpfs_limits(std::uint64_t volume_size_bytes, TmpfsCounts usage) {
  const std::uint64_t capacity_bytes =
      volume_size_bytes - ImportCost::kFixedBytes - kRemountMarginBytes;
  const std::uint64_t used_bytes =
      usage.page_count * ImportCost::kPageBytes + usage.inode_count * ImportCost::kInodeBytes;
  const std::uint64_t free_bytes = capacity_bytes - std::min(capacity_bytes, used_bytes);
  const std::uint64_t spare_inode_count =
      std::min(std::max(volume_size_bytes / 16 / ImportCost::kInodeBytes, kMinSpareInodeCount),
               free_bytes / 2 / ImportCost::kInodeBytes);
  const std::uint64_t inode_count =
      std::min(usage.inode_count + spare_inode_count, kMaxStagedInodeCount);
  // A tmpfs takes a limit of 0 for no limit.
  const std::uint64_t data_bytes =
      capacity_bytes - std::min(capacity_bytes, inode_count * ImportCost::kInodeBytes);
  return {std::max<std::uint64_t>(data_bytes / ImportCost::kPageBytes, 1), inode_count};
}

bool should_update_limits(TmpfsCounts usage, TmpfsCounts limits, TmpfsCounts new_limits) {
  const auto [low_count, high_count] = std::minmax(limits.inode_count, new_limits.inode_count);
  return high_count - low_count > (high_count - usage.inode_count) / 8;
}

}  // namespace ramvol
