// The payload of one large write, verified and stored in its final pages while the rest of it is
// still arriving (journal/measurements/write-throughput.md).
//
// The log adopts the pages if it appends that very payload. Staging is only an optimization: the
// sender's bytes stay available, so the pages may be released at any time. The segment lists them,
// and recovery releases them. Each mutator commits, except take_pages().
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "segment/checked_value.h"
#include "wire/batch.h"

namespace ramvol {

class StagedPayload {
 public:
  static constexpr std::size_t kMaxPieceCount = 1021;  // Their ids fill one page.

  struct Root {
    PageId list_page_id{};  // None while nothing is staged.
    std::uint32_t reserved = 0;
  };

  StagedPayload(ReplicaPages& pages, const CheckedCell<Root>& root);

  [[nodiscard]] bool is_empty() const { return root_->list_page_id == kNoPage; }

  // Requires is_empty(), a valid batch, and one more available page than it has pieces.
  void allocate_pages(const BatchView& batch);

  // Verifies and stores the pieces that `prefix` completes. Every call since allocate_pages() must
  // pass a prefix of the same payload, no shorter than the previous one.
  void store_pieces(Bytes prefix);

  // Returns whether every piece is stored and intact, and `payload` is the span that the last
  // store_pieces() got. So call release_pages() before that memory is reused.
  [[nodiscard]] bool holds_payload(Bytes payload) const {
    return !is_empty() && is_intact_ && stored_count_ == pieces_.size() &&
           payload.data() == stored_prefix_.data() && payload.size() == stored_prefix_.size();
  }

  // Passes the references to the pieces' pages to the caller, in the open transaction.
  PageIdList take_pages();
  void release_pages();

  void visit_references(absl::FunctionRef<void(PageId)> visitor) const;

 private:
  struct StagedPiece {
    std::uint16_t offset;  // Within the page.
    std::uint16_t length;
    std::uint32_t checksum;
  };

  ReplicaPages& pages_;
  CheckedValue<Root> root_;
  PageIdList page_ids_;
  std::vector<StagedPiece> pieces_;
  std::size_t stored_count_ = 0;
  bool is_intact_ = false;
  Bytes stored_prefix_;
};

}  // namespace ramvol
