// The FUSE requests that open and read one inode. Without handlers for locks, the kernel implements
// them per mount.
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <utility>

#include "mount/common_handlers.h"
#include "mount/writable/change_handlers.h"
#include "mount/writer/writer_mount.h"
#include "mount/writer/writer_pages.h"

namespace ramvol {
namespace {

// FUSE_RELEASE and the write-back of a page are background requests. Below their limit they stay in
// order with later requests. The kernel may lower it: see WriteBackBarrier.
void handle_init(void* /*user_data*/, fuse_conn_info* connection) {
  configure_connection(*connection, FUSE_CAP_CACHE_SYMLINKS, /*max_background_count=*/UINT16_MAX);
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

// Only a request without `file_info` can be that of stat().
void reply_with_status(const FuseRequest& request, InodeId inode_id, bool has_file_info) {
  WriterMount& mount = get_writer(request);
  const Caller caller = request.get_caller();
  const FileCallback<FileStatus> reply = request.make_callback(&FuseRequest::reply_status);
  mount.file_system->get_status(caller, inode_id, [=, &mount](const auto& status) {
    status && !has_file_info ? mount.size_limiter->limit_size(*status, reply) : reply(status);
  });
}

void handle_getattr(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  if (request.is_from_thread(inode.creating_thread_id)) {
    complete_creation(request, inode_id);
    return;
  }
  inode.end_extension(request.get_thread_id());
  if (file_info != nullptr && mount.may_cache_lost_stores(inode_id)) {  // Precedes each read().
    request.reply_error(EIO);
    return;
  }
  const auto reply = [=, has_file_info = file_info != nullptr] {
    reply_with_status(request, inode_id, has_file_info);
  };
  if (!mount.file_system->check_failure()) {
    reply();
    return;
  }
  const auto schedule_reply = [=, &mount] {
    mount.file_probes->run_between_drops(inode_id, reply);
  };
  // A read() names its file, and so does an lseek(), which holds the inode's lock.
  file_info != nullptr || mount.killed_writes->needs_new_attributes(inode_id)
      ? mount.killed_writes->repair_file_unless_locked(inode_id, schedule_reply)
      : schedule_reply();
}

// Also opens directories. The kernel's permission check has just confirmed the attachment.
void open_inode(const FuseRequest& request, InodeId inode_id, int open_flags) {
  WriterMount& mount = get_writer(request);
  const Result<void> state = mount.file_system->check_failure();
  const FileResult<FileStatus> status = mount.file_system->get_known_status(inode_id);
  if (!state || !status) {
    request.reply_error(state ? status.error() : get_file_errno(state.error()));
    return;
  }
  if (mount.refuses_reads && S_ISREG(status->mode)) {  // Its cached pages would outlive the mount.
    request.reply_error(ENOTCONN);
    return;
  }
  if ((open_flags & O_ACCMODE) == O_RDONLY && mount.may_cache_lost_stores(inode_id) &&
      mount.probes->find_probe(request.get_thread_id()) == nullptr) {
    request.reply_error(EIO);  // sendfile() would send no request.
    return;
  }
  if ((open_flags & (O_ACCMODE | O_DIRECT)) == O_RDONLY) {
    store_pages(mount, *status);
  }
  mount.kernel_inodes.add_open_file(inode_id, open_flags, mount.session->get_withdrawal_count());
  const auto reply = [=] { reply_open_file(request, open_flags); };
  if (mount.append_guard && (open_flags & O_ACCMODE) == O_RDWR) {
    mount.append_guard->schedule_open(inode_id, reply);
  } else {
    reply();
  }
}

void handle_open(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  const auto reply = [=, &mount, flags = file_info->flags] {
    const auto open_file = [=] { open_inode(request, inode_id, flags); };
    (flags & O_ACCMODE) == O_RDWR ? mount.first_page_loader->await_store(inode_id, open_file)
                                  : open_file();
  };
  KilledWrites* killed_writes = mount.killed_writes.get();
  if (mount.kernel_inodes.get_inode(inode_id).open_count == 0 &&
      (killed_writes->needs_new_attributes(inode_id) || killed_writes->needs_repair(inode_id)) &&
      mount.probes->find_probe(request.get_thread_id()) == nullptr) {
    killed_writes->repair_released_file(inode_id, reply);
  } else if ((file_info->flags & O_ACCMODE) == O_RDWR) {
    killed_writes->await_drop(inode_id, reply);
  } else {
    reply();
  }
}

void handle_release(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  mount.kernel_inodes.remove_open_file(inode_id, file_info->flags);
  if ((file_info->flags & O_ACCMODE) != O_RDONLY) {
    mount.killed_writes->record_release(inode_id);
  }
  request.reply_error(0);
}

void reply_with_data(const FuseRequest& request, const Extent& range, std::uint64_t read_id) {
  WriterMount& mount = get_writer(request);
  mount.prefetcher->read_file(range.stream_id, range.offset, range.length,
                              [=, &mount](const FileResult<Bytes>& data) {
                                request.make_callback (&FuseRequest::reply_data)(data);
                                mount.active_reads.end_read(read_id);
                              });
}

void fill_writer_pages(const FuseRequest& request, const Extent& range, std::uint64_t read_id) {
  WriterMount& mount = get_writer(request);
  const InodeId inode_id = range.stream_id;
  const auto reply = [=, &mount](bool is_dirty) {
    PageReconciler* reconciler = mount.killed_writes->find_reconciler(inode_id);
    if (is_dirty) {
      if (reconciler != nullptr) {
        reconciler->record_dirty_page(range.offset);
      }
      request.reply_error(EINTR);
      mount.active_reads.end_read(read_id);
    } else if (reconciler != nullptr) {
      reconciler->schedule_read(range, [=] { reply_with_data(request, range, read_id); });
    } else {
      reply_with_data(request, range, read_id);
    }
  };
  const KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  if (std::cmp_less_equal(range.length, getpagesize()) && inode.is_mapped() &&
      mount.killed_writes->needs_repair(inode_id)) {
    mount.dirty_page_guard->check_page(inode_id, range.offset, reply);
    mount.killed_writes->repair_file(inode_id, [] {});  // Ends the need for these checks.
  } else {
    reply(/*is_dirty=*/false);
  }
}

// A read() has just asked for the attributes. A page fault relies on the deadline, like a page that
// is already cached. Only a direct read has a lock owner.
void handle_read(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length, off_t offset,
                 fuse_file_info* file_info) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  mount.kernel_inodes.get_inode(inode_id).has_pages = true;
  const Extent range{inode_id, static_cast<std::uint64_t>(offset), length};
  const std::uint64_t read_id = mount.active_reads.begin_read(inode_id);
  if (file_info->lock_owner == 0) {
    mount.kernel_inodes.get_inode(inode_id).add_filled_pages(
        get_touched_pages(range.offset, length));
    mount.first_page_loader->cancel_store(range);
    const auto fill_pages = [=] { fill_writer_pages(request, range, read_id); };
    mount.append_guard
        ? mount.append_guard->schedule_read(range, request.get_thread_id(), fill_pages)
        : fill_pages();
  } else {
    reply_with_data(request, range, read_id);
  }
}

void handle_lseek(fuse_req_t handle, fuse_ino_t inode_id, off_t offset, int whence,
                  fuse_file_info* file_info) {
  const FuseRequest request(handle);
  get_writer(request).kernel_inodes.get_inode(inode_id).is_mapped()
      ? seek_in_mapped_file(request, inode_id, offset, whence)
      : handle_stored_lseek(handle, inode_id, offset, whence, file_info);
}

}  // namespace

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
  operations.getattr = handle_getattr;
  operations.open = operations.opendir = handle_open;
  operations.release = operations.releasedir = handle_release;
  operations.read = handle_read;
  operations.lseek = handle_lseek;
}

}  // namespace ramvol
