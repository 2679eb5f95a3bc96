// Receives the requests of writer/write_handlers.h, and passes each on once the workarounds of this
// directory have seen it. Most of them act only on a mapped file, or after a killed call.
//
// Test: those that the headers of the workarounds name.
// Removable once all of them are.
#include <functional>

#include "mount/common_handlers.h"
#include "mount/kernel_workarounds/buffer_populator.h"
#include "mount/writer/write_handlers.h"

namespace ramvol {
namespace {

void guard_capability_query(const FuseRequest& request, InodeId inode_id) {
  WriterMount& mount = get_writer(request);
  const auto reply = [=, &mount] {
    mount.kernel_inodes.get_inode(inode_id).last_page_write_back.record_query(
        request.get_thread_id());
    mount.kernel_inodes.get_inode(inode_id).short_write_count = 0;
    reply_capability_length(request, inode_id);
  };
  const auto load_page = [=, &mount] {
    FirstPageLoader& loader = *mount.first_page_loader;
    loader.prepare_change(inode_id, request.get_thread_id(),
                          [=, &loader] { loader.await_store(inode_id, reply); });
  };
  mount.file_probes->run_between_drops(inode_id, load_page);
}

void handle_guarded_getxattr(fuse_req_t handle, fuse_ino_t inode_id, const char* name,
                             std::size_t capacity) {
  const FuseRequest request(handle);
  if (const int error = check_attribute_name(name); error != 0) {
    request.reply_error(error);
  } else if (capacity == 0 && name == kCapabilityAttributeName) {
    guard_capability_query(request, inode_id);
  } else {
    get_writer(request).capability_query_thread_ids.erase(request.get_thread_id());
    reply_attribute(request, inode_id, name, capacity);
  }
}

void guard_write_back(const FuseRequest& request, const Extent& range, Bytes data) {
  WriterMount& mount = get_writer(request);
  mount.kernel_inodes.get_inode(range.stream_id)
      .written_back_pages.add_range(get_touched_pages(range.offset, range.length));
  if (mount.append_guard) {
    data = mount.append_guard->apply_append(range.stream_id, range.offset, data);
  }
  write_back_file_data(request, range, data);
}

void guard_write(const FuseRequest& request, const Extent& range, Bytes data,
                 const fuse_file_info& file_info) {
  WriterMount& mount = get_writer(request);
  if (!mount.killed_writes->needs_repair(range.stream_id)) {
    mount.kernel_inodes.get_inode(range.stream_id).written_back_pages = {};
  }
  if (!mount.refuses_reads) {
    populate_write_buffer(request, range);
  }
  if (mount.refuses_reads || !mount.append_guard ||
      !mount.append_guard->record_write(range, request.get_thread_id())) {
    write_file_data(request, range, data, file_info.flags);
    return;
  }
  const Caller caller = begin_write(request, range, file_info.flags);
  mount.append_guard->write_file(caller, range, data,
                                 std::bind_front(complete_write, request, caller, range));
}

// A page that is read during a direct write lacks its bytes, and a store to that page would write
// the old ones back. If none are accepted, the kernel repeats the call through its pages, of which
// it has just dropped the first.
void redirect_write_to_pages(const FuseRequest& request, const Extent& range) {
  get_writer(request).first_page_loader->prepare_write(
      range, request.get_thread_id(), [request] { request.reply_written_length(0); });
}

void handle_guarded_write(fuse_req_t handle, fuse_ino_t inode_id, const char* data,
                          std::size_t length, off_t offset, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const Extent range{inode_id, static_cast<std::uint64_t>(offset), length};
  if (file_info->lock_owner != 0) {  // Only a direct write has a lock owner.
    redirect_write_to_pages(request, range);
    return;
  }
  const Bytes bytes = to_bytes({data, length});
  WriterMount& mount = get_writer(request);
  mount.first_page_loader->cancel_store(range);
  if (PageReconciler* reconciler = mount.killed_writes->find_reconciler(inode_id)) {
    reconciler->record_write(range.offset, bytes);
  }
  file_info->writepage != 0 ? guard_write_back(request, range, bytes)
                            : guard_write(request, range, bytes, *file_info);
}

void handle_guarded_fsync(fuse_req_t handle, fuse_ino_t inode_id, int /*is_data_only*/,
                          fuse_file_info* file_info) {
  const FuseRequest request(handle);
  if (file_info->fh == kSyncfsFileHandle) {
    synchronize_file_system(request);
  } else {
    get_writer(request).killed_writes->repair_locked_file(
        inode_id, [=] { synchronize_file(request, inode_id); });
  }
}

void handle_guarded_flush(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  mount.kernel_inodes.get_inode(inode_id).end_extension(request.get_thread_id());
  mount.killed_writes->repair_all_files(inode_id, [=] { flush_file(request, inode_id); });
}

}  // namespace

void add_guarded_write_handlers(fuse_lowlevel_ops& operations) {
  operations.getxattr = handle_guarded_getxattr;
  operations.write = handle_guarded_write;
  operations.fsync = operations.fsyncdir = handle_guarded_fsync;
  operations.flush = handle_guarded_flush;
  operations.retrieve_reply = FuseSession::handle_retrieved_byte;
}

}  // namespace ramvol
