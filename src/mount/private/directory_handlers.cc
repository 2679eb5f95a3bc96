// The FUSE requests that change or open a directory in a private mount.
#include <absl/hash/hash.h>
#include <fcntl.h>

#include <cerrno>
#include <utility>

#include "mount/private/private_mount.h"
#include "mount/writable/change_handlers.h"

namespace ramvol::private_mount {
namespace {

// The `fh` of the open directory that may use the kernel's cache of its listing.
constexpr std::uint64_t kCachedListingHandle = 1;

void handle_forget(fuse_req_t handle, fuse_ino_t inode_id, std::uint64_t count) {
  get_mount(FuseRequest(handle)).inodes.remove_references(inode_id, count);
  fuse_reply_none(handle);
}

void reply_created_file(const FuseRequest& request, const FileStatus& status, int open_flags) {
  PrivateMount& mount = get_mount(request);
  mount.inodes.add_reference(status.inode_id);
  mount.inodes.get_inode(status.inode_id).attribute_validity.record_creation();
  const fuse_file_info file_info = add_open_file(mount, status.inode_id, open_flags | O_CREAT);
  const fuse_entry_param entry = request.make_entry(status, AttributeValidity::kCreationTimeout);
  fuse_reply_create(request.get_handle(), &entry, &file_info);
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

void reply_to_link(FuseRequest request, const FileStatus& status) {
  PrivateMount& mount = get_mount(request);
  mount.inodes.add_reference(status.inode_id);
  const fuse_entry_param entry = request.make_entry(
      status, mount.select_changed_attribute_timeout(status, request.get_thread_id()));
  fuse_reply_entry(request.get_handle(), &entry);
}

void handle_link(fuse_req_t handle, fuse_ino_t inode_id, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  request.get_file_system().link_inode(request.get_caller(), inode_id, {parent_id, name},
                                       request.make_callback(reply_to_link));
}

// Must precede the removal of `entry`, which need not exist.
void record_removal(PrivateMount& mount, const EntryName& entry) {
  const FileResult<const Inode*> inode = look_up_inode(mount.file_system->get_tree(), entry);
  if (inode && (*inode)->is_regular_file() && (*inode)->get_status().link_count > 1) {
    mount.inodes.get_inode((*inode)->get_id())
        .attribute_validity.record_unlink(mount.loop.get_time());
  }
}

void reply_to_removal(FuseRequest request, const FileStatus& /*status*/) {
  get_mount(request).active_reads.await_orphan_reads(request.get_file_system().get_tree(),
                                                     [request] { request.reply_error(0); });
}

template <bool kIsDirectory>
void handle_remove(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  const EntryName entry{parent_id, name};
  record_removal(get_mount(request), entry);
  request.get_file_system().remove_entry(request.get_caller(), entry, kIsDirectory,
                                         request.make_callback(reply_to_removal));
}

void handle_rename(fuse_req_t handle, fuse_ino_t source_parent_id, const char* source_name,
                   fuse_ino_t target_parent_id, const char* target_name, unsigned int flags) {
  const FuseRequest request(handle);
  const EntryName target{target_parent_id, target_name};
  record_removal(get_mount(request), target);
  rename_entry(request, {source_parent_id, source_name}, target, flags,
               request.make_callback(reply_to_removal));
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
  mount.inodes.add_open_file(inode_id, O_RDONLY);
  PrivateInode& inode = mount.inodes.get_inode(inode_id);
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
  const FuseRequest request(handle);
  PrivateInodes& inodes = get_mount(request).inodes;
  inodes.get_inode(inode_id).has_cached_listing_reader &= file_info->fh != kCachedListingHandle;
  inodes.remove_open_file(inode_id, O_RDONLY);
  request.reply_error(0);
}

}  // namespace

void add_directory_handlers(fuse_lowlevel_ops& operations) {
  operations.forget = handle_forget;
  operations.create = handle_create;
  operations.link = handle_link;
  operations.unlink = handle_remove<false>;
  operations.rmdir = handle_remove<true>;
  operations.rename = handle_rename;
  operations.opendir = handle_opendir;
  operations.releasedir = handle_releasedir;
}

}  // namespace ramvol::private_mount
