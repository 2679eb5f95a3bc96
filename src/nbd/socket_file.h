// The path of a listening Unix socket. It exists only while the socket accepts connections.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

class SocketFile {
 public:
  // Checks that `path` is usable, and removes a socket that a killed process has left there.
  // Returns kAlreadyExists for a socket in use and for any other kind of file.
  static Result<void> prepare_path(const std::filesystem::path& path);

  // Listens, and only then creates `path`, to which only its owner may connect.
  static Result<SocketFile> create(const std::filesystem::path& path);

  // Does nothing if another file has taken the path.
  void remove_path() const;

  FileDescriptor listener;  // Non-blocking.

 private:
  std::filesystem::path path_;
  struct stat status_{};
};

}  // namespace ramvol
