// Keeps the retry of a request from undoing another client's later change, for the requests whose
// records do not say which call has changed them.
#pragma once

#include "controller/state/cluster_state.h"

namespace ramvol {

// Call it for a request of which an earlier attempt may have started. Fails with kUnknownOutcome if
// it would change a record that is known to have changed since the call began. Of drains and of
// running upgrades, only the changes in this leadership are known.
Result<void> check_repeated_change(ClusterState& state, const control::Request& request,
                                   GroupTime now);

}  // namespace ramvol
