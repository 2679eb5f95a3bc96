// Ownership of one file descriptor.
#pragma once

#include <unistd.h>

#include <utility>

namespace ramvol {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  // A negative `descriptor`, as returned by a failed system call, gives an invalid object.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(other.release());
    return *this;
  }
  ~FileDescriptor() { reset(); }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_valid() const { return descriptor_ >= 0; }

  // Releases the ownership without closing the descriptor.
  int release() { return std::exchange(descriptor_, -1); }

  void reset(int descriptor = -1) {
    if (is_valid()) {
      ::close(descriptor_);
    }
    descriptor_ = descriptor;
  }

 private:
  int descriptor_ = -1;
};

}  // namespace ramvol
