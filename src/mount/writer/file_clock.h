// The clock with which the kernel stamps local files, so that their times and those of a volume's
// files are ordered as the changes were.
//
// No clock id returns it. It lags CLOCK_REALTIME by up to a tick, and since Linux 6.13 it is ahead
// of CLOCK_REALTIME_COARSE once any file has got a fine-grained time. So the kernel stamps a pipe.
#pragma once

#include "base/file_descriptor.h"
#include "fs/file_types.h"

namespace ramvol {

class FileClock {
 public:
  static Result<FileClock> create();

  [[nodiscard]] Timestamp get_time() const;

 private:
  explicit FileClock(FileDescriptor pipe) : pipe_(std::move(pipe)) {}

  FileDescriptor pipe_;
};

}  // namespace ramvol
