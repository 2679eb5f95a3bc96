#include "mount/private/private_mount.h"

#include <fcntl.h>

#include <utility>

#include "base/error.h"
#include "mount/common_handlers.h"

namespace ramvol {
namespace {

// The kernel need not compare times or sizes to keep its pages current.
void initialize_private_connection(void* /*user_data*/, fuse_conn_info* connection) {
  configure_connection(
      *connection, FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_READDIRPLUS | FUSE_CAP_EXPLICIT_INVAL_DATA,
      /*max_background_count=*/UINT16_MAX);
  connection->want &= ~(FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_ASYNC_READ);  // See NotifierThread.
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
    : WriterMount(context, std::move(clock)) {}

PrivateMount::~PrivateMount() { file_system.reset(); }

void PrivateMount::replace_operations(fuse_lowlevel_ops& operations) {
  writer_operations = operations;
  operations.init = initialize_private_connection;
  private_mount::add_directory_handlers(operations);
  private_mount::add_file_handlers(operations);
}

Result<void> PrivateMount::start() {
  RAMVOL_RETURN_IF_ERROR(WriterMount::start());
  const auto may_store = [this](InodeId inode_id) {
    return kernel_inodes.get_use(inode_id) == InodeUse::kReferenced &&
           get_cached_inode(inode_id).may_be_preloaded;
  };
  const auto record_store = [this](InodeId inode_id, std::uint64_t size) {
    KernelInode& inode = kernel_inodes.get_inode(inode_id);
    inode.has_pages = true;
    inode.add_filled_pages(get_touched_pages(0, size));
  };
  preloader = std::make_unique<PagePreloader>(loop, *session, *prefetcher,
                                              PagePreloader::Hooks{may_store, record_store});
  return {};
}

// Without an open, no request holds the lock of a page, so a store waits for no reply.
void PrivateMount::end_preloading(InodeId inode_id) {
  preloader->end_store(inode_id);
  get_cached_inode(inode_id).may_be_preloaded = false;
}

void PrivateMount::erase_unused_inode(InodeId inode_id) {
  if (kernel_inodes.get_use(inode_id) == InodeUse::kUnused && inode_id != kRootInodeId) {
    cached_inodes_.erase(inode_id);
  }
}

Time PrivateMount::poll() {
  preloader->poll();
  if (!std::exchange(observes_path_walks_, options.needs_path_walks()) && observes_path_walks_) {
    session->invalidate_attributes(kRootInodeId);
  }
  return WriterMount::poll();
}

Result<void> PrivateMount::stop() {
  while (!preloader->stop()) {
    loop.run_once();
  }
  defer_teardown();
  return WriterMount::stop();
}

// No reply makes this kernel drop pages, so they need no protection.
void PrivateMount::prepare_reply(const FileStatus& status, bool is_entry) {
  if (is_entry) {
    kernel_inodes.add_reference(status);
  }
}

// A write-back can change the times of a writable file at any moment. Queries pass a change that
// waits in the file system's queue.
bool PrivateMount::may_cache_attributes(InodeId inode_id) {
  const KernelInode& inode = kernel_inodes.get_inode(inode_id);
  return queued_change_count_ == 0 && (inode_id != kRootInodeId || !observes_path_walks_) &&
         !inode.may_have_old_attributes && inode.writable_count == 0;
}

Duration PrivateMount::select_attribute_timeout(const FileStatus& status, pid_t thread_id) {
  const InodeId inode_id = status.inode_id;
  const bool may_cache = may_cache_attributes(inode_id);
  if (S_ISDIR(status.mode)) {
    return select_directory_timeout(inode_id, may_cache, thread_id);
  }
  return prepare_file_reply(
      inode_id, get_cached_inode(inode_id).file_validity.plan_query_reply(may_cache, thread_id));
}

// Without a timeout, the first use of the inode sends a query, during which it cannot be evicted.
Duration PrivateMount::select_entry_attribute_timeout(const FileStatus& status, pid_t thread_id) {
  const InodeId inode_id = status.inode_id;
  const bool may_cache = !may_cache_evicted_attributes_ && may_cache_attributes(inode_id);
  if (S_ISDIR(status.mode)) {
    return select_directory_timeout(inode_id, may_cache, thread_id);
  }
  return prepare_file_reply(inode_id,
                            get_cached_inode(inode_id).file_validity.plan_reply(may_cache));
}

Duration PrivateMount::select_directory_timeout(InodeId inode_id, bool may_cache, pid_t thread_id) {
  if (!may_cache) {
    return {};
  }
  get_cached_inode(inode_id).directory_validity.record_receiver(thread_id);
  return kUnlimitedCacheTimeout;
}

Duration PrivateMount::prepare_file_reply(InodeId inode_id,
                                          const FileAttributeValidity::Reply& reply) {
  if (reply.must_be_discarded) {
    session->invalidate_attributes(inode_id);
  }
  return reply.has_timeout ? kUnlimitedCacheTimeout : Duration();
}

void PrivateMount::record_modification(InodeId inode_id) {
  if (get_cached_inode(inode_id).file_validity.record_modification()) {
    session->invalidate_attributes(inode_id);
  }
}

// Only an applied reply ends a timeout, and it must precede the first change.
void PrivateMount::prepare_writable_open(InodeId inode_id, int open_flags,
                                         const std::function<void()>& reply) {
  const auto complete = [=, this](int error) {
    if (error == 0) {
      get_cached_inode(inode_id).file_validity.record_expiry();
    }
    if ((open_flags & O_ACCMODE) == O_RDWR) {  // A mapped file has no holes, and unseen stores.
      record_modification(inode_id);
    }
    reply();
  };
  if (get_cached_inode(inode_id).file_validity.is_cached()) {
    file_probes->submit_task([=](InodeProbe& probe) { return probe.query_file_status(inode_id); },
                             complete, FileProbes::Dependency::kNothing);
  } else {
    complete(0);
  }
}

bool PrivateMount::may_apply_probe_status(InodeId inode_id) {
  return inode_id == kRootInodeId || get_cached_inode(inode_id).file_validity.is_cached();
}

void PrivateMount::perform_change(pid_t thread_id, const ChangedInodeIds& inode_ids,
                                  absl::FunctionRef<void()> handler) {
  for (const InodeId inode_id : inode_ids) {
    if (inode_id == 0) {
      continue;
    }
    if (inode_id != kRootInodeId && !kernel_inodes.get_inode(inode_id).is_directory) {
      record_modification(inode_id);
    } else if (get_cached_inode(inode_id).directory_validity.take_pending_reply(thread_id)) {
      session->invalidate_attributes(inode_id);
    }
  }
  handler();
  ++queued_change_count_;
  file_system->await_tree([this] { --queued_change_count_; });
}

void PrivateMount::reply_changed_status(const FuseRequest& request, const FileStatus& status) {
  if (S_ISDIR(status.mode)) {
    request.send_status(status);
    return;
  }
  get_cached_inode(status.inode_id).file_validity.record_applied_reply();
  request.send_status(status, /*timeout=*/{});
}

// The kernel reads the pages again afterwards, so a hole must be in them by then.
void PrivateMount::drop_locked_pages(InodeId inode_id, HelperThread::Completion completion) {
  hole_puncher->commit_hole(inode_id);
  file_system->await_tree([=, this, completion = std::move(completion)] {
    refused_writes->drop_range({inode_id, 0, kMaxFileBytes}, [=, this](int error) {
      error == 0 && kernel_inodes.get_inode(inode_id).may_have_old_attributes
          ? replace_kernel_attributes(inode_id, completion)
          : completion(error);
    });
  });
}

// The kernel may discard any single reply, but the writer's probe repeats its query until one is
// applied. That reply has an artificial modification time, and no timeout.
void PrivateMount::replace_kernel_attributes(InodeId inode_id,
                                             const HelperThread::Completion& completion) {
  record_modification(inode_id);
  WriterMount::drop_locked_pages(inode_id, [=, this](int error) {
    if (const auto entry = cached_inodes_.find(inode_id);
        entry != cached_inodes_.end() && error == 0) {
      entry->second.file_validity.record_applied_reply();
    }
    completion(error);
  });
}

}  // namespace ramvol
