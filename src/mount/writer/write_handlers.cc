// A write() sends FUSE_GETXATTR and FUSE_WRITE, and its close() sends FUSE_FLUSH.
//
// The kernel's page cache is the only copy of a file on the writer. A write() is copied into it and
// sent at once; mapped stores arrive at any later time. journal/design/one-copy.md has the kernel's
// rules.
#include "mount/writer/write_handlers.h"

#include <fcntl.h>

#include <cerrno>
#include <functional>
#include <utility>

#include "base/error.h"
#include "mount/common_handlers.h"
#include "mount/writer/page_eviction.h"

namespace ramvol {
namespace {

// Stands for the subject of syncfs.
constexpr InodeId kAllInodes = 0;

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

}  // namespace

// The change that follows is fenced itself, so this needs no confirmation, and the kernel ignores
// any error. After EOPNOTSUPP, getxattr() sends another request, which is then confirmed.
void reply_capability_length(const FuseRequest& request, InodeId inode_id) {
  constexpr std::size_t kMaxThreadCount = 1 << 16;
  WriterMount& mount = get_writer(request);
  const Inode* inode = mount.file_system->get_tree().find_inode(inode_id);
  mount.kernel_inodes.get_inode(inode_id).writers.record_query(request.get_thread_id());
  const bool is_strict = mount.options.mode == WriterMode::kStrict;
  const bool is_repeated = mount.capability_query_thread_ids.erase(request.get_thread_id()) > 0;
  if (inode == nullptr ||
      inode->extended_attributes.find_value(kCapabilityAttributeName) != nullptr ||
      !mount.file_system->check_failure() ||
      (is_strict && (is_repeated || request.get_thread_id() == 0))) {
    reply_attribute(request, inode_id, std::string(kCapabilityAttributeName), /*capacity=*/0);
  } else if (is_strict) {
    if (mount.capability_query_thread_ids.size() == kMaxThreadCount) {
      mount.capability_query_thread_ids.clear();  // Of calls that failed before their change.
    }
    mount.capability_query_thread_ids.insert(request.get_thread_id());
    request.reply_error(EOPNOTSUPP);
  } else {
    request.reply_error(ENODATA);
  }
}

Caller begin_change(const FuseRequest& request, InodeId inode_id, bool defers_acknowledgement,
                    std::uint64_t next_offset) {
  get_writer(request).kernel_inodes.get_inode(inode_id).writers.record_change(
      request.get_thread_id(), next_offset);
  get_writer(request).kernel_inodes.get_inode(inode_id).punched_pages = {};
  get_writer(request).capability_query_thread_ids.erase(request.get_thread_id());
  return request.get_caller(defers_acknowledgement);
}

void record_modification(const FuseRequest& request, InodeId inode_id, std::uint64_t end,
                         bool is_by_path) {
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

void write_file_data(const FuseRequest& request, const Extent& range, Bytes data, int open_flags) {
  WriterMount& mount = get_writer(request);
  const Caller caller = begin_write(request, range, open_flags);
  const auto complete = std::bind_front(complete_write, request, caller, range);
  if (mount.refuses_reads) {  // Its pages would outlive the mount.
    complete(tl::unexpected(ENOTCONN));
  } else {
    mount.file_system->write_file(caller, range.stream_id, range.offset, data, complete);
  }
}

Caller begin_write(const FuseRequest& request, const Extent& range, int open_flags) {
  const std::uint64_t end = range.offset + range.length;
  Caller caller = begin_change(request, range.stream_id, /*defers_acknowledgement=*/true, end);
  record_modification(request, range.stream_id, end);
  KernelInode& inode = get_writer(request).kernel_inodes.get_inode(range.stream_id);
  inode.add_filled_pages({count_pages(range.offset), end / kPageSize});
  caller.is_file_mapped = inode.is_mapped();
  caller.has_cached_data = true;
  const auto& barrier = get_writer(request).inode_lock_barrier;
  caller.refusal_error = barrier && barrier->is_refusing_write() ? EINTR : 0;
  caller.is_synchronous = (open_flags & O_DSYNC) != 0;
  return caller;
}

void complete_write(const FuseRequest& request, const Caller& caller, const Extent& range,
                    const FileResult<FileStatus>& status) {
  WriterMount& mount = get_writer(request);
  const auto reply = [=, &mount](std::uint64_t accepted_bytes) {
    if (status && caller.is_synchronous) {
      mount.synchronous_writer_ids.insert(request.get_thread_id());
    }
    status ? request.reply_written_length(accepted_bytes) : request.reply_error(status.error());
  };
  if (status && !mount.file_system->find_refused_offset(range.stream_id)) {
    reply(range.length);
  } else {  // The kernel's pages have bytes that the volume has refused.
    drop_refused_pages(mount, range, status, reply);
  }
}

void write_back_file_data(const FuseRequest& request, const Extent& range, Bytes data) {
  WriterMount& mount = get_writer(request);  // A reply frees the request.
  const InodeId inode_id = range.stream_id;
  record_modification(request, inode_id);
  mount.kernel_inodes.get_inode(inode_id).filled_pages.add_range(
      get_touched_pages(range.offset, range.length));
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

// The kernel reports a failed write-back only to the first process that closes the file. This
// reports it to every one.
void flush_file(const FuseRequest& request, InodeId inode_id) {
  WriterMount& mount = get_writer(request);
  if (mount.options.mode == WriterMode::kAsync) {
    mount.file_system->await_tree(
        [=] { request.reply_error(check_completeness(request, inode_id)); });
  } else {
    mount.file_system->await_inode(inode_id, make_acknowledgement_callback(request, inode_id));
  }
}

// The kernel follows a write under O_SYNC or O_DSYNC with this request, whose error becomes that of
// the write. The write is applied by then, so no errno may say that nothing was changed.
void synchronize_file(const FuseRequest& request, InodeId inode_id) {
  if (get_writer(request).synchronous_writer_ids.erase(request.get_thread_id()) > 0) {
    request.get_file_system().await_accepted_changes(make_killable_callback(
        request, [request](const Result<void>& result) { request.reply_error(result ? 0 : EIO); }));
    return;
  }
  request.get_file_system().await_changes(make_acknowledgement_callback(request, inode_id));
}

void synchronize_file_system(const FuseRequest& request) {
  write_back_mapped_files(get_writer(request), [request](int error) {
    error == 0 ? synchronize_file(request, kAllInodes) : request.reply_error(EIO);
  });
}

}  // namespace ramvol
