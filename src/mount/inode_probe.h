// System calls on the mount itself, which make the kernel update what it keeps of an inode. The
// mount answers their lookups with get_lookup_target(), whatever the name is on the volume by then.
//
// The methods are for the HelperThread, except the last two. They return 0 or an errno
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
  // Returns a path that no name on the volume has. A directory is moved there by its lookup.
  static InodePath make_private_path(InodeId inode_id);

  // Must be called first. `directory` is absolute; its ancestors may be renamed afterwards.
  int locate_mount(const std::filesystem::path& directory);

  // Waits for the reads of the file's pages, and drops all of them.
  int drop_pages(InodeId inode_id);
  // Has the kernel look up `name` in the directory `path` again, after any lookup in progress.
  int revalidate_entry(const InodePath& path, const std::string& name);
  // Moves each directory of `path` there, and gives the last inode `status`.
  int apply_status(const InodePath& path, const FileStatus& status);

  // Returns 0 if the lookup is to be answered like any other.
  [[nodiscard]] InodeId get_lookup_target() const { return lookup_target_; }
  // Returns whether FUSE_GETATTR must fail with ESTALE. The kernel then restarts the system call,
  // and looks up the name even if it is cached.
  [[nodiscard]] bool take_restart() { return needs_restart_.exchange(false); }

 private:
  class Descriptor;

  FileResult<Descriptor> open_component(int parent, const PathComponent& component, int flags);
  FileResult<Descriptor> open_path(const InodePath& path, int flags);

  int parent_descriptor_ = -1;  // Is closed when the thread ends.
  std::string directory_name_;
  dev_t device_ = 0;
  std::atomic<InodeId> lookup_target_ = 0;
  std::atomic<bool> needs_restart_ = false;
};

}  // namespace ramvol
