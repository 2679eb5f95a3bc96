#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/time.h"

namespace ramvol {
namespace {

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (absl::ascii_iscntrl(character)) {
      escaped += fmt::format("\\x{:02x}", character);
    } else {
      escaped += character;
    }
  }
  return escaped;
}

}  // namespace

void print_json(const Json& value) {
  std::puts(value.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace).c_str());
}

void print_line(std::string_view text) { std::puts(escape_control_characters(text).c_str()); }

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

std::string format_names(const std::vector<std::string>& names, std::size_t limit) {
  if (names.size() <= limit) {
    return absl::StrJoin(names, ", ");
  }
  const auto end = names.begin() + static_cast<std::ptrdiff_t>(limit);
  return fmt::format("{} and {} more", absl::StrJoin(names.begin(), end, ", "),
                     names.size() - limit);
}

ProgressBar::~ProgressBar() {
  if (has_open_line_) {
    std::fputc('\n', stderr);
  }
}

void ProgressBar::show_progress(std::uint64_t completed, std::uint64_t total,
                                std::string_view detail) {
  constexpr std::uint64_t kBarWidth = 20;
  const std::uint64_t filled_width = completed >= total ? kBarWidth : kBarWidth * completed / total;
  std::string line = fmt::format("[{:.<{}}] {}/{} {}", std::string(filled_width, '#'), kBarWidth,
                                 completed, total, escape_control_characters(detail));
  const auto now = std::chrono::steady_clock::now();
  winsize window{};
  if (ioctl(STDERR_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_col != 0) {
    line.resize(window.ws_col - 1, ' ');  // A wrapped line could not be redrawn.
    std::fputs(("\r" + line).c_str(), stderr);
    has_open_line_ = true;
  } else if (now >= next_print_time_) {
    std::fputs((line + "\n").c_str(), stderr);
    next_print_time_ = now + 5s;
  }
}

}  // namespace ramvol
