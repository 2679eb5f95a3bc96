#include "mount/kernel_workarounds/inode_probe.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <random>
#include <ranges>

#include "base/error.h"
#include "mount/kernel_workarounds/page_residency.h"

namespace ramvol {
namespace {

// The kernel discards a reply if it has accepted another one for the inode since the request.
constexpr int kMaxRefreshCount = 1000;
constexpr mode_t kSearchPermissions = S_IXUSR | S_IXGRP | S_IXOTH;
constexpr Duration kSizePollInterval = 50us;

// Counts up from about 140 billion years ago, so no file has one of these times.
std::atomic<std::int64_t> next_unique_seconds = INT64_MIN / 2;

std::string make_private_name(InodeId inode_id) {
  return fmt::format("{:->{}}", inode_id, kMaxNameBytes + 1);
}

const std::string& get_private_directory_name() {
  static const std::string name = [] {
    std::random_device random;
    return make_private_name(0) + fmt::format("-{:x}{:x}", random(), random());
  }();
  return name;
}

// Returns the kernel's copy without a request, or zeros after a failure.
struct statx read_kernel_status(int descriptor) {
  struct statx result{};
  statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &result);
  return result;
}

int refresh_status(int descriptor) {
  struct statx reply{};
  return statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &reply) == 0
             ? 0
             : errno;
}

// Without all three flags, a congested connection skips the write-back.
int write_dirty_pages(int descriptor, std::uint64_t offset, std::uint64_t length) {
  return sync_file_range(descriptor, static_cast<off_t>(offset), static_cast<off_t>(length),
                         SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0
             ? 0
             : errno;
}

// Has the kernel ask for the attributes until its copy satisfies `predicate`.
template <typename Predicate>
int refresh_until(int descriptor, int max_count, Predicate predicate) {
  for (int count = 0; !predicate(read_kernel_status(descriptor)); ++count) {
    if (count == max_count) {
      return ESTALE;
    }
    if (const int error = refresh_status(descriptor); error != 0) {
      return error;
    }
  }
  return 0;
}

// The change time stands for the owner and the group, which a user namespace may not map. The
// caller plans again after a failure, because the mount may answer with other values by now.
int apply_status(int descriptor, const FileStatus& expected) {
  return refresh_until(descriptor, /*max_count=*/2, [&](const struct statx& actual) {
    return actual.stx_size == expected.size && actual.stx_mode == expected.mode &&
           actual.stx_mtime.tv_sec == expected.modification_time.seconds &&
           Timestamp{actual.stx_ctime.tv_sec, actual.stx_ctime.tv_nsec} == expected.change_time;
  });
}

}  // namespace

// The end of the helper thread closes these. Their numbers mean other files to the present thread.
InodeProbe::~InodeProbe() {
  access_.unshare_handle(shared_handle_path_);
  if (handle_ && *handle_) {
    (*handle_)->release();
  }
  if (kept_directory_) {
    kept_directory_->release();
  }
  if (kept_file_) {
    kept_file_->descriptor.release();
  }
}

int InodeProbe::run_task(const std::function<int(InodeProbe&)>& task) {
  if (!handle_) {
    handle_ = access_.create_handle(ThreadDescriptor::receive_copy(socket_));
  }
  const FileResult<ThreadDescriptor> root = handle_->and_then(
      [this](const ThreadDescriptor& handle) { return access_.open_root(handle.get()); });
  if (!root) {
    return root.error();
  }
  root_ = root->get();
  const int error = task(*this);
  if (has_private_entry_.exchange(false)) {  // It would keep a removed file referenced.
    open_in_private_directory(/*inode_id=*/0, O_PATH);
  }
  private_directory_.reset();
  if (!std::exchange(keeps_file_, false)) {
    kept_file_.reset();
  }
  return error;
}

int InodeProbe::close_descriptors() {
  shares_handle_ = false;
  keeps_private_directory_ = false;
  access_.unshare_handle(std::exchange(shared_handle_path_, {}));
  kept_directory_.reset();
  kept_file_.reset();
  handle_.reset();
  return 0;
}

FileStatus InodeProbe::adjust_status(FileStatus status) const {
  if (S_ISDIR(status.mode)) {
    status.mode |= granted_permissions_;
  } else if (const std::int64_t seconds = modification_seconds_; seconds != 0) {
    status.modification_time = {seconds, 0};
    status.size += extra_bytes_;
  }
  return status;
}

