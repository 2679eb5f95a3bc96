#include "mount/mount_backend.h"

#include <utility>

#include "base/error.h"
#include "mount/writable/memory_reserve.h"

namespace ramvol {
namespace {

// Exceeds the kernel's limit of background requests.
constexpr int kMaxRequestsPerDrain = 1 << 17;
// A reply can release a later write-back of the same page, and that one the release of its file.
constexpr int kDrainCount = 3;

}  // namespace

Result<void> run_until_complete(EventLoop& loop,
                                const std::function<void(Callback<void>)>& start_operation) {
  std::optional<Result<void>> outcome;
  start_operation([&](Result<void> result) { outcome = std::move(result); });
  loop.request_poll();
  while (!outcome) {
    loop.run_once();
  }
  return std::move(*outcome);
}

MountBackend::~MountBackend() { unwatch_requests(); }

Result<void> MountBackend::mount_directory(const fuse_lowlevel_ops& operations,
                                           FuseSession::Options session_options) {
  const std::optional<std::size_t> cache_bytes = MemoryReserve::select_cache_bytes();
  prefetcher = std::make_unique<Prefetcher>(
      *file_system, cache_bytes ? *cache_bytes / 2 : Prefetcher::kDefaultCapacityBytes);
  session_options.directory = options.directory;
  session_options.mount_target = options.mount_target;
  session_options.volume_name = file_system->get_channel().get_info().volume_name;
  session_options.source_suffix = options.source_suffix;
  session_options.table_events = options.table_events;
  session_options.request_observer = options.request_observer;
  session_options.kill_handler = [this](pid_t thread_id) {
    killable_requests.fail_request(thread_id);
    file_system->get_waiting_calls().release_call(thread_id);
  };
  session_options.is_read_only = !file_system->is_writer();
  Result<std::unique_ptr<FuseSession>> mounted =
      FuseSession::mount(loop, session_options, operations, this, affinity);
  RAMVOL_RETURN_IF_ERROR(mounted);
  session = std::move(*mounted);
  return {};
}

Result<void> MountBackend::watch_requests() {
  RAMVOL_RETURN_IF_ERROR(loop.watch_descriptor(
      session->get_descriptor(), [this] { handle_request(); }, EPOLLIN, poller_));
  is_watching_requests_ = true;
  return {};
}

void MountBackend::unwatch_requests() {
  if (std::exchange(is_watching_requests_, false)) {
    loop.unwatch_descriptor(session->get_descriptor());
  }
}

void MountBackend::handle_request() {
  session->handle_request();
  if (session->is_unmounted()) {
    unwatch_requests();
  }
}

Result<void> MountBackend::drain_requests() {
  unwatch_requests();
  Result<void> result;
  for (int drain_count = 0; drain_count < kDrainCount; ++drain_count) {
    for (int count = 0; count < kMaxRequestsPerDrain && session->handle_request();) {
      ++count;
    }
    result = run_until_complete(loop, [this](Callback<void> callback) {
      file_system->await_changes(
          file_system->add_reader_wait(ReaderBarrier::kAllInodes, std::move(callback)));
    });
  }
  return result;
}

}  // namespace ramvol
