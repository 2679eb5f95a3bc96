// Fresh data that is cheap to generate and that identifies the write that produced it.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace ramvol::bench {

// Numbers the writes to one volume from 1, in submission order. 0 means "not written".
using Version = std::uint64_t;

// The contents of a block are a function of (seed, block_index, version), and every word depends on
// all three. A block is a multiple of 8 bytes, from 16 bytes to kPageSize. Thread-safe.
class BlockPattern {
 public:
  explicit BlockPattern(std::uint64_t seed) : seed_(seed) {}

  void fill_block(MutableBytes block, std::uint64_t block_index, Version version) const;

  // Returns the version that `block` holds, or nothing if fill_block() did not produce it for this
  // seed and `block_index`.
  [[nodiscard]] std::optional<Version> decode_block(Bytes block, std::uint64_t block_index) const;

 private:
  [[nodiscard]] std::uint64_t compute_key(std::uint64_t block_index, Version version) const;

  std::uint64_t seed_;
};

}  // namespace ramvol::bench
