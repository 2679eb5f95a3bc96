// The log format that an anchor and its daemons share.
#pragma once

#include <string_view>

#include "ramvol/error.h"

namespace ramvol {

// Sends spdlog's default logger to stderr, with UTC times and `process_role` on each line.
void configure_logging(std::string_view process_role);

// Like report_error(), but does not wait for the log's reader either.
int log_fatal_error(const Error& error);

}  // namespace ramvol
