// Output to stderr for the processes of a node, which must not stop when the log's reader does.
#pragma once

#include <cstddef>
#include <string_view>

namespace ramvol {

// Writes what a pipe, socket or terminal takes without waiting, and returns the number of bytes.
// Keeps errno, and the flags of stderr, which other processes share.
std::size_t write_stderr_nonblocking(std::string_view text);

}  // namespace ramvol