// A user other than root may lack `permissions` for `directory`, and then the kernel has another
// mode for the duration of the call.
FileResult<ThreadDescriptor> InodeProbe::open_with_permissions(
    int directory, mode_t permissions,
    absl::FunctionRef<FileResult<ThreadDescriptor>()> open_once) {
  FileResult<ThreadDescriptor> file = open_once();
  if (!file && file.error() == EACCES) {
    is_granting_search_ = true;
    granted_permissions_ = permissions;
    for (int count = 0; count < kMaxRefreshCount && !file && file.error() == EACCES; ++count) {
      file = open_once();
    }
    granted_permissions_ = 0;
    needs_restart_ = false;
    // This fails only if the real mode has gained those permissions meanwhile.
    refresh_until(directory, kMaxRefreshCount, [permissions](const struct statx& status) {
      return (status.stx_mode & permissions) != permissions;
    });
    is_granting_search_ = false;
  }
  return file;
}

// Never follows a symbolic link of the volume.
FileResult<ThreadDescriptor> InodeProbe::open_entry(int parent, const std::string& name,
                                                    InodeId target_id) {
  const auto open_once = [&] {
    const open_how how{.flags = O_PATH | O_NOFOLLOW, .resolve = RESOLVE_NO_XDEV};
    lookup_target_ = target_id;
    needs_restart_ = target_id == 0 || !is_private_name(name);
    return ThreadDescriptor::adopt(syscall(SYS_openat2, parent, name.c_str(), &how, sizeof(how)));
  };
  FileResult<ThreadDescriptor> child = open_with_permissions(parent, kSearchPermissions, open_once);
  needs_restart_ = false;
  // ELOOP: another thread has just moved the directory above its new parent.
  return std::move(child).map_error([](int error) { return error == ELOOP ? ESTALE : error; });
}

FileResult<ThreadDescriptor> InodeProbe::open_private_entry(InodeId inode_id) {
  return open_entry(root_, make_private_name(inode_id), inode_id);
}

int InodeProbe::open_private_directory() {
  if (!private_directory_) {
    FileResult<ThreadDescriptor> directory =
        open_entry(root_, get_private_directory_name(), kPrivateDirectoryId);
    if (!directory) {
      return directory.error();
    }
    private_directory_ = std::move(*directory);
  }
  return 0;
}

void InodeProbe::share_handle() {
  shared_handle_path_ = access_.share_handle((*handle_)->get());
  shares_handle_ = true;
}

int InodeProbe::keep_private_directory() {
  const int error = open_private_directory();
  if (error == 0 && !keeps_private_directory_) {
    keeps_private_directory_ = true;
    kept_directory_ = std::exchange(private_directory_, std::nullopt);
  }
  return error;
}

// Each thread has one name there, which the kernel looks up at each use.
FileResult<ThreadDescriptor> InodeProbe::open_in_private_directory(InodeId inode_id, int flags) {
  lookup_target_ = inode_id;
  return ThreadDescriptor::adopt(syscall(SYS_openat, private_directory_->get(),
                                         std::to_string(gettid()).c_str(), flags | O_NOFOLLOW));
}

FileResult<ThreadDescriptor> InodeProbe::open_writer_inode(InodeId inode_id, int flags) {
  if (const int error = open_private_directory(); error != 0) {
    return tl::unexpected(error);
  }
  has_private_entry_ = true;
  return open_in_private_directory(inode_id, flags);
}

int InodeProbe::send_background_request() {
  const FileResult<ThreadDescriptor> directory =
      open_writer_inode(kPrivateSubdirectoryId, O_RDONLY | O_DIRECTORY | kBarrierOpenFlag);
  return directory ? 0 : directory.error();
}

// syncfs only queues the write-backs, and the last request is queued behind them.
int InodeProbe::write_back_pages() {
  const FileResult<ThreadDescriptor> directory =
      open_writer_inode(kPrivateSubdirectoryId, O_RDONLY | O_DIRECTORY);
  if (!directory) {
    return directory.error();
  }
  return syncfs(directory->get()) == 0 ? refresh_status(directory->get()) : errno;
}

int InodeProbe::use_open_file(InodeId inode_id, absl::FunctionRef<int(int descriptor)> action) {
  const FileResult<ThreadDescriptor> file = open_writer_inode(inode_id, O_RDONLY | O_NONBLOCK);
  return file ? action(file->get()) : file.error();
}

