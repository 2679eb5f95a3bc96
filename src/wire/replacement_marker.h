// The ttl of a sealed volume that an output has replaced, and that remains for its readers.
#pragma once

#include "base/time.h"

namespace ramvol {

// The renewals of a reader are not logged while its volume has no ttl, and a restarted daemon has
// forgotten them. So this counts from the replacement, and outlasts a reader's attachment. The
// nanoseconds distinguish it from the ttl of a user.
inline constexpr Duration kReplacedVolumeTtl = 10s + 2ns;

}  // namespace ramvol
