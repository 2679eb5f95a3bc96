// System calls on the mount itself, which make the kernel update what it keeps of an inode. No
// notification lowers a size or moves a directory, and one that drops pages can block for good.
//
// The mount answers the probe's lookups with get_lookup_target(), whatever the name is on the
// volume by then. A file is reached by a private name in the root directory, so it needs no entry.
// The mount voids the attributes of that lookup: applying them can wait for a page, and must not
// hold the directory's lock meanwhile.
//
// A writer's files are reached in the private directory instead. It is not on the volume, its name
// is random and too long for any file, and no caller takes its lock or watches it.
//
// Test: test_file_kernel_state.py, and test_punching_completes_beside_many_readers.
// Removable once notifications can lower a size, move a directory and take an inode's lock.
#pragma once

#include <absl/functional/function_ref.h>
#include <fcntl.h>

#include <atomic>
#include <optional>
#include <vector>

#include "fs/file_types.h"
#include "fs/tree/page_set.h"
#include "fuse/mount_access.h"
#include "mount/kernel_workarounds/write_lease.h"

namespace ramvol {

// The directories that an update visits, and what it does in each.
struct DirectoryPlan {
  struct Directory {
    InodeId inode_id = 0;
    EntryName entry;  // Where the kernel must have it. Unused for the root.
    std::optional<FileStatus> status;
    std::vector<std::string> stale_names;  // Of subdirectories that the kernel may still have here.
    std::vector<std::string> unlinked_names;  // The same of other inodes, which have no name left.
  };

  // No name reaches a removed directory, so it gets a private name in its last parent for the
  // moment. So do the removed directories above it.
  struct RemovedDirectory {
    InodeId ancestor_id = 0;               // Is in `directories`.
    std::vector<InodeId> path;             // From a former child of that ancestor to this one.
    std::vector<std::string> stale_names;  // Of subdirectories and of other inodes.
  };

  std::vector<Directory> directories;  // Each after its parent, so the root is first.
  std::vector<RemovedDirectory> removed_directories;
  std::vector<std::vector<Directory>> old_paths;  // From the root. They are walked before any move.
};

// The private directory, and the subdirectory that can be opened without an event in the root.
inline constexpr InodeId kPrivateDirectoryId = 2;
inline constexpr InodeId kPrivateSubdirectoryId = 3;
// Marks the opens of send_background_request(). Any other can last until a barrier has ended.
inline constexpr int kBarrierOpenFlag = O_NONBLOCK;

class InodeProbe {
 public:
  // `socket` receives MountAccess::get_descriptor() before the first task, and again after
  // close_descriptors().
  InodeProbe(const MountAccess& access, int socket) : access_(access), socket_(socket) {}
  ~InodeProbe();

  // The following methods are for the helper thread, and all but the first two only for a task.
  // They return 0 or an errno value: ENOTCONN if the mount cannot be reached, and ESTALE if
  // another thread interfered.
  int run_task(const std::function<int(InodeProbe&)>& task);
  int close_descriptors();

  // For a writer. The first keeps the directory until the end of the task, and the second until
  // close_descriptors(). The others call the first.
  int open_private_directory();
  int keep_private_directory();
  // Until close_descriptors(), other threads copy this one's handle. See MountAccess.
  void share_handle();
  // Queues a FUSE_RELEASEDIR of the private subdirectory behind all background requests.
  int send_background_request();
  // Returns once the mount has received a FUSE_WRITE for each page that was dirty.
  int write_back_pages();
  // The same for one file. Unless that cannot be opened, it takes no lock of the superblock, which
  // a new probe thread needs.
  int write_back_file(InodeId inode_id);
  // Never takes that lock, and fails instead.
  int write_back_unleased_file(InodeId inode_id, const WriteLeases& leases);
  // Before Linux 6.16. Returns once the mount has answered the write-backs that have begun. If
  // there are none, it does not wait for the inode's lock.
  int await_write_backs(InodeId inode_id);
  // Waits for the reads of the file's pages, writes the dirty ones back, and drops all of them. The
  // mount has then received every write-back of the dropped pages.
  int drop_writer_pages(InodeId inode_id);
  // Drops the pages, and raises the kernel's size so that no read ends without a request. Fails
  // with EAGAIN while a call extends the file.
  int expire_writer_file(InodeId inode_id);
  // Sends a FUSE_SETATTR with the inode's lock held. The mount must fail it with ECANCELED.
  int request_attribute_change(InodeId inode_id);
  // Returns ENODATA unless the page at `offset` is cached and up to date.
  int check_cached_page(InodeId inode_id, std::uint64_t offset);
  // See list_resident_pages() and check_page_tail().
  int list_cached_pages(const Extent& range, PageSet& pages);
  int check_last_page(InodeId inode_id, std::uint64_t file_size, bool& has_data);
  // Fails with EAGAIN if the other methods would break a write lease. Without `leases`, it
  // reads the current ones.
  int check_write_lease(InodeId inode_id, const WriteLeases* leases = nullptr);
  // Fills `output` through the page cache.
  int read_pages(InodeId inode_id, std::uint64_t offset, MutableBytes output);
  // See zero_mapped_bytes(). The mount has then received every earlier write-back of the page.
  int zero_cached_bytes(const Extent& range);
  // Removes the pages that are not mapped, dirty or pinned.
  int evict_pages(const Extent& range);
  // `thread_id` is that of this thread for the duration of the write-back, and then 0.
  int write_back_range(const Extent& range, std::atomic<pid_t>& thread_id);
  // Sends a FUSE_GETATTR, after the kernel has discarded the replies to earlier ones.
  int query_file_status(InodeId inode_id);
  // Also makes the kernel discard the replies to earlier requests for the file's attributes.
  std::optional<std::uint64_t> read_kernel_size(InodeId inode_id);

