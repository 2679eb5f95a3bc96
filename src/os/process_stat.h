// Reads and parses /proc/PID/stat.
#pragma once

#include <charconv>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace ramvol {

// The numbers of proc_pid_stat(5).
enum class StatField : std::uint8_t {
  kParentId = 4,
  kFlags = 9,
  kChildMinorFaults = 11,
  kUserTime = 14,
  kSystemTime = 15,
  kChildUserTime = 16,
  kChildSystemTime = 17,
  kStartTime = 22,
  kVirtualBytes = 23,
  kCpu = 39,
  kExitStatus = 52,
};

// Returns an empty string if the process or thread of `process_directory` is gone, also if it ends
// during the call.
std::string read_stat_file(const std::filesystem::path& process_directory);

// Returns nothing if `text` ends before `field`.
inline std::optional<std::int64_t> parse_stat_field(std::string_view text, StatField field) {
  constexpr int kNameField = 2;  // The name may contain spaces and parentheses.
  std::size_t position = text.rfind(')');
  for (int number = kNameField;
       number < static_cast<int>(field) && position != std::string_view::npos; ++number) {
    position = text.find(' ', position + 1);
  }
  std::int64_t value = 0;
  if (position == std::string_view::npos ||
      std::from_chars(text.data() + position + 1, text.data() + text.size(), value).ec !=
          std::errc()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace ramvol
