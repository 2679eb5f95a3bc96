// The writer decides ENOSPC itself, from the exact number of pages that the volume will hold once
// all changes so far have applied. So the volume never refuses a batch for space, and no change
// has to be undone.
//
// A clone is charged as if it stored all of its pages, so an overwrite never needs space. The
// further records of ranges that are split between layers fit into that of the pages that it does
// not store.
#pragma once

#include <algorithm>
#include <cstdint>

#include "fs/format/format.h"
#include "fs/tree/page_set.h"

namespace ramvol {

// Bounds the memory of a mount.
inline constexpr std::uint64_t kMaxMetadataBytes = 256 * kMiB;

struct SpaceBudget {
  // Returns an upper bound of the pages of a checkpoint, frame headers included.
  [[nodiscard]] constexpr std::uint64_t get_checkpoint_pages() const {
    return count_pages(metadata_bytes + metadata_bytes / 1024 + sizeof(FrameHeader));
  }

  // Returns the pages that the tree is charged: its data, two checkpoints, and enough journal for
  // any single change and to amortize the checkpoints of a full volume.
  [[nodiscard]] constexpr std::uint64_t get_charged_pages() const {
    constexpr std::uint64_t kReservedPages = 8;
    const std::uint64_t checkpoint_pages = get_checkpoint_pages();
    return data_pages + 2 * checkpoint_pages + checkpoint_pages / 4 + kReservedPages;
  }

  [[nodiscard]] constexpr std::uint64_t get_free_pages() const {
    return total_pages - std::min(total_pages, get_charged_pages());
  }

  // Data leaves these pages free. Tools such as ccache survive a failed write, but not a failure to
  // create an empty file (journal/design/metadata-reserve.md).
  [[nodiscard]] constexpr std::uint64_t get_metadata_reserve_pages() const {
    return std::min(total_pages / 32, 4 * kMiB / kPageSize);
  }

  [[nodiscard]] constexpr std::uint64_t get_free_data_pages() const {
    return get_free_pages() - std::min(get_free_pages(), get_metadata_reserve_pages());
  }

  // Returns whether a change may leave a tree of this size.
  [[nodiscard]] constexpr bool is_within_quota(bool adds_data) const {
    return get_charged_pages() + (adds_data ? get_metadata_reserve_pages() : 0) <= total_pages &&
           metadata_bytes <= kMaxMetadataBytes;
  }

  // Returns the pages that remain beside a journal of `journal_bytes` and one more checkpoint.
  [[nodiscard]] constexpr std::int64_t count_spare_pages(std::uint64_t journal_bytes) const {
    constexpr std::uint64_t kSuperblockPages = 1;
    return static_cast<std::int64_t>(total_pages - kSuperblockPages - data_pages -
                                     count_pages(journal_bytes) - get_checkpoint_pages());
  }

  std::uint64_t total_pages;
  std::uint64_t data_pages;
  std::uint64_t metadata_bytes;
};

}  // namespace ramvol
