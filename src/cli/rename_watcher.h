// Detects a rename in the path of a job's directory, also one that has been undone since.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"

namespace ramvol {

class RenameWatcher {
 public:
  // Each of `paths` is a directory. It omits those that inotify refuses, as without read permission
  // or at the user's limits.
  void watch_paths(const std::vector<std::filesystem::path>& paths);

  // Returns a watched path whose inode has been renamed since then.
  [[nodiscard]] std::optional<std::filesystem::path> find_renamed_path() const;

 private:
  FileDescriptor inotify_;
  std::map<int, std::filesystem::path> paths_by_watch_id_;
};

}  // namespace ramvol
