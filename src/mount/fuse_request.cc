#include "mount/fuse_request.h"

#include <fcntl.h>

#include <algorithm>
#include <vector>

namespace ramvol {
namespace {

// Covers the rounding of kernel timeouts and the delay until the kernel receives the reply.
constexpr Duration kDeadlineMargin = 500ms;

timespec to_timespec(const Timestamp& time) { return {time.seconds, time.nanoseconds}; }

struct stat to_stat(const FileStatus& status) {
  constexpr std::size_t kStatBlockBytes = 512;
  struct stat result{};
  result.st_ino = status.inode_id;
  result.st_mode = status.mode;
  result.st_nlink = status.link_count;
  result.st_uid = status.uid;
  result.st_gid = status.gid;
  result.st_rdev = status.device_number;
  result.st_size = static_cast<off_t>(status.size);
  result.st_blksize = kPageSize;
  result.st_blocks = static_cast<blkcnt_t>(status.page_count * (kPageSize / kStatBlockBytes));
  result.st_atim = to_timespec(status.access_time);
  result.st_mtim = to_timespec(status.modification_time);
  result.st_ctim = to_timespec(status.change_time);
  return result;
}

// Reads /proc, because a request carries only the primary group.
bool has_supplementary_group(fuse_req_t request, gid_t gid) {
  constexpr std::size_t kTypicalGroupCount = 64;
  std::vector<gid_t> groups(kTypicalGroupCount);
  int count = fuse_req_getgroups(request, static_cast<int>(groups.size()), groups.data());
  if (count > static_cast<int>(groups.size())) {
    groups.resize(count);
    count = std::min(count, fuse_req_getgroups(request, count, groups.data()));
  }
  groups.resize(std::max(count, 0));
  return std::ranges::find(groups, gid) != groups.end();
}

bool has_entry_cache(const MountState& mount) {
  return mount.options.caches_entries && mount.file_system->is_writer();
}

}  // namespace

Caller FuseRequest::get_caller() const {
  const fuse_ctx& context = *fuse_req_ctx(request_);
  return {.uid = context.uid,
          .gid = context.gid,
          .has_supplementary_group =
              [request = request_](gid_t gid) { return has_supplementary_group(request, gid); },
          .needs_path_check = has_entry_cache(get_mount())};
}

void FuseRequest::reply_status(const FileStatus& status) const {
  const struct stat attributes = to_stat(status);
  fuse_reply_attr(request_, &attributes, /*attr_timeout=*/0);
}

// Attributes and missing names are never cached, so every system call that uses a cached entry
// still ends with a request, and that request confirms the attachment.
fuse_entry_param FuseRequest::add_entry_reference(const FileStatus& status) const {
  MountState& mount = get_mount();
  mount.kernel_inodes.add_reference(status.inode_id);
  fuse_entry_param entry{.ino = status.inode_id, .attr = to_stat(status)};
  if (has_entry_cache(mount)) {
    entry.entry_timeout =
        std::max(0.0, to_seconds(mount.volume->get_remaining_time() - kDeadlineMargin));
  }
  return entry;
}

void FuseRequest::reply_entry(const FileStatus& status) const {
  const fuse_entry_param entry = add_entry_reference(status);
  fuse_reply_entry(request_, &entry);
}

// With direct_io each read or write is exactly one request. Where that excludes shared mappings, a
// writer uses the page cache: all changes pass through it, and each read still sends FUSE_GETATTR.
fuse_file_info FuseRequest::make_file_info(int open_flags) const {
  const MountState& mount = get_mount();
  fuse_file_info file_info{};
  file_info.direct_io = mount.session->can_map_direct_files() ||
                        (open_flags & O_ACCMODE) == O_WRONLY || !mount.file_system->is_writer();
  return file_info;
}

void FuseRequest::reply_created_file(const FileStatus& status, int open_flags) const {
  get_mount().kernel_inodes.add_open_file(status.inode_id);
  const fuse_entry_param entry = add_entry_reference(status);
  const fuse_file_info file_info = make_file_info(open_flags);
  fuse_reply_create(request_, &entry, &file_info);
}

void FuseRequest::reply_open_file(int open_flags) const {
  const fuse_file_info file_info = make_file_info(open_flags);
  fuse_reply_open(request_, &file_info);
}

}  // namespace ramvol
