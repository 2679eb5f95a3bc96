#include "mount/kernel_workarounds/write_lease.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <sstream>

#include "fuse/helper_thread.h"

namespace ramvol {

std::string read_lock_table() {
  const FileResult<ThreadDescriptor> file =
      ThreadDescriptor::adopt(syscall(SYS_openat, AT_FDCWD, "/proc/locks", O_RDONLY));
  std::stringstream text;
  std::array<char, 4096> buffer{};
  while (file) {
    const long length = syscall(SYS_read, file->get(), buffer.data(), buffer.size());
    if (length <= 0) {
      break;
    }
    text.write(buffer.data(), length);
  }
  return text.str();
}

bool has_write_lease(int descriptor, const std::string& lock_table) {
  struct statx status{};
  statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
  const std::string file_id =
      fmt::format(" {:02x}:{:02x}:{} ", status.stx_dev_major, status.stx_dev_minor, status.stx_ino);
  if (lock_table.find(" LEASE ") == lock_table.npos) {
    return false;
  }
  std::istringstream text(lock_table);
  for (std::string line; std::getline(text, line);) {
    if (line.find(file_id) != line.npos && line.find(" LEASE ") != line.npos &&
        line.find(" WRITE ") != line.npos) {
      return true;
    }
  }
  return false;
}

}  // namespace ramvol