  // Opens the file for reading, in the private directory.
  int use_open_file(InodeId inode_id, absl::FunctionRef<int(int descriptor)> action);

  // For a reader.
  // The mount must answer with `status`. A file that `is_open` on the mount is kept until another
  // task or the end of the thread, so that each further append needs one request instead of three.
  int apply_file_status(const FileStatus& status, bool is_open);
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
  [[nodiscard]] bool has_private_entry() const { return has_private_entry_; }
  [[nodiscard]] bool is_granting_search() const { return is_granting_search_; }
  // Returns the inode whose pages a writer's probe is dropping, or 0.
  [[nodiscard]] InodeId get_dropped_inode_id() const { return dropped_inode_id_; }
  [[nodiscard]] bool shares_handle() const { return shares_handle_; }
  [[nodiscard]] bool keeps_private_directory() const { return keeps_private_directory_; }

 private:
  using DirectoryAction = std::function<int(int descriptor, const DirectoryPlan::Directory&)>;

  struct KeptFile {
    InodeId inode_id;
    ThreadDescriptor descriptor;
  };

  FileResult<ThreadDescriptor> open_with_permissions(
      int directory, mode_t permissions,
      absl::FunctionRef<FileResult<ThreadDescriptor>()> open_once);
  FileResult<ThreadDescriptor> open_entry(int parent, const std::string& name, InodeId target_id);
  FileResult<ThreadDescriptor> open_private_entry(InodeId inode_id);
  FileResult<ThreadDescriptor> open_writer_inode(InodeId inode_id, int flags);
  FileResult<ThreadDescriptor> open_in_private_directory(InodeId inode_id, int flags);
  int drop_open_file_pages(int descriptor, int max_refresh_count);
  int expire_open_file(int descriptor, std::uint64_t extra_bytes);
  int revalidate_entry(int parent, const std::string& name);
  int revalidate_entries(int parent, const std::vector<std::string>& names);
  int visit_removed_directory(int ancestor, const DirectoryPlan::RemovedDirectory& directory);
  int visit_directories(const std::vector<DirectoryPlan::Directory>& directories,
                        const DirectoryAction& action);

  const MountAccess& access_;
  int socket_;
  std::optional<FileResult<ThreadDescriptor>> handle_;
  std::optional<ThreadDescriptor> kept_directory_;
  std::string shared_handle_path_;
  std::optional<KeptFile> kept_file_;
  bool keeps_file_ = false;  // Beyond the present task.
  int root_ = -1;            // During a task.
  std::atomic<InodeId> lookup_target_ = 0;
  std::atomic<bool> needs_restart_ = false;
  std::atomic<bool> is_granting_search_ = false;
  std::atomic<mode_t> granted_permissions_ = 0;
  std::optional<ThreadDescriptor> private_directory_;  // During a task.
  std::atomic<bool> has_private_entry_ = false;        // In that directory.
  std::atomic<bool> shares_handle_ = false;
  std::atomic<bool> keeps_private_directory_ = false;
  std::atomic<InodeId> dropped_inode_id_ = 0;
  std::atomic<std::uint64_t> extra_bytes_ = 0;
  std::atomic<std::int64_t> modification_seconds_ = 0;  // Replaces a file's time, unless 0.
};

}  // namespace ramvol
