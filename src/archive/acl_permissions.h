// A volume stores no POSIX ACL, so an import reduces each one to permission bits.
#pragma once

#include "fs/import/volume_builder.h"

struct archive_entry;

namespace ramvol {

// Clears each permission of the group and of others that the access ACL denies to somebody who
// would get it. The ACL is that of `member`, or an extended attribute of `inode`.
Result<void> restrict_mode_to_acl(archive_entry* member, ImportedInode& inode);

}  // namespace ramvol
