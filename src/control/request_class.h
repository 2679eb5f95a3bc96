// The classes in which requests to the root leader wait, at a gateway and at the leader. No class
// delays another, except that kJobEnd shares the leader's window with kVolume, and goes first
// there.
#pragma once

#include <cstdint>

#include "control/control.pb.h"

namespace ramvol {

enum class RequestClass : std::uint8_t {
  kImmediate,  // Lookups and rare changes. The leader starts them when they arrive.
  kVolume,     // They send commands to nodes, or add records at the rate of jobs.
  kJobEnd,     // The same, but they free space, or must publish a volume before its ttl ends.
  kListing,    // Their answers are large.
};

inline constexpr std::size_t kRequestClassCount = 4;

inline RequestClass get_request_class(const control::Request& request) {
  switch (request.body_case()) {
    case control::Request::kCreateVolume:
    case control::Request::kCloneVolume:
    case control::Request::kUpdateVolume:
    case control::Request::kDeleteCache:
    case control::Request::kMarkFullVersion:
    case control::Request::kInspectVolumeName:
    case control::Request::kCreateToken:
    case control::Request::kCreateOutput:
      return RequestClass::kVolume;
    case control::Request::kDeleteVolumeId:
    case control::Request::kPublishCache:
    case control::Request::kPublishOutput:
      return RequestClass::kJobEnd;
    case control::Request::kListVolumesAfter:
    case control::Request::kListCachesAfter:
    case control::Request::kListNodes:
    case control::Request::kListNodeCounters:
    case control::Request::kGetStatus:
    case control::Request::kListTenantsAfter:
    case control::Request::kListTokensAfter:
      return RequestClass::kListing;
    default:
      return RequestClass::kImmediate;
  }
}

}  // namespace ramvol
