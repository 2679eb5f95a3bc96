// Copies of the pages that a client reads repeatedly, from any of its block volumes.
//
// A copy answers a read by itself only under a PageLease, so nothing has to invalidate it. Any
// other read is sent and confirmed, with the log index of the copies. If no page of the read was
// written after that index, the replica omits the data (journal/design/read-path.md).
#pragma once

#include <memory>
#include <vector>

#include "base/ids.h"
#include "wire/batch.h"

namespace ramvol {

class ReadCache {
 public:
  using Page = std::array<std::byte, kPageSize>;

  // The pages of one read. They stay unchanged whatever the cache stores later.
  struct Copy {
    absl::InlinedVector<std::shared_ptr<const Page>, 1> pages;  // One for each piece.
    LogIndex log_index = 0;                                     // The lowest of the pages.

    // Returns the data of `extents`. The result refers to the pages or to `buffer`.
    Bytes get_data(Bytes extents, std::vector<std::byte>& buffer) const;
  };

  explicit ReadCache(std::size_t capacity_bytes) : slot_count_(capacity_bytes / kPageSize) {}

  // `extents` is an array of Extent. The result has no pages unless all of them are cached.
  [[nodiscard]] Copy find_pages(VolumeId volume_id, Bytes extents);

  // Offers the whole pages of a completed read. A page can take its slot once it is read twice with
  // no other page of that slot in between, so a scan stores nothing.
  void offer_pages(VolumeId volume_id, Bytes extents, Bytes data, LogIndex log_index);
  // Records that a read has found the pages of `copy` unchanged at `log_index`.
  void confirm_pages(VolumeId volume_id, Bytes extents, const Copy& copy, LogIndex log_index);

 private:
  struct Key {
    VolumeId volume_id{};
    std::uint64_t page_number = 0;

    bool operator==(const Key&) const = default;
  };

  struct Slot {
    Key key;
    Key last_key;  // The latest that was read.
    LogIndex log_index = 0;
    std::shared_ptr<Page> page;
  };

  [[nodiscard]] std::size_t get_slot_index(const Key& key) const;

  std::size_t slot_count_;
  std::vector<Slot> slots_;  // Direct-mapped. Empty until the first offer.
  std::uint64_t eviction_request_count_ = 0;
};

}  // namespace ramvol
