// System calls on the mount itself, which make the kernel update what it keeps of an inode. The
// mount answers their lookups with get_lookup_target(), whatever the name is on the volume by then.
//
// The methods are for the HelperThread, except get_lookup_target(). They return 0 or an errno
// value: ENOTCONN if the directory no longer leads to the mount, and ESTALE if another thread
// interfered. Between calls no descriptor refers to the mount, so it can be unmounted.
#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "fs/file_types.h"

namespace ramvol {

struct PathComponent {
  std::string name;
  InodeId inode_id = 0;
};

// Starts below the root of the mount.
using InodePath = std::vector<PathComponent>;

class InodeProbe {
 public:
  // Returns a path for any inode but a directory, which a lookup of that path would move.
  static InodePath make_file_path(InodeId inode_id);

  // Must be called first. `directory` is absolute; its ancestors may be renamed afterwards.
  int locate_mount(const std::filesystem::path& directory);

  // Waits for the reads of the file's pages, and drops all of them.
  int drop_pages(InodeId inode_id);
  // Moves each directory of `path` there, after the lookups of the same names that are in progress.
  int look_up_path(const InodePath& path);
  // Does the same, and asks for the attributes of the last inode until the kernel has `status`.
  int apply_status(const InodePath& path, const FileStatus& status);

  [[nodiscard]] InodeId get_lookup_target() const { return lookup_target_; }

 private:
  class Descriptor;

  FileResult<Descriptor> open_path(const InodePath& path, int flags);

  int parent_descriptor_ = -1;  // Is closed when the thread ends.
  std::string directory_name_;
  dev_t device_ = 0;
  std::atomic<InodeId> lookup_target_ = 0;
};

}  // namespace ramvol
