#include "mount/writer/page_eviction.h"

#include <cerrno>
#include <thread>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr Duration kEvictionRetryInterval = 5ms;
// A probe breaks a write lease that is newer than its copy of the lock table. A copy that took
// longer than this to read is used for as long as it took.
constexpr Duration kMaxLockTableAge = 10ms;

// Writes the files back by dropping their pages. That needs the inode's lock, or it could drop a
// page that a write() has filled and not sent yet. A file that has been closed has no dirty page.
void invalidate_files(WriterMount& mount, const std::shared_ptr<std::vector<InodeId>>& inode_ids,
                      const HelperThread::Completion& completion) {
  while (!inode_ids->empty() && !mount.kernel_inodes.get_inode(inode_ids->back()).is_mapped()) {
    inode_ids->pop_back();
  }
  if (inode_ids->empty()) {
    completion(0);
    return;
  }
  const InodeId inode_id = inode_ids->back();
  inode_ids->pop_back();
  const std::uint32_t count =
      ++mount.kernel_inodes.get_inode(inode_id).requested_invalidation_count;
  mount.file_probes->lock_inode(inode_id, [=, &mount](int /*error*/) {
    const KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
    inode.is_mapped() && inode.completed_invalidation_count < count
        ? completion(EIO)
        : invalidate_files(mount, inode_ids, completion);
  });
}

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
  if (mount.kernel_inodes.get_mapped_inode_count() == 0 || block_mount == nullptr) {
    completion(0);
    return;
  }
  // A probe would wait for the caller's lock of the superblock. No file can be mapped while its
  // open waits for the handle.
  if (block_mount->get_detached_root() < 0 && !mount.probes->has_shared_handle()) {
    completion(mount.probes->is_handle_awaited() ? 0 : ENOTCONN);
    return;
  }
  std::vector<InodeId> inode_ids = mount.kernel_inodes.list_inode_ids();
  std::erase_if(inode_ids,
                [&](InodeId id) { return !mount.kernel_inodes.get_inode(id).is_mapped(); });
  const auto skipped_ids = std::make_shared<std::vector<InodeId>>();
  mount.file_probes->submit_task(
      [inode_ids, skipped_ids](InodeProbe& probe) {
        std::optional<WriteLeases> leases;
        std::chrono::steady_clock::time_point expiry_time;
        for (const InodeId inode_id : inode_ids) {
          if (const auto start_time = std::chrono::steady_clock::now(); start_time >= expiry_time) {
            leases.emplace();
            const auto end_time = std::chrono::steady_clock::now();
            expiry_time = end_time + std::max<Duration>(kMaxLockTableAge, end_time - start_time);
          }
          if (probe.write_back_unleased_file(inode_id, *leases) != 0) {
            skipped_ids->push_back(inode_id);
          }
        }
        return 0;
      },
      [=, &mount](int error) {
        error == 0 ? invalidate_files(mount, skipped_ids, completion) : completion(error);
      });
}

void invalidate_locked_file(WriterMount& mount, InodeId inode_id,
                            const std::function<void()>& handler) {
  KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  if (inode.completed_invalidation_count == inode.requested_invalidation_count) {
    handler();
    return;
  }
  mount.refused_writes->drop_range(
      {inode_id, 0, kMaxFileBytes},
      [=, &mount, count = inode.requested_invalidation_count](int error) {
        if (error == 0) {
          mount.kernel_inodes.get_inode(inode_id).completed_invalidation_count = count;
        }
        handler();
      });
}

}  // namespace ramvol
