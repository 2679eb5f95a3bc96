// The I/O buffers of one event loop. A connection holds a buffer only while it has a partial frame
// or unsent bytes, so most traffic passes through the same few cache-resident pages.
#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"

namespace ramvol::net {

class BufferPool {
 public:
  // Address space. Only the pages that were written are resident.
  static constexpr std::size_t kBufferBytes = 3 * kMiB + 512 * kKiB;

  struct Releaser {
    BufferPool* pool;
    void operator()(std::byte* data) const { pool->free_buffers_.push_back(data); }
  };
  // Returns to its pool on destruction, so the pool must outlive it.
  using Buffer = std::unique_ptr<std::byte[], Releaser>;

  BufferPool() = default;
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool();

  // Returns the most recently released buffer, if there is one.
  Buffer acquire_buffer();

  // Unmaps the buffers that were not needed since the previous call.
  void trim_buffers();
  [[nodiscard]] bool has_excess_buffers() const { return free_buffers_.size() > kRetainedCount; }

 private:
  static constexpr std::size_t kRetainedCount = 3;  // For input, output and TLS records.

  void unmap_oldest_buffers(std::size_t count);

  std::vector<std::byte*> free_buffers_;
  std::size_t min_free_count_ = 0;  // Since the previous trim_buffers().
};

}  // namespace ramvol::net
