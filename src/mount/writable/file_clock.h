// The clock with which the kernel stamps the files of tmpfs, so that the times of local files and
// those of a volume's files are ordered as the changes were.
//
// No clock id returns it. It advances once in each tick. Since Linux 6.13, a file whose time was
// queried gets a fine-grained time instead, which is then the lower bound for all files of the
// machine. So the kernel stamps a file of tmpfs, and each reading of this clock is such a query.
#pragma once

#include "base/file_descriptor.h"
#include "fs/file_types.h"

namespace ramvol {

class FileClock {
 public:
  static Result<FileClock> create();

  // Since Linux 6.13, each result is later than the previous one, unless the clock is set back.
  [[nodiscard]] Timestamp get_time() const;

 private:
  explicit FileClock(FileDescriptor file) : file_(std::move(file)) {}

  FileDescriptor file_;
};

}  // namespace ramvol
