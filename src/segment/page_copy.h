// Stores a payload in a page.
#pragma once

#include "base/bytes.h"

namespace ramvol {

enum class PageReuse : std::uint8_t {
  kSoon,  // A leader is about to send the page.
  kLate,
};

// A whole page that is not read soon bypasses the caches, which is 2.4 times as fast and evicts
// nothing. Those stores need no fence: this thread sees them at once, and a successor only after
// the kernel has switched this one out.
void copy_to_page(MutableBytes target, Bytes source, PageReuse reuse);

}  // namespace ramvol
