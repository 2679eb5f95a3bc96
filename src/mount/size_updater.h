// Keeps the kernel's size of a file, on a reader, consistent with its cached pages.
//
// sendfile, splice and mappings use both without a request. The attributes in a reply do not
// suffice: the kernel discards them after a concurrent update, an open may have no lookup, and a
// larger size exposes the zeros at the end of a cached page. So after a file has grown, the mount
// drops the pages and then stores the last byte, which raises the size. See
// journal/kernel-caches.md.
#pragma once

#include <deque>
#include <future>

#include "base/time.h"
#include "fs/file_types.h"

namespace ramvol {

struct MountState;

class SizeUpdater {
 public:
  using Reply = std::function<void(int error)>;

  explicit SizeUpdater(MountState& mount) : mount_(mount) {}

  // Calls `reply` once the kernel's size is at least that of `status`, which must be current.
  void update_size(const FileStatus& status, Reply reply);

  // Calls the replies that are due, and returns when to call again.
  Time poll(Time now);

  // Starts no further update. Requests must be handled until this returns true.
  [[nodiscard]] bool stop_updates();

 private:
  struct WaitingReply {
    InodeId inode_id;
    Reply reply;
    std::future<void> update;  // Has its own thread, since it can wait for a read. May be empty.
  };

  void handle_last_byte(const FileStatus& status, const FileResult<Bytes>& data,
                        const Reply& reply);
  void start_update(const FileStatus& status, std::byte last_byte, const Reply& reply);

  MountState& mount_;
  std::deque<WaitingReply> waiting_replies_;  // No reply overtakes an update of its file.
  bool is_stopping_ = false;
};

}  // namespace ramvol
