// Makes each open() of a file on one file system wait for the event loop, as on a FUSE mount. So no
// file is opened between a check for writable files and the signal that depends on it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <string>

#include "base/file_descriptor.h"
#include "net/event_loop.h"

namespace ramvol {

class OpenGate {
 public:
  // Called while another process waits in its open().
  using Observer = std::function<void(pid_t process_id)>;

  // `root` is a descriptor in the file system. Opens through its own mount do not wait. Needs
  // CAP_SYS_ADMIN.
  static Result<std::unique_ptr<OpenGate>> create(EventLoop& loop, int root, Observer observer);

  OpenGate(EventLoop& loop, Observer observer) : loop_(loop), observer_(std::move(observer)) {}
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
  Observer observer_;
  FileDescriptor group_;
  absl::flat_hash_map<std::string, Time> open_times_;  // By handle.
  Time last_open_time_;                                // Of another process.
};

}  // namespace ramvol
