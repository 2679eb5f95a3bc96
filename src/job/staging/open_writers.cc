#include "job/staging/open_writers.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>
#include <filesystem>

#include "base/file_descriptor.h"

namespace ramvol {
namespace {

// The kernel grants a read lease only on a file that is not open for writing. The close ends the
// lease. An open() before that sends the holder a signal, and SIGURG is ignored by default.
bool can_lease_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  return fcntl(file.get(), F_SETSIG, SIGURG) == 0 && fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0;
}

}  // namespace

bool may_have_open_writer(int root) {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(fmt::format("/proc/self/fd/{}/", root), error), end;
       !error && entry != end; entry.increment(error)) {
    const fs::file_status status = entry->symlink_status(error);
    if (error || (fs::is_regular_file(status) && !can_lease_file(entry->path()))) {
      return true;
    }
  }
  return static_cast<bool>(error);
}

}  // namespace ramvol
