// Results on stdout, as JSON or as aligned text, and progress on stderr.
#pragma once

#include <chrono>
#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "base/terminal_text.h"
#include "cli/command_context.h"

namespace ramvol {

using TableRow = std::vector<std::string>;

void print_json(const Json& value);

// Prints `text` and a newline. Control characters are escaped, because names and reasons come from
// other machines. A write error is reported when the command returns.
void print_line(std::string_view text);

// Prints `value` if --json was given, and else the line `text`.
void print_result(const CommandContext& context, const Json& value, std::string_view text);

// Prints the rows with left-aligned columns. An empty cell shows as "-".
void print_table(const std::vector<TableRow>& rows);

// Returns "1 node" or "2 nodes".
std::string format_count(std::size_t count, std::string_view noun);

// Shows one line that is redrawn on a terminal. Elsewhere it prints a line every 5 s, and one at
// the end.
class ProgressBar {
 public:
  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  // Shows "[##..] <completed>/<total> <label>", the time left at the rate so far, and `detail`.
  // A `total` of 0 is unknown, and gives no bar.
  void show_progress(std::uint64_t completed, std::uint64_t total, std::string_view label,
                     std::string_view detail);

 private:
  bool has_open_line_ = false;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point next_print_time_;
};

}  // namespace ramvol
