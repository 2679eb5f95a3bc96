// The received bytes of one connection. A message is contiguous, and a write's payload stays where
// it was received until the write completes.
#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"

namespace ramvol::nbd {

class InputBuffer {
 public:
  using Block = std::shared_ptr<std::byte[]>;

  [[nodiscard]] Bytes get_input() const { return {block_.get() + begin_, end_ - begin_}; }
  void consume_input(std::size_t byte_count) { begin_ += byte_count; }

  // Keeps the bytes of get_input() valid while the result exists.
  [[nodiscard]] Block retain_input() const { return block_; }

  // Returns space that extends get_input() to more than `message_bytes`, which must exceed its
  // size.
  MutableBytes get_space(std::size_t message_bytes);
  void commit_space(std::size_t byte_count) { end_ += byte_count; }

 private:
  void move_input(std::size_t capacity);

  Block block_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::vector<Block> pool_;  // A block is free while only the pool refers to it.
};

}  // namespace ramvol::nbd
