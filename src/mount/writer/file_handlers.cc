#include "mount/writer/file_handlers.h"

#include <fcntl.h>

#include <cerrno>
#include <cstdint>
#include <utility>

#include "mount/common_handlers.h"
#include "mount/writable/change_handlers.h"
#include "mount/writer/writer_pages.h"

namespace ramvol {
namespace {

// FUSE_RELEASE and the write-back of a page are background requests. Below their limit they stay in
// order with later requests. The kernel may lower it: see WriteBackBarrier.
void handle_init(void* /*user_data*/, fuse_conn_info* connection) {
  configure_connection(*connection, FUSE_CAP_CACHE_SYMLINKS, /*max_background_count=*/UINT16_MAX);
  connection->want &= ~FUSE_CAP_ASYNC_READ;  // See NotifierThread.
}

// The kernel checks the permissions of a new file right after FUSE_CREATE, within the same call.
// The file exists by then, so that check must not fail the call.
void complete_creation(const FuseRequest& request, InodeId inode_id) {
  WriterMount& mount = get_writer(request);
  mount.file_system->get_status(
      {.has_confirmed = true}, inode_id, [=, &mount](const FileResult<FileStatus>& status) {
        mount.kernel_inodes.get_inode(inode_id).creating_thread_id = 0;
        if (!status) {
          mount.session->invalidate_attributes(inode_id);  // The kernel then discards the reply.
        }
        request.make_callback (&FuseRequest::reply_status)(
            status ? status : mount.file_system->get_known_status(inode_id));
      });
}

void handle_lseek(fuse_req_t handle, fuse_ino_t inode_id, off_t offset, int whence,
                  fuse_file_info* file_info) {
  const FuseRequest request(handle);
  get_writer(request).kernel_inodes.get_inode(inode_id).is_mapped()
      ? seek_in_mapped_file(request, inode_id, offset, whence)
      : handle_stored_lseek(handle, inode_id, offset, whence, file_info);
}

}  // namespace

bool begin_status_query(const FuseRequest& request, InodeId inode_id, bool has_file_info) {
  WriterMount& mount = get_writer(request);
  KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  if (request.is_from_thread(inode.creating_thread_id)) {
    complete_creation(request, inode_id);
    return false;
  }
  inode.end_extension(request.get_thread_id());
  if (has_file_info && mount.may_cache_lost_stores(inode_id)) {
    request.reply_error(EIO);
    return false;
  }
  return true;
}

void query_status(const FuseRequest& request, InodeId inode_id, bool has_confirmed,
                  FileCallback<FileStatus> callback) {
  WriterMount& mount = get_writer(request);
  if (mount.path_calls && !has_confirmed) {
    callback = [&mount, start_time = mount.loop.get_time(),
                callback = std::move(callback)](const FileResult<FileStatus>& status) {
      mount.path_calls->record_confirmation(mount.loop.get_time() - start_time);
      callback(status);
    };
  }
  mount.file_system->get_status({.has_confirmed = has_confirmed}, inode_id, std::move(callback));
}

// The kernel's permission check has just confirmed the attachment.
FileResult<void> open_inode(const FuseRequest& request, InodeId inode_id, int open_flags,
                            bool is_own_thread) {
  WriterMount& mount = get_writer(request);
  const Result<void> state = mount.file_system->check_failure();
  const FileResult<FileStatus> status = mount.file_system->get_known_status(inode_id);
  if (!state || !status) {
    return tl::unexpected(state ? status.error() : get_file_errno(state.error()));
  }
  if (mount.refuses_reads && S_ISREG(status->mode)) {  // Its cached pages would outlive the mount.
    return tl::unexpected(ENOTCONN);
  }
  if ((open_flags & O_ACCMODE) == O_RDONLY && mount.may_cache_lost_stores(inode_id) &&
      !is_own_thread) {
    return tl::unexpected(EIO);  // sendfile() would send no request.
  }
  if ((open_flags & (O_ACCMODE | O_DIRECT)) == O_RDONLY) {
    store_pages(mount, *status);
  }
  mount.kernel_inodes.add_open_file(inode_id, open_flags, mount.session->get_withdrawal_count());
  mount.file_system->record_use_change(inode_id);
  return {};
}

void release_inode(const FuseRequest& request, InodeId inode_id, int open_flags) {
  get_writer(request).kernel_inodes.remove_open_file(inode_id, open_flags);
  request.get_file_system().record_use_change(inode_id);
}

// A read() has just asked for the attributes. A page fault relies on the deadline, like a page that
// is already cached.
std::uint64_t begin_file_read(const FuseRequest& request, const Extent& range, bool is_direct) {
  WriterMount& mount = get_writer(request);
  KernelInode& inode = mount.kernel_inodes.get_inode(range.stream_id);
  inode.has_pages = true;
  if (!is_direct) {
    inode.add_filled_pages(get_touched_pages(range.offset, range.length));
  }
  return mount.active_reads.begin_read(range.stream_id);
}

// The request of a killed thread fails. Any other thread that needs its pages reads them again.
void reply_with_data(const FuseRequest& request, const Extent& range, std::uint64_t read_id) {
  WriterMount& mount = get_writer(request);
  const auto id = mount.killable_requests.add_request(request.get_handle());
  mount.prefetcher->read_file(range.stream_id, range.offset, range.length,
                              [=, &mount](const FileResult<Bytes>& data) {
                                if (mount.killable_requests.remove_request(id)) {
                                  request.make_callback (&FuseRequest::reply_data)(data);
                                }
                                mount.active_reads.end_read(read_id);
                              });
}

// Direct I/O would make a second copy of a page beside a mapping.
fuse_file_info make_open_reply(const FuseRequest& request, int open_flags) {
  fuse_file_info file_info{};
  file_info.keep_cache = 1;
  // Before Linux 6.16, a flush takes the inode's lock, whose holder waits for the probe.
  file_info.noflush = ((open_flags & O_ACCMODE) == O_RDONLY && (open_flags & O_CREAT) == 0) ||
                      get_writer(request).probes->find_probe(request.get_thread_id()) != nullptr;
  return file_info;
}

void reply_open_file(const FuseRequest& request, int open_flags) {
  const fuse_file_info file_info = make_open_reply(request, open_flags);
  fuse_reply_open(request.get_handle(), &file_info);
}

void add_file_handlers(fuse_lowlevel_ops& operations) {
  operations.init = handle_init;
  operations.lseek = handle_lseek;
}

}  // namespace ramvol
