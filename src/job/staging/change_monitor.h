// Reports the changes to one local file system, through any mount and by any process, from
// fanotify.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

struct FileEvent {
  std::string handle;      // A struct file_handle.
  bool is_closed = false;  // An open file for writing has lost its last descriptor or mapping.
  bool is_deleted = false;
};

struct ChangeReport {
  bool has_changes = false;
  bool has_dropped_events = false;
  // Of the last change. 0 if that thread is in another PID namespace, or events were dropped.
  pid_t thread_id = 0;
  std::vector<FileEvent> file_events;
};

class ChangeMonitor {
 public:
  // `root` is a descriptor in the file system. Needs CAP_SYS_ADMIN.
  static Result<ChangeMonitor> create(int root);

  // Before this call a write is reported only by the close of its file, so that it costs no event.
  void watch_writes(int root);
  // Returns what has happened since the last call. Does not block.
  ChangeReport read_changes();
  // Its close waits for a grace period of the kernel, which takes milliseconds.
  FileDescriptor take_descriptor() { return std::move(group_); }

 private:
  FileDescriptor group_;
};

}  // namespace ramvol
