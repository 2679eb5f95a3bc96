// Synchronous reception of signals through a signalfd.
#pragma once

#include <sys/signalfd.h>

#include <csignal>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

// Blocks the signals, and returns a non-blocking descriptor that is readable while one is pending.
// A blocked signal is queued even if it is ignored. A thread that already runs must block them too.
Result<FileDescriptor> open_signal_descriptor(const std::vector<int>& signal_numbers);

// Removes one pending signal from `descriptor`. Returns nothing if none is pending.
std::optional<signalfd_siginfo> receive_signal(const FileDescriptor& descriptor);

// Returns whether the action of the signal is SIG_IGN, as that of SIGHUP is under nohup.
bool is_signal_ignored(int signal_number);

// Changes the signal mask of the calling thread.
void set_signal_blocked(int signal_number, bool is_blocked);

}  // namespace ramvol
