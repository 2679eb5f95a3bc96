// The log format that an anchor and its daemons share.
#pragma once

#include <string_view>

namespace ramvol {

// Sends spdlog's default logger to stderr, with UTC times and `process_role` on each line.
void configure_logging(std::string_view process_role);

}  // namespace ramvol
