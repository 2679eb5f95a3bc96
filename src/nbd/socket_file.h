// The path of a listening Unix socket. It exists only while the socket accepts connections.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "ramvol/error.h"

namespace ramvol {

class SocketFile {
 public:
  // Checks that `path` is usable, and removes a socket that a killed process has left there.
  // Returns kAlreadyExists for a socket in use and for any other kind of file.
  static Result<void> prepare_path(const std::filesystem::path& path);

  // Makes the unbound socket `descriptor` listen, and only then creates `path`.
  static Result<SocketFile> publish_socket(int descriptor, const std::filesystem::path& path);

  // Does nothing if another file has taken the path.
  void remove_path() const;

 private:
  std::filesystem::path path_;
  struct stat status_{};
};

}  // namespace ramvol
