#include "mount/sealed/sealed_mount.h"

#include <cerrno>
#include <utility>

#include "mount/common_handlers.h"

namespace ramvol {
namespace {

// Bounds the pages that readahead locks.
constexpr unsigned int kMaxBackgroundReadCount = 64;

void handle_init(void* /*user_data*/, fuse_conn_info* connection) {
  configure_connection(*connection, FUSE_CAP_READDIRPLUS | FUSE_CAP_CACHE_SYMLINKS,
                       kMaxBackgroundReadCount);
}

void handle_getattr(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  request.get_file_system().get_status(request.get_caller(), inode_id,
                                       request.make_callback(&FuseRequest::reply_status));
}

// After ENOSYS the kernel opens without a request, and caches the contents. All listings of a
// directory then share one cache, which is right only if the directory never changes.
void decline_open(fuse_req_t handle, fuse_ino_t /*inode_id*/, fuse_file_info* /*file_info*/) {
  FuseRequest(handle).reply_error(ENOSYS);
}

void handle_read(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length, off_t offset,
                 fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  auto& mount = static_cast<SealedMount&>(request.get_backend());
  if (offset == 0) {
    mount.preloader->record_first_read(inode_id);
  }
  mount.prefetcher->read_file(inode_id, offset, length,
                              request.make_callback(&FuseRequest::reply_data));
}

}  // namespace

SealedMount::SealedMount(const MountContext& context,
                         std::unique_ptr<FileSystem> loaded_file_system)
    : MountBackend(context, {.entry_timeout = kUnlimitedCacheTimeout,
                             .attribute_timeout = kUnlimitedCacheTimeout}) {
  file_system = std::move(loaded_file_system);
}

Result<void> SealedMount::start() {
  fuse_lowlevel_ops operations = make_read_only_operations();
  operations.init = handle_init;
  operations.getattr = handle_getattr;
  operations.open = operations.opendir = decline_open;
  operations.read = handle_read;
  RAMVOL_RETURN_IF_ERROR(mount_directory(operations));
  preloader = std::make_unique<PagePreloader>(
      loop, *session, *prefetcher,
      PagePreloader::Hooks{.may_store = [this](InodeId) { return may_block_in_store(); },
                           .record_store = [](InodeId, std::uint64_t) {}});
  return watch_requests();
}

// This mount sees no open, so a store can wait for a page that an unanswered read has locked. After
// SIGKILL, only the watchdog could end that wait.
bool SealedMount::may_block_in_store() {
  if (!std::exchange(has_requested_watchdog_, true)) {
    session->start_abort_watchdog(loop);
  }
  return session->has_abort_watchdog();
}

Result<void> SealedMount::stop() {
  while (!preloader->stop()) {
    loop.run_once();
  }
  defer_teardown();
  return drain_requests();
}

Time SealedMount::poll() {
  preloader->poll();
  return std::min(file_system->poll(), session->poll());
}

}  // namespace ramvol
