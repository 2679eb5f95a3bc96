// Wakes one thread from others. A signal that is already pending costs no system call.
#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "base/file_descriptor.h"

namespace ramvol::net {

class ThreadSignal {
 public:
  // Readable while a signal is pending. Negative if the process had no descriptor left.
  [[nodiscard]] int get_descriptor() const { return event_.get(); }

  void send_signal() {
    if (!is_pending_.exchange(true)) {
      eventfd_write(event_.get(), 1);
    }
  }

  // The receiver calls it, and then looks for work, before it waits again.
  void clear_signal() {
    eventfd_t count = 0;
    eventfd_read(event_.get(), &count);
    is_pending_.exchange(false);
  }

 private:
  FileDescriptor event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::atomic<bool> is_pending_ = false;
};

}  // namespace ramvol::net
