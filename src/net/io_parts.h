// Lists of memory ranges, as sendmsg() takes them.
#pragma once

#include "base/byte_queue.h"

namespace ramvol::net {

// Removes `byte_count` bytes from the front of `parts`.
inline std::span<iovec> skip_bytes(std::span<iovec> parts, std::size_t byte_count) {
  while (!parts.empty() && parts.front().iov_len <= byte_count) {
    byte_count -= parts.front().iov_len;
    parts = parts.subspan(1);
  }
  if (!parts.empty()) {
    parts.front() = to_iovec(get_part_bytes(parts.front()).subspan(byte_count));
  }
  return parts;
}

}  // namespace ramvol::net
