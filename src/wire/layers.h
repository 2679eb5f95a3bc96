// Clones and their layers. A clone stores its changes, and reads the rest from sealed volumes, its
// layers. The structs are part of the wire and segment formats.
//
// A list of layers has the oldest first and the parent last. That of a clone is its parent's list
// and then the parent, so an index names the same contents in all descendants. A list never grows.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"

namespace ramvol {

inline constexpr std::size_t kMaxLayerCount = 32;

using LayerIds = std::array<VolumeId, kMaxLayerCount>;  // See VolumeParameters::layer_count.

struct LayerInfo {
  VolumeId volume_id{};
  std::uint64_t stored_bytes = 0;  // Of the layer's own pages.
};

// What a files volume's pages do not show of its usage. Its writer keeps this at kUsageRecordOffset
// of stream 0. It is only displayed, so it may be approximate.
struct UsageRecord {
  std::uint64_t inherited_bytes = 0;    // Of the files' pages and metadata that are in layers.
  std::uint64_t reclaimable_bytes = 0;  // Stored or inherited for unlinked files.
  // The files' pages, of which those of fallocate are not stored. It is rounded down to whole MiB,
  // so that few changes rewrite the record.
  std::uint64_t min_used_bytes = 0;
  // Release 0.1.0 keeps no record, so that of an earlier writer is stale. Release 0.2.0 rewrites
  // only the fields above, after which the copy differs.
  WriterTerm writer_term{};
  std::uint64_t reclaimable_bytes_copy = 0;

  bool operator==(const UsageRecord&) const = default;
};
inline constexpr std::uint64_t kUsageRecordOffset = 256;

// The first bytes of stream 0 of a new clone: a superblock (fs/format/format.h) with a version that
// release 0.1.0 refuses. It means that the tree is that of the last layer.
std::array<std::byte, 32> get_clone_superblock();

// Returns the start of a new clone's only page.
std::string encode_initial_page(const UsageRecord& usage);

}  // namespace ramvol
