// Waiting for another writer, in a process that a signal can end.
#pragma once

#include <algorithm>

#include "net/boot_clock.h"
#include "ramvol/error.h"

namespace ramvol {

inline constexpr Duration kAttachAttemptTimeout = 500ms;

// Calls attach(busy_timeout) with short timeouts, until its result is not kBusy, `busy_timeout` has
// passed or is_cancelled() is true. No attempt is abandoned: its grant could still commit, and
// would then keep the next writer waiting. So the caller releases what this returns.
template <typename IsCancelled, typename Attach>
auto attach_until_cancelled(Duration busy_timeout, const IsCancelled& is_cancelled,
                            const Attach& attach) {
  const Time start_time = read_boot_clock();
  for (;;) {
    const Duration remaining_time = busy_timeout - (read_boot_clock() - start_time);
    auto result = attach(std::clamp(remaining_time, Duration::zero(), kAttachAttemptTimeout));
    if (result || result.error().code != ErrorCode::kBusy ||
        remaining_time <= kAttachAttemptTimeout || is_cancelled()) {
      return result;
    }
  }
}

}  // namespace ramvol
