#include "mount/fuse_request.h"

#include <memory>

namespace ramvol {
namespace {

// stdio and Python size their buffers by this.
constexpr std::size_t kPreferredTransferBytes = 64 * kKiB;

timespec to_timespec(const Timestamp& time) { return {time.seconds, time.nanoseconds}; }

bool is_private_root(const FileStatus& status) {
  return status.inode_id == kRootInodeId && (status.mode & (S_IRWXG | S_IRWXO)) == 0;
}

}  // namespace

uid_t FuseRequest::get_shown_uid(const FileStatus& status) const {
  const uid_t mount_uid = get_backend().options.root_uid;
  return is_private_root(status) && mount_uid != 0 && !get_file_system().is_writer() ? mount_uid
                                                                                     : status.uid;
}

struct stat FuseRequest::make_stat(const FileStatus& status) const {
  constexpr std::size_t kStatBlockBytes = 512;
  struct stat result{};
  result.st_ino = status.inode_id;
  result.st_mode = status.mode;
  result.st_nlink = status.link_count;
  result.st_uid = get_shown_uid(status);
  result.st_gid = status.gid;
  result.st_rdev = S_ISREG(status.mode) ? 0 : status.device_number;
  result.st_size = static_cast<off_t>(status.size);
  result.st_blksize = kPreferredTransferBytes;
  result.st_blocks = static_cast<blkcnt_t>(get_backend().count_reported_pages(status) *
                                           (kPageSize / kStatBlockBytes));
  result.st_atim = to_timespec(status.access_time);
  result.st_mtim = to_timespec(status.modification_time);
  result.st_ctim = to_timespec(status.change_time);
  return result;
}

Caller FuseRequest::get_caller(bool defers_acknowledgement) const {
  const fuse_ctx& context = *fuse_req_ctx(request_);
  return {.uid = context.uid,
          .gid = context.gid,
          .thread_id = context.pid,
          .defers_acknowledgement = defers_acknowledgement};
}

void FuseRequest::reply_error(int error) const {
  get_file_system().record_failed_call(error);
  fuse_reply_err(request_, error);
}

void FuseRequest::reply_status(const FileStatus& status) const {
  get_backend().prepare_reply(status, /*is_entry=*/false);
  send_status(status);
}

void FuseRequest::send_status(const FileStatus& status) const {
  send_status(status, get_backend().select_attribute_timeout(status, get_thread_id()));
}

void FuseRequest::send_status(const FileStatus& status, Duration timeout) const {
  const struct stat attributes = make_stat(status);
  fuse_reply_attr(request_, &attributes, to_seconds(timeout));
}

fuse_entry_param FuseRequest::make_entry(const FileStatus& status) const {
  return make_entry(status, get_backend().select_entry_attribute_timeout(status, get_thread_id()));
}

fuse_entry_param FuseRequest::make_entry(const FileStatus& status,
                                         Duration attribute_timeout) const {
  return {.ino = status.inode_id,
          .attr = make_stat(status),
          .attr_timeout = to_seconds(attribute_timeout),
          .entry_timeout = to_seconds(get_backend().cache_timeouts.entry_timeout)};
}

void FuseRequest::reply_entry(const FileStatus& status) const {
  get_backend().prepare_reply(status, /*is_entry=*/true);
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
  const fuse_entry_param entry{
      .ino = 0, .entry_timeout = to_seconds(get_backend().cache_timeouts.entry_timeout)};
  fuse_reply_entry(request_, &entry);
}

void FuseRequest::reply_listing(std::span<const DirectoryEntry> entries, std::size_t capacity,
                                bool has_attributes) const {
  const auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
  std::size_t length = 0;
  for (const auto& [name, status, cookie] : entries) {
    const auto add_entry = [&](char* output, const fuse_entry_param& entry) {
      const auto offset = static_cast<off_t>(cookie);
      const std::size_t free_bytes = capacity - length;
      return has_attributes ? fuse_add_direntry_plus(request_, output, free_bytes, name.c_str(),
                                                     &entry, offset)
                            : fuse_add_direntry(request_, output, free_bytes, name.c_str(),
                                                &entry.attr, offset);
    };
    if (add_entry(/*output=*/nullptr, {}) > capacity - length) {
      break;
    }
    if (has_attributes && cookie >= kFirstEntryCookie) {
      get_backend().prepare_reply(status, /*is_entry=*/true);
    }
    length += add_entry(buffer.get() + length, has_attributes
                                                   ? make_entry(status)
                                                   : make_entry(status, /*attribute_timeout=*/{}));
  }
  fuse_reply_buf(request_, buffer.get(), length);
}

}  // namespace ramvol
