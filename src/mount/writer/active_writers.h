// Which threads can be in a call that changes the cached pages of one file. Performs no I/O.
//
// Such a call begins with a query of the file's capabilities, and no request tells of its end. The
// query does not prove that its sender holds the inode's lock: overlayfs and getxattr() send the
// same request without it. A request that changes the file does, so all earlier calls have ended.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace ramvol {

class ActiveWriters {
 public:
  // Call it with the reply to each query. A `thread_id` of 0 can be any thread.
  void record_query(pid_t thread_id) {
    querying_thread_id_ = has_query_ && querying_thread_id_ != thread_id ? 0 : thread_id;
    has_query_ = true;
  }

  // For FUSE_WRITE, FUSE_SETATTR and FUSE_FALLOCATE. The rest of that call changes no byte before
  // `next_offset`.
  void record_change(pid_t thread_id, std::uint64_t next_offset) {
    has_query_ = false;
    changing_thread_id_ = thread_id;
    next_offset_ = next_offset;
  }

  // For the release of the last writable file.
  void record_release() { next_offset_ = UINT64_MAX; }

  // Returns whether a thread other than `excluded_id` can change a byte before `end_offset` without
  // another query.
  [[nodiscard]] bool may_change_bytes(std::uint64_t end_offset, pid_t excluded_id) const {
    const auto is_excluded = [=](pid_t id) { return id != 0 && id == excluded_id; };
    return (has_query_ && !is_excluded(querying_thread_id_)) ||
           (next_offset_ < end_offset && !is_excluded(changing_thread_id_));
  }

 private:
  std::uint64_t next_offset_ = UINT64_MAX;
  pid_t changing_thread_id_ = 0;
  pid_t querying_thread_id_ = 0;
  bool has_query_ = false;  // Since the last change.
};

}  // namespace ramvol
