// The data plane's refusal of releases before 0.4.0. control/supported_releases.h has the root's.
#pragma once

#include "base/runtime.h"

namespace ramvol {

// Fails if the segment in `memory` belongs to a cluster below kMinFeatureLevel, as far as its node
// knows. It stores nothing, so that the anchor can roll back to the previous daemon.
Result<void> check_stored_cluster(Bytes memory);

// Release 0.1.0 sends no FlowOptions with its Hello, and 0.2.0 no operation id with a grant or a
// seal. ReaderService refuses the other requests that only such clients send.
bool is_from_unsupported_release(const Frame& frame, bool has_flow_options);

// Answers a client's request with the upgrade step, and ignores any other frame.
void refuse_unsupported_release(Runtime& runtime, ConnectionId connection_id, const Frame& frame);

}  // namespace ramvol
