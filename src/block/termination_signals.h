// The signals that make a block front end release its attachment: SIGTERM, SIGINT and SIGHUP.
#pragma once

#include "base/signals.h"

namespace ramvol {

// Blocks those that are not ignored, and returns a descriptor that is readable while one is
// pending. Must be called before the process starts a thread.
Result<FileDescriptor> block_termination_signals();

// Ends the process as the default action of `signal_number` does.
[[noreturn]] void exit_by_signal(int signal_number);

}  // namespace ramvol
