#include "nbd/input_buffer.h"

#include <algorithm>

#include "nbd/protocol.h"

namespace ramvol::nbd {
namespace {

// Small messages are received this much at a time, and only they are ever moved.
constexpr std::size_t kReceiveBytes = 128 * kKiB;
constexpr std::size_t kPooledBlockBytes = kMiB + kReceiveBytes;
constexpr std::size_t kMaxPooledBlocks = 8;

}  // namespace

MutableBytes InputBuffer::get_space(std::size_t message_bytes) {
  // A large write is often followed by another, of which only the header should be received here.
  const std::size_t total_bytes = std::max(message_bytes + kRequestHeaderBytes, kReceiveBytes);
  if (begin_ + total_bytes > capacity_ || (begin_ == end_ && block_.use_count() <= 2)) {
    move_input(std::max(total_bytes, kPooledBlockBytes));
  }
  return {block_.get() + end_, begin_ + total_bytes - end_};
}

void InputBuffer::move_input(std::size_t capacity) {
  const Bytes input = get_input();
  const Block previous_block = input.empty() ? nullptr : block_;
  block_.reset();
  const auto free_block = std::ranges::find(pool_, 1, &Block::use_count);
  if (capacity == kPooledBlockBytes && free_block != pool_.end()) {
    block_ = *free_block;
  } else {
    block_ = std::make_unique_for_overwrite<std::byte[]>(capacity);
    if (capacity == kPooledBlockBytes && pool_.size() < kMaxPooledBlocks) {
      pool_.push_back(block_);
    }
  }
  copy_bytes(input, block_.get());
  capacity_ = capacity;
  begin_ = 0;
  end_ = input.size();
}

}  // namespace ramvol::nbd
