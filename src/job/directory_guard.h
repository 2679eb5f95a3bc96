// Keeps a mount from covering another process's volume, or from being hidden by one. Either would
// send the files of one job to the volume of the other.
//
// The mount table decides, before and after each mount. The locks only keep two processes that
// start together from both failing, and identify the owner of a mount without a request to it.
#pragma once

#include <filesystem>
#include <vector>

#include "job/directory_locks.h"
#include "ramvol/error.h"

namespace ramvol {

class DirectoryGuard {
 public:
  // Locks all of `directories`, which are canonical, and checks them. After an error none is
  // locked, so processes that wait cannot deadlock.
  Result<void> reserve_directories(const std::vector<std::filesystem::path>& directories);
  void release_directories() const { locks_.unlock_directories(); }

  // Returns kBusy if a live mount of a volume is at or below `directory`, or if the directory is in
  // a mount of a `ramvol run` that did not start this process. Removes the dead mounts there.
  Result<void> check_directory(const std::filesystem::path& directory) {
    return check_directories({directory});
  }
  // Call it once `directory` is mounted, after check_directory(). Returns kBusy if another mount
  // has come between. Unless `is_job`, the entry is empty if the mount has left `directory`.
  Result<MountEntry> confirm_mount(const std::filesystem::path& directory, bool is_job);

 private:
  Result<void> check_directories(const std::vector<std::filesystem::path>& directories);
  Result<void> check_enclosing_job(const MountTable& table,
                                   const std::filesystem::path& directory) const;
  Result<void> remove_unused_mount(const MountEntry& mount,
                                   const std::filesystem::path& directory) const;

  DirectoryLocks locks_;
  std::vector<MountEntry> checked_mounts_;  // Near the last directory that was checked.
};

}  // namespace ramvol
