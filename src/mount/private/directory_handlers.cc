// The FUSE requests that change a directory or an extended attribute, or open a directory, in a
// private mount.
#include <absl/hash/hash.h>
#include <fcntl.h>

#include <utility>

#include "mount/private/private_mount.h"
#include "mount/writable/change_handlers.h"

namespace ramvol::private_mount {
namespace {

// The `fh` of the open directory that may use the kernel's cache of its listing.
constexpr std::uint64_t kCachedListingHandle = 1;

void handle_forget(fuse_req_t handle, fuse_ino_t inode_id, std::uint64_t count) {
  PrivateMount& mount = get_mount(FuseRequest(handle));
  mount.writer_operations.forget(handle, inode_id, count);
  mount.erase_unused_inode(inode_id);
}

void reply_created_file(const FuseRequest& request, const FileStatus& status, int open_flags) {
  PrivateMount& mount = get_mount(request);
  mount.kernel_inodes.add_reference(status);
  mount.kernel_inodes.add_open_file(status.inode_id, open_flags,
                                    mount.session->get_withdrawal_count());
  CachedInode& inode = mount.get_cached_inode(status.inode_id);
  inode.file_validity.record_applied_reply();
  inode.may_be_preloaded = false;
  const fuse_file_info file_info = make_open_reply(request, open_flags | O_CREAT);
  const fuse_entry_param entry = request.make_entry(status, /*attribute_timeout=*/{});
  fuse_reply_create(request.get_handle(), &entry, &file_info);
}

// Passes a request on to the writer. It changes the times of `inode_id`, and of no other inode that
// the kernel has.
template <auto kOperation, typename... Arguments>
void handle_change(fuse_req_t handle, fuse_ino_t inode_id, Arguments... arguments) {
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  mount.perform_change(request.get_thread_id(), {inode_id}, [&] {
    (mount.writer_operations.*kOperation)(handle, inode_id, arguments...);
  });
}

void handle_create(fuse_req_t handle, fuse_ino_t parent_id, const char* name, mode_t mode,
                   fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const auto reply = [flags = file_info->flags](FuseRequest request, const FileStatus& status) {
    reply_created_file(request, status, flags);
  };
  get_mount(request).perform_change(request.get_thread_id(), {parent_id}, [&] {
    create_file(request, {parent_id, name}, mode, request.make_callback(reply));
  });
}

void handle_symlink(fuse_req_t handle, const char* target, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  mount.perform_change(request.get_thread_id(), {parent_id},
                       [&] { mount.writer_operations.symlink(handle, target, parent_id, name); });
}

void reply_to_link(FuseRequest request, const FileStatus& status) {
  PrivateMount& mount = get_mount(request);
  mount.kernel_inodes.add_reference(status);
  mount.get_cached_inode(status.inode_id).file_validity.record_applied_reply();
  const fuse_entry_param entry = request.make_entry(status, /*attribute_timeout=*/{});
  fuse_reply_entry(request.get_handle(), &entry);
}

void handle_link(fuse_req_t handle, fuse_ino_t inode_id, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  get_mount(request).perform_change(request.get_thread_id(), {parent_id}, [&] {
    request.get_file_system().link_inode(request.get_caller(), inode_id, {parent_id, name},
                                         request.make_callback(reply_to_link));
  });
}

// Returns 0 if `entry` does not exist.
InodeId find_inode_id(const PrivateMount& mount, const EntryName& entry) {
  return look_up_inode(mount.file_system->get_tree(), entry).map(&Inode::get_id).value_or(0);
}

// Must precede the removal of a name of the inode, which can be 0.
void record_removal(PrivateMount& mount, InodeId inode_id) {
  const Inode* inode = mount.file_system->get_tree().find_inode(inode_id);
  if (inode != nullptr && !inode->directory && inode->get_status().link_count > 1 &&
      mount.get_cached_inode(inode_id).file_validity.record_unlink()) {
    mount.session->invalidate_attributes(inode_id);
  }
}

template <auto kOperation>
void handle_remove(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  const InodeId inode_id = find_inode_id(mount, {parent_id, name});
  record_removal(mount, inode_id);
  mount.perform_change(request.get_thread_id(), {parent_id, inode_id},
                       [&] { (mount.writer_operations.*kOperation)(handle, parent_id, name); });
}

void handle_rename(fuse_req_t handle, fuse_ino_t source_parent_id, const char* source_name,
                   fuse_ino_t target_parent_id, const char* target_name, unsigned int flags) {
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  const InodeId source_id = find_inode_id(mount, {source_parent_id, source_name});
  const InodeId target_id = find_inode_id(mount, {target_parent_id, target_name});
  record_removal(mount, target_id);
  mount.perform_change(request.get_thread_id(),
                       {source_parent_id, target_parent_id, source_id, target_id}, [&] {
                         mount.writer_operations.rename(handle, source_parent_id, source_name,
                                                        target_parent_id, target_name, flags);
                       });
}

// The kernel itself notices a change of the entries, but only in a listing that starts at offset 0,
// and not that ".." has changed.
std::uint64_t hash_directory_state(const Inode& inode) {
  const Timestamp& time = inode.attributes.change_time;
  return absl::HashOf(time.seconds, time.nanoseconds, inode.parent_ids,
                      inode.directory->next_cookie, inode.directory->entry_count);
}

// The kernel has one cache for all listings of a directory, and one that rebuilds it can end
// another too early. So only one at a time may use it (journal/bugs/shared-listing-cache.md).
void handle_opendir(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  PrivateMount& mount = get_mount(FuseRequest(handle));
  mount.kernel_inodes.add_open_file(inode_id, O_RDONLY, /*withdrawal_count=*/0);
  CachedInode& inode = mount.get_cached_inode(inode_id);
  const Inode* directory = mount.file_system->get_tree().find_inode(inode_id);
  fuse_file_info reply{};
  reply.keep_cache = 1;
  if (directory != nullptr && !std::exchange(inode.has_cached_listing_reader, true)) {
    const std::uint64_t hash = hash_directory_state(*directory);
    reply.fh = kCachedListingHandle;
    reply.cache_readdir = 1;
    reply.keep_cache = std::exchange(inode.cached_listing_hash, hash) == hash;
  }
  fuse_reply_open(handle, &reply);
}

void handle_releasedir(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  PrivateMount& mount = get_mount(FuseRequest(handle));
  mount.get_cached_inode(inode_id).has_cached_listing_reader &=
      file_info->fh != kCachedListingHandle;
  mount.writer_operations.releasedir(handle, inode_id, file_info);
  mount.erase_unused_inode(inode_id);
}

}  // namespace

void add_directory_handlers(fuse_lowlevel_ops& operations) {
  operations.forget = handle_forget;
  operations.create = handle_create;
  operations.link = handle_link;
  operations.symlink = handle_symlink;
  operations.mknod = handle_change<&fuse_lowlevel_ops::mknod>;
  operations.mkdir = handle_change<&fuse_lowlevel_ops::mkdir>;
  operations.setxattr = handle_change<&fuse_lowlevel_ops::setxattr>;
  operations.removexattr = handle_change<&fuse_lowlevel_ops::removexattr>;
  operations.unlink = handle_remove<&fuse_lowlevel_ops::unlink>;
  operations.rmdir = handle_remove<&fuse_lowlevel_ops::rmdir>;
  operations.rename = handle_rename;
  operations.opendir = handle_opendir;
  operations.releasedir = handle_releasedir;
}

}  // namespace ramvol::private_mount
