#include "mount/writable/file_clock.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/check.h"
#include "base/error.h"

namespace ramvol {

Result<FileClock> FileClock::create() {
  FileDescriptor file(memfd_create("ramvol-clock", MFD_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error("create the memory file for file times");
  }
  return FileClock(std::move(file));
}

Timestamp FileClock::get_time() const {
  struct stat status{};
  RAMVOL_CHECK(futimens(file_.get(), nullptr) == 0 && fstat(file_.get(), &status) == 0, "errno={}",
               errno);
  return {status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

}  // namespace ramvol
