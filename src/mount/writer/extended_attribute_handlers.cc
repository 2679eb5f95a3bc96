// The FUSE requests for extended attributes. The kernel has checked their permissions.
// journal/design/extended-attributes.md has its rules.

#include <cerrno>
#include <string_view>

#include "mount/common_handlers.h"
#include "mount/writer/writer_mount.h"

namespace ramvol {
namespace {

// The kernel asks for the length of the capabilities before it writes, truncates or chowns a file.
// That change is fenced itself, so it needs no confirmation, and it ignores any error. getxattr()
// starts with the same request, but after EOPNOTSUPP it sends another, which is then confirmed.
void reply_capability_length(const FuseRequest& request, InodeId inode_id) {
  constexpr std::size_t kMaxThreadCount = 1 << 16;
  WriterMount& mount = get_writer(request);
  const Inode* inode = mount.file_system->get_tree().find_inode(inode_id);
  mount.kernel_inodes.get_inode(inode_id).writers.record_query(request.get_thread_id());
  mount.kernel_inodes.get_inode(inode_id).has_last_page_write_back = false;
  mount.kernel_inodes.get_inode(inode_id).short_write_count = 0;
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

void prepare_change(const FuseRequest& request, InodeId inode_id) {
  WriterMount& mount = get_writer(request);
  mount.first_page_loader->prepare_change(inode_id, request.get_thread_id(), [=, &mount] {
    mount.first_page_loader->await_store(inode_id,
                                         [=] { reply_capability_length(request, inode_id); });
  });
}

void handle_getxattr(fuse_req_t handle, fuse_ino_t inode_id, const char* name,
                     std::size_t capacity) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  if (const int error = check_attribute_name(name); error != 0) {
    request.reply_error(error);
  } else if (capacity == 0 && name == kCapabilityAttributeName) {
    mount.active_reads.await_orphan_reads(
        mount.file_system->get_tree(),
        [=, &mount] {
          mount.file_probes->run_between_drops(inode_id,
                                               [=] { prepare_change(request, inode_id); });
        },
        /*excluded_id=*/inode_id);
  } else {
    mount.capability_query_thread_ids.erase(request.get_thread_id());
    reply_attribute(request, inode_id, name, capacity);
  }
}

}  // namespace

void add_extended_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getxattr = handle_getxattr;
}

}  // namespace ramvol
