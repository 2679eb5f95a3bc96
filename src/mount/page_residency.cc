#include "mount/page_residency.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>

namespace ramvol {

// Unmapping writes the file's dirty pages back under the lock of the address space, which the
// serving thread can need. So a child maps the page. Its exit sends no SIGCHLD.
int check_page_residency(int descriptor, std::uint64_t offset) {
  const auto child_id = static_cast<pid_t>(syscall(SYS_clone, 0, nullptr, nullptr, nullptr, 0));
  if (child_id == 0) {
    unsigned char residency = 0;
    const long address = syscall(SYS_mmap, nullptr, 1, PROT_READ, MAP_PRIVATE, descriptor, offset);
    const bool has_failed = address == -1 || syscall(SYS_mincore, address, 1, &residency) != 0;
    syscall(SYS_exit, has_failed ? errno : (residency & 1) != 0 ? 0 : ENODATA);
  }
  int status = 0;
  if (child_id < 0 || TEMP_FAILURE_RETRY(waitpid(child_id, &status, __WCLONE)) < 0) {
    return errno;
  }
  return WIFEXITED(status) ? WEXITSTATUS(status) : EINTR;
}

}  // namespace ramvol
