// Compresses the checkpoints of a cache (journal/design/layering.md) and the nodes of an index.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace ramvol {

// Replaces the records of each complete frame with one kCompressedRecords, if that is smaller.
std::vector<std::byte> compress_frames(Bytes frames);

// Returns the raw DEFLATE of at most kMaxJournalFrameBytes. It can be a few bytes longer.
std::vector<std::byte> compress_block(Bytes block);

// Returns nothing if `body` is malformed, or expands to more than kMaxJournalFrameBytes.
std::optional<std::vector<std::byte>> decompress_block(Bytes body);

}  // namespace ramvol
