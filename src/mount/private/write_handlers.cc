// The FUSE requests that change the data of a file in a private mount. A write-only descriptor
// sends its bytes straight here. Any other can be mapped, so its writes pass through the kernel's
// pages, where they meet the mapped stores, which arrive later.
#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "mount/common_handlers.h"
#include "mount/kernel_workarounds/caller_privileges.h"
#include "mount/private/private_mount.h"
#include "mount/writable/change_handlers.h"

namespace ramvol::private_mount {
namespace {

PrivateInode& record_write(const FuseRequest& request, const Extent& range) {
  PrivateMount& mount = get_mount(request);
  const bool extends_file = range.offset + range.length > mount.get_file_size(range.stream_id);
  PrivateInode& inode = mount.record_modification(range.stream_id);
  if (extends_file) {
    inode.record_extension(request.get_thread_id());
  }
  return inode;
}

// The kernel does this itself only for a write through its pages.
void remove_privileges(const FuseRequest& request, InodeId inode_id) {
  FileSystem& file_system = request.get_file_system();
  const Inode* inode = file_system.get_tree().find_inode(inode_id);
  if (inode == nullptr) {
    return;
  }
  const bool has_set_id_bits = (inode->attributes.mode & (S_ISUID | S_ISGID)) != 0;
  const auto ignore_result = [](const FileResult<FileStatus>& /*status*/) {
  };  // The write fails too.
  if (inode->extended_attributes.find_value(kCapabilityAttributeName) != nullptr) {
    file_system.change_extended_attribute(
        {}, inode_id, {.name = std::string(kCapabilityAttributeName)}, ignore_result);
  }
  if (has_set_id_bits) {
    const FileResult<AttributeChange> change =
        apply_set_id_rules(request, inode_id, {}, /*has_kill_flag=*/false);
    if (change && change->mode) {
      file_system.change_attributes({}, inode_id, *change, ignore_result);
      get_mount(request).session->invalidate_attributes(inode_id);
    }
  }
}

void write_directly(const FuseRequest& request, const Extent& range, Bytes data) {
  PrivateMount& mount = get_mount(request);
  remove_privileges(request, range.stream_id);
  const bool may_be_cached = record_write(request, range).may_cache_pages(range);
  const auto reply = request.make_callback(
      [length = range.length](FuseRequest request, const FileStatus& /*status*/) {
        request.reply_written_length(length);
      });
  if (may_be_cached) {
    mount.page_cache_guard->write_cached_file(request.get_caller(), range, data, reply);
  } else {
    mount.file_system->write_file(request.get_caller(), range.stream_id, range.offset, data, reply);
  }
}

void complete_cached_write(const FuseRequest& request, const Extent& range,
                           const FileResult<FileStatus>& status) {
  PageCacheGuard& guard = *get_mount(request).page_cache_guard;
  if (guard.needs_repair(range, status)) {
    guard.repair_written_pages(range, status,
                               request.make_callback(&FuseRequest::reply_written_length));
  } else {
    request.reply_written_length(range.length);
  }
}

void write_through_pages(const FuseRequest& request, const Extent& range, Bytes data) {
  PrivateMount& mount = get_mount(request);
  const bool is_mapped_append = mount.page_cache_guard->is_mapped_append(range);
  PrivateInode& inode = record_write(request, range);
  inode.record_cached_write(range);
  Caller caller = request.get_caller();
  caller.has_cached_data = caller.is_file_mapped = true;
  const auto complete = std::bind_front(complete_cached_write, request, range);
  if (is_mapped_append) {
    mount.page_cache_guard->append_to_mapped_file(caller, range, data, complete);
  } else {
    inode.has_last_page_write_back = false;
    mount.file_system->write_file(caller, range.stream_id, range.offset, data, complete);
  }
}

void save_mapped_stores(const FuseRequest& request, const Extent& range, Bytes data) {
  PrivateMount& mount = get_mount(request);  // A reply frees the request.
  mount.record_modification(range.stream_id).has_been_read = true;
  mount.file_system->write_file(
      {.is_page_write_back = true}, range.stream_id, range.offset,
      mount.page_cache_guard->correct_write_back(range, data),
      request.make_callback([range](FuseRequest request, const FileStatus& status) {
        get_mount(request).record_write_back_status(status);
        request.reply_written_length(range.length);
      }));
  if (mount.memory_reserve) {
    mount.memory_reserve->record_write_back(range.length);
  }
}

// Readahead keeps an unlinked file open after its last close, and so keeps its space.
bool has_orphan_reads(const PrivateMount& mount, InodeId changed_id) {
  return mount.active_reads.has_orphan_reads(mount.file_system->get_tree(), changed_id);
}

// The answer to the retrieval follows the FUSE_RELEASE that the last reply has queued.
void await_orphan_releases(PrivateMount& mount, InodeId changed_id,
                           const std::function<void()>& handler) {
  mount.active_reads.await_orphan_reads(
      mount.file_system->get_tree(),
      [=, &mount] { mount.session->retrieve_bytes({changed_id, 0, 1}, [=](Bytes) { handler(); }); },
      changed_id);
}

void handle_write(fuse_req_t handle, fuse_ino_t inode_id, const char* data, std::size_t length,
                  off_t offset, fuse_file_info* file_info) {
  const Extent range{inode_id, static_cast<std::uint64_t>(offset), length};
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  const auto write_file =
      (file_info->flags & O_ACCMODE) == O_WRONLY ? write_directly : write_through_pages;
  if (file_info->writepage != 0) {
    save_mapped_stores(request, range, to_bytes({data, length}));
  } else if (has_orphan_reads(mount, inode_id)) {
    await_orphan_releases(mount, inode_id, [=, copy = std::string(data, length)] {
      write_file(request, range, to_bytes(copy));
    });
  } else {
    write_file(request, range, to_bytes({data, length}));
  }
}

void allocate_range(const FuseRequest& request, const Extent& range, AllocateMode mode) {
  PrivateMount& mount = get_mount(request);
  PrivateInode& inode = mount.record_modification(range.stream_id);
  const auto reply = request.make_callback(&FuseRequest::reply_success);
  if (mode == AllocateMode::kExtendSize) {
    inode.record_extension(request.get_thread_id());
  }
  if (mode == AllocateMode::kPunchHole && inode.may_have_shared_mapping()) {
    mount.page_cache_guard->punch_mapped_file(request.get_caller(), range, reply);
  } else {
    mount.file_system->allocate_range(request.get_caller(), range.stream_id, range.offset,
                                      range.length, mode, reply);
  }
}

void handle_fallocate(fuse_req_t handle, fuse_ino_t inode_id, int flags, off_t offset, off_t length,
                      fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  const FileResult<AllocateMode> mode = decode_allocate_mode(flags);
  if (!mode) {
    request.reply_error(mode.error());
    return;
  }
  const Extent range{inode_id, static_cast<std::uint64_t>(offset),
                     static_cast<std::uint64_t>(length)};
  const auto allocate = [=] { allocate_range(request, range, *mode); };
  has_orphan_reads(get_mount(request), inode_id)
      ? await_orphan_releases(get_mount(request), inode_id, allocate)
      : allocate();
}

// Serves close and fsync, before which the kernel has sent the file's mapped stores. A dying
// process closes its files before it releases its locks, and before wait() returns.
void reply_when_saved(const FuseRequest& request, InodeId inode_id) {
  PrivateMount& mount = get_mount(request);
  mount.page_cache_guard->await_killed_writes([=, &mount] {
    mount.file_system->await_tree(
        [=, &mount] { request.reply_error(mount.check_saved_file(inode_id)); });
  });
}

void handle_flush(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  reply_when_saved(FuseRequest(handle), inode_id);
}

// The request's sender holds the inode's lock, so no write is in progress.
void handle_fsync(fuse_req_t handle, fuse_ino_t inode_id, int /*is_data_only*/,
                  fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  PrivateInode& inode = get_mount(request).inodes.get_inode(inode_id);
  inode.may_be_extending = inode.has_last_page_write_back = false;
  reply_when_saved(request, inode_id);
}

}  // namespace

void add_write_handlers(fuse_lowlevel_ops& operations) {
  operations.write = handle_write;
  operations.fallocate = handle_fallocate;
  operations.flush = handle_flush;
  operations.fsync = operations.fsyncdir = handle_fsync;
  operations.retrieve_reply = FuseSession::handle_retrieved_byte;
}

}  // namespace ramvol::private_mount
