// Flat TOML configuration files.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "ramvol/error.h"

namespace ramvol {

struct ConfigKey {
  std::string_view name;  // In lower case, with underscores.
  // Receives a string as it is, and an integer in decimal.
  std::function<Result<void>(const std::string& value)> set_value;
  bool is_list = false;     // Also accepts an array, and then set_value receives each element.
  bool is_path = false;     // A relative path is resolved against the directory of the file.
  bool is_boolean = false;  // Accepts only a boolean, and set_value receives "true" or "false".
};

// Passes each value in the file to its key. Key names match in any letter case, and with hyphens
// for underscores. A byte order mark and CRLF are accepted. Every error names the path and the
// line: bad syntax, an unknown or repeated key, a value of the wrong type, or one that set_value
// refuses.
Result<void> load_config_file(const std::filesystem::path& path, std::span<const ConfigKey> keys);

}  // namespace ramvol
