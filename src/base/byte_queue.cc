#include "base/byte_queue.h"

#include <algorithm>

namespace ramvol::net {

std::byte* ByteQueue::append_contiguous(std::size_t byte_count) {
  const std::size_t offset = (front_offset_ + size_) % BufferPool::kBufferBytes;
  if (byte_count == 0 || offset + byte_count > BufferPool::kBufferBytes) {
    return nullptr;
  }
  if (offset == 0) {
    buffers_.push_back(pool_.acquire_buffer());
  }
  size_ += byte_count;
  return &buffers_.back()[offset];
}

void ByteQueue::append_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    const std::size_t offset = (front_offset_ + size_) % BufferPool::kBufferBytes;
    const std::size_t byte_count = std::min(bytes.size(), BufferPool::kBufferBytes - offset);
    std::memcpy(append_contiguous(byte_count), bytes.data(), byte_count);
    bytes = bytes.subspan(byte_count);
  }
}

Bytes ByteQueue::get_front() const {
  if (is_empty()) {
    return {};
  }
  return {&buffers_.front()[front_offset_],
          std::min(size_, BufferPool::kBufferBytes - front_offset_)};
}

void ByteQueue::consume_front(std::size_t byte_count) {
  front_offset_ += byte_count;
  size_ -= byte_count;
  if (byte_count > 0 && (size_ == 0 || front_offset_ == BufferPool::kBufferBytes)) {
    buffers_.erase(buffers_.begin());
    front_offset_ = 0;
  }
}

}  // namespace ramvol::net
