// Makes each open() of a file on one file system wait for the event loop, as on a FUSE mount. So no
// file is opened between a check for writable files and the signal that depends on it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/file_descriptor.h"
#include "net/event_loop.h"

namespace ramvol {

class OpenGate {
 public:
  // `root` is a descriptor in the file system. Needs CAP_SYS_ADMIN.
  static Result<std::unique_ptr<OpenGate>> create(EventLoop& loop, int root);

  explicit OpenGate(EventLoop& loop) : loop_(loop) {}
  ~OpenGate() { take_descriptor(); }

  // Returns whether an open() was allowed so late that /proc may not have shown its file at `time`.
  [[nodiscard]] bool has_open_since(Time time) const { return time - last_open_time_ < 10ms; }
  // Returns when another process has last opened the file with that struct file_handle, or Time()
  // if that was before this gate.
  [[nodiscard]] Time get_open_time(const std::string& handle) const;
  // Its close allows all opens, and then waits for a grace period of the kernel.
  FileDescriptor take_descriptor();

 private:
  void allow_opens();

  EventLoop& loop_;
  FileDescriptor group_;
  absl::flat_hash_map<std::string, Time> open_times_;  // By handle.
  Time last_open_time_;                                // Of another process.
};

}  // namespace ramvol
