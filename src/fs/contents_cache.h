// The whole contents of the files that a writer has recently created or emptied, so that
// reading them back needs no round trip.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "fs/transaction.h"

namespace ramvol {

class ContentsCache {
 public:
  // No file takes more than a quarter of `capacity_bytes`. With 0, nothing is cached.
  explicit ContentsCache(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Must be called for every transaction, after it was applied to `tree`.
  void apply_transaction(const Transaction& transaction, const FileTree& tree);

  // `range` must be within the file. The result is valid until the next transaction.
  [[nodiscard]] std::optional<Bytes> find_data(const Extent& range) const;

 private:
  using Files = absl::btree_map<InodeId, std::vector<std::byte>>;

  void evict_file(Files::iterator file);

  std::size_t capacity_bytes_;
  std::size_t used_bytes_ = 0;
  Files files_;  // The lowest id is the oldest file, and is evicted first.
};

}  // namespace ramvol
