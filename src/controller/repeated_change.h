// Keeps the retry of a request from undoing another client's later change, for the requests whose
// records do not say which call has changed them.
#pragma once

#include "controller/state/cluster_state.h"

namespace ramvol {

// Call it for a request of which an earlier attempt may have started. Fails with kUnknownOutcome if
// it would change a record, since that attempt has then had no effect, or has been overridden.
Result<void> check_repeated_change(ClusterState& state, const control::Request& request,
                                   GroupTime now);

}  // namespace ramvol
