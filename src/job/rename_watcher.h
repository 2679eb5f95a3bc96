// Detects a rename, or the replacement of a link, in the path of a job's directory that has been
// undone since.
#pragma once

#include <sys/inotify.h>
#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "job/mount_directory.h"
#include "net/event_loop.h"

namespace ramvol {

// The attributes of a file and of its parent directory at one time.
struct PathStatus {
  // A rename changes the ctime of its inode, none of its other attributes, and the parent's mtime.
  [[nodiscard]] bool shows_rename_since(const PathStatus& old) const;
  [[nodiscard]] bool shows_modification_since(const PathStatus& old) const;

  struct statx file{};
  struct statx parent{};
};

class RenameWatcher {
 public:
  RenameWatcher() = default;
  RenameWatcher(const RenameWatcher&) = delete;
  RenameWatcher& operator=(const RenameWatcher&) = delete;
  ~RenameWatcher();

  // Each of `paths` is a directory or a symbolic link. It only samples the times of those that
  // inotify refuses, as without read permission, and of all if the user has few instances left.
  void watch_paths(const std::vector<std::filesystem::path>& paths);

  // Watches directories in the job's own mounts. This sends requests to those, so it runs `loop`
  // meanwhile. Call it after watch_paths().
  Result<void> watch_inner_directories(EventLoop& loop,
                                       const std::vector<std::filesystem::path>& directories);

  // Makes a rename of `directory`, which a mount covers, an event. Only a process of another mount
  // namespace can rename it. Call this after watch_paths().
  void watch_mount_point(const MountDirectory& directory);
  // Returns whether each rename of these paths makes one of the two descriptors readable.
  [[nodiscard]] bool has_all_events() const { return has_all_events_; }
  // Only the mount table shows the rename of such a directory, and only while it lasts.
  [[nodiscard]] bool has_unwatched_inner_directory() const {
    return has_unwatched_inner_directory_;
  }

  // While it is readable, call read_events(), so that the kernel's queue does not overflow.
  [[nodiscard]] int get_descriptor() const { return inotify_.get(); }
  // The same. Its events only say that a mount point may have been renamed. It can be -1.
  [[nodiscard]] int get_wakeup_descriptor() const { return fanotify_.get(); }
  void read_events();
  // The caller has checked the target of every link since read_events(). A link that was replaced
  // twice before this call may have had another target.
  void confirm_links();
  // Call it often, because a change of a directory's entries hides an earlier rename.
  void sample_times();
  [[nodiscard]] std::optional<std::filesystem::path> find_replaced_link() const;
  // Returns a watched path whose inode has been renamed since then, and is at that path again.
  [[nodiscard]] std::optional<std::filesystem::path> find_renamed_path();

 private:
  struct WatchedPath {
    std::filesystem::path path;
    std::uint64_t inode_number = 0;  // 0 in or beneath one of the job's mounts.
    // A link can have other names, so its parent is watched, whose events name the entry.
    bool is_link = false;
    bool was_renamed = false;
    int replacement_count = 0;  // Of a link, since its target was last confirmed.
  };
  struct SampledPath : WatchedPath {
    FileDescriptor file;
    FileDescriptor parent;
    PathStatus status{};
  };

  // Returns the id of the watch, or -1.
  int add_watch(const std::filesystem::path& path, std::uint32_t mask);
  void watch_parent(const std::filesystem::path& mount_point);
  void handle_event(const inotify_event& event);

  FileDescriptor inotify_;
  FileDescriptor fanotify_;
  std::multimap<int, WatchedPath> paths_by_watch_id_;
  std::vector<SampledPath> sampled_paths_;
  bool has_all_events_ = true;
  bool has_unwatched_inner_directory_ = false;
};

}  // namespace ramvol