int InodeProbe::check_write_lease(InodeId inode_id, const WriteLeases* leases) {
  const FileResult<ThreadDescriptor> file = open_writer_inode(inode_id, O_PATH);
  if (!file) {
    return file.error();
  }
  const bool has_lease = leases != nullptr ? leases->contains_file(file->get())
                                           : WriteLeases().contains_file(file->get());
  return has_lease ? EAGAIN : 0;
}

int InodeProbe::write_back_file(InodeId inode_id) {
  return write_back_unleased_file(inode_id, WriteLeases()) == 0 ? 0 : write_back_pages();
}

int InodeProbe::write_back_unleased_file(InodeId inode_id, const WriteLeases& leases) {
  const auto write_back = [](int descriptor) {
    const int error = write_dirty_pages(descriptor, /*offset=*/0, kMaxFileBytes);
    return error == 0 ? refresh_status(descriptor) : error;
  };
  const int error = check_write_lease(inode_id, &leases);
  return error != 0 ? error : use_open_file(inode_id, write_back);
}

int InodeProbe::write_back_range(const Extent& range, std::atomic<pid_t>& thread_id) {
  return use_open_file(range.stream_id, [&](int descriptor) {
    thread_id = gettid();
    const int error = write_dirty_pages(descriptor, range.offset, range.length);
    thread_id = 0;
    return error;
  });
}

// A direct read takes the inode's lock and waits only if its range has unanswered write-backs. It
// then fails to pin its buffer, so it sends no request.
int InodeProbe::await_write_backs(InodeId inode_id) {
  if (const int error = check_write_lease(inode_id); error != 0) {
    return error;
  }
  const FileResult<ThreadDescriptor> file =
      open_writer_inode(inode_id, O_RDONLY | O_NONBLOCK | O_DIRECT);
  if (!file) {
    return file.error();
  }
  for (std::uint64_t offset = 0;; offset += kGiB) {
    if (syscall(SYS_pread64, file->get(), nullptr, kGiB, offset) == 0) {
      return 0;
    }
    if (errno != EFAULT) {
      return errno;
    }
  }
}

// With FUSE_AUTO_INVAL_DATA, the thread that applies another modification time drops the pages. The
// last request is queued behind the write-backs that had already left them.
int InodeProbe::drop_open_file_pages(int descriptor, int max_refresh_count) {
  const std::int64_t seconds = modification_seconds_ = next_unique_seconds++;
  const int error = refresh_until(descriptor, max_refresh_count, [&](const struct statx& status) {
    return status.stx_mtime.tv_sec == seconds;
  });
  refresh_status(descriptor);
  modification_seconds_ = 0;
  return error;
}

// The pages go first, because a larger size would expose the zeros at the end of the last one.
int InodeProbe::expire_open_file(int descriptor, std::uint64_t extra_bytes) {
  int error = drop_open_file_pages(descriptor, kMaxRefreshCount);
  if (error == 0) {
    extra_bytes_ = extra_bytes;
    error = drop_open_file_pages(descriptor, kMaxRefreshCount);
    extra_bytes_ = 0;
  }
  return error;
}

int InodeProbe::drop_writer_pages(InodeId inode_id) {
  const FileResult<ThreadDescriptor> file = open_writer_inode(inode_id, O_PATH);
  if (!file) {
    return file.error();
  }
  dropped_inode_id_ = inode_id;
  const int error = drop_open_file_pages(file->get(), /*max_refresh_count=*/INT_MAX);
  dropped_inode_id_ = 0;
  return error;
}

int InodeProbe::expire_writer_file(InodeId inode_id) {
  const FileResult<ThreadDescriptor> file = open_writer_inode(inode_id, O_PATH);
  if (!file) {
    return file.error();
  }
  dropped_inode_id_ = inode_id;
  const int error = expire_open_file(file->get(), kMaxFileBytes);
  dropped_inode_id_ = 0;
  return error == ESTALE ? EAGAIN : error;
}

// This call needs no permission and raises no inotify event, unless the file has a set-id bit.
int InodeProbe::request_attribute_change(InodeId inode_id) {
  const FileResult<ThreadDescriptor> file = open_writer_inode(inode_id, O_PATH);
  if (!file) {
    return file.error();
  }
  return fchownat(file->get(), "", -1, -1, AT_EMPTY_PATH) == 0 ? 0 : errno;
}

