// Text for a terminal, which may contain names and reasons from other machines.
#pragma once

#include <string>
#include <string_view>

namespace ramvol {

// Replaces each control character with its \xNN escape sequence.
std::string escape_control_characters(std::string_view text);

// Prints "warning: `text`" to stderr, escaped. A closed stderr is not an error.
void print_warning(std::string_view text);

}  // namespace ramvol
