// Feeds arbitrary volumeAttributes to the CSI driver's parser. Whatever it accepts must be one
// mount on the driver's directory, and must honour readOnly.
#include "base/check.h"
#include "csi/volume_attributes.h"
#include "fuzz/fuzz_input.h"

namespace ramvol {

void fuzz_input(Bytes input) {
  static constexpr std::array kNames = {"volume", "cache", "output",       "options",
                                        "user",   "mode",  "cacheTimeout", "wait",
                                        "rm",     "near",  "noCreate",     "control"};
  FuzzReader reader(input);
  const bool is_read_only = reader.read_byte() % 2 == 1;
  VolumeAttributes attributes;
  while (!reader.is_empty()) {
    const char* name = kNames[reader.read_byte() % kNames.size()];
    attributes[name] = to_string_view(reader.read_bytes(reader.read_byte()));
  }
  const Result<JobOptions> options = parse_volume_attributes(attributes, is_read_only, "/mount");
  if (!options) {
    return;
  }
  std::vector<MountArgument> arguments = options->volumes;
  arguments.insert(arguments.end(), options->caches.begin(), options->caches.end());
  arguments.insert(arguments.end(), options->outputs.begin(), options->outputs.end());
  RAMVOL_CHECK(arguments.size() == 1 && arguments[0].directory == "/mount");
  RAMVOL_CHECK(options->config_path.empty() && options->command.empty());
  RAMVOL_CHECK(!is_read_only || arguments[0].is_read_only || arguments[0].skips_publication);
}

}  // namespace ramvol
