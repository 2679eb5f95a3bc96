// Detects that another file system has received the writes to a job's directory: one that covers a
// mount of this process, or one inside it that is not the command's own.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "cli/mount_table.h"
#include "ramvol/error.h"

namespace ramvol {

class MountTableWatcher {
 public:
  Result<void> start_watching(std::vector<MountEntry> mounts);

  // The table does not say whose an inner mount is. But its removal walks a path through the outer
  // one, and that request names the thread. Call it while `thread_id` waits for the reply.
  void check_path_walk(pid_t thread_id);

  // Returns kSystem if a mount is hidden or was seen hidden, or if a writable mount inside it
  // remains or was removed by a process that does not descend from this one.
  Result<void> stop_watching();

 private:
  void check_mount_table(const MountTable& table);
  void watch_mount_table();

  std::vector<MountEntry> mounts_;
  std::atomic<const MountEntry*> outer_mount_ = nullptr;  // One that has a writable inner mount.
  Result<void> table_result_;                             // Belongs to thread_ while that runs.
  Result<void> path_walk_result_;
  FileDescriptor mount_table_;
  FileDescriptor stop_receiver_;
  std::jthread thread_;
  FileDescriptor stop_sender_;  // Closing it ends thread_.
};

}  // namespace ramvol
