#include "fs/layers/change_log.h"

namespace ramvol {

void ChangeLog::record_inherited_size(const FileTree& tree) {
  if (!inherited_size_) {
    inherited_size_ = {tree.get_page_count(), tree.get_charged_metadata_bytes()};
  }
}

// A job that fills nearly the whole quota by itself needs a larger size, and not an empty cache.
void ChangeLog::record_refusal(const FileTree& tree, SpaceBudget budget) {
  constexpr std::uint64_t kMinInheritedShareDivisor = 16;
  record_inherited_size(tree);
  const std::uint64_t inherited_page_count =
      inherited_size_->page_count + 2 * count_pages(inherited_size_->metadata_bytes);
  budget.data_pages -= std::min(budget.data_pages, inherited_size_->page_count);
  budget.metadata_bytes -= std::min(budget.metadata_bytes, inherited_size_->metadata_bytes);
  has_lacked_space_ |= inherited_page_count >= budget.total_pages / kMinInheritedShareDivisor &&
                       budget.is_within_quota(/*adds_data=*/true);
}

}  // namespace ramvol
