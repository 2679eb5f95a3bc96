// The other anchors on this machine, whose segments count against the same memory limits.
#pragma once

#include <vector>

#include "anchor/host_checks.h"

namespace ramvol {

// The name of the segment's memfd, in every release.
inline constexpr const char* kSegmentFileName = "ramvol-segment";

struct OtherAnchor {
  std::string pid;
  std::filesystem::path cgroup;
  // Its size. With --allow-overcommit among its arguments, only the memory that it has taken.
  std::uint64_t segment_bytes = 0;
};

// Finds those of this user in /proc. Another user's process must not keep an anchor from starting.
std::vector<OtherAnchor> list_other_anchors();

// Fails if one more segment leaves no memory under a limit that it shares with any of `anchors`.
Result<void> check_shared_limits(const std::vector<MemoryLimit>& limits,
                                 const std::vector<OtherAnchor>& anchors,
                                 std::uint64_t segment_bytes);

}  // namespace ramvol
