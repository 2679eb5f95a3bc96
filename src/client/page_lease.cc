#include "client/page_lease.h"

namespace ramvol {

bool PageLease::is_current(const ReadCache::Copy& copy, std::span<const Extent> extents,
                           Time now) const {
  bool is_current = !copy.pages.empty() && lease_->covers_volume() && lease_->is_valid(now) &&
                    copy.log_index >= lease_->get_min_index();
  for (std::size_t index = 0; is_current && index < extents.size(); ++index) {
    visit_pieces(extents[index], [&](const Piece& piece) {
      is_current &= copy.log_index >= changed_pages_.get_change_index(piece.key.page_number);
    });
  }
  return is_current;
}

bool PageLease::handle_notice(const Notice& notice) {
  if (notice.replaces_changes) {
    changed_pages_.clear();
  }
  if (notice.has_unnamed_changes) {
    changed_pages_.record_change_of_all(notice.last_index);
  }
  for (const LeasedChange& change : notice.changes) {
    if (change.extent.length > kMaxBatchBytes) {  // A discard can have any length.
      changed_pages_.record_change_of_all(change.log_index);
      continue;
    }
    visit_pieces(change.extent, [&](const Piece& piece) {
      changed_pages_.record_change(piece.key.page_number, change.log_index);
    });
  }
  return true;
}

}  // namespace ramvol
