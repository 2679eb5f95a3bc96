// The sizes of segments that an anchor creates and a daemon accepts.
#pragma once

#include "base/bytes.h"

namespace ramvol {

inline constexpr std::size_t kMinSegmentBytes = 32 * kMiB;
inline constexpr std::size_t kMaxSegmentBytes = 8192 * kGiB;

}  // namespace ramvol
