// The names under which users see the states in control.proto.
#pragma once

#include <string>

#include "control/control.pb.h"

namespace ramvol {

// "up", "suspect", "dead" or "draining".
std::string get_state_name(control::NodeState state);

// "healthy", "degraded", "unavailable" or "lost".
std::string get_state_name(control::VolumeState state);

// "none", "running", "done", "failed" or "cancelled".
std::string get_state_name(control::UpgradeState state);

}  // namespace ramvol
