// The FUSE requests that change the names of a writer.
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

#include "mount/writable/change_handlers.h"
#include "mount/writer/writer_mount.h"
#include "mount/writer/writer_pages.h"

namespace ramvol {
namespace {

void handle_forget(fuse_req_t handle, fuse_ino_t inode_id, std::uint64_t count) {
  WriterMount& mount = get_writer(FuseRequest(handle));
  mount.kernel_inodes.remove_references(inode_id, count);
  mount.file_system->record_use_change(inode_id);
  fuse_reply_none(handle);
}

void reply_created_file(const FuseRequest& request, const FileStatus& status, int open_flags) {
  WriterMount& mount = get_writer(request);
  mount.kernel_inodes.add_reference(status);
  mount.kernel_inodes.add_open_file(status.inode_id, open_flags,
                                    mount.session->get_withdrawal_count());
  mount.kernel_inodes.get_inode(status.inode_id).creating_thread_id = request.get_thread_id();
  const fuse_entry_param entry = request.make_entry(status);
  const fuse_file_info file_info = make_open_reply(request, open_flags | O_CREAT);
  mount.await_syncfs_probe(open_flags,
                           [=] { fuse_reply_create(request.get_handle(), &entry, &file_info); });
}

void handle_create(fuse_req_t handle, fuse_ino_t parent_id, const char* name, mode_t mode,
                   fuse_file_info* file_info) {
  const FuseRequest request(handle);
  create_file(
      request, {parent_id, name}, mode,
      request.make_callback([flags = file_info->flags](FuseRequest request, const auto& status) {
        reply_created_file(request, status, flags);
      }));
}

// The kernel never discards these attributes, and would drop the file's pages for another time.
void reply_to_link(FuseRequest request, FileStatus status) {
  protect_pages(get_writer(request), status);
  status.modification_time =
      get_writer(request).kernel_inodes.get_inode(status.inode_id).modification_time;
  request.reply_entry(status);
}

void handle_link(fuse_req_t handle, fuse_ino_t inode_id, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  request.get_file_system().link_inode(request.get_caller(), inode_id, {parent_id, name},
                                       request.make_callback(reply_to_link));
}

// The kernel decrements its link count after the reply. If it had accepted the new count by then,
// it would reach 0 too early, and refuse link().
void protect_link_count(const FuseRequest& request, const EntryName& entry) {
  const FileResult<const Inode*> inode = look_up_inode(request.get_file_system().get_tree(), entry);
  if (inode && !(*inode)->directory && (*inode)->get_status().link_count > 1) {
    get_writer(request).kernel_inodes.get_inode((*inode)->get_id()).mark_modified();
  }
}

template <bool kIsDirectory>
void handle_remove(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  protect_link_count(request, {parent_id, name});
  request.get_file_system().remove_entry(request.get_caller(), {parent_id, name}, kIsDirectory,
                                         request.make_callback(&FuseRequest::reply_success));
}

void handle_rename(fuse_req_t handle, fuse_ino_t source_parent_id, const char* source_name,
                   fuse_ino_t target_parent_id, const char* target_name, unsigned int flags) {
  const FuseRequest request(handle);
  protect_link_count(request, {target_parent_id, target_name});
  rename_entry(request, {source_parent_id, source_name}, {target_parent_id, target_name}, flags,
               request.make_callback(&FuseRequest::reply_success));
}

}  // namespace

void add_entry_handlers(fuse_lowlevel_ops& operations) {
  operations.forget = handle_forget;
  operations.create = handle_create;
  operations.link = handle_link;
  operations.unlink = handle_remove<false>;
  operations.rmdir = handle_remove<true>;
  operations.rename = handle_rename;
}

}  // namespace ramvol
