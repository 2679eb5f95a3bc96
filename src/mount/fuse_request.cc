#include "mount/fuse_request.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

#include "mount/writer/writer_pages.h"

namespace ramvol {
namespace {

// stdio and Python size their buffers by this.
constexpr std::size_t kPreferredTransferBytes = 64 * kKiB;
constexpr Duration kUnlimitedCacheTimeout = 24h * 365;

timespec to_timespec(const Timestamp& time) { return {time.seconds, time.nanoseconds}; }

}  // namespace

std::uint64_t FuseRequest::count_reported_pages(const FileStatus& status) const {
  return get_mount().kernel_inodes.get_inode(status.inode_id).is_mapped()
             ? std::max(status.page_count, count_pages(status.size))
             : status.page_count;
}

struct stat FuseRequest::make_stat(const FileStatus& status) const {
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
  result.st_blocks =
      static_cast<blkcnt_t>(count_reported_pages(status) * (kPageSize / kStatBlockBytes));
  result.st_atim = to_timespec(status.access_time);
  result.st_mtim = to_timespec(status.modification_time);
  result.st_ctim = to_timespec(status.change_time);
  return result;
}

Caller FuseRequest::get_caller(bool defers_acknowledgement) const {
  const fuse_ctx& context = *fuse_req_ctx(request_);
  return {.uid = context.uid, .gid = context.gid, .defers_acknowledgement = defers_acknowledgement};
}

// A name needs no deadline: the kernel uses it only with valid attributes of its directory.
double FuseRequest::get_entry_timeout() const {
  return get_mount().cache == KernelCache::kNothing ? 0 : to_seconds(kUnlimitedCacheTimeout);
}

double FuseRequest::get_attribute_timeout() const {
  return get_mount().cache == KernelCache::kAllForever ? to_seconds(kUnlimitedCacheTimeout) : 0;
}

// A read or a write names its open file.
void FuseRequest::reply_error(int error) const {
  get_file_system().record_failed_call(error);
  fuse_reply_err(request_, error);
}

void FuseRequest::reply_status(const FileStatus& status) const {
  protect_pages(get_mount(), status);
  send_status(status);
}

void FuseRequest::reply_changed_status(const FileStatus& status) const {
  record_applied_status(get_mount(), status, get_thread_id());
  send_status(status);
}

void FuseRequest::send_status(const FileStatus& status) const {
  const struct stat attributes = make_stat(status);
  fuse_reply_attr(request_, &attributes, get_attribute_timeout());
}

fuse_entry_param FuseRequest::make_entry(const FileStatus& status) const {
  return {.ino = status.inode_id,
          .attr = make_stat(status),
          .attr_timeout = get_attribute_timeout(),
          .entry_timeout = get_entry_timeout()};
}

void FuseRequest::reply_entry(const FileStatus& status) const {
  get_mount().kernel_inodes.add_reference(status);
  protect_pages(get_mount(), status);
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
  const fuse_entry_param entry{.ino = 0, .entry_timeout = get_entry_timeout()};
  fuse_reply_entry(request_, &entry);
}

// With direct_io each read of a reader is exactly one request. On the writer it would make a second
// copy of a page beside a mapping.
fuse_file_info FuseRequest::open_file(int open_flags) const {
  const bool is_writer = get_file_system().is_writer();
  fuse_file_info file_info{};
  file_info.direct_io = !is_writer;
  file_info.keep_cache = is_writer;
  // Before Linux 6.16, a flush takes the inode's lock, whose holder waits for the probe.
  file_info.noflush = ((open_flags & O_ACCMODE) == O_RDONLY && (open_flags & O_CREAT) == 0) ||
                      get_mount().probes->find_probe(get_thread_id()) != nullptr;
  return file_info;
}

void FuseRequest::reply_created_file(const FileStatus& status, int open_flags) const {
  MountState& mount = get_mount();
  mount.kernel_inodes.add_reference(status);
  mount.kernel_inodes.add_open_file(status.inode_id, open_flags,
                                    mount.session->get_withdrawal_count());
  mount.kernel_inodes.get_inode(status.inode_id).creating_thread_id = get_thread_id();
  const fuse_entry_param entry = make_entry(status);
  const fuse_file_info file_info = open_file(open_flags | O_CREAT);
  fuse_reply_create(request_, &entry, &file_info);
}

void FuseRequest::reply_open_file(InodeId /*inode_id*/, int open_flags) const {
  const fuse_file_info file_info = open_file(open_flags);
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
      get_mount().kernel_inodes.add_reference(status);
      protect_pages(get_mount(), status);
    }
  }
  fuse_reply_buf(request_, buffer.get(), length);
}

}  // namespace ramvol
