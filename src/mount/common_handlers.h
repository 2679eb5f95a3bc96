// The handlers of FUSE requests that every kind of mount answers from its FileSystem alone.
#pragma once

#include <string>
#include <string_view>

#include "mount/fuse_request.h"

namespace ramvol {

inline constexpr std::string_view kCapabilityAttributeName = "security.capability";

// Returns the handlers of lookups, listings, links, seeks and extended attributes. Those of changes
// answer EROFS, which a read-only mount needs after `mount -o remount,rw`.
fuse_lowlevel_ops make_read_only_operations();

// For the operation `init`. Requests `extra_capabilities` and those that every mount needs.
void configure_connection(fuse_conn_info& connection, unsigned int extra_capabilities,
                          unsigned int max_background_count);

void handle_stored_lseek(fuse_req_t handle, fuse_ino_t inode_id, off_t offset, int whence,
                         fuse_file_info* file_info);

// Returns 0 if a volume can store the extended attribute `name`, or else an errno value.
int check_attribute_name(std::string_view name);
// Answers FUSE_GETXATTR. A `capacity` of 0 asks for the length of the value.
void reply_attribute(const FuseRequest& request, InodeId inode_id, const std::string& name,
                     std::size_t capacity);

}  // namespace ramvol
