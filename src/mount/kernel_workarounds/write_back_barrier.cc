#include "mount/kernel_workarounds/write_back_barrier.h"

#include <linux/fuse.h>

#include <utility>

namespace ramvol {
namespace {

// The kernel's limit on a machine with 400 MiB of RAM.
constexpr std::size_t kMinBackgroundLimit = 128;

bool is_background_request(const fuse_in_header& header, Bytes body) {
  return header.opcode == FUSE_READ || header.opcode == FUSE_RELEASE ||
         header.opcode == FUSE_RELEASEDIR || is_write_back_request(header, body);
}

}  // namespace

bool is_write_back_request(const fuse_in_header& header, Bytes body) {
  return header.opcode == FUSE_WRITE &&
         (load_record<fuse_write_in>(body).write_flags & FUSE_WRITE_CACHE) != 0;
}

bool changes_or_acknowledges(std::uint32_t opcode) {
  switch (opcode) {
    case FUSE_CREATE:
    case FUSE_FALLOCATE:
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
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
    case FUSE_WRITE:
      return true;
    default:
      return false;
  }
}

// A file's FUSE_RELEASE follows its write-backs, so none is held back while no file is mapped. The
// sender of a change can hold the root's lock, so it must not wait for a probe that needs that
// lock.
bool WriteBackBarrier::hold_request(Bytes request) {
  const auto header = load_record<fuse_in_header>(request);
  if (header.nodeid == kPrivateSubdirectoryId) {
    const Bytes body = request.subspan(sizeof(header));
    if (header.opcode == FUSE_OPENDIR) {
      open_count_ += (load_record<fuse_open_in>(body).flags & kBarrierOpenFlag) != 0 ? 1 : 0;
    } else if (header.opcode == FUSE_RELEASEDIR) {
      release_count_ += (load_record<fuse_release_in>(body).flags & kBarrierOpenFlag) != 0 ? 1 : 0;
    }
  }
  if (kernel_inodes_.get_mapped_inode_count() == 0 && held_requests_.empty()) {
    background_count_ = unanswered_ids_.size();
  }
  if (is_background_request(header, request.subspan(sizeof(header)))) {
    unanswered_ids_.insert(header.unique);
    ++background_count_;
    return false;
  }
  if (is_stopped_ || !changes_or_acknowledges(header.opcode) ||
      (held_requests_.empty() &&
       (kernel_inodes_.get_mapped_inode_count() == 0 || background_count_ < kMinBackgroundLimit ||
        probes_.is_private_directory_pending()))) {
    return false;
  }
  held_requests_.emplace_back(request.begin(), request.end());
  if (!awaited_release_count_) {
    submit_barrier();
  }
  return true;
}

void WriteBackBarrier::submit_barrier() {
  covered_count_ = held_requests_.size();
  background_count_ = unanswered_ids_.size();
  awaited_release_count_ = open_count_ + 1;
  probes_.submit_task(
      &InodeProbe::send_background_request,
      [this](int error) { has_failed_barrier_ |= error != 0; }, FileProbes::Dependency::kNothing);
}

void WriteBackBarrier::release_requests(std::size_t request_count) {
  for (; request_count > 0; --request_count) {
    std::vector<std::byte> request = std::move(held_requests_.front());
    held_requests_.pop_front();
    session_.handle_held_request(request);
  }
}

// A request that was read during a barrier may have been queued before it began, or after.
Time WriteBackBarrier::poll() {
  if (!awaited_release_count_ ||
      (release_count_ < *awaited_release_count_ && !has_failed_barrier_)) {
    return kNever;
  }
  awaited_release_count_.reset();
  has_failed_barrier_ = false;
  release_requests(background_count_ < kMinBackgroundLimit ? held_requests_.size()
                                                           : covered_count_);
  if (!held_requests_.empty()) {
    submit_barrier();
  }
  return has_failed_barrier_ ? Time() : kNever;
}

void WriteBackBarrier::stop() {
  is_stopped_ = true;
  awaited_release_count_.reset();
  release_requests(held_requests_.size());
}

}  // namespace ramvol
