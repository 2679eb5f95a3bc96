#include "mount/writable/writable_mount.h"

#include <utility>

namespace ramvol {

WritableMount::WritableMount(const MountContext& context, CacheTimeouts timeouts, FileClock clock)
    : MountBackend(context, timeouts),
      error_handler_(context.error_handler),
      clock_(std::move(clock)) {
  FileSystemOptions file_system_options{
      .get_time = [this] { return loop.get_time(); },
      .get_wall_time = [this] { return clock_.get_time(); },
      .reads_index = true,
      .mode = options.mode,
      .may_defer_changes = [this] { return may_defer_changes(); },
      .get_inode_use = [this](InodeId inode_id) { return get_inode_use(inode_id); },
      .update_inode_uses =
          [this] {
            session->handle_queued_forgets();
            loop.request_poll();
          },
      .root_uid = options.root_uid,
      .root_gid = options.root_gid,
      .is_private = options.is_private,
      .may_publish = options.may_publish,
      .change_log = options.change_log,
  };
  if (options.is_private) {  // With the caches and the metadata of 50,000 files, under 256 MiB.
    file_system_options.async_buffer_bytes = 64 * kMiB;
  }
  const std::optional<std::size_t> cache_bytes = MemoryReserve::select_cache_bytes();
  if (cache_bytes) {
    file_system_options.cache_bytes = *cache_bytes / 2;  // The prefetcher has the other half.
    file_system_options.async_buffer_bytes =
        std::min(file_system_options.async_buffer_bytes, 4 * *cache_bytes);
  }
  file_system = std::make_unique<FileSystem>(context.volume, std::move(file_system_options));
  if (cache_bytes) {
    memory_reserve.emplace(*file_system, [this] { return may_have_dirty_pages(); }, *cache_bytes);
  }
}

Result<void> WritableMount::load_metadata() {
  constexpr Duration kStallCheckInterval = 50ms;
  constexpr Duration kMinPauseTime = 500ms;  // A pause of this process is no stall of the volume.
  const auto result = std::make_shared<std::optional<Result<void>>>();
  file_system->load_metadata([result](Result<void> value) { *result = std::move(value); });
  loop.request_poll();
  for (Time progress_time = loop.get_time(); !*result;) {
    const std::uint64_t read_count = file_system->get_channel().get_completed_read_count();
    const Time wait_start_time = loop.get_time();
    loop.run_once(kStallCheckInterval);
    if (file_system->get_channel().get_completed_read_count() != read_count ||
        loop.get_time() - wait_start_time >= kMinPauseTime) {
      progress_time = loop.get_time();
    } else if (!*result && options.check_load_stall) {
      RAMVOL_RETURN_IF_ERROR(options.check_load_stall(loop.get_time() - progress_time));
    }
  }
  return **result;
}

bool WritableMount::is_incomplete(InodeId inode_id) const {
  return file_system->get_tree().get_incomplete_ids().contains(inode_id);
}

bool WritableMount::store_small_file(const FileStatus& status, std::uint64_t offset) {
  constexpr std::uint64_t kMaxStoredBytes = 128 * kKiB;
  if (!S_ISREG(status.mode) || status.size > kMaxStoredBytes) {
    return false;
  }
  bool is_stored = false;
  const auto store_contents = [&](const FileResult<Bytes>& data) {
    is_stored = data.has_value();
    if (data) {
      session->store_pages(status.inode_id, offset, *data);
    }
  };
  if (file_system->is_file_cached(status.inode_id)) {
    file_system->read_file({.has_confirmed = true}, status.inode_id, offset, status.size - offset,
                           store_contents);
  } else if (prefetcher->is_file_prefetched(status.inode_id)) {
    prefetcher->read_file(status.inode_id, offset, status.size - offset, store_contents);
  }
  return is_stored;
}

void WritableMount::report_incomplete_files() const {
  file_system->check_complete_files().map_error(error_handler_);
}

void WritableMount::handle_request() {
  MountBackend::handle_request();
  is_queue_paused_ = memory_reserve && memory_reserve->is_exhausted();
  if (is_queue_paused_) {
    unwatch_requests();
  }
}

void WritableMount::poll_memory_reserve() {
  if (!memory_reserve) {
    return;
  }
  memory_reserve->refill_reserve(loop);
  if (is_queue_paused_ && !memory_reserve->is_exhausted()) {
    is_queue_paused_ = !watch_requests();
  }
}

Result<void> WritableMount::drain_all_requests() {
  is_queue_paused_ = false;
  return drain_requests();
}

}  // namespace ramvol
