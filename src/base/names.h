// The names of nodes, failure domains and volumes.
#pragma once

#include <cstddef>
#include <string_view>

#include "ramvol/error.h"

namespace ramvol {

inline constexpr std::size_t kMaxNodeNameLength = 63;  // Also for a failure domain.

// A name consists of ASCII letters, digits, '.', '_' and '-', and starts with a letter or a digit.
// `parameter` names the value in the error.
Result<void> validate_name(std::string_view parameter, std::string_view name,
                           std::size_t max_length, bool allows_slash = false);

}  // namespace ramvol
