#include "segment/staged_payload.h"

#include <algorithm>

#include "base/coverage.h"
#include "segment/page_copy.h"

namespace ramvol {
namespace {

struct PageList {
  std::uint32_t page_count = 0;
  std::array<PageId, StagedPayload::kMaxPieceCount> page_ids{};
};

}  // namespace

StagedPayload::StagedPayload(ReplicaPages& pages, const CheckedCell<Root>& root)
    : pages_(pages), root_(pages, root) {
  if (is_empty()) {
    return;
  }
  mark_rare_branch("segment.recover_staged_payload");
  pages_.verify_ownership(root_->list_page_id);
  const auto& list = pages_.get_page_as<CheckedCell<PageList>>(root_->list_page_id);
  pages_.verify_metadata(list.is_intact() && list.value.page_count <= kMaxPieceCount,
                         "staged page list");
  page_ids_.assign(list.value.page_ids.data(), list.value.page_ids.data() + list.value.page_count);
  release_pages();
}

void StagedPayload::allocate_pages(const BatchView& batch) {
  const std::size_t piece_count = batch.get_piece_count();
  RAMVOL_CHECK(is_empty() && piece_count <= kMaxPieceCount, "piece_count={}", piece_count);
  page_ids_ = pages_.allocate_pages(piece_count);
  pieces_.clear();
  pieces_.reserve(piece_count);
  batch.visit_written_pieces([&](std::size_t piece_index, const Piece& piece) {
    pieces_.push_back({static_cast<std::uint16_t>(piece.offset),
                       static_cast<std::uint16_t>(piece.length), batch.get_checksum(piece_index)});
  });
  stored_count_ = 0;
  is_intact_ = true;
  stored_prefix_ = {};
  PageList list{static_cast<std::uint32_t>(piece_count)};
  std::ranges::copy(page_ids_, list.page_ids.begin());
  const PageId list_page_id = pages_.allocate_page();
  pages_.get_segment().get_unpublished(pages_.get_page_as<CheckedCell<PageList>>(list_page_id)) =
      CheckedCell<PageList>::create(list);
  root_.store({list_page_id});
  pages_.get_segment().commit();
}

// Even a leader bypasses the caches: a large payload would not stay in them until its last send.
void StagedPayload::store_pieces(Bytes prefix) {
  Bytes input = prefix.subspan(stored_prefix_.size());
  for (; stored_count_ < pieces_.size() && pieces_[stored_count_].length <= input.size();
       ++stored_count_) {
    const StagedPiece& piece = pieces_[stored_count_];
    const Bytes page = pages_.get_page(page_ids_[stored_count_]);
    is_intact_ &= compute_crc32c(input.first(piece.length)) == piece.checksum;
    copy_to_page(pages_.get_segment().get_unpublished(page).subspan(piece.offset),
                 input.first(piece.length), PageReuse::kLate);
    input = input.subspan(piece.length);
  }
  stored_prefix_ = prefix.first(prefix.size() - input.size());
}

PageIdList StagedPayload::take_pages() {
  pages_.remove_reference(root_->list_page_id);
  root_.store({});
  pieces_ = std::vector<StagedPiece>();  // Most replicas are idle, and should hold no memory.
  return std::move(page_ids_);
}

void StagedPayload::release_pages() {
  if (!is_empty()) {
    for (const PageId page_id : take_pages()) {
      pages_.remove_reference(page_id);
    }
    pages_.get_segment().commit();
  }
}

void StagedPayload::visit_references(absl::FunctionRef<void(PageId)> visitor) const {
  if (!is_empty()) {
    visitor(root_->list_page_id);
    std::ranges::for_each(page_ids_, visitor);
  }
}

}  // namespace ramvol
