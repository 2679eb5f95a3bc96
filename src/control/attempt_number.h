// The numbers of a call's attempts increase, so that each supersedes all earlier ones. They also
// tell the leader whether an earlier attempt may have had an effect: the client starts a new series
// of numbers whenever all of those were refused.
#pragma once

#include <cstdint>

namespace ramvol {

inline constexpr std::uint32_t kAttemptSeriesLength = 4096;

inline bool is_first_of_series(std::uint32_t number) { return number % kAttemptSeriesLength == 1; }

// `previous_number` is 0 for the first attempt of a call.
inline std::uint32_t get_next_attempt_number(std::uint32_t previous_number, bool starts_series) {
  const std::uint32_t series_count =
      (previous_number + kAttemptSeriesLength - 1) / kAttemptSeriesLength;
  return (starts_series ? series_count * kAttemptSeriesLength : previous_number) + 1;
}

}  // namespace ramvol