int InodeProbe::check_cached_page(InodeId inode_id, std::uint64_t offset) {
  PageSet pages;
  int error = check_write_lease(inode_id);
  error = error != 0 ? error : list_cached_pages({inode_id, offset, 1}, pages);
  return error == 0 && pages.get_page_count() == 0 ? ENODATA : error;
}

int InodeProbe::list_cached_pages(const Extent& range, PageSet& pages) {
  return use_open_file(range.stream_id, [&](int descriptor) {
    return list_resident_pages(descriptor, range.offset, range.length, pages);
  });
}

int InodeProbe::check_last_page(InodeId inode_id, std::uint64_t file_size, bool& has_data) {
  return use_open_file(
      inode_id, [&](int descriptor) { return check_page_tail(descriptor, file_size, has_data); });
}

int InodeProbe::read_pages(InodeId inode_id, std::uint64_t offset, MutableBytes output) {
  return use_open_file(inode_id, [&](int descriptor) {
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    const long length = syscall(SYS_pread64, descriptor, output.data(), output.size(), offset);
    return length == std::ssize(output) ? 0 : EIO;
  });
}

int InodeProbe::zero_cached_bytes(const Extent& range) {
  const FileResult<ThreadDescriptor> file = open_writer_inode(range.stream_id, O_RDWR | O_NONBLOCK);
  return file ? zero_mapped_bytes(file->get(), range.offset, range.length) : file.error();
}

int InodeProbe::evict_pages(const Extent& range) {
  return use_open_file(range.stream_id, [&](int descriptor) {
    return posix_fadvise(descriptor, static_cast<off_t>(range.offset),
                         static_cast<off_t>(range.length), POSIX_FADV_DONTNEED);
  });
}

int InodeProbe::query_file_status(InodeId inode_id) {
  const FileResult<ThreadDescriptor> file = open_writer_inode(inode_id, O_PATH);
  return file ? refresh_status(file->get()) : file.error();
}

std::optional<std::uint64_t> InodeProbe::read_kernel_size(InodeId inode_id) {
  const FileResult<ThreadDescriptor> file = open_writer_inode(inode_id, O_PATH);
  return file ? std::optional(read_kernel_status(file->get()).stx_size) : std::nullopt;
}

int InodeProbe::apply_file_status(const FileStatus& status, bool is_open) {
  if (!kept_file_ || kept_file_->inode_id != status.inode_id) {
    FileResult<ThreadDescriptor> file = open_private_entry(status.inode_id);
    if (!file) {
      return file.error();
    }
    kept_file_ = {status.inode_id, std::move(*file)};
  }
  // A descriptor of the mount point's own mount would make an unmount fail.
  keeps_file_ = is_open && access_.has_detached_mount();
  return apply_status(kept_file_->descriptor.get(), status);
}

int InodeProbe::lower_size(InodeId inode_id, std::uint64_t size) {
  const FileResult<ThreadDescriptor> file = open_private_entry(inode_id);
  if (!file) {
    return file.error();
  }
  return refresh_until(file->get(), kMaxRefreshCount,
                       [size](const struct statx& status) { return status.stx_size <= size; });
}

int InodeProbe::await_size(InodeId inode_id, std::uint64_t size,
                           const std::atomic<bool>& is_cancelled) {
  const FileResult<ThreadDescriptor> file = open_private_entry(inode_id);
  if (!file) {
    return file.error();
  }
  while (read_kernel_status(file->get()).stx_size > size) {
    if (is_cancelled) {
      return ECANCELED;
    }
    std::this_thread::sleep_for(kSizePollInterval);
  }
  return 0;
}

// The kernel looks `name` up again, after any lookup of it that is in progress.
int InodeProbe::revalidate_entry(int parent, const std::string& name) {
  const FileResult<ThreadDescriptor> child = open_entry(parent, name, /*target_id=*/0);
  const int error = child ? 0 : child.error();
  return error == ENOENT || error == ENAMETOOLONG || error == EXDEV ? 0 : error;
}

int InodeProbe::revalidate_entries(int parent, const std::vector<std::string>& names) {
  int error = 0;
  for (const std::string& name : names) {
    error = error != 0 ? error : revalidate_entry(parent, name);
  }
  return error;
}

