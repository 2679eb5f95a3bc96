// Detects a rename in the path of a job's directory that has been undone since.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"

namespace ramvol {

class RenameWatcher {
 public:
  // Each of `paths` is a directory or a symbolic link. It omits those that inotify refuses, as
  // without read permission or at the user's limits.
  void watch_paths(const std::vector<std::filesystem::path>& paths);

  // Returns a watched path whose inode has been renamed since then, and is at that path again.
  [[nodiscard]] std::optional<std::filesystem::path> find_renamed_path() const;

 private:
  struct WatchedPath {
    std::filesystem::path path;
    std::uint64_t inode_number = 0;
  };

  FileDescriptor inotify_;
  std::map<int, WatchedPath> paths_by_watch_id_;
};

}  // namespace ramvol
