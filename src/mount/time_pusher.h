// Gives a writer's kernel the modification times of changed files, so that it can cache their
// attributes again (writer_pages.h). A probe sends a FUSE_SETATTR that changes nothing, and the
// reply carries the time.
//
// The kernel marks attributes as valid before it stores them, and stat() takes no lock. A stat() in
// between gets the previous times. So a push happens only while its file is unused, or while its
// user waits for the push (journal/one-copy.md).
#pragma once

#include <functional>

#include "base/runtime.h"
#include "mount/time_push_queue.h"

namespace ramvol {

struct MountState;

class TimePusher {
 public:
  TimePusher(Runtime& runtime, MountState& mount) : runtime_(runtime), mount_(mount) {}

  // Call it for the release of a writable file, and for each reply that the kernel must discard.
  void record_use(InodeId inode_id);

  // Returns whether a FUSE_GETATTR of the inode should wait for push_time(). Otherwise each read()
  // of a file that stays in use would send one.
  [[nodiscard]] bool is_push_due(InodeId inode_id) const;
  // Calls `callback` after the push, or after a timeout: the push needs locks that the sender of
  // the request can hold.
  void push_time(InodeId inode_id, std::function<void()> callback);

  // Returns when to call again.
  Time poll();

 private:
  [[nodiscard]] bool needs_push(InodeId inode_id) const;
  void submit_pushes(std::vector<InodeId> inode_ids, std::function<void()> completion);
  void end_wait();

  Runtime& runtime_;
  MountState& mount_;
  TimePushQueue queue_;
  // One task of each kind runs at a time, which bounds the count of threads.
  bool is_pushing_queue_ = false;
  bool is_pushing_for_request_ = false;
  std::function<void()> callback_;  // Of push_time(), until wait_deadline_.
  Time wait_deadline_ = kNever;
};

}  // namespace ramvol
