// The checksum of the tables that all replicas share: the header, the node record and the slots.
//
// It is a sum over their words, so a transaction updates it in time proportional to its changes. It
// is computed from a copy on the heap, so a corrupt word never becomes part of it.
#pragma once

#include <cstdint>
#include <vector>

#include "segment/layout.h"

namespace ramvol {

class TableChecksum {
 public:
  // No transaction may be open.
  explicit TableChecksum(const FixedRegions& regions);

  [[nodiscard]] std::uint64_t get_value() const { return checksum_; }

  // Call it before bytes of the segment change. Aborts if they are in a table and are corrupt.
  void begin_change(std::size_t offset, std::size_t size) {
    if (offset < sizeof(FixedRegions)) {
      begin_table_change(offset, size);
    }
  }

  // Returns whether begin_change() has covered the word at `offset` since apply_changes().
  [[nodiscard]] bool is_word_changing(std::size_t offset) const;

  // Adds the changes since the previous call. Returns whether the checksum has changed.
  bool apply_changes();

 private:
  void begin_table_change(std::size_t offset, std::size_t size);
  void load_word(std::size_t offset);

  Bytes regions_;
  std::vector<std::uint64_t> words_;
  std::vector<bool> is_changing_;
  std::vector<std::size_t> changing_offsets_;
  std::uint64_t checksum_ = 0;
};

}  // namespace ramvol
