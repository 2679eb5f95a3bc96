// Asynchronous reads and writes of any length on a block volume.
#pragma once

#include "base/bytes.h"
#include "ramvol/volume_io.h"

namespace ramvol {

// A longer transfer is split into pipelined chunks, each of which is atomic.
inline constexpr std::size_t kBlockChunkBytes = 1 * kMiB;

// Returns kInvalidArgument unless the volume's kind is block.
Result<void> check_block_kind(const AttachmentInfo& info);

// Both report the first error, once no chunk is in flight any more. `data` must stay valid until
// then. The result of a read is valid only during the callback.
void write_blocks(VolumeIo& volume, std::uint64_t offset, Bytes data, Callback<void> callback);
void read_blocks(VolumeIo& volume, std::uint64_t offset, std::size_t length,
                 Callback<Bytes> callback);

}  // namespace ramvol
