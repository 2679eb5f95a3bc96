#include "job/mount_activity.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "net/boot_clock.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

bool needs_reply(std::uint32_t opcode) {
  return opcode != FUSE_FORGET && opcode != FUSE_BATCH_FORGET && opcode != FUSE_INTERRUPT &&
         opcode != FUSE_NOTIFY_REPLY;
}

// The kernel's write-back of a mapped page has no thread. Its file is open until it is complete.
bool is_change(const ObservedRequest& request) {
  switch (request.opcode) {
    case FUSE_WRITE:
      return request.thread_id != 0;
    case FUSE_CREATE:
    case FUSE_FALLOCATE:
    case FUSE_LINK:
    case FUSE_MKDIR:
    case FUSE_MKNOD:
    case FUSE_REMOVEXATTR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_RMDIR:
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_SYMLINK:
    case FUSE_UNLINK:
      return true;
    default:
      return false;
  }
}

bool is_own_thread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

}  // namespace

void MountActivity::record_request(const ObservedRequest& request) {
  if (request.opcode == FUSE_GETATTR || request.opcode == FUSE_LOOKUP) {
    path_walk_handler_(request.thread_id);
  }
  if (needs_reply(request.opcode)) {
    pending_request_ids_.insert(request.request_id);
  }
  if (is_change(request) &&
      (request.thread_id == last_writer_id_ || !is_own_thread(request.thread_id))) {
    pending_change_ids_.insert(request.request_id);
    last_writer_id_ = request.thread_id;
    writers_.record_change(request.thread_id, last_change_time_);
  }
  if (request.opcode == FUSE_FLUSH) {  // Not sent for a file that is only read.
    writers_.record_close(request.thread_id);
  }
  if (request.opcode == FUSE_RELEASE && has_writable_files_()) {
    last_writable_file_time_ = read_boot_clock();
  }
}

void MountActivity::record_reply(std::uint64_t request_id, int error) {
  pending_request_ids_.erase(request_id);
  if (pending_change_ids_.erase(request_id) > 0) {
    last_change_time_ = read_boot_clock();
    last_refusal_time_ = error == ENOSPC ? last_change_time_ : last_refusal_time_;
  }
}

Time MountActivity::get_last_change_time() const {
  return pending_change_ids_.empty() ? last_change_time_ : read_boot_clock();
}

bool MountActivity::may_last_writer_exist() const { return may_thread_exist(last_writer_id_); }

}  // namespace ramvol
