// A FIFO of bytes in pooled buffers. It holds no buffer while it is empty.
#pragma once

#include <sys/uio.h>

#include <vector>

#include "base/buffer_pool.h"

namespace ramvol::net {

inline iovec to_iovec(Bytes bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

inline Bytes get_part_bytes(const iovec& part) {
  return {static_cast<const std::byte*>(part.iov_base), part.iov_len};
}

class ByteQueue {
 public:
  explicit ByteQueue(BufferPool& pool) : pool_(pool) {}

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] bool is_empty() const { return size_ == 0; }

  void append_bytes(Bytes bytes);
  // Appends `byte_count` bytes, which the caller must then write. Returns null, and appends
  // nothing, if they would span two buffers.
  [[nodiscard]] std::byte* append_contiguous(std::size_t byte_count);

  // Returns a contiguous prefix, which is empty only if the queue is.
  [[nodiscard]] Bytes get_front() const;
  // `byte_count` must not exceed the size of get_front().
  void consume_front(std::size_t byte_count);

 private:
  BufferPool& pool_;
  std::vector<BufferPool::Buffer> buffers_;
  std::size_t front_offset_ = 0;  // Within the first buffer.
  std::size_t size_ = 0;
};

}  // namespace ramvol::net
