// CLOCK_BOOTTIME, which also counts the time during which the machine was suspended.
#pragma once

#include <ctime>

#include "base/time.h"

namespace ramvol {

inline Time read_boot_clock() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

inline timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

// Returns zero for a deadline in the past, and Duration::max() for kNever.
inline Duration get_time_until(Time deadline) {
  if (deadline == kNever) {
    return Duration::max();
  }
  const Time now = read_boot_clock();
  return deadline > now ? deadline - now : Duration::zero();
}

}  // namespace ramvol
