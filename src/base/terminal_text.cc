#include "base/terminal_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <cstdio>

namespace ramvol {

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

void print_warning(std::string_view text) {
  std::fprintf(stderr, "warning: %s\n", escape_control_characters(text).c_str());
}

}  // namespace ramvol
