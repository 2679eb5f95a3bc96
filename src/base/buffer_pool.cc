#include "base/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "base/check.h"

namespace ramvol::net {

BufferPool::~BufferPool() { unmap_oldest_buffers(free_buffers_.size()); }

BufferPool::Buffer BufferPool::acquire_buffer() {
  if (free_buffers_.empty()) {
    // malloc() would keep freed buffers of this size resident.
    void* data = mmap(nullptr, kBufferBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    RAMVOL_CHECK(data != MAP_FAILED, "mmap of an I/O buffer failed with errno={}", errno);
    madvise(data, kBufferBytes, MADV_NOHUGEPAGE);  // One heartbeat must not make 2 MiB resident.
    free_buffers_.push_back(static_cast<std::byte*>(data));
  }
  Buffer buffer(free_buffers_.back(), Releaser{this});
  free_buffers_.pop_back();
  min_free_count_ = std::min(min_free_count_, free_buffers_.size());
  return buffer;
}

void BufferPool::trim_buffers() {
  if (has_excess_buffers()) {
    unmap_oldest_buffers(std::min(min_free_count_, free_buffers_.size() - kRetainedCount));
  }
  min_free_count_ = free_buffers_.size();
}

void BufferPool::unmap_oldest_buffers(std::size_t count) {
  for (std::byte* data : std::span(free_buffers_).first(count)) {
    munmap(data, kBufferBytes);
  }
  free_buffers_.erase(free_buffers_.begin(),
                      free_buffers_.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace ramvol::net
