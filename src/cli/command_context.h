// What every command receives, besides its own options.
#pragma once

#include <string>

namespace ramvol {

struct CommandContext {
  std::string config_path;  // From --config, or else RAMVOL_CONFIG. Empty if neither is set.
  bool is_json = false;
  int exit_code = 0;  // Applies if the handler returns no error.
};

}  // namespace ramvol
