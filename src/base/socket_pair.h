// A channel between a process and its child.
#pragma once

#include <utility>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

// Returns two connected sockets that keep message boundaries, and are closed on exec.
Result<std::pair<FileDescriptor, FileDescriptor>> create_socket_pair();

}  // namespace ramvol
