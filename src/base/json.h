// The JSON type of all output, which keeps its fields in insertion order.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace ramvol {

using Json = nlohmann::ordered_json;

// Invalid UTF-8 in a string becomes U+FFFD.
inline std::string format_json(const Json& value) {
  return value.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
}

}  // namespace ramvol
