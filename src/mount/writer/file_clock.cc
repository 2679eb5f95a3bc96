#include "mount/writer/file_clock.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/check.h"
#include "base/error.h"

namespace ramvol {

Result<FileClock> FileClock::create() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_system_error("create the pipe for file times");
  }
  close(descriptors[0]);
  return FileClock(FileDescriptor(descriptors[1]));
}

Timestamp FileClock::get_time() const {
  struct stat status{};
  RAMVOL_CHECK(futimens(pipe_.get(), nullptr) == 0 && fstat(pipe_.get(), &status) == 0, "errno={}",
               errno);
  return {status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

}  // namespace ramvol
