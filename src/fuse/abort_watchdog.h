// Aborts a FUSE connection when this process is killed.
//
// A notification can wait uninterruptibly for a page that an unanswered request has locked. Its
// thread keeps /dev/fuse open, so after SIGKILL only another process can end that wait.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>

#include "base/file_descriptor.h"
#include "fuse/helper_thread.h"

namespace ramvol {

class AbortWatchdog {
 public:
  // Without root, this needs fusectl on /sys/fs/fuse/connections.
  static FileDescriptor open_abort_file(dev_t device);
  // Does not wait for the child. Returns null at the process limit.
  static std::unique_ptr<AbortWatchdog> start(EventLoop& loop, const FileDescriptor& abort_file);
  ~AbortWatchdog();

  [[nodiscard]] bool has_spawn_failed() const { return child_id_ < 0; }

 private:
  AbortWatchdog() = default;

  std::atomic<pid_t> child_id_ = 0;
  // Its table has the only write end of the child's input, so no blocked thread keeps that open.
  std::unique_ptr<HelperThread> pipe_thread_;
};

}  // namespace ramvol
