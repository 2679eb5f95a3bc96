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
  bool has_dropped_events = false;
  // Of the changes, in order. 0 for a process in another PID namespace, and for dropped events.
  std::vector<pid_t> process_ids;
  std::vector<pid_t> closing_process_ids;  // The same for the closes of writable files.
  std::vector<FileEvent> file_events;
};

class ChangeMonitor {
 public:
  // `root` is a descriptor in the file system. Needs CAP_SYS_ADMIN.
  static Result<ChangeMonitor> create(int root);

  // Returns what has happened since the last call. Does not block.
  ChangeReport read_changes();
  // It is readable while read_changes() has something to return.
  [[nodiscard]] int get_descriptor() const { return group_.get(); }
  // Its close waits for a grace period of the kernel, which takes milliseconds.
  FileDescriptor take_descriptor() { return std::move(group_); }

 private:
  FileDescriptor group_;
};

}  // namespace ramvol
