// Keeps one member within its leader's log (journal/design/log-retention.md). While the throttle is
// active, the leader may append one page for every two that the member stores. So the member gains
// on the writer without ever stopping it.
#pragma once

#include <algorithm>
#include <utility>

#include "raft/progress.h"

namespace ramvol {

class LagThrottle {
 public:
  // Returns whether the member keeps falling behind, or its copy passes do not shrink.
  [[nodiscard]] bool is_active(const Progress& progress, const RaftState& state) const {
    return progress.is_advancing(state.context) &&
           (progress.mode == Progress::Mode::kCopy ? pass_count_ > 2
                                                   : progress.is_far_behind(state));
  }
  [[nodiscard]] bool is_exhausted() const { return credit_pages_ < 0; }

  // Where the member will need the log from, once its pass ends.
  [[nodiscard]] LogIndex get_pass_base_index() const { return pass_base_index_; }

  void record_append(std::uint64_t page_count, bool is_active) {
    credit_pages_ = is_active ? credit_pages_ - static_cast<std::int64_t>(page_count) : 0;
  }

  void record_stored_pages(std::uint64_t page_count, const Tuning& tuning) {
    credit_pages_ = std::min(credit_pages_ + static_cast<std::int64_t>(page_count + 1) / 2,
                             static_cast<std::int64_t>(tuning.max_uncommitted_pages));
  }

  // `copied_page_count` is a running total. Returns its increase.
  std::uint32_t record_copy_report(LogIndex pass_base_index, std::uint32_t copied_page_count) {
    if (pass_base_index > pass_base_index_) {
      pass_base_index_ = pass_base_index;
      ++pass_count_;
    }
    return copied_page_count -
           std::min(std::exchange(copied_page_count_, copied_page_count), copied_page_count);
  }

  void reset_pass_count() { pass_count_ = 0; }

 private:
  std::int64_t credit_pages_ = 0;  // The pages that the leader may still append.
  LogIndex pass_base_index_ = 0;
  int pass_count_ = 0;  // Since the member was last current.
  std::uint32_t copied_page_count_ = 0;
};

}  // namespace ramvol
