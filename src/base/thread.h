// Background threads.
#pragma once

#include <functional>
#include <thread>

#include "ramvol/error.h"

namespace ramvol {

// Starts a thread that receives no signal meant for the process. `name` has at most 15 bytes.
Result<std::jthread> start_thread(const char* name, std::function<void()> function);

}  // namespace ramvol