// Each private name is dropped again as soon as its directory is open. The kernel keeps the parent.
int InodeProbe::visit_removed_directory(int ancestor,
                                        const DirectoryPlan::RemovedDirectory& directory) {
  std::optional<ThreadDescriptor> current;
  for (const InodeId inode_id : directory.path) {
    const int parent = current ? current->get() : ancestor;
    FileResult<ThreadDescriptor> child = open_entry(parent, make_private_name(inode_id), inode_id);
    const int error = child ? revalidate_entry(parent, make_private_name(inode_id)) : child.error();
    if (error != 0) {
      return error;
    }
    current = std::move(*child);
  }
  return revalidate_entries(current ? current->get() : ancestor, directory.stale_names);
}

// The lookup of a directory moves it to that name. A bounded number of descriptors is cached, and a
// parent that has none is looked up again from its nearest ancestor that has one.
int InodeProbe::visit_directories(const std::vector<DirectoryPlan::Directory>& directories,
                                  const DirectoryAction& action) {
  constexpr std::size_t kMaxDescriptorCount = 64;
  using Directory = DirectoryPlan::Directory;
  absl::flat_hash_map<InodeId, const Directory*> visited;
  absl::flat_hash_map<InodeId, ThreadDescriptor> descriptors;
  for (const Directory& directory : directories) {
    visited.emplace(directory.inode_id, &directory);
    std::vector<const Directory*> path;
    InodeId ancestor_id = directory.inode_id;
    for (; ancestor_id != kRootInodeId && !descriptors.contains(ancestor_id);
         ancestor_id = path.back()->entry.parent_id) {
      path.push_back(visited.at(ancestor_id));
    }
    int descriptor = ancestor_id == kRootInodeId ? root_ : descriptors.at(ancestor_id).get();
    for (const Directory* step : path | std::views::reverse) {
      FileResult<ThreadDescriptor> child = open_entry(descriptor, step->entry.name, step->inode_id);
      if (!child) {
        return child.error();
      }
      if (descriptors.size() == kMaxDescriptorCount) {
        descriptors.clear();
      }
      descriptor = descriptors.emplace(step->inode_id, std::move(*child)).first->second.get();
    }
    if (const int error = action(descriptor, directory); error != 0) {
      return error;
    }
  }
  return 0;
}

// Directories are moved before their former names are looked up, because the kernel takes the
// directory of a failed lookup for removed, and getcwd would fail in it. They are moved again
// afterwards, because a lookup that was answered before the update can have moved them back.
int InodeProbe::update_directories(const DirectoryPlan& plan) {
  kept_file_.reset();  // The kernel must be able to forget it.
  using Directory = DirectoryPlan::Directory;
  absl::flat_hash_map<InodeId, std::vector<const DirectoryPlan::RemovedDirectory*>> removed;
  for (const DirectoryPlan::RemovedDirectory& directory : plan.removed_directories) {
    removed[directory.ancestor_id].push_back(&directory);
  }
  const auto drop_stale_names = [&](int descriptor, const Directory& directory) {
    int error = revalidate_entries(descriptor, directory.stale_names);
    if (const auto entry = removed.find(directory.inode_id); entry != removed.end()) {
      for (const DirectoryPlan::RemovedDirectory* below : entry->second) {
        error = error != 0 ? error : visit_removed_directory(descriptor, *below);
      }
    }
    return error;
  };
  const auto do_nothing = [](int /*descriptor*/, const Directory& /*directory*/) { return 0; };
  for (const std::vector<Directory>& path : plan.old_paths) {
    std::ignore = visit_directories(path, do_nothing);  // The moves do not depend on it.
  }
  int error = 0;
  if (!removed.empty() || std::ranges::any_of(plan.directories, [](const Directory& directory) {
        return !directory.stale_names.empty();
      })) {
    error = visit_directories(plan.directories, do_nothing);
    error = error != 0 ? error : visit_directories(plan.directories, drop_stale_names);
  }
  const auto finish_directory = [this](int descriptor, const Directory& directory) {
    const int status_error = directory.status ? apply_status(descriptor, *directory.status) : 0;
    return status_error != 0 ? status_error
                             : revalidate_entries(descriptor, directory.unlinked_names);
  };
  return error != 0 ? error : visit_directories(plan.directories, finish_directory);
}

}  // namespace ramvol
