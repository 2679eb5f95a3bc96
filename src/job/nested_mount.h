// A mount of `ramvol run` that lies inside another one.
//
// The thread that serves the outer mount must not access a path through it. So the inner mount is
// made on a temporary directory, and a helper thread then moves it to its path. It leaves the mount
// table together with the outer mount. Needs root.
#pragma once

#include <filesystem>
#include <optional>

#include "job/job_user.h"
#include "job/rename_watcher.h"
#include "net/event_loop.h"
#include "os/mount_table.h"

namespace ramvol {

class NestedMount {
 public:
  NestedMount() = default;
  NestedMount(const NestedMount&) = delete;
  NestedMount& operator=(const NestedMount&) = delete;
  // Detaches what is mounted on the temporary directory, and removes that.
  ~NestedMount();

  Result<std::filesystem::path> create_temporary_directory();

  // Also mounts `mount`, which is on the temporary directory, on `directory`, and returns that
  // entry. Creates the missing components for `owner`, and follows no link, because the outer
  // volume's contents are untrusted. Runs `loop` meanwhile.
  static Result<MountEntry> bind_mount(EventLoop& loop, const MountEntry& mount,
                                       const std::filesystem::path& directory,
                                       const std::optional<JobUser>& owner);

  // Inspects the directory that the mount on `directory` covers. Runs `loop` meanwhile.
  static Result<PathStatus> read_covered_status(EventLoop& loop,
                                                const std::filesystem::path& outer_directory,
                                                const std::filesystem::path& directory);

 private:
  std::filesystem::path temporary_directory_;
};

}  // namespace ramvol
