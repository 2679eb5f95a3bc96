// Results on stdout, as JSON or as aligned text, and progress on stderr.
#pragma once

#include <chrono>
#include <cstddef>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace ramvol {

using Json = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;

// Invalid UTF-8 in a string becomes U+FFFD.
void print_json(const Json& value);

// Prints `text` and a newline. Control characters are escaped, because names and reasons come from
// other machines. A write error is reported when the command returns.
void print_line(std::string_view text);

// Prints the rows with left-aligned columns. An empty cell shows as "-".
void print_table(const std::vector<TableRow>& rows);

// Returns "1 node" or "2 nodes".
std::string format_count(std::size_t count, std::string_view noun);

// Returns the first `limit` names, as in "a, b and 7 more".
std::string format_names(const std::vector<std::string>& names, std::size_t limit);

// Shows one line that is redrawn on a terminal. Elsewhere it prints a line at most every 5 s.
class ProgressBar {
 public:
  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void show_progress(std::uint64_t completed, std::uint64_t total, std::string_view detail);

 private:
  bool has_open_line_ = false;
  std::chrono::steady_clock::time_point next_print_time_;
};

}  // namespace ramvol
