// Receives the requests of writer/file_handlers.h, and passes each on once the workarounds of this
// directory have seen it. Most of them act only on a mapped file, or after a killed call.
//
// Test: those that the headers of the workarounds name.
// Removable once all of them are.
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <functional>
#include <utility>

#include "mount/writer/file_handlers.h"

namespace ramvol {
namespace {

// Only a request that names no open file can be that of stat(). Unless it waits, this allocates
// nothing: the captures of `limit_size` fit into a std::function.
void guard_status_query(const FuseRequest& request, InodeId inode_id, bool has_file_info,
                        bool has_confirmed) {
  WriterMount& mount = get_writer(request);
  const auto limit_size = [request, has_file_info](const FileResult<FileStatus>& status) {
    SizeLimiter& limiter = *get_writer(request).size_limiter;
    const FileCallback<FileStatus> send_status = [request](const FileResult<FileStatus>& result) {
      result ? request.reply_status(*result) : request.reply_error(result.error());
    };
    status && !has_file_info && limiter.needs_limit(status->inode_id)
        ? limiter.limit_size(*status, send_status)
        : send_status(status);
  };
  const auto reply = [=] { query_status(request, inode_id, has_confirmed, limit_size); };
  if (!mount.file_system->check_failure()) {
    reply();
    return;
  }
  const auto schedule_reply = [=, &mount] {
    mount.file_probes->run_between_drops(inode_id, reply);
  };
  // A read() names its file, and so does an lseek(), which holds the inode's lock.
  (has_file_info || mount.killed_writes->needs_new_attributes(inode_id)) &&
          mount.killed_writes->needs_repair(inode_id)
      ? mount.killed_writes->repair_queried_file(inode_id, request.get_thread_id(), schedule_reply)
      : schedule_reply();
}

void handle_guarded_getattr(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const bool has_file_info = file_info != nullptr;
  if (!begin_status_query(request, inode_id, has_file_info)) {
    return;
  }
  const auto handler = std::bind_front(guard_status_query, request, inode_id, has_file_info);
  const auto& path_calls = get_writer(request).path_calls;
  path_calls && !has_file_info
      ? path_calls->classify_request(request.get_thread_id(), inode_id, handler)
      : handler(/*has_confirmed=*/false);
}

void guard_open(const FuseRequest& request, InodeId inode_id, int open_flags) {
  WriterMount& mount = get_writer(request);
  const bool is_probe = mount.probes->find_probe(request.get_thread_id()) != nullptr;
  const auto send_reply = [=] { reply_open_file(request, open_flags); };
  const auto reply = [=, &mount] {
    is_probe || (open_flags & O_ACCMODE) == O_RDONLY
        ? send_reply()
        : mount.prepare_writable_open(inode_id, open_flags, send_reply);
  };
  if (const FileResult<void> result = open_inode(request, inode_id, open_flags, is_probe);
      !result) {
    request.reply_error(result.error());
  } else if (mount.append_guard && (open_flags & O_ACCMODE) == O_RDWR) {
    mount.append_guard->schedule_open(inode_id, reply);
  } else {
    reply();
  }
}

void handle_guarded_open(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  const auto reply = [=, &mount, flags = file_info->flags] {
    const auto open_file = [=] { guard_open(request, inode_id, flags); };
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

void handle_guarded_release(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  release_inode(request, inode_id, file_info->flags);
  if ((file_info->flags & O_ACCMODE) != O_RDONLY) {
    get_writer(request).killed_writes->record_release(inode_id);
  }
  request.reply_error(0);
}

void guard_page_read(const FuseRequest& request, const Extent& range, std::uint64_t read_id) {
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

void handle_guarded_read(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length, off_t offset,
                         fuse_file_info* file_info) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  const Extent range{inode_id, static_cast<std::uint64_t>(offset), length};
  const bool is_direct = file_info->lock_owner != 0;  // Only a direct read has a lock owner.
  const std::uint64_t read_id = begin_file_read(request, range, is_direct);
  if (is_direct) {
    reply_with_data(request, range, read_id);
    return;
  }
  mount.first_page_loader->cancel_store(range);
  const auto fill_pages = [=] { guard_page_read(request, range, read_id); };
  mount.append_guard ? mount.append_guard->schedule_read(range, request.get_thread_id(), fill_pages)
                     : fill_pages();
}

}  // namespace

void add_guarded_file_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = handle_guarded_getattr;
  operations.open = operations.opendir = handle_guarded_open;
  operations.release = operations.releasedir = handle_guarded_release;
  operations.read = handle_guarded_read;
}

}  // namespace ramvol
