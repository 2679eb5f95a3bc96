// A descriptor whose file a worker of the kernel releases, so that neither its owner nor the exit
// of its process waits for that. The last reference to a mount frees all of its inodes and pages.
#pragma once

#include "base/file_descriptor.h"

namespace ramvol {

class BackgroundClose {
 public:
  BackgroundClose() = default;
  BackgroundClose(const BackgroundClose&) = delete;
  BackgroundClose& operator=(const BackgroundClose&) = delete;
  // On Linux 6.1, and after any failure, this thread releases the file itself.
  ~BackgroundClose();

  FileDescriptor descriptor;
};

}  // namespace ramvol
