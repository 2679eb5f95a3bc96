// Detects a rename in the path of a job's directory that has been undone since.
#pragma once

#include <sys/inotify.h>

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
  // without read permission, and all of them if the user has few inotify instances left.
  void watch_paths(const std::vector<std::filesystem::path>& paths);

  // While it is readable, call read_events(), so that the kernel's queue does not overflow.
  [[nodiscard]] int get_descriptor() const { return inotify_.get(); }
  void read_events();
  // Returns a watched path whose inode has been renamed since then, and is at that path again.
  [[nodiscard]] std::optional<std::filesystem::path> find_renamed_path();

 private:
  struct WatchedPath {
    std::filesystem::path path;
    std::uint64_t inode_number = 0;
    // A link can have other names, so its parent is watched, whose events name the entry.
    bool is_link = false;
    bool was_renamed = false;
  };

  void handle_event(const inotify_event& event);

  FileDescriptor inotify_;
  std::multimap<int, WatchedPath> paths_by_watch_id_;
};

}  // namespace ramvol
