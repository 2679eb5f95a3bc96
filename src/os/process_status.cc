#include "os/process_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <fstream>

namespace ramvol {
namespace {

std::string read_status_text(const std::string& process_name) {
  std::string text;
  std::getline(std::ifstream("/proc/" + process_name + "/status"), text, '\0');
  return text;
}

// Returns the tab-separated values of the line `name`.
std::string_view find_status_values(std::string_view text, std::string_view name) {
  const std::size_t position = text.find(fmt::format("\n{}:\t", name));
  if (position == std::string_view::npos) {
    return "";
  }
  text.remove_prefix(position + name.size() + 3);
  return text.substr(0, text.find('\n'));
}

// Returns the first of `values`, or 0.
std::uint64_t parse_status_number(std::string_view values, int base) {
  std::uint64_t number = 0;
  std::from_chars(values.data(), values.data() + values.size(), number, base);
  return number;
}

// An id has one value for each PID namespace, from that of /proc to that of its process.
pid_t parse_namespaced_id(std::string_view values) {
  static const auto own_namespace_index =
      std::ranges::count(find_status_values(read_status_text("self"), "NSpid"), '\t');
  for (auto index = own_namespace_index; index > 0; --index) {
    const std::size_t separator = values.find('\t');
    values = separator == std::string_view::npos ? "" : values.substr(separator + 1);
  }
  return static_cast<pid_t>(parse_status_number(values, 10));
}

}  // namespace

std::optional<ProcessStatus> read_process_status(pid_t thread_id) {
  return parse_process_status(read_status_text(std::to_string(thread_id)));
}

std::optional<ProcessStatus> parse_process_status(const std::string& file_text) {
  const std::string text = "\n" + file_text;
  const auto parse_number = [&text](std::string_view name, int base) {
    return parse_status_number(find_status_values(text, name), base);
  };
  const std::string_view process_ids = find_status_values(text, "NStgid");
  const pid_t process_id = parse_namespaced_id(process_ids);
  if (process_id == 0) {
    return std::nullopt;
  }
  return ProcessStatus{.name = std::string(find_status_values(text, "Name")),
                       .is_zombie = find_status_values(text, "State").starts_with('Z') &&
                                    parse_number("Threads", 10) <= 1,
                       .has_memory = !find_status_values(text, "VmSize").empty(),
                       .is_in_inner_namespace = process_ids.find('\t') != std::string_view::npos,
                       .is_namespace_init = process_ids == "1" || process_ids.ends_with("\t1"),
                       .is_killed = (parse_number("ShdPnd", 16) & get_signal_mask(SIGKILL)) != 0,
                       .inner_id = static_cast<pid_t>(parse_status_number(
                           process_ids.substr(process_ids.rfind('\t') + 1), 10)),
                       .parent_id = static_cast<pid_t>(parse_number("PPid", 10)),
                       .process_id = process_id,
                       .session_id = parse_namespaced_id(find_status_values(text, "NSsid")),
                       .pending_signals = parse_number("SigPnd", 16) | parse_number("ShdPnd", 16),
                       .caught_signals = parse_number("SigCgt", 16),
                       .ignored_signals = parse_number("SigIgn", 16)};
}

}  // namespace ramvol
