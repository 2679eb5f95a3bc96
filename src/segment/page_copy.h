// Stores a payload in pages.
#pragma once

#include <array>

#include "base/bytes.h"

namespace ramvol {

// A whole page that is not read soon bypasses the caches, which is 2.4 times as fast and evicts
// nothing. Those stores need no fence: this thread sees them at once, another thread after the
// atomic operation that hands it work, and a successor after the kernel has switched this one out.
enum class PageReuse : std::uint8_t {
  kSoon,  // A leader is about to send the page.
  kLate,
};

void copy_to_page(MutableBytes target, Bytes source, PageReuse reuse);

// The pages of a group are copied in turns, so that their cache misses overlap with each other and
// with the checksums.
inline constexpr std::size_t kPageGroupSize = 4;
using PageGroup = std::array<std::byte*, kPageGroupSize>;
using PageGroupChecksums = std::array<std::uint32_t, kPageGroupSize>;

// Copies consecutive whole pages from `source`, and returns the CRC32C of each.
PageGroupChecksums copy_to_page_group(const PageGroup& targets, Bytes source, PageReuse reuse);

}  // namespace ramvol
