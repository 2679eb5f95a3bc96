#include "anchor/logging.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace ramvol {

void configure_logging(std::string_view process_role) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(std::string(process_role)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n[%P] %l: %v", spdlog::pattern_time_type::utc);
}

}  // namespace ramvol
