// The data plane's refusal of releases before 0.3.0. control/supported_releases.h has the root's.
#pragma once

#include "base/runtime.h"

namespace ramvol {

// Fails if the last daemon of the segment in `memory` was of such a release. The other nodes then
// run it too, and the anchor must roll back before this daemon changes anything.
Result<void> check_previous_release(Bytes memory);

// Release 0.1.0 sends no FlowOptions with its Hello, and 0.2.0 no operation id with a grant or a
// seal. The other requests of release 0.2.0 equal those of 0.3.0.
bool is_from_unsupported_release(const Frame& frame, bool has_flow_options);

// Answers a client's request with the upgrade step, and ignores any other frame.
void refuse_unsupported_release(Runtime& runtime, ConnectionId connection_id, const Frame& frame);

}  // namespace ramvol
