// Compresses the checkpoints of a cache, which every job of it loads (journal/design/layering.md).
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace ramvol {

// Replaces the records of each complete frame with one kCompressedRecords, if that is smaller.
std::vector<std::byte> compress_frames(Bytes frames);

// Returns nothing if `body` is malformed, or has more records than a frame.
std::optional<std::vector<std::byte>> decompress_records(Bytes body);

}  // namespace ramvol
