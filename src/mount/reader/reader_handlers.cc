// The FUSE requests that differ on a reader of a volume that is not sealed.
//
// The kernel checks permissions itself, with attributes that it never caches. So it sends
// FUSE_GETATTR for a directory before it follows any name in it, ".." included, and for an inode
// before it opens it. That request confirms the tree, and
// is answered only once the subdirectories that the kernel knows are current. So it may keep those.
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <cerrno>

#include "mount/common_handlers.h"
#include "mount/kernel_workarounds/caller_privileges.h"
#include "mount/reader/reader_mount.h"

namespace ramvol {
namespace {

// Of the files of the PageWatchdog, which do not count as open.
constexpr std::uint64_t kWatchdogFileHandle = 1;

InodeUpdater& get_updater(const FuseRequest& request) { return *get_reader(request).inode_updater; }

KernelView& get_view(const FuseRequest& request) { return get_updater(request).get_view(); }

WalkTracker& get_walks(const FuseRequest& request) {
  return get_updater(request).get_walk_tracker();
}

// `name` is that of a lookup.
void reply_path_error(const FuseRequest& request, int error, std::string_view name = {}) {
  if (error == ESTALE) {
    get_walks(request).record_retry(request.get_thread_id(),
                                    request.get_file_system().get_known_log_index(), name);
  }
  request.reply_error(error);
}

// After ESTALE the kernel repeats the path walk, and so reaches the successor of a replaced
// directory or link.
void reply_walk_error(const FuseRequest& request, InodeId inode_id, int error,
                      std::string_view name = {}) {
  const FileTree& tree = request.get_file_system().get_tree();
  const pid_t thread_id = request.get_thread_id();
  const bool needs_retry =
      error == ENOENT &&
      (get_view(request).request_walk_retry(tree, inode_id, thread_id) ||
       (!name.empty() && get_walks(request).request_retry(thread_id, tree, inode_id)));
  reply_path_error(request, needs_retry ? ESTALE : error, name);
}

// The PageInvalidator drops the pages of a changed file. The kernel's own drop would wait for each
// read of the file, in whichever thread applies the new attributes.
void handle_init(void* /*user_data*/, fuse_conn_info* connection) {
  configure_connection(*connection, FUSE_CAP_EXPLICIT_INVAL_DATA,
                       /*max_background_count=*/UINT16_MAX);
  connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
}

void handle_lookup(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  const bool is_probe = get_reader(request).probes->find_probe(request.get_thread_id()) != nullptr;
  const bool is_path_walk = !is_probe && !is_handle_lookup(name);
  if (is_path_walk && geteuid() != 0 && !may_search_directory(request, parent_id)) {
    request.reply_error(EACCES);
    return;
  }
  const EntryName entry{parent_id, name};
  const auto reply = [=](const FileResult<FileStatus>& status) {
    if (status) {
      get_walks(request).record_lookup(request.get_thread_id(), entry, *status);
      request.send_entry(*status, /*keeps_name=*/S_ISDIR(status->mode));
    } else {
      // A directory that has been reclaimed has no entries. A probe looks up only to drop a name,
      // which Linux 7.3.0 keeps after any other error.
      const bool is_missing =
          is_probe ? status.error() == ESTALE || status.error() == ENAMETOOLONG
                   : status.error() == ESTALE &&
                         request.get_file_system().get_tree().find_inode(parent_id) == nullptr;
      const int error = is_missing ? ENOENT : status.error();
      is_path_walk ? reply_walk_error(request, parent_id, error, entry.name)
                   : request.reply_error(error);
    }
  };
  // No FUSE_GETATTR precedes the decoding of a file handle. Under a lease, that of an open() may
  // have passed a directory in which only files change.
  if (!is_handle_lookup(name) &&
      (is_probe || !request.get_file_system().get_lease().is_entry_changed(entry))) {
    get_updater(request).look_up_entry(entry, reply, /*may_wait=*/!is_probe);
    return;
  }
  KillableRequests& requests = request.get_backend().killable_requests;
  request.get_file_system().confirm_tree(
      [=, &requests, id = requests.add_request(handle)](const FileResult<const FileTree*>& tree) {
        if (requests.remove_request(id)) {
          tree ? get_updater(request).look_up_entry(entry, reply, /*may_wait=*/true)
               : request.reply_error(tree.error());
        }
      });
}

void handle_forget(fuse_req_t handle, fuse_ino_t inode_id, std::uint64_t count) {
  if (inode_id != kPrivateDirectoryId) {
    get_view(FuseRequest(handle)).remove_references(inode_id, count);
  }
  fuse_reply_none(handle);
}

// Of the calls on a file with direct_io, only lseek() sends its handle.
void handle_getattr(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const auto reply = [=](const FileResult<FileStatus>& status) {
    status ? request.reply_status(*status) : reply_walk_error(request, inode_id, status.error());
  };
  get_view(request).record_walk(request.get_thread_id());
  get_walks(request).record_status_request(request.get_thread_id());
  file_info != nullptr
      ? get_updater(request).synchronize_seek(request.get_thread_id(), inode_id, reply)
      : get_updater(request).synchronize_inode(request.get_thread_id(), inode_id, reply);
}

void handle_link_read(fuse_req_t handle, fuse_ino_t inode_id) {
  const FuseRequest request(handle);
  get_walks(request).record_link(request.get_thread_id(), inode_id);
  request.get_file_system().read_link(request.get_caller(), inode_id,
                                      [=](const FileResult<std::string>& target) {
                                        if (target) {
                                          fuse_reply_readlink(handle, target->c_str());
                                        } else {
                                          reply_path_error(request, target.error());
                                        }
                                      });
}

// io_uring polls a file before it compares the offset of a read with the size.
void handle_poll(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/,
                 fuse_pollhandle* poll_handle) {
  const FuseRequest request(handle);
  fuse_pollhandle_destroy(poll_handle);
  get_updater(request).synchronize_inode(
      request.get_thread_id(), inode_id,
      request.make_callback([](FuseRequest request, const FileStatus& /*status*/) {
        fuse_reply_poll(request.get_handle(), POLLIN | POLLRDNORM | POLLOUT | POLLWRNORM);
      }));
}

void handle_open(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  if ((file_info->flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY) {  // After `mount -o remount,rw`.
    request.reply_error(EROFS);
    return;
  }
  // With direct_io each read sends a request.
  fuse_file_info reply{};
  reply.direct_io = reply.noflush = 1;
  if (get_reader(request).probes->find_probe(request.get_thread_id()) != nullptr) {
    reply.keep_cache = 1;
    reply.fh = kWatchdogFileHandle;
    fuse_reply_open(handle, &reply);
    return;
  }
  // After ESTALE the kernel looks the path up again.
  if (request.get_file_system().get_tree().find_deleted_status(inode_id) != nullptr) {
    reply_path_error(request, ESTALE);
    return;
  }
  ReaderMount& mount = get_reader(request);
  const auto id = mount.killable_requests.add_request(handle);
  mount.inode_updater->open_file(inode_id, [=, &mount](int error) {
    if (!mount.killable_requests.remove_request(id)) {
      if (error == 0) {
        mount.inode_updater->release_file(inode_id);
      }
    } else if (error == 0) {
      fuse_reply_open(handle, &reply);
    } else {
      reply_path_error(request, error);
    }
  });
}

void handle_release(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  if (file_info->fh != kWatchdogFileHandle) {
    get_updater(request).release_file(inode_id);
  }
  request.reply_error(0);
}

void handle_read(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length, off_t offset,
                 fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const auto reply = request.make_callback(&FuseRequest::reply_data);
  const Extent range{inode_id, static_cast<std::uint64_t>(offset), length};
  if (file_info->lock_owner == 0) {  // Only a direct read has an owner.
    get_updater(request).get_page_reader().read_pages(range, reply);
  } else {
    get_updater(request).get_direct_reader().read_file(
        request.get_thread_id(), range, [=](const FileResult<Bytes>& data) {
          get_updater(request).complete_read(inode_id, data, reply);
        });
  }
}

}  // namespace

void add_reader_handlers(fuse_lowlevel_ops& operations) {
  operations.init = handle_init;
  operations.lookup = handle_lookup;
  operations.forget = handle_forget;
  operations.getattr = handle_getattr;
  operations.readlink = handle_link_read;
  operations.poll = handle_poll;
  operations.open = handle_open;
  operations.release = handle_release;
  operations.read = handle_read;
}

}  // namespace ramvol
