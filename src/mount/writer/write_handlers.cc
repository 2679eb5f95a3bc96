// The FUSE requests that change the attributes or data of one inode, or acknowledge such changes.
//
// The kernel's page cache is the only copy of a file on the writer. A write() is copied into it and
// sent at once; mapped stores arrive at any later time. journal/design/one-copy.md has the kernel's
// rules.
#include <fcntl.h>

#include <cerrno>
#include <functional>
#include <utility>

#include "base/error.h"
#include "mount/kernel_workarounds/buffer_populator.h"
#include "mount/kernel_workarounds/caller_privileges.h"
#include "mount/writable/change_handlers.h"
#include "mount/writer/page_eviction.h"
#include "mount/writer/writer_mount.h"
#include "mount/writer/writer_pages.h"

namespace ramvol {
namespace {

// Stands for the subject of syncfs.
constexpr InodeId kAllInodes = 0;

// The request may extend the file to `end`.
void record_modification(const FuseRequest& request, InodeId inode_id, std::uint64_t end = 0,
                         bool is_by_path = false) {
  WriterMount& mount = get_writer(request);
  KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  inode.has_pages = false;
  if (const Inode* stored = mount.file_system->get_tree().find_inode(inode_id);
      stored != nullptr && end > stored->attributes.size) {
    inode.extended_size = end;
    ++inode.extension_count;
    inode.extending_thread_id = request.get_thread_id();
    inode.is_extended_by_path = is_by_path;
  }
}

// The change of a thread follows its query of the file's capabilities. It holds the inode's lock,
// so the kernel has dropped the pages that an earlier change had left. The rest of its call changes
// no byte before `next_offset`.
Caller begin_change(const FuseRequest& request, InodeId inode_id, bool defers_acknowledgement,
                    std::uint64_t next_offset = UINT64_MAX) {
  get_writer(request).kernel_inodes.get_inode(inode_id).writers.record_change(
      request.get_thread_id(), next_offset);
  get_writer(request).kernel_inodes.get_inode(inode_id).punched_pages = {};
  get_writer(request).capability_query_thread_ids.erase(request.get_thread_id());
  return request.get_caller(defers_acknowledgement);
}

void reply_changed_status(FuseRequest request, const FileStatus& status) {
  record_applied_status(get_writer(request), status, request.get_thread_id());
  request.send_status(status);
}

// Only ftruncate names its descriptor. Any other call may have used a path, so it is not deferred.
void change_attributes(const FuseRequest& request, InodeId inode_id,
                       const AttributeChange& requested_change, bool has_descriptor) {
  WriterMount& mount = get_writer(request);
  const Caller caller = begin_change(request, inode_id, /*defers_acknowledgement=*/has_descriptor);
  mount.kernel_inodes.get_inode(inode_id).appended_tail_end = 0;
  const FileResult<AttributeChange> checked_change =
      apply_setgid_rule(request, inode_id, requested_change);
  if (!checked_change) {
    request.reply_error(checked_change.error());
    return;
  }
  const AttributeChange change = *checked_change;
  const bool sets_time = change.modification_time.kind != TimeChange::Kind::kKeep;
  if (change.size || sets_time) {
    record_modification(request, inode_id, change.size.value_or(0), /*is_by_path=*/!has_descriptor);
  }
  const std::uint64_t old_size =
      mount.file_system->get_known_status(inode_id).value_or(FileStatus()).size;
  const auto reply = [=, &mount](const FileResult<FileStatus>& status) {
    const auto send_status = [=] { request.make_callback(reply_changed_status)(status); };
    if (change.size) {
      const std::uint64_t size = std::max(old_size, status.value_or(FileStatus()).size);
      mount.file_extender->extend_file({inode_id, old_size, size - old_size},
                                       request.get_thread_id(), send_status);
    } else {
      send_status();
    }
  };
  const auto apply_change = [=](int /*error*/) {
    request.get_file_system().change_attributes(caller, inode_id, change, reply);
  };
  // Each write-back sets the time, so those of earlier stores must come first. The kernel sends
  // none during a truncation.
  if (sets_time && !change.size && mount.kernel_inodes.get_inode(inode_id).is_mapped()) {
    mount.file_probes->submit_task(
        [inode_id](InodeProbe& probe) { return probe.write_back_file(inode_id); }, apply_change);
  } else {
    apply_change(0);
  }
}

void handle_setattr(fuse_req_t handle, fuse_ino_t inode_id, struct stat* values, int fields,
                    fuse_file_info* file_info) {
  const FuseRequest request(handle);
  get_writer(request).first_page_loader->await_store(
      inode_id, std::bind_front(change_attributes, request, inode_id,
                                decode_attribute_change(*values, fields), file_info != nullptr));
}

// Replies to a write(), once the kernel's pages have only the accepted part of `range`.
void complete_write(const FuseRequest& request, const Caller& caller, const Extent& range,
                    const FileResult<FileStatus>& status) {
  WriterMount& mount = get_writer(request);
  drop_refused_pages(mount, range, status, [=, &mount](std::uint64_t accepted_bytes) {
    if (status && caller.is_synchronous) {
      mount.synchronous_writer_ids.insert(request.get_thread_id());
    }
    status ? request.reply_written_length(accepted_bytes) : request.reply_error(status.error());
  });
}

void handle_write_back(const FuseRequest& request, const Extent& range, Bytes data) {
  WriterMount& mount = get_writer(request);  // A reply frees the request.
  const InodeId inode_id = range.stream_id;
  record_modification(request, inode_id);
  KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  for (PageSet* pages : {&inode.filled_pages, &inode.written_back_pages}) {
    pages->add_range(get_touched_pages(range.offset, range.length));
  }
  if (mount.append_guard) {
    data = mount.append_guard->apply_append(inode_id, range.offset, data);
  }
  mount.file_system->write_file(
      {.is_page_write_back = true}, inode_id, range.offset,
      mount.hole_puncher->apply_hole(inode_id, range.offset, data),
      request.make_callback([range](FuseRequest request, const FileStatus& status) {
        get_writer(request).record_write_back_status(status);
        request.reply_written_length(range.length);
      }));
  if (mount.memory_reserve) {
    mount.memory_reserve->record_write_back(range.length);
  }
}

void handle_write(fuse_req_t handle, fuse_ino_t inode_id, const char* data, std::size_t length,
                  off_t offset, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const Extent range{inode_id, static_cast<std::uint64_t>(offset), length};
  const Bytes bytes = to_bytes({data, length});
  WriterMount& mount = get_writer(request);
  mount.first_page_loader->cancel_store(range);
  if (PageReconciler* reconciler = mount.killed_writes->find_reconciler(inode_id)) {
    reconciler->record_write(range.offset, bytes);
  }
  if (file_info->writepage != 0) {
    handle_write_back(request, range, bytes);
    return;
  }
  KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  inode.add_filled_pages({count_pages(range.offset), (range.offset + length) / kPageSize});
  if (!mount.killed_writes->needs_repair(inode_id)) {
    inode.written_back_pages = {};
  }
  Caller caller =
      begin_change(request, inode_id, /*defers_acknowledgement=*/true, range.offset + length);
  caller.is_file_mapped = inode.is_mapped();
  caller.has_cached_data = true;
  caller.is_synchronous = (file_info->flags & O_DSYNC) != 0;
  const auto complete = std::bind_front(complete_write, request, caller, range);
  if (mount.refuses_reads) {  // Its pages would outlive the mount.
    complete(tl::unexpected(ENOTCONN));
    return;
  }
  record_modification(request, inode_id, range.offset + length);
  populate_write_buffer(request, range);
  const bool is_direct = file_info->lock_owner != 0;  // O_DIRECT can fall back to the page cache.
  mount.append_guard
      ? mount.append_guard->write_file(caller, inode_id, offset, bytes, is_direct, complete)
      : mount.file_system->write_file(caller, inode_id, offset, bytes, complete);
}

void handle_fallocate(fuse_req_t handle, fuse_ino_t inode_id, int flags, off_t offset, off_t length,
                      fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  const FileResult<AllocateMode> mode = decode_allocate_mode(flags);
  if (!mode) {
    request.reply_error(mode.error());
    return;
  }
  record_modification(request, inode_id, mode == AllocateMode::kExtendSize ? offset + length : 0);
  WriterMount& mount = get_writer(request);
  const bool punches_hole = mode == AllocateMode::kPunchHole;
  const Caller caller = begin_change(request, inode_id, /*defers_acknowledgement=*/true,
                                     punches_hole ? offset : UINT64_MAX);
  const auto reply = request.make_callback(&FuseRequest::reply_success);
  if (!punches_hole) {
    mount.file_system->allocate_range(caller, inode_id, offset, length, *mode, reply);
  } else {
    mount.hole_puncher->punch_hole(caller, inode_id, offset, length, reply);
  }
}

// Returns the errno value of a close or an fsync whose changes have been acknowledged.
int check_completeness(const FuseRequest& request, InodeId inode_id) {
  const bool is_complete = inode_id == kAllInodes
                               ? request.get_file_system().check_complete_files().has_value()
                               : !get_writer(request).is_incomplete(inode_id);
  return is_complete ? 0 : ENOSPC;
}

// Returns a callback for the wait of a close or an fsync, which also waits for the readers.
Callback<void> make_killable_callback(const FuseRequest& request, Callback<void> reply) {
  FileSystem& file_system = request.get_file_system();
  return file_system.add_reader_wait(
      /*inode_id=*/0,
      file_system.get_waiting_calls().add_call(request.get_thread_id(), std::move(reply),
                                               tl::unexpected(Error{ErrorCode::kUnknownOutcome})));
}

Callback<void> make_acknowledgement_callback(FuseRequest request, InodeId inode_id) {
  return make_killable_callback(request, [request, inode_id](const Result<void>& result) {
    request.reply_error(result ? check_completeness(request, inode_id)
                               : get_file_errno(result.error()));
  });
}

// The kernel follows a write under O_SYNC or O_DSYNC with this request, whose error becomes that of
// the write. The write is applied by then, so no errno may say that nothing was changed.
void acknowledge_changes(const FuseRequest& request, InodeId inode_id) {
  if (get_writer(request).synchronous_writer_ids.erase(request.get_thread_id()) > 0) {
    request.get_file_system().await_accepted_changes(make_killable_callback(
        request, [request](const Result<void>& result) { request.reply_error(result ? 0 : EIO); }));
    return;
  }
  request.get_file_system().await_changes(make_acknowledgement_callback(request, inode_id));
}

void handle_fsync(fuse_req_t handle, fuse_ino_t inode_id, int /*is_data_only*/,
                  fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const bool is_syncfs = file_info->fh == kSyncfsFileHandle;
  const auto reply = [=] { acknowledge_changes(request, is_syncfs ? kAllInodes : inode_id); };
  if (is_syncfs) {
    write_back_mapped_files(get_writer(request),
                            [=](int error) { error == 0 ? reply() : request.reply_error(EIO); });
    return;
  }
  get_writer(request).killed_writes->repair_locked_file(inode_id, reply);
}

// The kernel reports a failed write-back only to the first process that closes the file. This
// reports it to every one.
void handle_flush(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  mount.kernel_inodes.get_inode(inode_id).end_extension(request.get_thread_id());
  mount.killed_writes->repair_all_files(inode_id, [=, &mount] {
    mount.options.mode == WriterMode::kAsync
        ? mount.file_system->await_tree(
              [=] { request.reply_error(check_completeness(request, inode_id)); })
        : mount.file_system->await_inode(inode_id,
                                         make_acknowledgement_callback(request, inode_id));
  });
}

}  // namespace

void add_write_handlers(fuse_lowlevel_ops& operations) {
  operations.setattr = handle_setattr;
  operations.fsync = operations.fsyncdir = handle_fsync;
  operations.write = handle_write;
  operations.fallocate = handle_fallocate;
  operations.flush = handle_flush;
  operations.retrieve_reply = FuseSession::handle_retrieved_byte;
}

}  // namespace ramvol
