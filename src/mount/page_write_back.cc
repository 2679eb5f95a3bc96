#include "mount/page_write_back.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>

#include "base/error.h"
#include "mount/helper_thread.h"

namespace ramvol {
namespace {

Result<dev_t> read_device_number_at(int descriptor, const char* path) {
  struct statx status{};
  if (statx(descriptor, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) {
    return make_system_error("statx of the mount");
  }
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// Returns 0 or an errno value. It avoids close(), because ThreadSanitizer would take the number for
// one in the descriptor table of the other threads.
int synchronize_file_system(const std::string& directory, dev_t device_number) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) {
    return errno;
  }
  const int error = read_device_number_at(descriptor, "") != device_number ? EXDEV
                    : syncfs(descriptor) != 0                              ? errno
                                                                           : 0;
  close_range(descriptor, descriptor, 0);
  return error;
}

}  // namespace

Result<dev_t> read_device_number(const std::string& directory) {
  return read_device_number_at(AT_FDCWD, directory.c_str());
}

Result<void> write_back_pages(EventLoop& loop, const std::string& directory, dev_t device_number) {
  const Result<std::unique_ptr<HelperThread>> thread = HelperThread::start(loop, [] { return 0; });
  RAMVOL_RETURN_IF_ERROR(thread);
  int error = 0;
  (*thread)->submit_task([&] { return synchronize_file_system(directory, device_number); },
                         [&](int result) { error = result; });
  while (!(*thread)->is_idle()) {
    loop.run_once();
    (*thread)->poll();
  }
  errno = error;
  return error == 0 ? Result<void>() : make_system_error("syncfs of the mount");
}

}  // namespace ramvol
