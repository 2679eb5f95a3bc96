#include "mount/page_eviction.h"

#include <cerrno>

#include "base/error.h"

namespace ramvol {

// Only a failed writer may have a wrong size in the kernel, since an append would use it.
void evict_open_files(MountState& mount) {
  std::vector<InodeId> inode_ids = mount.kernel_inodes.list_inode_ids();
  std::erase_if(inode_ids, [&](InodeId inode_id) {
    const FileResult<FileStatus> status = mount.file_system->get_known_status(inode_id);
    return mount.kernel_inodes.get_use(inode_id) != InodeUse::kOpen || !status ||
           !S_ISREG(status->mode);
  });
  if (inode_ids.empty()) {
    return;
  }
  mount.probes->submit_task(
      [inode_ids, has_failed = !mount.file_system->check_failure()](InodeProbe& probe) {
        for (const InodeId inode_id : inode_ids) {
          has_failed ? probe.expire_file(inode_id) : probe.drop_pages(inode_id);
        }
        return 0;
      },
      [](int /*error*/) {});
}

Result<void> write_back_pages(EventLoop& loop, MountState& mount) {
  std::optional<int> error;
  mount.probes->submit_task(&InodeProbe::write_back_pages, [&](int result) { error = result; });
  while (!error) {
    loop.run_once();
  }
  errno = *error;
  return *error == 0 ? Result<void>() : make_system_error("syncfs of the mount");
}

}  // namespace ramvol
