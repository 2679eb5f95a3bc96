#include "archive/acl_permissions.h"

#include <archive.h>
#include <archive_entry.h>
#include <endian.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <cstring>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr unsigned kNoAclEntry = ~0U;

// What all entries of each kind grant.
struct AclPermissions {
  unsigned named_users = kNoAclEntry;
  unsigned owning_group = kNoAclEntry;
  unsigned named_groups = kNoAclEntry;
  unsigned mask = kNoAclEntry;
};

struct AclTag {
  int kernel_tag;
  int libarchive_tag;
  unsigned AclPermissions::* field;
};

constexpr std::array kAclTags = {
    AclTag{ACL_USER, ARCHIVE_ENTRY_ACL_USER, &AclPermissions::named_users},
    AclTag{ACL_GROUP_OBJ, ARCHIVE_ENTRY_ACL_GROUP_OBJ, &AclPermissions::owning_group},
    AclTag{ACL_GROUP, ARCHIVE_ENTRY_ACL_GROUP, &AclPermissions::named_groups},
    AclTag{ACL_MASK, ARCHIVE_ENTRY_ACL_MASK, &AclPermissions::mask}};

void read_text_acl(archive_entry* member, AclPermissions& acl) {
  archive_entry_acl_reset(member, ARCHIVE_ENTRY_ACL_TYPE_ACCESS);
  int type = 0;
  int permissions = 0;
  int tag = 0;
  int id = 0;
  const char* name = nullptr;
  while (archive_entry_acl_next(member, ARCHIVE_ENTRY_ACL_TYPE_ACCESS, &type, &permissions, &tag,
                                &id, &name) == ARCHIVE_OK) {
    if (const auto* match = std::ranges::find(kAclTags, tag, &AclTag::libarchive_tag);
        match != kAclTags.end()) {
      acl.*match->field &= permissions;
    }
  }
}

Result<void> read_binary_acl(std::string_view value, AclPermissions& acl) {
  posix_acl_xattr_entry entry{};
  if (value.size() % sizeof(entry) != sizeof(posix_acl_xattr_header)) {
    return make_error(ErrorCode::kInvalidArgument, "its ACL of {} bytes is invalid", value.size());
  }
  for (value.remove_prefix(sizeof(posix_acl_xattr_header)); !value.empty();
       value.remove_prefix(sizeof(entry))) {
    std::memcpy(&entry, value.data(), sizeof(entry));
    if (const auto* match = std::ranges::find(kAclTags, le16toh(entry.e_tag), &AclTag::kernel_tag);
        match != kAclTags.end()) {
      acl.*match->field &= le16toh(entry.e_perm);
    }
  }
  return {};
}

}  // namespace

// Without the ACL, a named user gets the permissions of the group or of others, and a member of a
// named group those of others.
Result<void> restrict_mode_to_acl(archive_entry* member, ImportedInode& inode) {
  AclPermissions acl;
  read_text_acl(member, acl);
  if (const auto attribute = inode.extended_attributes.find("system.posix_acl_access");
      attribute != inode.extended_attributes.end()) {
    RAMVOL_RETURN_IF_ERROR(read_binary_acl(attribute->second, acl));
  }
  const unsigned group = acl.owning_group & acl.named_users & acl.mask;
  const unsigned named = acl.named_groups & acl.named_users;
  const unsigned others = named == kNoAclEntry ? S_IRWXO : named & acl.mask & S_IRWXO;
  inode.attributes.mode &= ~unsigned{S_IRWXG | S_IRWXO} | (group << 3U) | others;
  return {};
}

}  // namespace ramvol
