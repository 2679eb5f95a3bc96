#include "ramvold/oom_score.h"

#include <linux/oom.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"

namespace ramvol {

// The increase counts as much as all the memory that the OOM killer is choosing from.
Result<void> raise_oom_score() {
  constexpr const char* kPath = "/proc/self/oom_score_adj";
  int adjustment = 0;
  std::ifstream(kPath) >> adjustment;
  if (!(std::ofstream(kPath) << std::min(adjustment + OOM_SCORE_ADJ_MAX, OOM_SCORE_ADJ_MAX)
                             << std::flush)) {
    return make_system_error(fmt::format("cannot write {}", kPath));
  }
  return {};
}

}  // namespace ramvol
