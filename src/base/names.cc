#include "base/names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/error.h"

namespace ramvol {

Result<void> validate_name(std::string_view parameter, std::string_view name,
                           std::size_t max_length, bool allows_slash) {
  if (name.empty() || name.size() > max_length) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} characters, but must have 1 to {}",
                      parameter, name.size(), max_length);
  }
  const auto is_allowed = [&](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-' || (allows_slash && character == '/');
  };
  if (!absl::ascii_isalnum(name.front()) || !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}=\"{}\" must start with an ASCII letter or digit, and contain only those, "
                      "{}'.', '_' and '-'",
                      parameter, absl::CHexEscape(std::string(name)), allows_slash ? "'/', " : "");
  }
  return {};
}

}  // namespace ramvol
