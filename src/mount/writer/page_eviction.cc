#include "mount/writer/page_eviction.h"

#include <cerrno>
#include <thread>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr Duration kEvictionRetryInterval = 5ms;
// A probe breaks a write lease that is newer than its copy of the lock table.
constexpr Duration kMaxLockTableAge = 10ms;

}  // namespace

void evict_open_files(WriterMount& mount) {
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
      [inode_ids](InodeProbe& probe) mutable {
        const auto expire_file = [&](InodeId id) { return probe.expire_writer_file(id) != EAGAIN; };
        for (std::erase_if(inode_ids, expire_file); !inode_ids.empty();
             std::erase_if(inode_ids, expire_file)) {
          std::this_thread::sleep_for(kEvictionRetryInterval);
        }
        return 0;
      },
      [](int /*error*/) {});
}

Result<void> write_back_pages(EventLoop& loop, WriterMount& mount) {
  std::optional<int> error;
  mount.probes->submit_task(&InodeProbe::write_back_pages, [&](int result) { error = result; });
  while (!error) {
    loop.run_once();
  }
  errno = *error;
  return *error == 0 ? Result<void>() : make_system_error("syncfs of the mount");
}

void write_back_mapped_files(WriterMount& mount, const HelperThread::Completion& completion) {
  const BlockMount* block_mount = mount.session->get_block_mount();
  if (mount.kernel_inodes.get_mapped_inode_count() == 0 || block_mount == nullptr ||
      block_mount->get_detached_root() < 0) {
    completion(0);
    return;
  }
  std::vector<InodeId> inode_ids = mount.kernel_inodes.list_inode_ids();
  std::erase_if(inode_ids,
                [&](InodeId id) { return !mount.kernel_inodes.get_inode(id).is_mapped(); });
  mount.file_probes->submit_task(
      [inode_ids](InodeProbe& probe) {
        std::string lock_table;
        std::chrono::steady_clock::time_point expiry_time;
        // A file can be closed and deleted by now. A failed write-back fails the mount.
        for (const InodeId inode_id : inode_ids) {
          if (std::chrono::steady_clock::now() >= expiry_time) {
            lock_table = read_lock_table();
            expiry_time = std::chrono::steady_clock::now() + kMaxLockTableAge;
          }
          probe.write_back_unleased_file(inode_id, lock_table);
        }
        return 0;
      },
      completion);
}

}  // namespace ramvol
