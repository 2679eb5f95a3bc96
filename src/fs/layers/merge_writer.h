// Applies a MergePlan to a clone of a cache's current version.
#pragma once

#include "fs/file_system.h"
#include "fs/layers/merge_plan.h"

namespace ramvol {

// `source` is the job's sealed clone. `target` is a writer with WriterMode::kAsync, and the caller
// must still wait for its acknowledgement. After a failure it has a part of the changes, and both
// must be destroyed before the event loop runs again.
Result<void> apply_merge_plan(const MergePlan& plan, FileSystem& source, FileSystem& target,
                              const MergeWaiter& wait_until);

}  // namespace ramvol
