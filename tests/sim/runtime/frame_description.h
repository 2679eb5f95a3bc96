// One line of text for a frame, for traces.
#pragma once

#include <string>

#include "base/runtime.h"

namespace ramvol::sim {

std::string describe_frame(const Frame& frame);

}  // namespace ramvol::sim
