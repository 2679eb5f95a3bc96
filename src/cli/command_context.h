// What every command receives, besides its own options.
#pragma once

#include <string>
#include <vector>

namespace ramvol {

struct CommandContext {
  std::string config_path;  // From --config, or else RAMVOL_CONFIG. Empty if neither is set.
  std::string tenant_name;  // From --tenant, or else RAMVOL_TENANT. Empty if neither is set.
  bool is_json = false;
  // The arguments after "--", unchanged. CLI11 would split an argument such as "[a,b]".
  std::vector<std::string> trailing_arguments;
  int exit_code = 0;  // Applies if the handler returns no error.
};

}  // namespace ramvol
