// Pipelined copies between a file descriptor and a block volume, in bounded memory.
#pragma once

#include "block/block_device.h"

namespace ramvol {

// Writes `input` from its current position to its end at `offset`, and returns the byte count.
// Input that does not fit is kInvalidArgument if nothing was written, which is always the case for
// a regular file or a block device, and kNoSpace otherwise. The message of an error states how
// many bytes were acknowledged before it.
Result<std::uint64_t> copy_to_device(int input, const BlockDevice& device, std::uint64_t offset);

// Writes the range to `output`. After an error, `output` holds a prefix of the range.
Result<void> copy_from_device(const BlockDevice& device, std::uint64_t offset, std::uint64_t length,
                              int output);

}  // namespace ramvol
