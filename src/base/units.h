// Sizes and durations as they appear on command lines and in reports.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"
#include "ramvol/error.h"

namespace ramvol {

// Parses a decimal number and an optional unit, in any letter case: B, KB to PB (powers of 1000),
// KiB to PiB, or K to P (powers of 1024). A fraction must amount to whole bytes, as in "1.5GiB".
// Returns kInvalidArgument for anything else, and for a size above 2^63 - 1.
Result<std::uint64_t> parse_size(std::string_view text);

// Parses one or more decimal numbers, each with a unit of ns, us, ms, s, m, h or d in any letter
// case, as in "1h30m". A single number without a unit is in seconds. Returns kInvalidArgument for
// anything else, and for a duration above 100 years, so that adding it to a Time cannot overflow.
Result<Duration> parse_duration(std::string_view text);

// Rounds for display: "512 B", "1.5 KiB", "2 GiB".
std::string format_size(std::uint64_t size_bytes);

// Rounds for display: "85us", "250ms", "1.5s", "2m30s", "3d4h".
std::string format_duration(Duration duration);

}  // namespace ramvol
