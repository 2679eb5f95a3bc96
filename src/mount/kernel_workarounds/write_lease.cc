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

WriteLeases::WriteLeases() {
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
  for (std::string line; std::getline(text, line);) {
    constexpr std::string_view kWriteType = " WRITE ";
    if (const std::size_t offset = line.find(kWriteType);
        offset != line.npos && line.find(" LEASE ") != line.npos) {
      std::string process_id;
      std::string file_id;
      std::istringstream(line.substr(offset + kWriteType.size())) >> process_id >> file_id;
      file_ids_.insert(file_id);
    }
  }
}

bool WriteLeases::contains_file(int descriptor) const {
  struct statx status{};
  statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
  return file_ids_.contains(
      fmt::format("{:02x}:{:02x}:{}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino));
}

}  // namespace ramvol
