// The mount of a write attachment.
//
// The kernel caches names and pages, since every change passes through it. It never caches
// attributes, and asks for them to check a permission, so before it uses any name or page. That
// request checks the attachment. A timeout could not, because it starts when the reply arrives.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>

#include "fuse/kernel_behavior.h"
#include "mount/device_clone.h"
#include "mount/fuse_request.h"
#include "mount/kernel_workarounds/append_guard.h"
#include "mount/kernel_workarounds/dirty_page_guard.h"
#include "mount/kernel_workarounds/file_extender.h"
#include "mount/kernel_workarounds/first_page_loader.h"
#include "mount/kernel_workarounds/inode_lock_barrier.h"
#include "mount/kernel_workarounds/killed_writes.h"
#include "mount/kernel_workarounds/refused_writes.h"
#include "mount/kernel_workarounds/size_limiter.h"
#include "mount/kernel_workarounds/write_back_barrier.h"
#include "mount/path_call_tracker.h"
#include "mount/writable/writable_mount.h"
#include "mount/writer/hole_puncher.h"
#include "mount/writer/kernel_inodes.h"
#include "mount/writer/unmount_guard.h"

namespace ramvol {

class WriterMount : public WritableMount {
 public:
  // Reads the metadata, which runs the loop.
  static Result<std::unique_ptr<MountBackend>> create(const MountContext& context);
  ~WriterMount() override;

  Result<void> start() override;
  Result<void> stop() override;
  Time poll() override;
  [[nodiscard]] bool has_writable_files() const override {
    return kernel_inodes.has_writable_files();
  }
  void prepare_reply(const FileStatus& status, bool is_entry) override;
  [[nodiscard]] std::uint64_t count_reported_pages(const FileStatus& status) override;

  // Calls `reply` once the FUSE_OPEN of a file that now counts as writable may be answered.
  virtual void prepare_writable_open(InodeId /*inode_id*/, int open_flags,
                                     const std::function<void()>& reply) {
    await_syncfs_probe(open_flags, reply);
  }
  // Calls `reply` once a syncfs could write back the stores to a file with `open_flags`, even after
  // a lazy unmount. Waits for no lock of a file or a directory.
  void await_syncfs_probe(int open_flags, const std::function<void()>& reply);
  // Returns whether the kernel may apply the reply to a probe's query that drops no pages.
  [[nodiscard]] virtual bool may_apply_probe_status(InodeId inode_id) {
    return inode_id == kRootInodeId;  // Only a drop may change a file's time in the kernel.
  }
  // Answers a FUSE_SETATTR.
  virtual void reply_changed_status(const FuseRequest& request, const FileStatus& status);
  // Drops all pages of a file that is not mapped. The kernel must hold the inode's lock until
  // `completion`, so that no write() fills a page. Also replaces the kernel's attributes if
  // KernelInode::may_have_old_attributes is set.
  virtual void drop_locked_pages(InodeId inode_id, HelperThread::Completion completion) {
    file_probes->drop_pages(inode_id, std::move(completion));
  }

  // Call it with the status after each write-back. Reports a file that has become incomplete.
  void record_write_back_status(const FileStatus& status);
  // Returns whether the kernel's pages can have stores that the volume lacks for good.
  [[nodiscard]] bool may_cache_lost_stores(InodeId inode_id);

  KernelInodes kernel_inodes;
  AppliedStatuses applied_statuses;
  // Their write under O_SYNC or O_DSYNC is acknowledged, and its FUSE_FSYNC has not arrived yet.
  absl::flat_hash_set<pid_t> synchronous_writer_ids;
  // They got an unconfirmed answer about a file's capabilities, and have changed nothing since.
  absl::flat_hash_set<pid_t> capability_query_thread_ids;
  fuse_lowlevel_ops caller_operations{};  // For the requests of all threads but the probes.
  bool refuses_reads = false;             // The mount ends, so no page may be cached again.

  // start() creates these.
  std::unique_ptr<PathCallTracker> path_calls;  // Only in WriterMode::kStrict.
  std::unique_ptr<ProbePool> probes;
  std::unique_ptr<FileProbes> file_probes;
  std::unique_ptr<FirstPageLoader> first_page_loader;
  std::unique_ptr<HolePuncher> hole_puncher;
  std::unique_ptr<FileExtender> file_extender;
  std::unique_ptr<SizeLimiter> size_limiter;
  std::unique_ptr<RefusedWrites> refused_writes;
  std::unique_ptr<KilledWrites> killed_writes;
  std::unique_ptr<DirtyPageGuard> dirty_page_guard;
  std::unique_ptr<AppendGuard> append_guard;  // Only if the kernel needs it.
  std::unique_ptr<WriteBackBarrier> write_back_barrier;
  std::unique_ptr<InodeLockBarrier> inode_lock_barrier;  // Only if the kernel needs it.

 protected:
  WriterMount(const MountContext& context, FileClock clock);

 private:
  // Receives the handlers for all threads but the probes.
  virtual void replace_operations(fuse_lowlevel_ops& /*operations*/) {}
  Result<void> create_components();
  [[nodiscard]] InodeUse get_inode_use(InodeId inode_id) const override {
    return kernel_inodes.get_use(inode_id);
  }
  [[nodiscard]] bool may_have_dirty_pages() const override {
    return kernel_inodes.get_mapped_inode_count() > 0;
  }
  [[nodiscard]] bool may_defer_changes() override;
  void update_unmount_guard();
  // Makes the kernel queue its dirty pages.
  Result<void> save_mapped_stores();

  // FUSE_RELEASE follows the queued write-backs of its file.
  const bool queues_write_backs_ = may_queue_write_backs();
  std::optional<UnmountGuard> unmount_guard_;
  std::optional<DeviceClone> device_clone_;  // For each NotifierThread.
  // No other writer can follow that of a private volume, so its pages never become old.
  bool needs_eviction_ = !options.is_private;
};

inline WriterMount& get_writer(const FuseRequest& request) {
  return static_cast<WriterMount&>(request.get_backend());
}

// For FUSE_OPEN, FUSE_OPENDIR and FUSE_CREATE.
fuse_file_info make_open_reply(const FuseRequest& request, int open_flags);
void reply_open_file(const FuseRequest& request, int open_flags);

// Each sets the handlers that one source file defines. The last wraps some of the others.
void add_entry_handlers(fuse_lowlevel_ops& operations);
void add_attribute_handlers(fuse_lowlevel_ops& operations);
void add_file_handlers(fuse_lowlevel_ops& operations);
void add_guarded_file_handlers(fuse_lowlevel_ops& operations);
void add_guarded_write_handlers(fuse_lowlevel_ops& operations);
void add_probe_handlers(fuse_lowlevel_ops& operations, WriterMount& mount);

}  // namespace ramvol
