#include "mount/fuse_request.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <vector>

namespace ramvol {
namespace {

// Covers the rounding of kernel timeouts and the delay until the kernel receives the reply.
constexpr Duration kDeadlineMargin = 500ms;
// stdio and Python size their buffers by this.
constexpr std::size_t kPreferredTransferBytes = 64 * kKiB;
constexpr Duration kUnlimitedCacheTimeout = 24h * 365;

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
  result.st_blksize = kPreferredTransferBytes;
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

}  // namespace

Caller FuseRequest::get_caller(bool defers_acknowledgement) const {
  const fuse_ctx& context = *fuse_req_ctx(request_);
  return {.uid = context.uid,
          .gid = context.gid,
          .has_supplementary_group =
              [request = request_](gid_t gid) { return has_supplementary_group(request, gid); },
          .needs_path_check = get_mount().cache == KernelCache::kEntries,
          .defers_acknowledgement = defers_acknowledgement};
}

double FuseRequest::get_cache_timeout() const {
  const MountState& mount = get_mount();
  if (mount.cache == KernelCache::kAllForever) {
    return to_seconds(kUnlimitedCacheTimeout);
  }
  return mount.cache == KernelCache::kNothing
             ? 0
             : std::max(0.0, to_seconds(mount.volume->get_remaining_time() - kDeadlineMargin));
}

void FuseRequest::reply_status(const FileStatus& status) const {
  const struct stat attributes = to_stat(status);
  fuse_reply_attr(request_, &attributes,
                  get_mount().is_everything_cached() ? get_cache_timeout() : 0);
}

fuse_entry_param FuseRequest::make_entry(const FileStatus& status) const {
  const double timeout = get_cache_timeout();
  return {.ino = status.inode_id,
          .attr = to_stat(status),
          .attr_timeout = get_mount().is_everything_cached() ? timeout : 0,
          .entry_timeout = timeout};
}

void FuseRequest::reply_entry(const FileStatus& status) const {
  get_mount().kernel_inodes.add_reference(status.inode_id);
  send_entry(status);
}

void FuseRequest::send_entry(const FileStatus& status, bool keeps_name) const {
  fuse_entry_param entry = make_entry(status);
  if (keeps_name) {
    entry.entry_timeout = to_seconds(kUnlimitedCacheTimeout);
  }
  fuse_reply_entry(request_, &entry);
}

void FuseRequest::reply_data(Bytes data) const {
  fuse_reply_buf(request_, reinterpret_cast<const char*>(data.data()), data.size());
}

void FuseRequest::reply_missing_entry() const {
  if (get_mount().is_everything_cached()) {
    const fuse_entry_param entry{.ino = 0, .entry_timeout = get_cache_timeout()};
    fuse_reply_entry(request_, &entry);
  } else {
    reply_error(ENOENT);
  }
}

// With direct_io each read or write is exactly one request. Where that excludes shared mappings, a
// writer uses the page cache: all changes pass through it, and each read still needs attributes.
fuse_file_info FuseRequest::open_file(InodeId inode_id, int open_flags) const {
  MountState& mount = get_mount();
  const bool is_write_back = mount.options.is_write_back;
  const bool is_read_only = (open_flags & O_ACCMODE) == O_RDONLY;
  if (is_write_back && !is_read_only) {
    mount.kernel_inodes.writing_thread_ids[inode_id] = get_thread_id();
  }
  fuse_file_info file_info{};
  file_info.direct_io = !mount.file_system->is_writer() ||
                        (mount.session->can_map_direct_files() && !(is_write_back && is_read_only));
  file_info.keep_cache = is_write_back;
  file_info.noflush = is_read_only && (open_flags & (O_CREAT | O_TRUNC)) == 0;
  return file_info;
}

void FuseRequest::reply_created_file(const FileStatus& status, int open_flags) const {
  get_mount().kernel_inodes.add_reference(status.inode_id);
  get_mount().kernel_inodes.add_open_file(status.inode_id);
  const fuse_entry_param entry = make_entry(status);
  const fuse_file_info file_info = open_file(status.inode_id, open_flags | O_CREAT);
  fuse_reply_create(request_, &entry, &file_info);
}

void FuseRequest::reply_open_file(InodeId inode_id, int open_flags) const {
  const fuse_file_info file_info = open_file(inode_id, open_flags);
  fuse_reply_open(request_, &file_info);
}

void FuseRequest::reply_listing(std::span<const DirectoryEntry> entries, std::size_t capacity,
                                bool has_attributes) const {
  const auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
  std::size_t length = 0;
  for (const auto& [name, status, cookie] : entries) {
    const fuse_entry_param entry = make_entry(status);
    const auto offset = static_cast<off_t>(cookie);
    char* const output = buffer.get() + length;
    const std::size_t free_bytes = capacity - length;
    const std::size_t entry_length =
        has_attributes
            ? fuse_add_direntry_plus(request_, output, free_bytes, name.c_str(), &entry, offset)
            : fuse_add_direntry(request_, output, free_bytes, name.c_str(), &entry.attr, offset);
    if (entry_length > free_bytes) {
      break;
    }
    length += entry_length;
    if (has_attributes && cookie >= kFirstEntryCookie) {
      get_mount().kernel_inodes.add_reference(status.inode_id);
    }
  }
  fuse_reply_buf(request_, buffer.get(), length);
}

}  // namespace ramvol
