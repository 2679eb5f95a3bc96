// Locks on the paths of one mount namespace and on mounts, shared by the processes of one user.
//
// They are POSIX record locks in a file that only that user can open, at the hash of a key. So
// they end with their process, no child inherits them, and no other user can hold them. A process
// has at most one object. If the file cannot be used, every lock is granted and has no holder.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "os/mount_table.h"

namespace ramvol {

class DirectoryLocks {
 public:
  DirectoryLocks();

  // Fails if another process has locked `directory`, an ancestor or a descendant.
  [[nodiscard]] bool try_lock_directory(const std::filesystem::path& directory) const;
  void unlock_directories() const;

  // States that this process serves `mount`, until it exits.
  void declare_ownership(const MountEntry& mount) const;
  // The id is 0 if the process is outside this PID namespace.
  [[nodiscard]] std::optional<pid_t> find_owner(const MountEntry& mount) const;

 private:
  [[nodiscard]] off_t get_offset(const std::filesystem::path& directory) const;
  [[nodiscard]] static off_t get_offset(const MountEntry& mount);

  FileDescriptor file_;
  std::string namespace_name_;
};

}  // namespace ramvol
