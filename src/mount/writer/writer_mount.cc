#include "mount/writer/writer_mount.h"

#include <fcntl.h>

#include <utility>

#include "base/error.h"
#include "mount/writable/change_handlers.h"
#include "mount/writer/page_eviction.h"
#include "mount/writer/writer_pages.h"

namespace ramvol {

Result<std::unique_ptr<MountBackend>> WriterMount::create(const MountContext& context) {
  Result<FileClock> clock = FileClock::create();
  RAMVOL_RETURN_IF_ERROR(clock);
  std::unique_ptr<WriterMount> mount(new WriterMount(context, std::move(*clock)));
  RAMVOL_RETURN_IF_ERROR(mount->load_metadata());
  return mount;
}

// A name needs no deadline: the kernel uses it only with valid attributes of its directory.
WriterMount::WriterMount(const MountContext& context, FileClock clock)
    : WritableMount(context, {.entry_timeout = kUnlimitedCacheTimeout}, std::move(clock)) {}

WriterMount::~WriterMount() {
  unmount_guard_.reset();
  file_system.reset();
  first_page_loader.reset();
  append_guard.reset();
  file_extender.reset();
  refused_writes.reset();
  probes.reset();
  device_clone_.reset();
  unwatch_requests();
  session.reset();
}

Result<void> WriterMount::start() {
  fuse_lowlevel_ops operations = make_writable_operations();
  add_entry_handlers(operations);
  add_attribute_handlers(operations);
  add_file_handlers(operations);
  add_guarded_file_handlers(operations);
  add_guarded_write_handlers(operations);
  replace_operations(operations);
  add_probe_handlers(operations, *this);
  const bool defers_changes = options.mode >= WriterMode::kWriteBack && !options.is_private;
  RAMVOL_RETURN_IF_ERROR(
      mount_directory(operations, {.needs_syncfs = !options.is_private && !options.may_publish,
                                   .request_timeout = get_request_timeout()}));
  if ((defers_changes || queues_write_backs_) && options.may_be_unmounted && !options.is_private) {
    unmount_guard_.emplace(options.directory, session->get_mount_point().get_device());
    session->set_reply_observer([this] { update_unmount_guard(); });
    if (BlockMount* block_mount = session->get_block_mount()) {
      block_mount->set_detach_observer([this] { unmount_guard_.reset(); });
    }
  }
  Result<std::unique_ptr<MountAccess>> access =
      MountAccess::create(loop, *options.table_events, session->get_descriptor(),
                          session->get_block_mount(), options.directory);
  RAMVOL_RETURN_IF_ERROR(access);
  probes = std::make_unique<ProbePool>(loop, affinity, std::move(*access));
  RAMVOL_RETURN_IF_ERROR(watch_requests());
  return create_components();
}

// The threads start now, because the job may later reach the limit on processes that they share.
Result<void> WriterMount::create_components() {
  Result<DeviceClone> clone = DeviceClone::create(session->get_descriptor());
  RAMVOL_RETURN_IF_ERROR(clone);
  device_clone_ = std::move(*clone);
  std::vector<std::unique_ptr<NotifierThread>> threads(may_zero_beyond_size() ? 4 : 3);
  FileResult<void> result = probes->reserve_threads(FileProbes::kReservedThreadCount);
  for (std::unique_ptr<NotifierThread>& thread : threads) {
    result = result.and_then([&] {
      return NotifierThread::start(loop, device_clone_->get_descriptor())
          .map([&](std::unique_ptr<NotifierThread>&& started) { thread = std::move(started); });
    });
  }
  if (!result) {
    errno = result.error();
    return make_system_error("start the helper threads of directory=" + options.directory);
  }
  if (options.mode == WriterMode::kStrict) {
    path_calls = std::make_unique<PathCallTracker>(loop, affinity, options.directory,
                                                   session->get_mount_point().get_device());
  }
  file_probes = std::make_unique<FileProbes>(loop, *probes);
  first_page_loader = std::make_unique<FirstPageLoader>(*this, std::move(threads[2]));
  hole_puncher = std::make_unique<HolePuncher>(*this);
  file_extender = std::make_unique<FileExtender>(loop, *this, std::move(threads[0]));
  size_limiter = std::make_unique<SizeLimiter>(kernel_inodes, *file_probes);
  refused_writes =
      std::make_unique<RefusedWrites>(loop, *session, *file_probes, std::move(threads[1]));
  killed_writes = std::make_unique<KilledWrites>(loop, *this);
  dirty_page_guard = std::make_unique<DirtyPageGuard>(loop, *file_probes);
  if (may_zero_beyond_size()) {
    append_guard = std::make_unique<AppendGuard>(loop, *session, *file_system, kernel_inodes,
                                                 *file_probes, std::move(threads[3]));
  }
  write_back_barrier = std::make_unique<WriteBackBarrier>(*session, kernel_inodes, *file_probes);
  if (options.is_private) {  // Nobody sees the order of its changes.
    return {};
  }
  // The kernels with a BlockMount wait for write-backs in munmap(). There, a held request could
  // keep syncfs from releasing the lock of the superblock, which the barrier's probe can need.
  if (session->get_block_mount() == nullptr) {
    session->set_request_filter(*write_back_barrier);
  }
  if (queues_write_backs_) {
    inode_lock_barrier = std::make_unique<InodeLockBarrier>(loop, *this);
    session->set_request_filter(*inode_lock_barrier);
  }
  return {};
}

void WriterMount::prepare_reply(const FileStatus& status, bool is_entry) {
  if (is_entry) {
    kernel_inodes.add_reference(status);
  }
  protect_pages(*this, status);
}

void WriterMount::await_syncfs_probe(int open_flags, const std::function<void()>& reply) {
  session->get_block_mount() != nullptr && (open_flags & O_ACCMODE) == O_RDWR && !refuses_reads
      ? probes->await_shared_handle(reply)
      : reply();
}

void WriterMount::reply_changed_status(const FuseRequest& request, const FileStatus& status) {
  record_applied_status(*this, status, request.get_thread_id());
  request.send_status(status);
}

std::uint64_t WriterMount::count_reported_pages(const FileStatus& status) {
  return kernel_inodes.get_inode(status.inode_id).is_mapped()
             ? std::max(status.page_count, count_pages(status.size))
             : MountBackend::count_reported_pages(status);
}

void WriterMount::record_write_back_status(const FileStatus& status) {
  const bool had_lost_stores = std::exchange(
      kernel_inodes.get_inode(status.inode_id).has_lost_stores, status.is_incomplete());
  if (status.is_incomplete() && !had_lost_stores) {
    report_incomplete_files();
  }
}

bool WriterMount::may_cache_lost_stores(InodeId inode_id) {
  return is_incomplete(inode_id) && kernel_inodes.get_inode(inode_id).has_lost_stores;
}

bool WriterMount::may_defer_changes() {
  update_unmount_guard();
  return !unmount_guard_ || !unmount_guard_->is_mount_unreachable();
}

void WriterMount::update_unmount_guard() {
  if (unmount_guard_) {
    unmount_guard_->set_busy(file_system->has_deferred_changes() ||
                             (kernel_inodes.get_mapped_inode_count() > 0 && queues_write_backs_ &&
                              file_system->check_failure()));
  }
}

Time WriterMount::poll() {
  if (!file_system->check_failure() && std::exchange(needs_eviction_, false)) {
    first_page_loader->stop();
    evict_open_files(*this);
  }
  update_unmount_guard();
  poll_memory_reserve();
  const Time append_time = append_guard ? append_guard->poll() : kNever;
  first_page_loader->poll();
  refused_writes->poll();
  probes->keep_private_directory(kernel_inodes.has_writable_files() && !refuses_reads);
  // The probes' completions and the handlers that they release start changes, so they come first.
  return std::min({append_time, path_calls ? path_calls->poll() : kNever, probes->poll(),
                   killed_writes->poll(), dirty_page_guard->poll(), file_extender->poll(),
                   file_probes->poll(), inode_lock_barrier ? inode_lock_barrier->poll() : kNever,
                   write_back_barrier->poll(), file_system->poll(), session->poll()});
}

Result<void> WriterMount::save_mapped_stores() {
  const std::size_t file_count = kernel_inodes.get_mapped_inode_count();
  // A private volume is not published while a file is open for writing.
  if (file_count == 0 || options.is_private || !file_system->check_failure()) {
    return {};
  }
  const Result<void> result = session->is_unmounted()
                                  ? make_error(ErrorCode::kSystem, "it was unmounted first")
                                  : write_back_pages(loop, *this);
  if (result) {
    return {};
  }
  return make_error(
      ErrorCode::kUnknownOutcome,
      "volume {} may lack the mapped stores to file_count={} files that were open for "
      "reading and writing in directory={}: {}",
      file_system->get_channel().get_info().volume_name, file_count, options.directory,
      result.error().message);
}

Result<void> WriterMount::stop() {
  file_system->stop_copy();
  const Result<void> mapping_result = save_mapped_stores();
  while ((inode_lock_barrier && !inode_lock_barrier->stop()) || !file_extender->stop() ||
         !first_page_loader->stop() || (path_calls && !path_calls->stop())) {
    loop.run_once(1ms);
  }
  refuses_reads = true;
  file_probes->stop();
  write_back_barrier->stop();
  while (append_guard && !append_guard->is_idle()) {
    loop.run_once();
  }
  if (!session->is_unmounted() && std::exchange(needs_eviction_, false)) {
    evict_open_files(*this);
  }
  while (!probes->is_idle()) {
    loop.run_once();
  }
  refused_writes->stop();
  while (!refused_writes->is_idle()) {
    loop.run_once();
  }
  const Result<void> result = drain_all_requests();
  RAMVOL_RETURN_IF_ERROR(result);
  if (kernel_inodes.get_mapped_inode_count() > 0) {  // A released file has no dirty page.
    RAMVOL_RETURN_IF_ERROR(mapping_result);
  }
  return file_system->check_complete_files();
}

}  // namespace ramvol
