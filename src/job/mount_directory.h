// The directory on which `ramvol mount` or `ramvol run` mounts a volume.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "job/job_user.h"
#include "os/mount_table.h"
#include "ramvol/error.h"

namespace ramvol {

// Returns whether `directory` is on a mount whose process has died. Waits for a live one to answer.
bool is_dead_mount(const std::filesystem::path& directory);

// Removes the topmost mount on `path`, whose process has died.
Result<void> remove_dead_mount(const std::filesystem::path& path);

struct SymbolicLink {
  // Returns whether `path` is now another link, or no link. A missing one receives no writes.
  [[nodiscard]] bool is_replaced() const;

  std::filesystem::path path;
  std::filesystem::path target;
};

// Returns the links that MountDirectory::open() follows in `path`. Fails if `path` or one of them
// leaves a directory through ".." that a job could replace by a link, since that would redirect the
// path unnoticed.
Result<std::vector<SymbolicLink>> list_followed_links(const MountTable& table,
                                                      const std::filesystem::path& path);

class MountDirectory {
 public:
  // Returns the canonical path that open() would give, without a change or a request to a mount on
  // `path` itself. Inside the mount of another job it takes every component for a directory.
  static Result<std::filesystem::path> resolve_path(const MountTable& table,
                                                    const std::filesystem::path& path,
                                                    bool creates_missing);

  // Removes a mount on `path` whose process has died. With `creates_missing`, creates the directory
  // and its parents, which `owner` then owns. For root, a symbolic link in `path` is an error
  // unless it is part of the system's layout: a job may have left it there, to have its target
  // covered.
  static Result<MountDirectory> open(const std::filesystem::path& path, bool creates_missing,
                                     const std::optional<JobUser>& owner = std::nullopt);

  [[nodiscard]] const std::filesystem::path& get_canonical_path() const { return canonical_path_; }
  // Returns whether the directory now has another path. Sends no request to a file system.
  [[nodiscard]] bool has_moved() const;
  // Only the mtime is certain to be valid. Sends no request either.
  [[nodiscard]] struct statx read_status() const;
  // Returns a link in /proc that leads to the directory beneath any later mount.
  [[nodiscard]] std::string get_descriptor_link() const;
  // Returns the path to mount on and to unmount. For root it names this directory as long as this
  // object exists, whatever replaces a component of its path.
  [[nodiscard]] std::string get_mount_target() const;

 private:
  FileDescriptor descriptor_;
  std::filesystem::path canonical_path_;
};

}  // namespace ramvol
