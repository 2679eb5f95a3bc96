#include "mount/mount.h"

#include <unistd.h>

#include <utility>

#include "base/check.h"
#include "base/error.h"
#include "mount/writer/page_eviction.h"

namespace ramvol {
namespace {

// Exceeds the kernel's limit of background requests.
constexpr int kMaxRequestsPerDrain = 1 << 17;
// A reply can release a later write-back of the same page, and that one the release of its file.
constexpr int kDrainCount = 3;
// After this, the registration of an ending reader is left to expire.
constexpr Duration kDeregistrationTimeout = 500ms;

KernelCache select_kernel_cache(const FileSystem& file_system) {
  if (!file_system.is_writer()) {
    return file_system.is_sealed() ? KernelCache::kAllForever : KernelCache::kNothing;
  }
  return KernelCache::kEntries;
}

// Before Linux 6.16, munmap() only queues its write-backs. FUSE_RELEASE follows them.
bool queues_write_backs(const MountState& state) {
  static const bool is_kernel_affected = InodeLockBarrier::is_kernel_affected();
  return is_kernel_affected && state.file_system->is_writer();
}

}  // namespace

Mount::Mount(EventLoop& loop, CallerAffinity& affinity, std::shared_ptr<VolumeIo> volume,
             MountOptions options, ErrorHandler error_handler)
    : loop_(loop),
      affinity_(affinity),
      error_handler_(std::move(error_handler)),
      state_{.options = std::move(options), .volume = std::move(volume)} {
  const std::optional<std::size_t> cache_bytes = MemoryReserve::select_cache_bytes();
  prefetch_bytes_ = cache_bytes ? *cache_bytes / 2 : Prefetcher::kDefaultCapacityBytes;
  state_.file_system = std::make_unique<FileSystem>(
      state_.volume,
      FileSystemOptions{
          .get_time = [this] { return loop_.get_time(); },
          .get_wall_time = [this] { return state_.clock->get_time(); },
          .mode = state_.options.mode,
          .cache_bytes =
              cache_bytes ? *cache_bytes - prefetch_bytes_ : FileSystemOptions().cache_bytes,
          .async_buffer_bytes =
              cache_bytes ? 4 * *cache_bytes : FileSystemOptions().async_buffer_bytes,
          .get_inode_use = [this](InodeId id) { return state_.kernel_inodes.get_use(id); },
          .update_inode_uses =
              [this] {
                state_.session->handle_queued_forgets();
                loop_.request_poll();
              },
          .root_uid = state_.options.root_uid,
          .root_gid = state_.options.root_gid,
          .may_publish = state_.options.may_publish,
      });
  if (cache_bytes && state_.file_system->is_writer()) {
    state_.memory_reserve.emplace(*state_.file_system, state_.kernel_inodes, *cache_bytes);
  }
}

Mount::~Mount() { RAMVOL_CHECK(!is_serving_, "directory={}", state_.options.directory); }

bool Mount::is_connected() const { return state_.session && state_.session->is_connected(); }

Result<void> Mount::run_until_complete(const std::function<void(Callback<void>)>& start_operation) {
  std::optional<Result<void>> outcome;
  start_operation([&](Result<void> result) { outcome = std::move(result); });
  loop_.request_poll();
  while (!outcome) {
    loop_.run_once();
  }
  return std::move(*outcome);
}

Result<void> Mount::start() {
  Result<FileClock> clock = FileClock::create();
  RAMVOL_RETURN_IF_ERROR(clock);
  state_.clock = std::move(*clock);
  if (!state_.file_system->is_writer()) {
    Result<std::unique_ptr<PageWatchdog>> watchdog = PageWatchdog::start();
    RAMVOL_RETURN_IF_ERROR(watchdog);
    watchdog_ = std::move(*watchdog);
  }
  RAMVOL_RETURN_IF_ERROR(run_until_complete(
      [this](Callback<void> callback) { state_.file_system->load_metadata(std::move(callback)); }));

  state_.prefetcher = std::make_unique<Prefetcher>(*state_.file_system, prefetch_bytes_);
  state_.cache = select_kernel_cache(*state_.file_system);
  fuse_lowlevel_ops operations{};
  add_entry_handlers(operations);
  add_extended_attribute_handlers(operations);
  add_file_handlers(operations, state_);
  add_write_handlers(operations, state_);
  const bool needs_updater = state_.cache == KernelCache::kNothing;
  if (needs_updater) {
    add_reader_handlers(operations);
  } else {
    watchdog_.reset();
  }
  const bool needs_probes = state_.cache != KernelCache::kAllForever;
  if (needs_probes) {
    add_probe_handlers(operations, state_);
  }
  const bool defers_changes =
      state_.file_system->is_writer() && state_.options.mode >= WriterMode::kWriteBack;
  Result<std::unique_ptr<FuseSession>> session = FuseSession::mount(
      loop_,
      {.directory = state_.options.directory,
       .mount_target = state_.options.mount_target,
       .volume_name = state_.volume->get_info().volume_name,
       .source_suffix = state_.options.source_suffix,
       .request_observer = state_.options.request_observer,
       .is_read_only = !state_.file_system->is_writer(),
       .needs_syncfs = defers_changes && !state_.options.may_publish,
       .request_timeout = state_.memory_reserve ? MemoryReserve::kRequestTimeout : 0s},
      operations, &state_, affinity_);
  RAMVOL_RETURN_IF_ERROR(session);
  state_.session = std::move(*session);
  if ((defers_changes || queues_write_backs(state_)) && state_.options.may_be_unmounted) {
    unmount_guard_.emplace(state_.options.directory, get_device());
    state_.session->set_reply_observer([this] { update_unmount_guard(); });
    if (BlockMount* block_mount = state_.session->get_block_mount()) {
      block_mount->set_detach_observer([this] { unmount_guard_.reset(); });
    }
  }
  if (needs_probes) {
    Result<std::unique_ptr<MountAccess>> access =
        MountAccess::create(loop_, state_.session->get_descriptor(),
                            state_.session->get_block_mount(), state_.options.directory);
    RAMVOL_RETURN_IF_ERROR(access);
    state_.probes = std::make_unique<ProbePool>(loop_, affinity_, std::move(*access));
  }
  RAMVOL_RETURN_IF_ERROR(
      loop_.watch_descriptor(state_.session->get_descriptor(), [this] { handle_request(); }));
  if (needs_updater) {
    FileResult<std::unique_ptr<HelperThread>> thread = HelperThread::start_notifier(loop_);
    if (!thread) {
      errno = thread.error();
      return make_system_error("start the thread that drops a reader's pages");
    }
    state_.probes->share_descriptor(watchdog_->get_descriptor());
    state_.inode_updater = std::make_unique<InodeUpdater>(
        loop_, *state_.file_system, *state_.prefetcher, *state_.session, *state_.probes, *watchdog_,
        std::move(*thread));
    RAMVOL_RETURN_IF_ERROR(
        loop_.watch_descriptor(watchdog_->get_descriptor(), [this] { handle_watchdog_exit(); }));
    if (const ReadInterceptor* interceptor = state_.inode_updater->get_interceptor()) {
      affinity_.add_companion(interceptor->get_thread_id());
    }
  }
  if (state_.file_system->is_writer()) {
    RAMVOL_RETURN_IF_ERROR(create_writer_components());
  }
  loop_.add_poller(*this);
  is_serving_ = true;
  return {};
}

// The threads start now, because the job may later reach the limit on processes that they share.
Result<void> Mount::create_writer_components() {
  std::vector<std::unique_ptr<HelperThread>> threads(AppendGuard::is_kernel_affected() ? 3 : 2);
  FileResult<void> result = state_.probes->reserve_threads(FileProbes::kReservedThreadCount);
  for (std::unique_ptr<HelperThread>& thread : threads) {
    result = result.and_then([&] {
      return HelperThread::start_notifier(loop_).map(
          [&](std::unique_ptr<HelperThread>&& started) { thread = std::move(started); });
    });
  }
  if (!result) {
    errno = result.error();
    return make_system_error("start the helper threads of directory=" + state_.options.directory);
  }
  state_.file_probes = std::make_unique<FileProbes>(loop_, *state_.probes);
  state_.hole_puncher = std::make_unique<HolePuncher>(state_);
  state_.file_extender = std::make_unique<FileExtender>(loop_, state_, std::move(threads[0]));
  state_.size_limiter = std::make_unique<SizeLimiter>(state_.kernel_inodes, *state_.file_probes);
  state_.refused_writes = std::make_unique<RefusedWrites>(
      loop_, *state_.session, *state_.file_probes, std::move(threads[1]));
  state_.killed_writes = std::make_unique<KilledWrites>(loop_, state_);
  state_.dirty_page_guard = std::make_unique<DirtyPageGuard>(loop_, *state_.file_probes);
  if (AppendGuard::is_kernel_affected()) {
    state_.append_guard = std::make_unique<AppendGuard>(loop_, *state_.session, *state_.file_system,
                                                        state_.kernel_inodes, *state_.file_probes,
                                                        std::move(threads[2]));
  }
  state_.write_back_barrier = std::make_unique<WriteBackBarrier>(
      *state_.session, state_.kernel_inodes, *state_.file_probes);
  // The kernels with a BlockMount wait for write-backs in munmap(). There, a held request could
  // keep syncfs from releasing the lock of the superblock, which the barrier's probe can need.
  if (state_.session->get_block_mount() == nullptr) {
    state_.session->set_request_filter(*state_.write_back_barrier);
  }
  if (InodeLockBarrier::is_kernel_affected()) {
    state_.inode_lock_barrier = std::make_unique<InodeLockBarrier>(loop_, state_);
    state_.session->set_request_filter(*state_.inode_lock_barrier);
  }
  return {};
}

void Mount::handle_request() {
  state_.session->handle_request();
  is_queue_paused_ = state_.memory_reserve && state_.memory_reserve->is_exhausted();
  if (is_unmounted() || is_queue_paused_) {
    loop_.unwatch_descriptor(state_.session->get_descriptor());
  }
}

// Nothing would drop the pages if the mount were killed or paused too.
void Mount::handle_watchdog_exit() {
  loop_.unwatch_descriptor(watchdog_->get_descriptor());
  if (!state_.file_system->is_sealed()) {
    state_.inode_updater->get_page_reader().disable_cache();
    error_handler_(make_error(ErrorCode::kSystem,
                              "the process ramvol-watchdog of directory={} has ended, so its "
                              "mappings raise SIGBUS. Mount it again",
                              state_.options.directory)
                       .value());
  }
}

void Mount::poll_memory_reserve() {
  state_.memory_reserve->refill_reserve(loop_);
  if (is_queue_paused_ && !state_.memory_reserve->is_exhausted()) {
    is_queue_paused_ =
        !loop_.watch_descriptor(state_.session->get_descriptor(), [this] { handle_request(); });
  }
}

void Mount::update_unmount_guard() {
  if (unmount_guard_) {
    unmount_guard_->set_busy(state_.file_system->has_deferred_changes() ||
                             (state_.kernel_inodes.get_mapped_inode_count() > 0 &&
                              queues_write_backs(state_) && state_.file_system->check_failure()));
  }
}

Time Mount::poll() {
  report_errors();
  update_unmount_guard();
  if (state_.memory_reserve) {
    poll_memory_reserve();
  }
  if (state_.append_guard) {
    state_.append_guard->poll();
  }
  if (state_.refused_writes) {
    state_.refused_writes->poll();
    state_.probes->keep_private_directory(state_.kernel_inodes.has_writable_files() &&
                                          !state_.refuses_reads);
  }
  // The probes' completions and the handlers that they release start changes, so they come first.
  return std::min({state_.probes ? state_.probes->poll() : kNever,
                   state_.killed_writes ? state_.killed_writes->poll() : kNever,
                   state_.dirty_page_guard ? state_.dirty_page_guard->poll() : kNever,
                   state_.file_extender ? state_.file_extender->poll() : kNever,
                   state_.file_probes ? state_.file_probes->poll() : kNever,
                   state_.inode_lock_barrier ? state_.inode_lock_barrier->poll() : kNever,
                   state_.write_back_barrier ? state_.write_back_barrier->poll() : kNever,
                   state_.file_system->poll(),
                   state_.inode_updater ? state_.inode_updater->poll() : kNever,
                   state_.session->poll()});
}

void Mount::report_errors() {
  const Result<void> failure = state_.file_system->check_failure();
  const std::optional<Error>& read_error = state_.file_system->get_last_error();
  last_error_ = failure ? state_.file_system->get_call_error() : failure.error();
  if (failure && !read_error) {
    return;
  }
  if (!failure && !std::exchange(has_evicted_pages_, true)) {
    evict_open_files(state_);
  }
  const Error& error = failure ? *read_error : failure.error();
  if (std::exchange(reported_code_, error.code) != error.code) {
    error_handler_(error);
  }
}

Result<void> Mount::drain_requests() {
  Result<void> result;
  for (int drain_count = 0; drain_count < kDrainCount; ++drain_count) {
    for (int count = 0; count < kMaxRequestsPerDrain && state_.session->handle_request();) {
      ++count;
    }
    result = run_until_complete([this](Callback<void> callback) {
      state_.file_system->await_changes(
          state_.file_system->add_reader_wait(ReaderBarrier::kAllInodes, std::move(callback)));
    });
  }
  return result;
}

Result<void> Mount::save_mapped_stores() {
  const std::size_t file_count = state_.kernel_inodes.get_mapped_inode_count();
  if (file_count == 0 || !state_.file_system->check_failure()) {
    return {};
  }
  const Result<void> result = is_unmounted()
                                  ? make_error(ErrorCode::kSystem, "it was unmounted first")
                                  : write_back_pages(loop_, state_);
  if (result) {
    return {};
  }
  return make_error(
      ErrorCode::kUnknownOutcome,
      "volume {} may lack the mapped stores to file_count={} files that were open for "
      "reading and writing in directory={}: {}",
      state_.volume->get_info().volume_name, file_count, state_.options.directory,
      result.error().message);
}

Result<void> Mount::unmount_directory() {
  state_.file_system->stop_copy();
  while (state_.inode_updater && !state_.inode_updater->stop()) {
    loop_.run_once(1ms);
  }
  const Result<void> mapping_result = save_mapped_stores();
  while ((state_.inode_lock_barrier && !state_.inode_lock_barrier->stop()) ||
         (state_.file_extender && !state_.file_extender->stop())) {
    loop_.run_once(1ms);
  }
  state_.refuses_reads = true;
  if (state_.file_probes) {
    state_.file_probes->stop();
    state_.write_back_barrier->stop();
  }
  while (state_.append_guard && !state_.append_guard->is_idle()) {
    loop_.run_once();
  }
  if (state_.file_system->is_writer() && !is_unmounted() &&
      !std::exchange(has_evicted_pages_, true)) {
    evict_open_files(state_);
  }
  while (state_.probes && !state_.probes->is_idle()) {
    loop_.run_once();
  }
  for (const Time deadline = loop_.get_time() + kDeregistrationTimeout;
       state_.inode_updater && !state_.inode_updater->end_registration() &&
       loop_.get_time() < deadline;) {
    loop_.run_once(1ms);
  }
  if (state_.refused_writes) {
    state_.refused_writes->stop();
    while (!state_.refused_writes->is_idle()) {
      loop_.run_once();
    }
  }
  if (!is_unmounted()) {
    loop_.unwatch_descriptor(state_.session->get_descriptor());
  }
  is_queue_paused_ = false;
  const Result<void> result = drain_requests();
  // A failed write-back has its own cause, and a released file has no dirty page.
  return !result || state_.kernel_inodes.get_mapped_inode_count() == 0 ? result : mapping_result;
}

Result<void> Mount::stop() {
  Result<void> result = is_serving_ ? unmount_directory() : Result<void>();
  release_resources();
  return result;
}

Result<CloneSummary> Mount::stop_for_publishing() {
  CloneSummary summary;
  const Result<void> result = unmount_directory().and_then([&] {
    return run_until_complete([&](const Callback<void>& callback) {
      state_.file_system->finish_clone([&summary, callback](const Result<CloneSummary>& outcome) {
        callback(outcome.map([&](const CloneSummary& value) { summary = value; }));
      });
    });
  });
  release_resources();
  return result.map([&] { return summary; });
}

void Mount::release_resources() {
  if (std::exchange(is_serving_, false)) {
    loop_.remove_poller(*this);
  }
  unmount_guard_.reset();
  state_.file_system.reset();
  if (state_.inode_updater && state_.inode_updater->get_interceptor() != nullptr) {
    affinity_.remove_companion(state_.inode_updater->get_interceptor()->get_thread_id());
  }
  state_.inode_updater.reset();
  state_.append_guard.reset();
  state_.file_extender.reset();
  state_.refused_writes.reset();
  state_.probes.reset();
  state_.session.reset();
  if (watchdog_) {
    loop_.unwatch_descriptor(watchdog_->get_descriptor());
  }
  watchdog_.reset();
}

}  // namespace ramvol
