#include "control/state_names.h"

#include <absl/strings/ascii.h>

namespace ramvol {
namespace {

// Converts "NODE_UP" to "up". A value from a newer version has an empty enumerator name.
std::string convert_enumerator_name(const std::string& name) {
  return name.empty() ? "unknown" : absl::AsciiStrToLower(name.substr(name.find('_') + 1));
}

}  // namespace

std::string get_state_name(control::NodeState state) {
  return convert_enumerator_name(control::NodeState_Name(state));
}

std::string get_state_name(control::VolumeState state) {
  return convert_enumerator_name(control::VolumeState_Name(state));
}

std::string get_state_name(control::UpgradeState state) {
  return convert_enumerator_name(control::UpgradeState_Name(state));
}

}  // namespace ramvol
