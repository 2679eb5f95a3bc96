// One decoded chunk of a copy pass.
#pragma once

#include <optional>
#include <vector>

#include "wire/peer_messages.h"
#include "wire/reader_session.h"
#include "wire/volume_state.h"

namespace ramvol {

struct CopyChunk {
  CopyResponse response;
  Snapshot snapshot;  // The source's state when it built this chunk.
  std::vector<PageRun> runs;
  std::vector<PageVersion> versions;
  // Belongs to the snapshot. It is sent only if that has kGroupFeatureLevel.
  ExtendedVolumeState extended_state;
  std::vector<SessionRecord> sessions;  // The same, and only in the first chunk of a pass.

  [[nodiscard]] bool has_corrupt_pages() const {
    return response.is_refused == CopyResponse::kHasCorruptPages;
  }
  [[nodiscard]] bool has_content() const { return response.is_refused == 0 || has_corrupt_pages(); }
};

BodyBuffer encode_copy_chunk(const CopyChunk& chunk);

// Returns nothing if the chunk is malformed, or if a page of `payload` fails its checksum without
// has_corrupt_pages().
std::optional<CopyChunk> decode_copy_chunk(Bytes body, Bytes payload);

}  // namespace ramvol
