// Checks the history of one volume against the promises. Both checks accept a history in which
// operations are still pending.
#pragma once

#include <optional>
#include <string>

#include "sim/check/history.h"

namespace ramvol::sim {

// Describes what was violated, with the operations involved. Empty if nothing was.
using CheckFailure = std::optional<std::string>;

// Fencing: each term has one writer, terms and log indexes increase in real time, and no operation
// succeeds that began after its attachment was replaced, nor a write after a lapse or a seal. If
// `has_accurate_clocks`, also that no grant precedes the end of its predecessor's local deadline.
CheckFailure check_fencing(const VolumeHistory& history, bool has_accurate_clocks);

// Searches for an execution of the reference model that explains every result. In it the batches
// apply atomically, once, and in the order of (writer_term, submission); refused batches do not
// apply; the quota decides kNoSpace; and each read sees one state within its interval.
CheckFailure check_linearizability(const VolumeHistory& history);

}  // namespace ramvol::sim
