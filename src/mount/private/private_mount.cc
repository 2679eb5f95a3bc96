#include "mount/private/private_mount.h"

#include <cerrno>
#include <utility>

#include "base/error.h"
#include "mount/common_handlers.h"
#include "mount/writable/change_handlers.h"

namespace ramvol {
namespace {

// The kernel need not compare times or sizes to keep its pages current.
void initialize_private_connection(void* /*user_data*/, fuse_conn_info* connection) {
  configure_connection(
      *connection, FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_READDIRPLUS | FUSE_CAP_EXPLICIT_INVAL_DATA,
      /*max_background_count=*/UINT16_MAX);
  connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
}

}  // namespace

Result<std::unique_ptr<MountBackend>> PrivateMount::create(const MountContext& context) {
  Result<FileClock> clock = FileClock::create();
  RAMVOL_RETURN_IF_ERROR(clock);
  std::unique_ptr<PrivateMount> mount(new PrivateMount(context, std::move(*clock)));
  RAMVOL_RETURN_IF_ERROR(mount->load_metadata());
  return mount;
}

PrivateMount::PrivateMount(const MountContext& context, FileClock clock)
    : WritableMount(
          context,
          {.entry_timeout = kUnlimitedCacheTimeout, .attribute_timeout = kUnlimitedCacheTimeout},
          std::move(clock)) {}

PrivateMount::~PrivateMount() { file_system.reset(); }

Result<void> PrivateMount::start() {
  fuse_lowlevel_ops operations = make_writable_operations();
  operations.init = initialize_private_connection;
  private_mount::add_attribute_handlers(operations);
  private_mount::add_directory_handlers(operations);
  private_mount::add_file_handlers(operations);
  private_mount::add_write_handlers(operations);
  RAMVOL_RETURN_IF_ERROR(mount_directory(
      operations,
      {.kill_handler =
           [this](pid_t thread_id) { file_system->get_waiting_calls().release_call(thread_id); },
       .clears_set_id_bits = true,
       .request_timeout = get_request_timeout()}));
  FileResult<std::unique_ptr<PageCacheGuard>> guard =
      PageCacheGuard::create(loop, *session, *file_system, inodes);
  if (!guard) {
    errno = guard.error();
    return make_system_error("start the helper threads of directory=" + options.directory);
  }
  page_cache_guard = std::move(*guard);
  const auto may_store = [this](InodeId inode_id) {
    const PrivateInode& inode = inodes.get_inode(inode_id);
    return inode.reference_count > 0 && inode.may_be_preloaded && !inode.may_have_old_attributes;
  };
  const auto record_store = [this](InodeId inode_id, std::uint64_t size) {
    inodes.get_inode(inode_id).record_read({inode_id, 0, size});
  };
  preloader = std::make_unique<PagePreloader>(loop, *session, *prefetcher,
                                              PagePreloader::Hooks{may_store, record_store});
  return watch_requests();
}

// Without an open, no request holds the lock of a page, so a store waits for no reply.
void PrivateMount::end_preloading(InodeId inode_id) {
  preloader->end_store(inode_id);
  inodes.get_inode(inode_id).may_be_preloaded = false;
}

// The guard's completions start changes, so it comes first.
Time PrivateMount::poll() {
  poll_memory_reserve();
  preloader->poll();
  if (!std::exchange(observes_path_walks_, options.needs_path_walks()) && observes_path_walks_) {
    session->invalidate_attributes(kRootInodeId);
  }
  return std::min({page_cache_guard->poll(), file_system->poll(), session->poll()});
}

// The kernel releases a file after its write-backs, so only a file that is still open can have a
// dirty page. has_writable_files() then forbids the publication.
Result<void> PrivateMount::stop() {
  file_system->stop_copy();
  while (!std::min(page_cache_guard->stop(), preloader->stop())) {
    loop.run_once();
  }
  RAMVOL_RETURN_IF_ERROR(drain_all_requests());
  return file_system->check_complete_files();
}

void PrivateMount::prepare_reply(const FileStatus& status, bool is_entry) {
  if (is_entry) {
    inodes.add_reference(status.inode_id);
  }
}

Duration PrivateMount::select_attribute_timeout(const FileStatus& status, pid_t thread_id) {
  if (!S_ISREG(status.mode)) {
    return status.inode_id == kRootInodeId && observes_path_walks_ ? Duration()
                                                                   : kUnlimitedCacheTimeout;
  }
  PrivateInode& inode = inodes.get_inode(status.inode_id);
  if (inode.may_have_old_attributes) {
    return {};
  }
  const AttributeValidity::Reply reply = inode.attribute_validity.plan_query_reply(
      thread_id, inode.writable_count > 0, loop.get_time());
  if (reply.must_be_discarded) {
    session->invalidate_attributes(status.inode_id);
  }
  return reply.timeout;
}

Duration PrivateMount::select_changed_attribute_timeout(const FileStatus& status, pid_t thread_id) {
  PrivateInode& inode = inodes.get_inode(status.inode_id);
  return S_ISREG(status.mode) ? inode.attribute_validity.plan_change_reply(
                                    thread_id, inode.writable_count > 0, loop.get_time())
                              : select_attribute_timeout(status, thread_id);
}

std::uint64_t PrivateMount::count_reported_pages(const FileStatus& status) {
  return status.page_count < count_pages(status.size) &&
                 inodes.get_inode(status.inode_id).may_have_shared_mapping()
             ? count_pages(status.size)
             : MountBackend::count_reported_pages(status);
}

PrivateInode& PrivateMount::record_modification(InodeId inode_id) {
  PrivateInode& inode = inodes.get_inode(inode_id);
  inode.attribute_validity.record_modification(loop.get_time());
  inode.has_been_read = false;
  return inode;
}

void PrivateMount::record_write_back_status(const FileStatus& status) {
  const bool had_lost_stores =
      std::exchange(inodes.get_inode(status.inode_id).has_lost_stores, status.is_incomplete());
  if (status.is_incomplete() && !had_lost_stores) {
    report_incomplete_files();
  }
}

int PrivateMount::check_saved_file(InodeId inode_id) {
  if (const Result<void> state = file_system->check_failure(); !state) {
    return get_file_errno(state.error());
  }
  return is_incomplete(inode_id) ? ENOSPC : 0;
}

}  // namespace ramvol
