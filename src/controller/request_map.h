// A hash table of open requests, whose values have stable addresses. Its order is random, so it
// must not decide what the controller sends.
#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/hash/hash.h>

#include "control/encoding.h"

namespace ramvol {

struct RequestOriginHash {
  std::size_t operator()(const RequestOrigin& origin) const {
    return absl::HashOf(origin.connection_id, origin.request_id);
  }
};

template <typename Value>
using RequestMap = absl::node_hash_map<RequestOrigin, Value, RequestOriginHash>;

}  // namespace ramvol
