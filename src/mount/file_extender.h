// Keeps the pages of a mapped file through a truncation that extends it.
//
// If the reply to FUSE_SETATTR has another size than the kernel, that drops all pages of the file,
// also those that a direct read is filling. So a notification raises its size first. The kernel
// then does not zero the bytes beyond the old end either. If a store or a killed append has left
// any, the pages are dropped after all.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "mount/fuse_session.h"
#include "mount/helper_thread.h"

namespace ramvol {

struct MountState;

class FileExtender {
 public:
  // `thread` has the descriptor of the session.
  FileExtender(EventLoop& loop, MountState& mount, std::unique_ptr<HelperThread> thread)
      : loop_(loop), mount_(mount), thread_(std::move(thread)) {}

  // `range` has been added to the file. `handler` replies to the FUSE_SETATTR.
  void extend_file(const Extent& range, const std::function<void()>& handler);

  // Returns `data` of a write-back, or a copy without the bytes that were beyond the old end, which
  // is valid until the next call.
  Bytes remove_stale_bytes(InodeId inode_id, std::uint64_t offset, Bytes data);

  // Returns when to call again.
  Time poll();
  // Requests must be handled until this returns true. Later extensions drop the pages.
  bool stop();

 private:
  struct Extension {
    Extent range;
    std::function<void()> handler;
    bool has_stale_tail = false;
  };

  enum class Phase : std::uint8_t { kIdle, kRaisingSize, kRetrievingTail };

  void check_tail();
  void complete_extension();

  EventLoop& loop_;
  MountState& mount_;
  std::deque<Extension> extensions_;
  Phase phase_ = Phase::kIdle;  // Of the first.
  std::vector<std::byte> buffer_;
  bool is_stopped_ = false;
  Time next_check_time_ = kNever;
  std::atomic<bool> is_notifying_ = false;
  // It holds /dev/fuse, so after SIGKILL nothing ends its wait for a page's lock.
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
