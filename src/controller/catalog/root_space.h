// Bounds the root group's records by the memory that its voters have not reserved for volumes. A
// voter whose segment is full commits nothing, not even the deletion that would free space.
#pragma once

#include "controller/state/cluster_state.h"

namespace ramvol {

// Call it before a request adds a record. Fails with kNoSpace unless every root voter has space
// for the records and for `reserve_bytes` more. `record_kind` is a plural, such as "tokens".
Result<void> check_root_space(ClusterState& state, std::string_view record_kind,
                              std::uint64_t reserve_bytes = 0);

}  // namespace ramvol
