#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/units.h"

namespace ramvol {

void print_json(const Json& value) { std::fputs(format_json(value).c_str(), stdout); }

void print_line(std::string_view text) { std::puts(escape_control_characters(text).c_str()); }

void print_result(const CommandContext& context, const Json& value, std::string_view text) {
  if (context.is_json) {
    print_json(value);
  } else {
    print_line(text);
  }
}

void print_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()), 1);
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const TableRow& row : rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:<{}}  ", row[column].empty() ? "-" : row[column], widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&line);
    print_line(line);
  }
}

std::string format_count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

ProgressBar::~ProgressBar() {
  if (has_open_line_) {
    std::fputc('\n', stderr);
  }
}

void ProgressBar::show_progress(std::uint64_t completed, std::uint64_t total,
                                std::string_view label, std::string_view detail) {
  constexpr std::uint64_t kBarWidth = 20;
  const std::uint64_t filled_width = completed >= total ? kBarWidth : kBarWidth * completed / total;
  std::string line = completed > 0 && total == 0
                         ? fmt::format("{} {}", completed, label)
                         : fmt::format("[{:.<{}}] {}/{} {}", std::string(filled_width, '#'),
                                       kBarWidth, completed, total, label);
  const auto now = std::chrono::steady_clock::now();
  if (completed != 0 && completed < total) {
    const auto time_left = (now - start_time_) / completed * (total - completed);
    line += fmt::format(", {} left",
                        format_duration(std::chrono::ceil<std::chrono::seconds>(time_left)));
  }
  if (!detail.empty()) {
    line += "; " + escape_control_characters(detail);
  }
  winsize window{};
  if (ioctl(STDERR_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_col != 0) {
    line.resize(window.ws_col - 1, ' ');  // A wrapped line could not be redrawn.
    std::fputs(("\r" + line).c_str(), stderr);
    has_open_line_ = true;
  } else if (now >= next_print_time_ || completed >= total) {
    std::fputs((line + "\n").c_str(), stderr);
    next_print_time_ = now + 5s;
  }
}

}  // namespace ramvol
