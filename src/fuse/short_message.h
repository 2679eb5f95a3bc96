// A reply or notification in one buffer. The kernel pins the page of each part of a message, which
// takes longer than copying a short one.
#pragma once

#include <linux/fuse.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <span>

namespace ramvol {

class ShortMessage {
 public:
  // Returns false if the message is too long. The first of `parts` is its fuse_out_header.
  bool assign_parts(std::span<const iovec> parts) {
    length_ = static_cast<const fuse_out_header*>(parts[0].iov_base)->len;
    if (length_ > bytes_.size()) {
      return false;
    }
    std::byte* end = bytes_.data();
    for (const auto& [base, length] : parts) {
      end = std::copy_n(static_cast<const std::byte*>(base), length, end);
    }
    return true;
  }

  ssize_t write_to(int descriptor) {
    const iovec part{bytes_.data(), length_};
    return writev(descriptor, &part, 1);
  }

 private:
  static constexpr std::size_t kMaxBytes = 512;

  alignas(kMaxBytes) std::array<std::byte, kMaxBytes> bytes_{};
  std::size_t length_ = 0;
};

}  // namespace ramvol
