#include "base/small_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace ramvol {

Result<std::string> read_small_file(const std::filesystem::path& path, std::string_view description,
                                    std::size_t max_bytes) {
  std::string content;
  std::FILE* file = std::fopen(path.c_str(), "re");
  int errno_value = errno;
  if (file != nullptr) {
    std::array<char, BUFSIZ> buffer{};
    while (content.size() <= max_bytes && std::feof(file) == 0 && std::ferror(file) == 0) {
      content.append(buffer.data(), std::fread(buffer.data(), 1, buffer.size(), file));
    }
    errno_value = std::ferror(file) != 0 ? errno : 0;
    std::fclose(file);
  }
  if (errno_value != 0) {
    return make_error(
        errno_value == EACCES ? ErrorCode::kPermissionDenied : ErrorCode::kInvalidArgument,
        "cannot read {}=\"{}\": {}", description, path.string(),
        std::generic_category().message(errno_value));
  }
  if (content.size() > max_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "{}=\"{}\" is longer than max_bytes={}",
                      description, path.string(), max_bytes);
  }
  return content;
}

Result<void> write_small_file(const std::filesystem::path& path, std::string_view content,
                              mode_t mode, ExistingFile existing_file) {
  const std::string operation = fmt::format("cannot write path=\"{}\"", path.string());
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error(operation);
  }
  errno = ENOSPC;  // The cause of a short write, which does not set errno.
  const bool is_published =
      write(file.get(), content.data(), content.size()) == std::ssize(content) &&
      fchmod(file.get(), mode) == 0 && fsync(file.get()) == 0 &&
      (existing_file == ExistingFile::kKeep ? link(temporary_path.c_str(), path.c_str())
                                            : rename(temporary_path.c_str(), path.c_str())) == 0;
  Result<void> result;
  if (!is_published) {
    result = errno == EEXIST
                 ? make_error(ErrorCode::kAlreadyExists, "{}: the file exists", operation)
                 : make_system_error(operation);
  }
  unlink(temporary_path.c_str());
  return result;
}

}  // namespace ramvol
