// Parses the NAME:DIR[:OPTIONS] of the mounts of `ramvol run`.
#pragma once

#include <string>

#include "job/job_options.h"

namespace ramvol {

Result<MountArgument> parse_volume_argument(const std::string& text);
Result<MountArgument> parse_cache_argument(const std::string& text);
Result<MountArgument> parse_output_argument(const std::string& text);

}  // namespace ramvol
