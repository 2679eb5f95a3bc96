// The limits of the tmpfs of a staged directory. Whatever fits into them also fits into the volume,
// so ENOSPC comes from the job's call and never from the import.
//
// A tmpfs limits pages and inodes separately, and a volume has one quota for both. So the free part
// of the quota is divided between the two limits, and divided again as the job uses it.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace ramvol {

// A smaller volume cannot spare the inodes that a job creates between two divisions.
inline constexpr std::uint64_t kMinStagedVolumeBytes = 256 * kMiB;

// A tmpfs also counts each further hard link, and each KiB of extended attributes, as an inode.
struct TmpfsCounts {
  std::uint64_t page_count = 0;
  std::uint64_t inode_count = 0;
};

// `usage` is within limits that this function has returned for `volume_size_bytes`.
TmpfsCounts compute_tmpfs_limits(std::uint64_t volume_size_bytes, TmpfsCounts usage);

// Returns whether `new_limits` differ enough from `limits` to be worth a remount.
bool should_update_limits(TmpfsCounts usage, TmpfsCounts limits, TmpfsCounts new_limits);

}  // namespace ramvol
