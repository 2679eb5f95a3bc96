// System calls on the mount itself, which make the kernel update what it keeps of an inode. No
// notification lowers a size or moves a directory, and one that drops pages can block for good.
//
// The mount answers the probe's lookups with get_lookup_target(), whatever the name is on the
// volume by then. A file is reached by a private name in the root directory, so it needs no entry.
// The mount voids the attributes of that lookup: applying them can wait for a page, and must not
// hold the directory's lock meanwhile.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>
#include <vector>

#include "fs/file_types.h"
#include "mount/mount_access.h"

namespace ramvol {

// The directories that an update visits, and what it does in each.
struct DirectoryPlan {
  struct Directory {
    InodeId inode_id = 0;
    EntryName entry;  // Where the kernel must have it. Unused for the root.
    std::optional<FileStatus> status;
    std::vector<std::string> stale_names;  // Of subdirectories that the kernel may still have here.
  };

  std::vector<Directory> directories;      // Each after its parent, so the root is first.
  std::vector<EntryName> removed_entries;  // Stale names in directories that have been removed.
};

class InodeProbe {
 public:
  // `descriptor` is the helper thread's copy of MountAccess::get_descriptor().
  InodeProbe(const MountAccess& access, int descriptor) : access_(access), handle_(descriptor) {}

  // The following methods are for the helper thread, and the others of them only for a task of the
  // first. They return 0 or an errno value: ENOTCONN if the mount cannot be reached, and ESTALE if
  // another thread interfered.
  int run_task(const std::function<int(InodeProbe&)>& task);

  // Has the kernel queue a FUSE_WRITE for each dirty page.
  int write_back_pages();
  // Waits for the reads of the file's pages, writes the dirty ones back, and drops all of them.
  int drop_pages(InodeId inode_id);
  // The same, if `predicate` holds once the file is looked up, which waits for the lock of the root
  // directory. The mount has then received every write-back of the dropped pages.
  int drop_pages_if(InodeId inode_id, int max_refresh_count,
                    const std::function<bool()>& predicate);
  // Also adds a byte to the kernel's size, so that finding the end of the file needs a request.
  int expire_file(InodeId inode_id);
  // Sends a FUSE_SETATTR for the access time, which the mount must answer without applying it.
  int request_attribute_change(InodeId inode_id);
  // The mount must answer with `status`.
  int apply_file_status(const FileStatus& status);
  // The mount must answer with at most `size`. After the kernel has lowered its size, the first
  // waits for the reads of the file's pages. The second only watches the size, and does not.
  int lower_size(InodeId inode_id, std::uint64_t size);
  int await_size(InodeId inode_id, std::uint64_t size, const std::atomic<bool>& is_cancelled);
  int update_directories(const DirectoryPlan& plan);

  // The remaining methods are for the handlers of the probe's requests.

  static bool is_private_name(std::string_view name) { return name.size() > kMaxNameBytes; }
  // Returns 0 if the lookup is to be answered like any other.
  [[nodiscard]] InodeId get_lookup_target() const { return lookup_target_; }
  // Returns whether FUSE_GETATTR must fail with ESTALE. The kernel then restarts the system call,
  // and looks up the name even if it is cached.
  [[nodiscard]] bool take_restart() { return needs_restart_.exchange(false); }
  // Returns what the reply to FUSE_GETATTR must carry in place of `status`, with no timeout.
  [[nodiscard]] FileStatus adjust_status(FileStatus status) const;
  [[nodiscard]] bool is_granting_search() const { return is_granting_search_; }

 private:
  using DirectoryAction = std::function<int(int descriptor, const DirectoryPlan::Directory&)>;

  FileResult<ThreadDescriptor> open_with_permissions(
      int directory, mode_t permissions,
      absl::FunctionRef<FileResult<ThreadDescriptor>()> open_once);
  FileResult<ThreadDescriptor> open_entry(int parent, const std::string& name, InodeId target_id);
  FileResult<ThreadDescriptor> open_private_entry(InodeId inode_id);
  int revalidate_entry(int parent, const std::string& name);
  int revalidate_removed_entry(const EntryName& entry);
  int visit_directories(const DirectoryPlan& plan, const DirectoryAction& action);

  const MountAccess& access_;
  int handle_;  // Is closed when the thread ends.
  std::optional<int> handle_error_;
  int root_ = -1;  // During a task.
  std::atomic<InodeId> lookup_target_ = 0;
  std::atomic<bool> needs_restart_ = false;
  std::atomic<bool> is_granting_search_ = false;
  std::atomic<mode_t> granted_permissions_ = 0;
  std::atomic<bool> needs_extra_byte_ = false;
  std::atomic<std::int64_t> modification_seconds_ = 0;  // Replaces a file's time, unless 0.
};

}  // namespace ramvol
