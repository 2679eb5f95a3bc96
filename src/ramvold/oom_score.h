// The death of a daemon costs a restart, and that of its anchor the node's memory.
#pragma once

#include "ramvol/error.h"

namespace ramvol {

// Makes the OOM killer prefer this process and its later children to the anchor, whose
// oom_score_adj it has inherited. Needs no privilege.
Result<void> raise_oom_score();

}  // namespace ramvol
