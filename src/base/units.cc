#include "base/units.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <span>

#include "base/error.h"

namespace ramvol {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t factor;
};

constexpr std::uint64_t kSecond = 1'000'000'000;
constexpr std::uint64_t kMaxSize = std::numeric_limits<std::int64_t>::max();
constexpr std::uint64_t kMaxDurationDays = 36'500;

// clang-format off
constexpr auto kSizeUnits = std::to_array<Unit>({
    {"", 1},           {"b", 1},
    {"k", 1ULL << 10}, {"kib", 1ULL << 10}, {"kb", 1'000},
    {"m", 1ULL << 20}, {"mib", 1ULL << 20}, {"mb", 1'000'000},
    {"g", 1ULL << 30}, {"gib", 1ULL << 30}, {"gb", 1'000'000'000},
    {"t", 1ULL << 40}, {"tib", 1ULL << 40}, {"tb", 1'000'000'000'000},
    {"p", 1ULL << 50}, {"pib", 1ULL << 50}, {"pb", 1'000'000'000'000'000}});
constexpr auto kDurationUnits = std::to_array<Unit>({
    {"ns", 1}, {"us", 1'000}, {"ms", 1'000'000}, {"s", kSecond},
    {"m", 60 * kSecond}, {"h", 3'600 * kSecond}, {"d", 86'400 * kSecond}});
// clang-format on

// Removes and returns the longest prefix of `text` whose characters satisfy `predicate`.
std::string_view consume_prefix(std::string_view& text, bool (*predicate)(unsigned char)) {
  const std::string_view prefix(text.begin(), std::ranges::find_if_not(text, predicate));
  text.remove_prefix(prefix.size());
  return prefix;
}

// Removes one number and its unit from `text`, and returns their product, saturated at 2^64.
// Returns nothing if they are malformed or the product is not an integer.
std::optional<absl::uint128> consume_quantity(std::string_view& text, std::span<const Unit> units) {
  constexpr std::size_t kMaxFractionDigits = 18;
  const absl::uint128 saturation = absl::uint128{1} << 64;

  const std::string_view integer_digits = consume_prefix(text, absl::ascii_isdigit);
  std::string_view fraction_digits;
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    fraction_digits = consume_prefix(text, absl::ascii_isdigit);
  }
  consume_prefix(text, absl::ascii_isblank);
  const std::string unit_name =
      absl::AsciiStrToLower(std::string(consume_prefix(text, absl::ascii_isalpha)));
  const auto unit = std::ranges::find(units, unit_name, &Unit::name);
  if (integer_digits.empty() || fraction_digits.size() > kMaxFractionDigits ||
      unit == units.end()) {
    return std::nullopt;
  }

  absl::uint128 integer = 0;
  for (const char digit : integer_digits) {
    integer = std::min(saturation, integer * 10 + (digit - '0'));
  }
  absl::uint128 numerator = 0;
  absl::uint128 denominator = 1;
  for (const char digit : fraction_digits) {
    numerator = numerator * 10 + (digit - '0');
    denominator *= 10;
  }
  if (numerator * unit->factor % denominator != 0) {
    return std::nullopt;
  }
  return std::min(saturation, integer * unit->factor + numerator * unit->factor / denominator);
}

// Formats `value` with one decimal digit, unless that digit is zero.
std::string format_tenths(double value) {
  std::string text = fmt::format("{:.1f}", value);
  if (text.ends_with(".0")) {
    text.resize(text.size() - 2);
  }
  return text;
}

std::string format_two_units(std::int64_t major_count, char major_unit, std::int64_t minor_count,
                             char minor_unit) {
  return minor_count == 0
             ? fmt::format("{}{}", major_count, major_unit)
             : fmt::format("{}{}{}{}", major_count, major_unit, minor_count, minor_unit);
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  std::string_view remainder = text;
  const auto size_bytes = consume_quantity(remainder, kSizeUnits);
  if (!size_bytes || !remainder.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size {:?} is not a whole number of bytes such as 4096, 4KiB, 2GiB or 2GB",
                      text);
  }
  if (*size_bytes > kMaxSize) {
    return make_error(ErrorCode::kInvalidArgument, "size {:?} exceeds {} bytes", text, kMaxSize);
  }
  return absl::Uint128Low64(*size_bytes);
}

Result<Duration> parse_duration(std::string_view text) {
  const bool has_unit = std::ranges::any_of(text, absl::ascii_isalpha);
  const std::string text_with_unit = fmt::format("{}{}", text, has_unit ? "" : "s");
  std::string_view remainder = text_with_unit;
  absl::uint128 nanoseconds = 0;
  while (!remainder.empty()) {
    const auto term = consume_quantity(remainder, kDurationUnits);
    if (!term) {
      return make_error(ErrorCode::kInvalidArgument,
                        "duration {:?} is not of the form 250ms, 10s, 1h30m or 7d", text);
    }
    nanoseconds += *term;
  }
  if (nanoseconds > kMaxDurationDays * kDurationUnits.back().factor) {
    return make_error(ErrorCode::kInvalidArgument, "duration {:?} exceeds {}d", text,
                      kMaxDurationDays);
  }
  return Duration(absl::Uint128Low64(nanoseconds));
}

std::string format_size(std::uint64_t size_bytes) {
  constexpr std::array kUnitNames{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(size_bytes);
  std::size_t unit_index = 0;
  for (; value >= 1023.95; ++unit_index) {
    value /= 1024;
  }
  return fmt::format("{} {}", format_tenths(value), kUnitNames[unit_index]);
}

std::string format_duration(Duration duration) {
  if (duration <= 0s) {
    return "0s";
  }
  if (duration < 1ms) {
    return fmt::format("{}us", duration / 1us);
  }
  if (duration < 1s) {
    return fmt::format("{}ms", duration / 1ms);
  }
  if (duration < 1min) {
    return format_tenths(to_seconds(duration)) + "s";
  }
  if (duration < 1h) {
    return format_two_units(duration / 1min, 'm', duration % 1min / 1s, 's');
  }
  if (duration < 24h) {
    return format_two_units(duration / 1h, 'h', duration % 1h / 1min, 'm');
  }
  return format_two_units(duration / 24h, 'd', duration % 24h / 1h, 'h');
}

}  // namespace ramvol
