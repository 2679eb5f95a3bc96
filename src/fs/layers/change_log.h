// Whether the files that a job's clone has inherited have left the job no space. Not thread-safe.
#pragma once

#include <optional>

#include "fs/writer/space_budget.h"
#include "fs/writer/transaction.h"

namespace ramvol {

class ChangeLog {
 public:
  // Both take the tree before the change. `budget` is what the refused change would have needed.
  void record_inherited_size(const FileTree& tree);
  void record_refusal(const FileTree& tree, SpaceBudget budget);

  // Returns whether a change was refused that would have fit without the inherited files, and those
  // are a relevant part of the quota.
  [[nodiscard]] bool has_lacked_space() const { return has_lacked_space_; }

 private:
  struct InheritedSize {
    std::uint64_t page_count;
    std::uint64_t metadata_bytes;
  };

  bool has_lacked_space_ = false;
  std::optional<InheritedSize> inherited_size_;  // Set by the first call.
};

}  // namespace ramvol
