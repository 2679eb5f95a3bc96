// A reader of release 0.1.0 renews only if its route has a ttl, and so would not hold one that is
// set later. The routes and tokens that it may get therefore have kMaxTtl in place of none.
#pragma once

#include "control/limits.h"
#include "wire/salvage_marker.h"

namespace ramvol {

inline VolumeParameters add_reader_ttl(VolumeParameters parameters) {
  parameters.ttl = parameters.ttl == 0s && parameters.is_deleted == 0 ? kMaxTtl : parameters.ttl;
  return parameters;
}

// A token also outlives the mark of a partial copy, which the replicas enforce.
inline VolumeParameters remove_reader_ttl(VolumeParameters parameters) {
  parameters.ttl =
      parameters.ttl == kMaxTtl || parameters.ttl == kPartialCopyTtl ? 0s : parameters.ttl;
  return parameters;
}

}  // namespace ramvol
